package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Valid text with a second reading is refused, and its ordinary twin is accepted. */
class DoubtfulTextTest {
    @TempDir
    private Path directory;

    @Test
    void strayQuotesDoNotSwallowARow() {
        assertThatThrownBy(() -> readCsv("name\tcpu\towner\na\t1\tann\nb\t2\t\"\nc\t4\t\"\n", "cpu=8"))
                .hasMessageContaining("row 3: a quoted field spans lines that look like rows");
        assertThat(readCsv("name,cpu,owner\na,1,\"ann, bob\nand eve, too\"\n", "cpu=8")
                        .getVms())
                .hasSize(1);
    }

    @Test
    void lowerCaseRateIsRefusedBesideACapacityInBytes() {
        assertThatThrownBy(() -> readCsv("name,disk_mbps\na,800\n", "disk=1000MB/s"))
                .hasMessageContaining("may mean bits or bytes");
        assertThat(readCsv("name,network_mbps\na,800\n", "network=1Gbit/s").computeTotalDemand(0))
                .isEqualByComparingTo("0.8");
    }

    @Test
    void nodeThatMustNotBeDisruptedIsRefused() throws IOException {
        HostsFixture fixture = new HostsFixture(directory);
        String hosts = "name,annotations / h1, / h2,karpenter.sh/do-not-disrupt=";

        assertThatThrownBy(() -> fixture.readWorkload("name,cpu / a,1", hosts + "true", "cpu=8"))
                .hasMessageContaining("row 3: the column \"annotations\" is not used");
        assertThat(fixture.readWorkload("name,cpu / a,1", hosts + "false", "cpu=8")
                        .getHosts())
                .hasSize(2);
    }

    @Test
    void emptyCellsInTheLastColumnAreNoText() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "VMs",
                        IntStream.range(0, 4200)
                                .mapToObj(index -> "vm" + index + ";1")
                                .collect(Collectors.joining("\n", "name;cpu\n", ""))));
        WorkbookFixture.editPart(file, "xl/worksheets/sheet1.xml", "(<c r=\"B(\\d+)\".*?</c>)", "$1<c r=\"XFD$2\"/>");

        assertThat(WorkloadReader.readWorkload(file, createOptions("cpu=8")).getVms())
                .hasSize(4200);
    }
}
