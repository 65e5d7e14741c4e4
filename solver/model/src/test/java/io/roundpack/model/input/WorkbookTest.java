package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkbookTest {
    @TempDir
    private Path directory;

    @Test
    void mergedCellAppliesToAllItsRows() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory, Map.of("VMs", "name;cpu;anti_affinity_group\n^;^;^\na;1;db\nb;1;^\nc;1;\nd;1;web\ne;1;^"));

        assertThat(WorkloadReader.readWorkload(file, createOptions("cpu=8")).getVms())
                .extracting(vm -> String.join("", vm.antiAffinityGroups()))
                .containsExactly("db", "db", "", "web", "web");
    }

    @Test
    void formulaHasItsSavedValueUnlessTheWorkbookAsksForACalculation() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", "name;cpu;anti_affinity_group\na;=X1;=X2"));
        editPart(
                file,
                "xl/worksheets/sheet1.xml",
                "<c r=\"B2\".*?</row>",
                "<c r=\"B2\"><f>X1</f><v>3</v></c><c r=\"C2\" t=\"str\"><f>X2</f><v></v></c></row>");

        assertThat(WorkloadReader.readWorkload(file, createOptions("cpu=8")).getVms())
                .extracting(Vm::demands, Vm::antiAffinityGroups)
                .containsExactly(tuple(List.of(3L), List.of()));
        editPart(file, "xl/workbook.xml", "</workbook>", "<calcPr fullCalcOnLoad=\"1\"/></workbook>");
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .hasMessageContaining("row 2: cpu \"#UNCALCULATED!\"");
    }

    private static void editPart(Path workbook, String part, String pattern, String replacement) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(workbook)) {
            Path path = archive.getPath(part);
            Files.writeString(path, Files.readString(path).replaceFirst(pattern, replacement));
        }
    }

    @Test
    void workbookNumbersAreUnambiguousAndSheetsAreNeverGuessed() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "notes", "nothing",
                        "today", "Title\n\nname;cpu;note\n1001;1.024\nb;0.30000000000000004;x",
                        "draft", "name;cpu\nc;=1+1"));

        Workload workload =
                WorkloadReader.readWorkload(file, createOptions("cpu=8", reading -> reading.setSheet("Today")));

        assertThat(workload.getVms()).extracting(Vm::name, Vm::row).containsExactly(tuple("1001", 4), tuple("b", 5));
        assertThat(workload.computeTotalDemand(0)).isEqualByComparingTo("1.324");
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .hasMessageContainingAll("\"today\"", "\"draft\"", "--sheet");
        assertThatThrownBy(() ->
                        WorkloadReader.readWorkload(file, createOptions("cpu=8", reading -> reading.setSheet("draft"))))
                .hasMessageContaining("row 2: cpu \"#UNCALCULATED!\"");
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length / 2));
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("not an intact");
    }
}
