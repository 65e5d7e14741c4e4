package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An excluded namesake loses its demand only if the data shows that it is another record of the same VM. */
class RepeatedRowsTest {
    @TempDir
    private Path directory;

    @Test
    void furtherDiskIsNotDroppedWithItsSize() {
        SiteFixture site = new SiteFixture(
                directory, createOptions("disk=1000", reading -> reading.setInclude(List.of("Disk label=1"))));
        String rows = "name,disk,current_host,Disk label/a,100,h1,1/a,%s,h1,2";

        assertThatThrownBy(() -> site.readRows(rows.formatted("700"))).hasMessageContaining("another disk of row 2");
        for (String size : List.of("100", "0", "")) {
            assertThat(listVmNames(site.readRows(rows.formatted(size)))).containsExactly("a");
        }
    }

    private Workload readRows(String header, String otherRows) {
        return new SiteFixture(directory)
                .withReading(reading -> reading.setExclude(List.of(header + "=2")))
                .readRows("name,cpu,current_host," + header + "/a,1,h1,1/b,3,h1,1/c,3,h2,1/" + otherRows);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"Billing date | a,5,h1,2", "Billing date | a,1,h1,2", "Metric | a,5,h1,2", "NIC | a,5,h1,2"})
    void singleNamesakeIsAVm(String header, String rows) {
        assertThatThrownBy(() -> readRows(header, rows)).hasMessageContaining("duplicate name");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"date | a,5,h1,2/b,2,h1,2", "Disk | a,1,h1,2"})
    void sampleOfMostVmsOrDeviceOfOneIsDropped(String header, String rows) {
        assertThat(listVmNames(readRows(header, rows))).containsExactly("a", "b", "c");
    }
}
