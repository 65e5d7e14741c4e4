package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.dhatim.fastexcel.Workbook;
import org.dhatim.fastexcel.Worksheet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell comment may restrict a VM or a host. */
class CellCommentsTest {
    private static final Map<String, List<String>> SHEETS = Map.of(
            "VMs",
            List.of(
                    "name,cpu,memory,current_host,pinned,anti_affinity_group,state",
                    "web,1,2,h1,no,,running",
                    "db,2,5,h2,yes,,running",
                    "dns,4,3,h2,no,dns,running",
                    "old,1,1,h2,no,,stopped"),
            "Hosts",
            List.of("name,cpu,memory,state", "h1,16,256,on", "h2,16,128,on", "h3,16,256,maintenance"));

    @TempDir
    private Path directory;

    /** In {@code comment}, "//" is a line break. */
    private Workload readWorkbook(String sheetName, String cellText, String comment, String... emptyValues)
            throws IOException {
        Path file = directory.resolve("fleet.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                Workbook workbook = new Workbook(stream, "test", "1.0")) {
            SHEETS.forEach((name, rows) -> {
                Worksheet sheet = workbook.newWorksheet(name);
                for (int row = 0; row < rows.size(); row++) {
                    String[] fields = rows.get(row).split(",", -1);
                    for (int column = 0; column < fields.length; column++) {
                        sheet.value(row + 2, column + 1, fields[column]);
                        if (name.equals(sheetName) && fields[column].equals(cellText)) {
                            sheet.comment(row + 2, column + 1, comment.replace("//", "\n"));
                        }
                    }
                }
            });
        }
        return WorkloadReader.readWorkload(
                file,
                InputOptions.NONE.withReading(new ReadOptions.Builder()
                        .setSheet("VMs")
                        .setHostsFile(file.toString())
                        .setEmptyValues(List.of(emptyValues))
                        .build()));
    }

    @ParameterizedTest
    @CsvSource({
        "VMs,web,Ann://do not move",
        "VMs,web,must stay on h1",
        "VMs,db,keep apart from web",
        "VMs,dns,No vMotion!",
        "VMs,old,do not move",
        "VMs,web,Bitte nicht verschieben",
        "VMs,web,\u79FB\u52D5\u7981\u6B62",
        "VMs,h1,Ann://in maintenance until Friday",
        "Hosts,h1,Ann://Bad PSU. Do not use",
        "Hosts,h1,down - bad PSU",
        "Hosts,h1,only 128 GB usable"
    })
    void restrictionIsRefusedUntilAnOptionSettlesIt(String sheetName, String name, String comment) throws IOException {
        assertThatThrownBy(() -> readWorkbook(sheetName, name, comment))
                .hasMessageContaining("--empty-value \"comment " + name + "\"");
        assertThat(readWorkbook(sheetName, name, comment, "comment " + name).getVms())
                .hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "VMs,pinned,yes = do not move",
        "VMs,db,do not move",
        "VMs,dns,keep apart from dns2",
        "VMs,web,Ann://resized in May",
        "VMs,web,in maintenance",
        "VMs,web,do not move this row",
        "VMs,web,cannot move to Windows 2022",
        "VMs,web,no anti-affinity needed",
        "Hosts,h3,do not use",
        "Hosts,h1,was in maintenance in May",
        "Hosts,h1,under maintenance contract until 2029",
        "Hosts,h1,do not use port 3",
        "Hosts,h1,32 GB DIMM failed in May",
        "Hosts,h1,only 40 GB free",
        "Hosts,h1,bought only for VMs above 32 GB",
        "Hosts,128,old value; do not use",
        "Hosts,h2,only 128 GB usable"
    })
    void harmlessOrCopiedCommentIsAccepted(String sheetName, String cellText, String comment) throws IOException {
        assertThat(readWorkbook(sheetName, cellText, comment).getVms()).hasSize(3);
    }
}
