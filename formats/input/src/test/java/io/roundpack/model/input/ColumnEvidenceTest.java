package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test has a file that may be planned, and a similar one whose data shows that the plan would be unsafe. */
class ColumnEvidenceTest {
    private static final String VMS = "name,cpu,memory,current_host / SQL01,8,64,h1 / web,2,8,h2";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readColumn(String header, String firstValue, String secondValue) throws IOException {
        return fixture.readWorkload(
                VMS,
                "name,cpu,memory,%s / h1,64,256,%s / h2,64,256,%s".formatted(header, firstValue, secondValue),
                null);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Boot notes => '' => 64 GB card => only 64 GB
            Incident => '' => 64 GB core dump => down to 64 GB RAM
            Usage notes => '' => about 64 GB => only 64 GB usable
            Rack comments => '' => 32 cores in U3 => limited to 32 cores
            Notes => '' => upgraded 128 GB -> 256 GB => Upgrade 128 GB -> 256 GB next week
            Notes => '' => 128 GB to 256 GB => planned: 128 GB to 256 GB
            Notes => '' => 64 GB x4 => 64 GB x2
            Notes => '' => 2 x 120 GB => 2 x 64 GB RAM
            Notes => '' => replaced 2 x 64 GB RAM => only 2 x 64 GB RAM
            Notes => '' => only 2 x 32 cores => only 1 x 32 cores
            Notes => '' => SQL01 needs 8 cores => SQL02 needs 8 cores
            Notes => '' => runs sql01 (64 GB) => runs sql01 (128 GB)
            Notes => '' => SQL01 has 8 cores and 64 GB => SQL01 host has only 64 GB
            Notes => '' => 2x32Gb => 2x32GB
            Notes => '' => SQL01 with 64 GB => SQL01 left; 64 GB remain
            Notes => '' => for SQL01: 64 GB => 64 GB since SQL01 left
            Tags => prod => prod;maintenance-window-a => prod;maintenance
            Tags => prod => prod gpu => prod draining
            Notes => '' => call Dell for maintenance => going into maintenance
            Notes => '' => down the hall => down - bad PSU
            Notes => '' => PSU 2 - failed - replaced => lab; offline
            Under maintenance => '' => '' => since Monday
            Under maintenance => N => N => until Friday
            Usable for VMs => \u25CB => \u25CB => \u00D7
            \u4FDD\u5B88\u4E2D => \u3044\u3044\u3048 => \u3044\u3044\u3048 => \u306F\u3044
            Notes => Server maintenance - Dell => host was down => Host is down
            Notes => '' => battery drained => being drained
            Notes => no more VMs on the old SAN => for new VMs => no new VMs
            labels => env=prod => env=prod;maintenance=false => env=prod;maintenance=true
            Live migration => supported => supported => -
            Live migration => allowed => allowed => ''
            vMotion => 10.0.0.1 => 10.0.0.2 => n/a
            Description => Intel NVMe => Intel SSD => AMD NVMe
            """)
    void cellIsRefusedOnlyIfItRestrictsItsHost(
            String header, String otherValue, String harmlessValue, String restrictingValue) throws IOException {
        assertThat(readColumn(header, harmlessValue, otherValue).getInventory()).hasSize(2);
        assertThatThrownBy(() -> readColumn(header, restrictingValue, otherValue))
                .hasMessageContaining("--hosts-ignore-column \"" + header);
    }

    @ParameterizedTest
    @CsvSource({"Migration,Wave 1", "VM migration,Wave 1", "Free memory,only 40 GB", "Boot device,240 GB (degraded)"})
    void descriptionOfOneHostIsAccepted(String header, String value) throws IOException {
        assertThat(readColumn(header, value, "").getInventory()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            1 2 3 5 => running,qemu
            2 3 4 5 => running,qemu
            1 2 3 4 => stopped,qemu
            1 2 3 4 => running,lxc
            """)
    void numbersUnderKvmArePortsOnlyIfTheyCannotBeCounts(String counts, String firstRowCells) throws IOException {
        String vms =
                "name,cpu,current_host,status,type / a,1,h1,%s / b,2,h1,running,qemu / c,3,h2,running,qemu / d,5,h3,running,qemu / e,7,h4,running,qemu";
        String hosts = "name,cpu,KVM / h1,16,%s / h2,16,%s / h3,16,%s / h4,16,%s";
        Object[] values = Splitter.on(' ').splitToList(counts).toArray();

        assertThat(fixture.readWorkload(vms.formatted("running,qemu"), hosts.formatted(1, 2, 3, 4), "cpu=16")
                        .getVms())
                .hasSize(5);
        assertThatThrownBy(() -> fixture.readWorkload(vms.formatted(firstRowCells), hosts.formatted(values), "cpu=16"))
                .hasMessageContaining("reports more VMs");
    }

    @ParameterizedTest
    @CsvSource({"Memory MB,0", "Datastore MB,6", "Total MB,6", "Speicher MB,6", "Flash memory MB,6"})
    void headerOfTheHostsShowsThatAResourceIsMemory(String header, int expectedDemand) throws IOException {
        Workload workload = fixture.readWorkload(
                "name,assigned_mb,current_host,state / a,6,h1,running / b,6,h1,stopped",
                "name," + header + " / h1,20",
                "assigned_mb=20",
                reading -> reading.setHostsColumns(Map.of("assigned_mb", header)));

        assertThat(workload.getUnplannedVms().get(0).demands().get(0))
                .isEqualByComparingTo(BigDecimal.valueOf(expectedDemand));
    }

    @Test
    void cpuUsageOfProxmoxIsNoDemand() throws IOException {
        String vms = "name,cpu,maxcpu / a,0.03,8 / b,1.02,4 / c,0,2";
        InputOptions options = InputOptions.forHost(Map.of("cpu", "16"));

        assertThatThrownBy(() -> fixture.readFleet(vms, options)).hasMessageContaining("--column \"cpu=maxcpu\"");
        assertThat(fixture.readFleet(vms, options.withColumns(Map.of("cpu", "maxcpu"))))
                .hasSize(1);
        assertThat(fixture.readFleet(
                        vms,
                        options.withReading(new ReadOptions.Builder()
                                .setIgnoredColumns(List.of("maxcpu"))
                                .build())))
                .hasSize(1);
        assertThat(fixture.readFleet("name,cpu,maxcpu / a,1,8 / b,1,4", options))
                .hasSize(1);
        assertThat(fixture.readFleet("name,cpu,maxcpu / a,0.5,8 / b,2,4", options))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "cores,sockets,vcpus",
        "cpu_cores,cpu_sockets,total_cores",
        "num_vcpus_per_socket,num_sockets,num_vcpus",
        "CoresPerSocket,Sockets,NumCpu",
        "Sockets,Cores per Socket,CPUs",
        "vCPUs,Cores per vCPU,Cores"
    })
    void factorOfTheCoresIsNoDemand(String factorHeader, String otherHeader, String totalHeader) throws IOException {
        String vms = "name,%s,%s / a,4,1 / b,8,%d";
        InputOptions options = InputOptions.forHost(Map.of("cpu", "64"));
        InputOptions factorOptions = options.withColumns(Map.of("cpu", factorHeader));

        assertThatThrownBy(() -> fixture.readFleet(vms.formatted(factorHeader, otherHeader, 2), factorOptions))
                .hasMessageContaining("--ignore-column \"" + otherHeader);
        assertThat(fixture.readFleet(vms.formatted(factorHeader, otherHeader, 1), factorOptions))
                .hasSize(1);
        assertThat(fixture.readFleet(
                        vms.formatted(totalHeader, otherHeader, 2), options.withColumns(Map.of("cpu", totalHeader))))
                .hasSize(1);
    }

    @Test
    void coresThatAreTheProductOfBothFactorsAreAccepted() throws IOException {
        String vms = "name,Cores,Sockets,Cores per socket / a,4,1,4 / b,8,2,";
        InputOptions options = InputOptions.forHost(Map.of("cores", "64"));

        assertThat(fixture.readFleet(vms + 4, options)).hasSize(1);
        assertThatThrownBy(() -> fixture.readFleet(vms + 8, options)).hasMessageContaining("Sockets");
    }

    /** The headers mean monitoring, backup and redundant power supply. */
    @ParameterizedTest
    @CsvSource({"\u76E3\u8996", "\u30D0\u30C3\u30AF\u30A2\u30C3\u30D7", "\u96FB\u6E90\u5197\u9577"})
    void circlesUnderTheHeaderOfAFeatureAreAccepted(String header) throws IOException {
        String hosts = "name," + header + " / h1,\u25CB / h2,\u00D7";

        assertThat(fixture.readWorkload("name,cpu / a,1", hosts, "cpu=8").getInventory())
                .hasSize(2);
    }

    @Test
    void colorsOfGrepDoNotSplitAGroup() {
        String vms = "name,cpu,anti_affinity_group / a,1,db / b,2,\u001B[31m\u001B[Kdb\u001B[m\u001B[K";

        assertThatThrownBy(() -> fixture.readFleet(vms, InputOptions.forHost(Map.of("cpu", "16"))))
                .hasMessageContaining("ambiguous");
        assertThatThrownBy(() ->
                        fixture.readFleet(vms.replace("[31m", "[01;31m"), InputOptions.forHost(Map.of("cpu", "16"))))
                .hasMessageContaining("ambiguous");
    }
}
