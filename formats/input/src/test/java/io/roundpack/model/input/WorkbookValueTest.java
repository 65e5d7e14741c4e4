package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.input.WorkbookFixture.editPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.table.SizeLimits;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Vm;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell of a workbook is read as a spreadsheet would display it, or refused. */
class WorkbookValueTest {
    private static final String SHEET_PART = "xl/worksheets/sheet1.xml";
    private static final InputOptions OPTIONS =
            createOptions("disk=3072", reading -> reading.setIgnoredColumns(List.of("cost", "role", "contact")));

    @TempDir
    private Path directory;

    private Path writeSheet(String rows) throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", rows.replace(" / ", "\n")));
        // The fixture and its library both escape the quotes of a number format.
        editPart(file, "xl/styles.xml", "&amp;quot;", "&quot;");
        return file;
    }

    private static List<Vm> readVms(Path file, InputOptions options) {
        return WorkloadReader.readWorkload(file, options).getVms();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            0.0 => xl/workbook.xml => </workbook> => <calcPr fullCalcOnLoad="true"/></workbook>
            0 => xl/worksheets/sheet1.xml => </sheetData> => </sheetData><sheetCalcPr fullCalcOnLoad="true"/>
            """)
    void savedZeroIsRefusedIfARecalculationIsRequested(String value, String part, String tag, String replacement)
            throws IOException {
        Path file = writeSheet("name;disk / a;=X1");
        editPart(file, SHEET_PART, "<c r=\"B2\".*?</c>", "<c r=\"B2\"><f>X1</f><v>" + value + "</v></c>");
        editPart(file, part, tag, replacement);

        assertThatThrownBy(() -> readVms(file, OPTIONS)).hasMessageContaining("a formula that was not calculated");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"pinned", "state", "required_labels", "allowed_hosts", "fault_tolerant", "count", "licensed"})
    void uncalculatedFormulaIsRefusedInAColumnOfRulesRolesOrFilters(String header) throws IOException {
        Path file = writeSheet("name;disk;current_host;" + header + " / a;1;h1;=X1 / b;2;h2;=X2");
        InputOptions options = createOptions(
                "disk=8",
                reading -> header.equals("licensed")
                        ? reading.setExclude(List.of("licensed=yes")).setIgnoredColumns(List.of(header))
                        : reading);

        assertThatThrownBy(() -> readVms(file, options)).message().containsIgnoringCase("calculated");
    }

    @Test
    void defaultValueOfAStreamingWriterIsRefusedWithoutARequestToo() throws IOException {
        Path file = writeSheet("name;disk / a;=X1");
        editPart(file, SHEET_PART, "<c r=\"B2\".*?</c>", "<c r=\"B2\"><f>X1</f><v>0.0</v></c>");

        assertThatThrownBy(() -> readVms(file, OPTIONS)).hasMessageContaining("a formula that was not calculated");
        editPart(file, SHEET_PART, "<v>0.0</v>", "<v>0</v>");
        assertThat(readVms(file, OPTIONS)).hasSize(1);
    }

    @Test
    void uncalculatedFormulaIsHarmlessInAnIgnoredColumn() throws IOException {
        assertThat(readVms(writeSheet("name;disk;cost / a;1;=X1"), OPTIONS)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name;disk / a;500~0 "GiB" / b;2~0.0 "TiB" => disk=3072
            name;disk / a;500~0 "GiB used" / b;2~0.0 "TiB used" => disk=3072
            name;disk / a;500~0 "Go" / b;2~0.0 "To" => disk=3072
            name;disk / a;500 / b;2~0.0\\ \\T\\B => disk=3072
            name;disk (GiB) / a;500 / b;2~0.0 "TiB" => disk=3072GiB
            """)
    void numberFormatWithAnotherUnitIsRefused(String rows, String host) throws IOException {
        Path file = writeSheet(rows);

        assertThatThrownBy(() -> readVms(file, createOptions(host)))
                .hasMessageContaining("a number format with another unit");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name;disk / a;500~0 "GB" / b;2~#,##0.0 "GB" => disk=3072
            name;disk (GiB) / a;500 / b;2~0.0 "GB" => disk=3072GiB
            name;disk (MiB) / a;500 / b;2~0.0, "GB" => disk=3072MiB
            """)
    void numberFormatThatAgreesWithItsColumnIsAccepted(String rows, String host) throws IOException {
        assertThat(readVms(writeSheet(rows), createOptions(host)))
                .extracting(Vm::demands)
                .containsExactly(List.of(500L), List.of(2L));
    }

    @Test
    void phoneticRunIsNoPartOfAName() throws IOException {
        Path file = writeSheet("name;disk;anti_affinity_group / a;1;db / b;2;db");
        editPart(
                file,
                SHEET_PART,
                "<c r=\"C2\".*?</c>",
                "<c r=\"C2\" t=\"inlineStr\"><is><t>db</t><rPh sb=\"0\" eb=\"2\"><t>deebee</t></rPh></is></c>");

        assertThat(readVms(file, OPTIONS)).extracting(Vm::antiAffinityGroups).containsOnly(List.of("db"));
    }

    @Test
    void secondColumnOfGroupsWithoutAHeaderIsRefused() throws IOException {
        Path file = writeSheet("name;disk;anti_affinity_group / a;1;backup;db / b;2;db");

        assertThatThrownBy(() -> readVms(file, OPTIONS)).hasMessageContaining("--ignore-column 'column 4'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"anti_affinity_group", "current_host", "pinned", "state", "required_labels", "allowed_hosts"})
    void cellThatIsMergedIntoAColumnOfRulesIsRefused(String header) throws IOException {
        Path file = writeSheet("name;disk;role;" + header + " / a;1;web;<");

        assertThatThrownBy(() -> readVms(file, OPTIONS)).message().containsIgnoringCase("merged");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name;disk;role;contact / a;1;web;< / b;4;db;ops",
                "name;<;disk / a;<;1 / b;<;4",
                "VMs;< / name;disk / a;1 / b;4",
                "name;current_host;disk / a;h1;1 / b;h1;4 / Total;<;5"
            })
    void mergedNotesTitlesAndTotalsAreAccepted(String rows) throws IOException {
        assertThat(readVms(writeSheet(rows), OPTIONS)).hasSize(2);
    }

    @Test
    void hugeSharedStringIsRefusedBeforeItIsLoaded() throws IOException {
        Path file = writeSheet("name;disk / a;1");
        try (FileSystem archive = FileSystems.newFileSystem(file);
                Writer writer = Files.newBufferedWriter(archive.getPath("xl/sharedStrings.xml"))) {
            writer.write("<sst><si><t>");
            for (int index = 0; index <= SizeLimits.MAX_FILE_MEBIBYTES; index++) {
                writer.write("x".repeat(1 << 20));
            }
            writer.write("</t></si></sst>");
        }

        assertThatThrownBy(() -> readVms(file, OPTIONS))
                .hasMessageContainingAll("xl/sharedStrings.xml", "exceeds the limit");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Exported by ops;<      | name=Exported*
            Exported by ops;<      | disk=
            Exported by;ops team;< | disk=
            """)
    void mergedCaptionIsAcceptedOnlyIfExcluded(String caption, String filter) throws IOException {
        Path file = writeSheet("name;current_host;disk;state / a;h1;1;running / b;h2;4;running / " + caption);

        assertThat(readVms(
                        file,
                        OPTIONS.withReading(new ReadOptions.Builder()
                                .setExclude(List.of(filter))
                                .build())))
                .hasSize(2);
        assertThatThrownBy(() -> readVms(file, OPTIONS)).hasMessageContainingAll("row 4", "--exclude");
    }
}
