package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The exemptions that let ordinary files pass must not apply to files that would give an unsafe plan. */
class ExemptionLimitsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"tpu, 2, 1, 4", "licenses, 2, 1, 3", "sriov_vfs, 0, 0, 0"})
    void smallCapacityIsNoRating(String header, int capacity, int runningDemand, int stoppedDemand) {
        String vms = "name,cpu,current_host,status,%s/a,1,h1,running,%d/b,1,h2,running,%<d/c,1,h1,stopped,%d"
                .formatted(header, runningDemand, stoppedDemand);
        String hosts = "name,cpu,%s/h1,16,%d/h2,16,%<d".formatted(header, capacity);

        assertThatThrownBy(() -> readWorkload(vms, hosts, Map.of("cpu", "16")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(header);
    }

    @Test
    void sitesAfterARackAndAnUnderscoreAreRefused() {
        assertThatThrownBy(() -> readWorkload(
                        "name,cpu,current_host/a,1,h1/b,2,h2",
                        "name,cpu,Location/h1,16,rack_NY1/h2,16,rack_LA1",
                        Map.of("cpu", "16")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("Location");
    }

    @Test
    void oneLargeDiskAmongIntegersDoesNotShowADecimalPoint() {
        assertThatThrownBy(() -> readWorkload(
                        "name,memory_mib,disk_gb,current_host/a,96.100,200,h1/b,87.300,300,h2/c,91.700,1.500,h2",
                        "name,memory_gib,disk_gb/h1,256,1000/h2,256,4000",
                        Map.of("memory", "256GiB", "disk", "1000GB")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("--decimal-mark");
    }

    @ParameterizedTest
    @CsvSource({"Tokyo, Room 2 Rack 3", "Tokyo, Server room", "Tokyo, Floor 3 Cage B", "On-Prem, Osaka"})
    void locationWithoutASiteMatchesEverySite(String vmLocation, String hostLocation) throws IOException {
        assertThat(readLocations(vmLocation, hostLocation).getVms()).hasSize(1);
    }

    @Test
    void equalRoomsOfDifferentSitesAreRefused() {
        assertThatThrownBy(() -> readLocations("Tokyo Room 2", "Osaka Room 2"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("Location");
    }

    @Test
    void lowerLimitUnderARepeatedHeaderIsRefused() {
        assertThatThrownBy(() -> readWorkload(
                        "name,cpu,current_host/a,1,h1/b,2,h2",
                        "name,cpu,Max VMs,Max VMs/h1,16,1,50/h2,16,1,50",
                        Map.of("cpu", "16")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("Max VMs");
    }

    private Workload readLocations(String vmLocation, String hostLocation) throws IOException {
        return readWorkload(
                "name,cpu,Location/a,1," + vmLocation, "name,cpu,Location/h1,16," + hostLocation, Map.of("cpu", "16"));
    }

    /** A slash separates the rows. */
    private Workload readWorkload(String vmRows, String hostRows, Map<String, String> hostSize) throws IOException {
        Path vms = Files.writeString(directory.resolve("vms.csv"), vmRows.replace('/', '\n'));
        Path hosts = Files.writeString(directory.resolve("hosts.csv"), hostRows.replace('/', '\n'));
        ReadOptions reading =
                new ReadOptions.Builder().setHostsFile(hosts.toString()).build();
        return WorkloadReader.readWorkload(vms, InputOptions.forHost(hostSize).withReading(reading));
    }
}
