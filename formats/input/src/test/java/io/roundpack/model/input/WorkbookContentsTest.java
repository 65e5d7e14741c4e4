package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableMap;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import io.roundpack.model.WorkloadFixture;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever a workbook shows beside its tables is ignored by name or refuses it, and so does damage. */
class WorkbookContentsTest {
    private static final String VMS = "name;cpu;anti_affinity_group\na;1;db\nb;1;db";
    private static final String SHEET_PART = "xl/worksheets/sheet1.xml";
    private static final String RELATIONSHIP_TYPES = "http://schemas.microsoft.com/office/2017/10/relationships/";

    private Path directory;

    @BeforeEach
    void setDirectory(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
    }

    private static Workload readWorkbook(Path file, String schema) {
        return WorkloadReader.readWorkload(
                file, WorkloadFixture.createOptions("cpu=8", HostsFixture.setSchema(schema)));
    }

    /** Writes the VM table with a further part that its sheet refers to. */
    private Path writeWithPart(String type, String content) throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Files.writeString(archive.getPath("xl/extra.xml"), content);
            Files.writeString(
                    Files.createDirectories(archive.getPath("xl/worksheets/_rels"))
                            .resolve("sheet1.xml.rels"),
                    "<Relationships><Relationship Id='r1' Type='" + RELATIONSHIP_TYPES + type
                            + "' Target='../extra.xml'/></Relationships>");
        }
        return file;
    }

    @Test
    void otherSheetIsRefusedUntilItIsIgnoredUnlessItIsEmpty() throws IOException {
        Path file =
                WorkbookFixture.writeWorkbook(directory, ImmutableMap.of("VMs", VMS, "Rules", "a stays", "Blank", ""));

        assertThatThrownBy(() -> readWorkbook(file, ""))
                .hasMessageContainingAll("--ignore-sheet Rules", "a stays")
                .hasMessageNotContaining("Blank");
        assertThat(readWorkbook(file, "ignored_sheets: [Rules]").getVms()).hasSize(2);
    }

    @Test
    void sheetOfTheHostsIsDeclaredByReadingIt() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, ImmutableMap.of("VMs", VMS, "Hosts", "name\nh1\nh2"));

        assertThatThrownBy(() -> readWorkbook(file, "")).hasMessageContaining("Hosts");
        assertThat(WorkloadReader.readWorkload(
                                file,
                                WorkloadFixture.createOptions(
                                        "cpu=8", reading -> reading.setHostsFile(file.toString())))
                        .getInventory())
                .hasSize(2);
    }

    @Test
    void workbookOfTheHostsIsCheckedToo() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, ImmutableMap.of("Hosts", "name\nh1", "Outages", "h1"));
        InputOptions options = WorkloadFixture.createOptions("cpu=8", reading -> reading.setHostsFile(file.toString()));

        assertThatThrownBy(() -> WorkloadFixture.readCsv("name,cpu\na,1\n", options))
                .hasMessageContaining("Outages");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '"', textBlock = """
            comments => <comments><comment ref='B3'><text><r><t>ask </t></r><r><t>me</t></r></text></comment></comments>
            threadedComment => <ThreadedComments><threadedComment ref='B3'><text>ask me</text></threadedComment></ThreadedComments>
            drawing => <wsDr><twoCellAnchor><from><col>1</col><row>2</row></from><to><col>7</col><row>9</row></to><t>ask me</t></twoCellAnchor></wsDr>
            """)
    void commentIsRefusedUntilItsColumnOrCellIsNamed(String type, String content) throws IOException {
        Path file = writeWithPart(type, content);

        for (String schema : List.of("", "ignored_comments: [name, VMs!B2]")) {
            assertThatThrownBy(() -> readWorkbook(file, schema)).hasMessageContaining("VMs!B3: ask me");
        }
        for (String schema : List.of("ignored_comments: [cpu]", "ignored_comments: [VMs!B3]")) {
            assertThat(readWorkbook(file, schema).getVms()).hasSize(2);
        }
    }

    @Test
    void struckCellIsRefusedUntilItsColumnIsNamed() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        WorkbookFixture.editPart(file, "xl/sharedStrings.xml", "<t[^>]*>b</t>", "<r><rPr><strike/></rPr>$0</r>");

        assertThatThrownBy(() -> readWorkbook(file, "")).hasMessageContaining("VMs!A3 is struck through");
        assertThat(readWorkbook(file, "ignored_comments: [name]").getVms()).hasSize(2);
    }

    @Test
    void struckFontIsRefusedOnlyOnACellWithAValue() throws IOException {
        Path file = directory.resolve("struck.xlsx");
        try (OutputStream stream = Files.newOutputStream(file);
                org.dhatim.fastexcel.Workbook workbook = new org.dhatim.fastexcel.Workbook(stream, "test", "1.0")) {
            org.dhatim.fastexcel.Worksheet sheet = workbook.newWorksheet("VMs");
            sheet.value(0, 0, "name");
            sheet.value(0, 1, "cpu");
            sheet.value(1, 0, "a");
            sheet.value(1, 1, 2);
            sheet.range(1, 1, 1, 2).style().strikethrough().set();
        }

        assertThatThrownBy(() -> readWorkbook(file, ""))
                .hasMessageContaining("VMs!B2 is struck through")
                .hasMessageNotContaining("C2");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            (<c r="C3"[^>]*><v>)\\d+ => $199
            (<c r="C3"[^>]*><v>)\\d+ => $1-1
            (<c r="B3"[^>]*><v>)[^<]+ => $1one
            <c r="C3" => <c r="A3"
            <row r="3" => <row r="2"
            </sheetData>.* => ''
            """)
    void damagedSheetIsRefused(String pattern, String replacement) throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        WorkbookFixture.editPart(file, SHEET_PART, pattern, replacement);

        assertThatThrownBy(() -> readWorkbook(file, "")).isInstanceOf(BadInputException.class);
    }

    @Test
    void sharedStringsNeedNoRelationship() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        WorkbookFixture.editPart(file, "xl/_rels/workbook.xml.rels", "<Relationship [^>]*sharedStrings[^>]*>", "");

        assertThat(readWorkbook(file, "").getVms()).hasSize(2);
    }

    @Test
    void flippedBitIsRefusedOrChangesNothing() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        List<Vm> expectedVms = readWorkbook(file, "").getVms();
        byte[] content = Files.readAllBytes(file);
        Random random = new Random(1);
        for (int trial = 0; trial < 400; trial++) {
            byte[] damaged = content.clone();
            int index = random.nextInt(damaged.length);
            damaged[index] = (byte) (damaged[index] ^ (1 << random.nextInt(Byte.SIZE)));
            Files.write(file, damaged);
            List<Vm> vms = new ArrayList<>();
            Throwable error =
                    catchThrowable(() -> vms.addAll(readWorkbook(file, "").getVms()));

            if (error == null) {
                assertThat(vms).as("byte %d", index).isEqualTo(expectedVms);
            } else {
                assertThat(error).as("byte %d", index).isInstanceOf(BadInputException.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '"', textBlock = """
            <conditionalFormatting sqref='B2:C9 E1'><cfRule dxfId='1'/></conditionalFormatting> => VMs!B2
            <conditionalFormatting sqref='B2:C9'><cfRule dxfId='0'/></conditionalFormatting> =>
            <extLst><conditionalFormatting><cfRule><dxf><font><strike/></font></dxf></cfRule></conditionalFormatting></extLst> => VMs!A1
            """)
    void conditionalFormatThatStrikesIsRefusedUntilItIsIgnored(String format, @Nullable String expectedCell)
            throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, Map.of("VMs", VMS));
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Path sheet = archive.getPath(SHEET_PART);
            Files.writeString(sheet, Files.readString(sheet).replace("</worksheet>", format + "</worksheet>"));
            Path styles = archive.getPath("xl/styles.xml");
            Files.writeString(
                    styles,
                    Files.readString(styles)
                            .replaceFirst(
                                    "<dxfs.*</dxfs>",
                                    "<dxfs><dxf><font><strike val='0'/></font></dxf><dxf><font><strike/></font></dxf></dxfs>"));
        }

        if (expectedCell != null) {
            assertThatThrownBy(() -> readWorkbook(file, "")).hasMessageContainingAll(expectedCell, "Needs a decision");
        }
        assertThat(readWorkbook(file, expectedCell == null ? "" : "ignored_comments: [" + expectedCell + "]")
                        .getVms())
                .hasSize(2);
    }

    @Test
    void commentsUnderOneHeaderInTwoSheetsGetOneSuggestion() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(directory, ImmutableMap.of("VMs", VMS, "Hosts", "Name\nh1"));
        try (FileSystem archive = FileSystems.newFileSystem(file)) {
            Path relationships = Files.createDirectories(archive.getPath("xl/worksheets/_rels"));
            for (Map.Entry<Integer, String> comment :
                    Map.of(1, "new", 2, "do not use").entrySet()) {
                String part = "comments" + comment.getKey() + ".xml";
                Files.writeString(
                        archive.getPath("xl", part),
                        "<comments><comment ref='A2'><t>" + comment.getValue() + "</t></comment></comments>");
                Files.writeString(
                        relationships.resolve("sheet" + comment.getKey() + ".xml.rels"),
                        "<Relationships><Relationship Id='r1' Type='" + RELATIONSHIP_TYPES + "comments' Target='../"
                                + part + "'/></Relationships>");
            }
        }
        InputOptions options = WorkloadFixture.createOptions("cpu=8", reading -> reading.setHostsFile(file.toString()));

        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, options))
                .hasMessageContainingAll("VMs!A2: new", "Hosts!A2: do not use", "Needs a decision")
                .hasMessageNotContaining("options and add them");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Date;Change/May;first draft",
                "VM;Reason/b;dongle",
                "Who;What/z;h1",
                "Topic/do not use the spare"
            })
    void adviceAndDraftLeaveASheetToTheUser(String rows) throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                ImmutableMap.of("VMs", "name;cpu;current_host\na;1;h1\nb;1;h2", "Other", rows.replace('/', '\n')));
        String draft = WorkloadReader.draftSchema(file, WorkloadFixture.createOptions("cpu=8"));

        assertThat(catchThrowable(() -> readWorkbook(file, "")).getMessage()).contains("Needs a decision");
        assertThat(draft).contains("Other");
        assertThatThrownBy(() -> readWorkbook(file, draft.replace("!unresolved", "")))
                .hasMessageContainingAll("sheet \"Other\"", "Needs a decision");
    }
}
