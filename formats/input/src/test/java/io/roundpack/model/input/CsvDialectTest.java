package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.addSchema;
import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.formats.table.SizeLimits;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvDialectTest {
    private static final String HOST = "cpu=8,memory=4096";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,memory\na,1.5,2048\nb,2,512\n",
                "name,cpu,memory\na,1.5,2048\nb,2,512",
                "\uFEFF\"name\",cpu,memory\r\na,1.5,2048\r\nb,2,512\r\n",
                "name;cpu;memory\na;1,5;2.048\nb;2;512\n",
                "sep=;\n\"name\";\"cpu\";\"memory\"\n\"a\";\"1,50\";\"2 048\"\n\"b\";\"2\";\"512\"\n",
                "name\tnote\tcpu\tmemory\na\t\t1.5\t2,048\nb\t\t2\t5.12E+02\n",
                "VM export, January\n,,\nNAME, Cpu ,Memory\n\na , 1.5, 2048\n,,\nb,2,512\n\n",
                "memory,note,name,cpu,\n2048,\"two\nlines\",a,1.5,\n512,,b,2\n",
                "name,cpu,memory\n,#,-\na,1.5,2048\nb,2,512\n",
                "name,\uFF43\uFF50\uFF55,memory\na,\uFF11\uFF0E\uFF15,2048\nb,\uFF12,512\n",
                "name|cpu|memory\ra|1.5|2048|\rb|2|512|\r",
            })
    void spreadsheetDialectsGiveTheSameInstance(String text) {
        Workload workload = readCsv(text, addSchema(createOptions(HOST), "vms: {note: ignore}"));

        assertThat(workload.getInstance().copyCapacities()).containsExactly(16, 4096);
        assertThat(workload.getVms())
                .extracting(Vm::name, Vm::demands)
                .containsExactly(tuple("a", List.of(3L, 2048L)), tuple("b", List.of(4L, 512L)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,1,1/b,9,1 => row 3: cpu "9" exceeds the usable host capacity (8)
            a,-1,1 => row 2: cpu "-1" must not be negative
            a,1,1//b,,1 => row 4: cpu "" is missing
            a,n.a.,1 => row 2: cpu "n.a." is not a valid number
            a,1e999999999,1 => row 2: cpu "1e999999999" is not a valid number
            a,1,1/a,2,2 => row 3: duplicate name "a", first used in row 2
            ,1,1 => row 2: name "" is missing
            a,1,1/b,1 => row 3: "b,1" has 2 fields, but the header has 3
            a,1,5,1 => row 2: "a,1,5,1" has 4 fields, but the header has 3
            a,1,1/"b,1 => row 3: a quoted field is malformed or truncated
            a,1,1/b,2,2/Total,4,3 => row 4: "Total" may be a total
            / => the file has no VMs
            """)
    void badRowsAreRefusedByFileRowAndValue(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readCsv("name,cpu,memory\n" + rows.replace('/', '\n'), HOST))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(".csv: " + expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            title/name;cpu;size/a;1;1 => row 2: the header has no column "memory". Its columns are "name", "cpu", "size"
            name,cpu,CPU,memory/a,1,2,1 => the column "cpu" is ambiguous
            / => the file is empty
            """)
    void badHeadersAreRefused(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readCsv(rows.replace('/', '\n'), HOST)).hasMessageContaining(expectedMessage);
    }

    @Test
    void columnOptionsMapAnInventoryExportAndIgnoredColumnsAreListed() {
        InputOptions options = createOptions("cpu=64,memory=512GiB,disk=1TiB")
                .withColumns(Map.of("name", "VM", "cpu", "CPUs", "disk", "Provisioned MiB", "current_host", "Host"))
                .withUnits(Map.of("memory", "MiB"));

        Workload workload = readCsv("""
                VM,Powerstate,CPUs,Memory,Provisioned MiB,In Use MiB,Host
                db,poweredOn,4,"8,192","1,048,576",7,esx-1
                """, addSchema(options, "vms: {Powerstate: ignore, In Use MiB: ignore}"));

        assertThat(workload.computeTotalDemand(1)).isEqualByComparingTo("8");
        assertThat(workload.computeTotalDemand(2)).isEqualByComparingTo("1");
        assertThat(workload.getCurrentHostNames()).containsExactly("esx-1");
        assertThat(workload.getSource().unusedColumns()).containsExactly("Powerstate", "In Use MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory\n(GiB)", "memory\r\nGiB", "memory\u00A0GiB"})
    void wrappedHeaderKeepsItsUnit(String header) {
        assertThat(readCsv("name,\"" + header + "\"\na,2\n", "memory=4096MiB").computeTotalDemand(0))
                .isEqualByComparingTo("2048");
    }

    @Test
    void repeatedHeaderIsSkippedAndATitleRenamesNoColumn() {
        Workload workload = readCsv(
                "Cluster,prod\nID,name,cpu\n1,a,1\nID,name,cpu\n2,b,1\n",
                addSchema(createOptions("cpu=8"), "vms: {ID: ignore}"));

        assertThat(workload.getVms()).extracting(Vm::name).containsExactly("a", "b");
        assertThat(workload.getSource().unusedColumns()).containsExactly("ID");
    }

    @Test
    void mappedOptionalColumnMustExist() {
        InputOptions options = createOptions("cpu=8").withColumns(Map.of("anti_affinity_group", "Rule"));

        assertThatThrownBy(() -> readCsv("name,cpu\na,1\n", options)).hasMessageContaining("no column \"Rule\"");
    }

    @Test
    void tooManyClustersAreRefused() {
        String rows = IntStream.rangeClosed(0, SizeLimits.MAX_CLUSTER_COUNT)
                .mapToObj(index -> "vm" + index + ",1,c" + index + "\n")
                .collect(Collectors.joining());

        assertThatThrownBy(() -> readCsv("name,cpu,cluster\n" + rows, "cpu=8"))
                .hasMessageContaining("clusters with VMs (20001) exceeds the limit of 20000");
    }

    @Test
    void readingStopsAtTheVmLimit() {
        assertThatThrownBy(() -> readCsv("name,cpu\n" + "a,1\n".repeat(SizeLimits.MAX_VM_COUNT + 9), "cpu=8"))
                .hasMessageContaining("row 250002: the VM count (250001) exceeds the limit of 250000");
    }

    @Test
    void oversizedLinesAreRefusedBeforeParsing() {
        assertThatThrownBy(() -> readCsv("x,".repeat(SizeLimits.MAX_LINE_LENGTH), HOST))
                .hasMessageContaining("row 1: the line length (200000) exceeds the limit");
        assertThatThrownBy(() -> readCsv("\n".repeat(SizeLimits.MAX_LINE_COUNT) + "x", HOST))
                .hasMessageContaining("exceeds the limit of 2000000 lines");
    }

    @ParameterizedTest
    @CsvSource({"UTF-16LE, true,", "UTF-16BE, true,", "UTF-8, true, windows-1252", "windows-1252, false, windows-1252"})
    void byteOrderMarkOrElseTheOptionSelectsTheEncoding(
            Charset charset, boolean hasMark, String option, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("vms.csv"), (hasMark ? "\uFEFF" : "") + "name\tcpu\r\nZoë€\t1\r\n", charset);

        Workload workload =
                WorkloadReader.readWorkload(file, createOptions("cpu=8", reading -> reading.setEncoding(option)));

        assertThat(workload.getVms()).extracting(Vm::name).containsExactly("Zoë€");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            [{"name": "a", "cpu": 1}] => JSON
            {/  "items": []/} => JSON
            apiVersion: v1/items: [] => YAML
            +------+-----+/| name | cpu |/+------+-----+/| a | 1 | => a drawn table
            ┌──────┬─────┐/│ name │ cpu │ => a drawn table
            | name | cpu | memory |/|---|---|---|/| a | 1 | 1 | => a drawn table
            name | cpu | memory/-----+-----+---/a | 1 | 1/ => a drawn table
            ID NAME   CPU(cores)   MEMORY(bytes)/7 a   250m   1Gi => a table with space-aligned columns
            """)
    void otherFormatsAreRefusedByName(String rows, String expectedFormat) {
        assertThatThrownBy(() -> readCsv(rows.replace('/', '\n'), HOST))
                .hasMessageContaining("the file is " + expectedFormat);
    }

    @Test
    void allBadRowsAreReportedAtOnce() {
        String text = "name,cpu,memory\nbig1,9,1\nok,1,1\nblank,1,\nshort,1\nbig2,10,1\n" + "x,1,-1\n".repeat(30);

        assertThatThrownBy(() -> readCsv(text, HOST))
                .hasMessageContainingAll(
                        "row 2: cpu \"9\" exceeds",
                        "Affected: row 2 (\"big1\"), row 6 (\"big2\")\n",
                        "row 4: memory \"\" is missing",
                        "row 5: \"short,1\" has 2 fields",
                        "row 7: memory \"-1\" must not be negative",
                        "row 26 (\"x\"), 27-36\n",
                        "row 8: duplicate name");
    }

    @Test
    void unreadableFilesAreBadInput(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("latin.csv"), "name,cpu\né,1\n", ISO_8859_1);
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve("huge.csv").toFile(), "rw")) {
            file.setLength(1L << 30);
        }

        Map.of(
                        "latin.csv",
                        "row 2: the file is not UTF-8",
                        "huge.csv",
                        "exceeds the limit of 64 MiB",
                        "absent.csv",
                        "cannot read")
                .forEach((name, expectedMessage) -> assertThatThrownBy(
                                () -> WorkloadReader.readWorkload(directory.resolve(name), createOptions(HOST)))
                        .isInstanceOf(BadInputException.class)
                        .hasMessageContainingAll(name, expectedMessage));
    }
}
