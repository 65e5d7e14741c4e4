package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static io.roundpack.model.input.WorkbookFixture.editPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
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
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkbookTest {
    private static final String SHEET_PART = "xl/worksheets/sheet1.xml";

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

    private Path writeSheet(String text) throws IOException {
        return WorkbookFixture.writeWorkbook(directory, Map.of("VMs", text));
    }

    private static List<Vm> readVms(Path file) {
        return WorkloadReader.readWorkload(
                        file, createOptions("cpu=100000", reading -> reading.setIgnoredColumns(List.of("created"))))
                .getVms();
    }

    @Test
    void formulaHasItsSavedValueUnlessThatIsALibrarysDefaultOrStale() throws IOException {
        Path file = writeSheet("name;cpu;anti_affinity_group\na;=X1;=X2");
        editPart(
                file,
                SHEET_PART,
                "<c r=\"B2\".*?</row>",
                "<c r=\"B2\"><f>X1</f><v>3</v></c><c r=\"C2\" t=\"str\"><f>X2</f><v></v></c></row>");
        assertThat(readVms(file))
                .extracting(Vm::demands, Vm::antiAffinityGroups)
                .containsExactly(tuple(List.of(3L), List.of()));

        editPart(file, "xl/workbook.xml", "</workbook>", "<calcPr fullCalcOnLoad=\"1\"/></workbook>");
        assertThatThrownBy(() -> readVms(file))
                .hasMessageContainingAll("row 2: anti_affinity_group is a formula that was not calculated", "save it");

        editPart(file, SHEET_PART, "<v></v>", "<v>db</v>");
        assertThat(readVms(file))
                .extracting(Vm::demands, Vm::antiAffinityGroups)
                .containsExactly(tuple(List.of(3L), List.of("db")));

        editPart(file, SHEET_PART, "X1</f><v>3", "X1</f><v>0");
        assertThatThrownBy(() -> readVms(file)).hasMessageContaining("row 2: cpu is a formula");

        editPart(file, SHEET_PART, "X1</f><v>0", "X1</f><v>3");
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Files.writeString(archive.getPath("xl/calcChain.xml"), "<calcChain/>");
        }
        assertThatThrownBy(() -> readVms(file)).hasMessageContaining("row 2: cpu is a formula");
    }

    @ParameterizedTest
    @ValueSource(strings = {"d-mmm", "mm-dd-yy", "dd.mm.yyyy", "[$-409]mmmm\\ d", "h:mm:ss.00", "[h]:mm"})
    void dateIsRefusedAsADemand(String format) throws IOException {
        Path file = writeSheet("name;cpu\na;20\nb;45000~" + format);

        assertThatThrownBy(() -> readVms(file)).hasMessageContaining("row 3: cpu \"2023-03-15\" is a date or time");
    }

    @ParameterizedTest
    @ValueSource(strings = {"General", "#,##0.00", "0 \"days\"", "0 MHz", "[Red]0.0", "0.00E+00", "@"})
    void numberFormatIsNoDateAndAnUnusedDateIsHarmless(String format) throws IOException {
        assertThat(readVms(writeSheet("name;cpu;created\na;45000~" + format + ";45000~d-mmm")))
                .extracting(Vm::demands)
                .containsExactly(List.of(45000L));
    }

    @Test
    void percentageIsAFractionUnlessTheCapacityMayBeInPercent() throws IOException {
        Path file = writeSheet("name;cpu\na;0.455~0.0%");

        assertThat(WorkloadReader.readWorkload(file, createOptions("cpu=8")).computeTotalDemand(0))
                .isEqualByComparingTo("0.455");
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=100")))
                .hasMessageContainingAll("row 2: cpu \"45.5%\" is a percentage", "--host cpu=1 ");
    }

    @Test
    void percentagesAreRefusedIfTheyWouldFillACapacityInPercent() throws IOException {
        Path file = writeSheet("name;cpu\na;0.4~0%\nb;0.35~0%\nc;0.9~0%");

        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=80")))
                .hasMessageContaining("is a percentage");
        for (String host : List.of("cpu=1", "cpu=16")) {
            assertThat(WorkloadReader.readWorkload(file, createOptions(host)).computeTotalDemand(0))
                    .isEqualByComparingTo("1.65");
        }
    }

    @Test
    void escapedCharactersAreDecodedOnce() throws IOException {
        Path file = writeSheet("name;cpu;anti_affinity_group\nNAME;1;GROUPS");
        editPart(file, "xl/sharedStrings.xml", "NAME", "vm_x005F_x0041_");
        editPart(file, "xl/sharedStrings.xml", "GROUPS", "front_x000D_\nback_x000d_");

        assertThat(readVms(file))
                .extracting(Vm::name, Vm::antiAffinityGroups)
                .containsExactly(tuple("vm_x0041_", List.of("front", "back")));
    }

    @ParameterizedTest
    @ValueSource(strings = {" r=\"[A-Z]?\\d\"", " r=\"[34]\""})
    void rowsWithoutNumbersKeepTheirMergedCells(String removedAttributes) throws IOException {
        Path file = writeSheet("anti_affinity_group;name;cpu\nx;a;1\ny;b;1\n^;c;1\nz;d;1");
        editPart(file, SHEET_PART, "(?<=<row r=\"4\">)(<c r=\"A4\"[^>]*(/>|></c>))?", "<c r=\"A4\"/>");
        editPart(file, SHEET_PART, removedAttributes, "");

        assertThat(readVms(file))
                .extracting(Vm::row, vm -> vm.antiAffinityGroups().get(0))
                .containsExactly(tuple(2, "x"), tuple(3, "y"), tuple(4, "y"), tuple(5, "z"));
    }

    @Test
    void strictOpenXmlIsRead() throws IOException {
        Path file = writeSheet("name;cpu;anti_affinity_group\na;1;db\nb;2;^");
        for (String part : List.of("xl/workbook.xml", "xl/_rels/workbook.xml.rels", SHEET_PART)) {
            editPart(
                    file,
                    part,
                    "schemas.openxmlformats.org/(spreadsheetml|officeDocument)/2006",
                    "purl.oclc.org/ooxml/$1");
        }

        assertThat(readVms(file)).flatExtracting(Vm::antiAffinityGroups).containsExactly("db", "db");
    }

    @Test
    void isoDateIsTextThatOnlyADemandRefuses() throws IOException {
        Path file = writeSheet("name;cpu;created\na;1;2\nb;1;2\nc;7;8");
        String dateCell = "<c r=\"$1\" t=\"d\"><v>2025-06-30T12:00:00</v></c>";

        editPart(file, SHEET_PART, "<c r=\"(C4)\".*?</c>", dateCell);
        assertThat(readVms(file)).hasSize(3);
        editPart(file, SHEET_PART, "<c r=\"(B4)\".*?</c>", dateCell);
        assertThatThrownBy(() -> readVms(file)).hasMessageContainingAll("row 4: cpu", "is a date or time");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name;Size;;anti_affinity_group\n^;cpu;memory (MiB);^",
                "VM;Size;;anti_affinity_group\nname;cpu;memory (MiB);^",
                "name;cpu;memory;Rules\n^;#;MiB;anti_affinity_group",
                "name;cpu;memory;anti_affinity_group\n;(count);[MiB];optional",
                "Inventory\nname;Size;;anti_affinity_group\n;cpu;memory MiB"
            })
    void headerMayHaveTwoRowsInASheetAndInItsCsvExport(String header) throws IOException {
        String text = header + "\na;2;512;db";
        InputOptions options = createOptions("cpu=8,memory=1024MiB");
        String csv = text.replace("^", "").replace("MiB\n", "MiB;\n");

        for (Workload workload :
                List.of(WorkloadReader.readWorkload(writeSheet(text), options), readCsv(csv, options))) {
            assertThat(workload.getVms())
                    .extracting(Vm::name, Vm::demands, Vm::antiAffinityGroups)
                    .containsExactly(tuple("a", List.of(2L, 512L), List.of("db")));
        }
    }

    @Test
    void headingQualifiesTheColumnsBelowItAndIsNeverTakenForOneOfThem() throws IOException {
        Path file = writeSheet("name;cpu;\n^;Used;Allocated\na;1;4");

        assertThat(WorkloadReader.readWorkload(
                                file,
                                createOptions("cpu=8", reading -> reading.setIgnoredColumns(List.of("Used")))
                                        .withColumns(Map.of("cpu", "cpu Allocated")))
                        .computeTotalDemand(0))
                .isEqualByComparingTo("4");
        assertThatThrownBy(() -> readVms(file)).isInstanceOf(BadInputException.class);
    }

    @Test
    void workbookNumbersAreUnambiguousAndSheetsAreNeverGuessed() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "notes", "nothing",
                        "today", "Title\n\nname;cpu;note\n1001;1.024\nb;0.30000000000000004;x",
                        "draft", "name;cpu\nc;=1+1"));

        UnaryOperator<ReadOptions.Builder> ignoreOthers =
                HostsFixture.setSchema("{vms: {note: ignore}, ignored_sheets: [notes, today, draft]}");
        Workload workload = WorkloadReader.readWorkload(
                file,
                createOptions("cpu=8", reading -> ignoreOthers.apply(reading).setSheet("Today")));

        assertThat(workload.getVms()).extracting(Vm::name, Vm::row).containsExactly(tuple("1001", 4), tuple("b", 5));
        assertThat(workload.computeTotalDemand(0)).isEqualByComparingTo("1.324");
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .hasMessageContainingAll("\"today\"", "\"draft\"", "--sheet");
        assertThatThrownBy(() -> WorkloadReader.readWorkload(
                        file,
                        createOptions(
                                "cpu=8", reading -> ignoreOthers.apply(reading).setSheet("draft"))))
                .hasMessageContaining("row 2: cpu is a formula that was not calculated");
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length / 2));
        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("not an intact");
    }
}
