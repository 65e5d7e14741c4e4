package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resource that both files give is planned with its real capacity, or refused. */
class SharedResourcesTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readMappedColumn(String resource, String vmHeader, String hosts, @Nullable String host)
            throws IOException {
        InputOptions options = fixture.createOptions("name," + hosts, host, reading -> reading);
        return fixture.readFleet("name," + vmHeader + " / a,8 / b,48", options.withColumns(Map.of(resource, vmHeader)))
                .get(0);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            memory / h1,65536 =>
            memory / h1,68719476736 =>
            Memory (MB) / h1,65536 => memory=65536
            memory / h1,65536 MiB => memory=65536
            """)
    void mappedHeaderDoesNotGiveTheHostsItsUnit(String hosts, @Nullable String host) {
        assertThatThrownBy(() -> readMappedColumn("memory", "RAM (GB)", hosts, host))
                .hasMessageContaining("--hosts-unit memory=UNIT");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            memory => RAM (GB) => memory / h1,64 => => 64
            memory => RAM (GB) => Memory (MB) / h1,65536 => memory=256 => 64
            memory => RAM (GB) => Memory (GiB) / h1,64 => memory=256 => 64
            network => Traffic (Mbit/s) => network (Gbit/s) / h1,1 => network=3000 => 1000
            network => Traffic (MiB/s) => network (Mibit/s) / h1,10000 => network=3125 => 1250
            """)
    void capacityIsConvertedToTheUnitOfAMappedHeader(
            String resource, String vmHeader, String hosts, @Nullable String host, String expectedCapacity)
            throws IOException {
        assertThat(readMappedColumn(resource, vmHeader, hosts, host)
                        .getResources()
                        .get(0)
                        .hostCapacity())
                .isEqualByComparingTo(expectedCapacity);
    }

    private Workload readFurtherColumn(String resource, String vmHeader, String hostHeader, String capacity)
            throws IOException {
        return fixture.readWorkload(
                "name,%s,%s / a,1,400 / b,2,900".formatted(resource, vmHeader),
                "name,%s,%s / h1,64,%s".formatted(resource, hostHeader, capacity),
                resource + "=64");
    }

    @ParameterizedTest
    @CsvSource({
        "cpu,disk_speed,disk_speed,1000",
        "disk,disk_throughput,disk_throughput,1000",
        "ssd,hdd,hdd,1000",
        "disk,Disk speed (MB/s),Max disk speed (MB/s),1000",
        "disk_speed,disk_space,Storage,1000",
        "cpu,network,network,10GbE",
        "cpu,network,NIC,2x10Gb",
        "cpu,disk,disk,NVMe 1.92TB",
        "cpu,disk,disk,2 To",
        "cpu,memory,Mem,64Gb"
    })
    void unplannedResourceIsRefused(String resource, String vmHeader, String hostHeader, String capacity) {
        assertThatThrownBy(() -> readFurtherColumn(resource, vmHeader, hostHeader, capacity))
                .hasMessageContaining("--hosts-ignore-column \"" + hostHeader);
    }

    @ParameterizedTest
    @CsvSource({
        "cpu,CPU speed,CPU speed,2600",
        "cpu,disk,Disk speed,7200",
        "disk,Disk latency,Disk latency,12",
        "disk,Storage tier,Storage tier,1",
        "cpu,network,network,VLAN 10",
        "cpu,network,network,10.0.0.0/24",
        "cpu,disk,Storage,SSD RAID 10",
        "cpu,owner,network,10GbE"
    })
    void columnWithoutACapacityIsAccepted(String resource, String vmHeader, String hostHeader, String value)
            throws IOException {
        assertThat(readFurtherColumn(resource, vmHeader, hostHeader, value).getResources())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"disk,Storage,SSD 2TB,SSD 4TB", "network,NIC,Intel I350 1GbE,Intel X710 10GbE"})
    void describedCapacityIsRefusedOnlyBelowTheHostOption(
            String resource, String header, String lowValue, String highValue) throws IOException {
        String vms = "name," + resource + " / a,400";
        String hosts = "name," + header + " / h1,";

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts + lowValue, resource + "=4000"))
                .hasMessageContaining(header);
        assertThat(fixture.readWorkload(vms, hosts + highValue, resource + "=4000")
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"6248,6248", "2400,2400", "45,45", "21,30"})
    void cpuThatDoesNotFollowFromTheCoresIsRefused(int first, int second) throws IOException {
        String vms = "name,cpu / a,2 / b,12";
        String hosts = "name,CPU,Cores / h1,%d,16 / h2,%d,16".formatted(first, second);

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, null))
                .hasMessageContaining("--hosts-column \"cpu=Cores\"");
        assertThat(fixture.readWorkload(vms, hosts, null, reading -> reading.setHostsColumns(Map.of("cpu", "Cores")))
                        .getResources()
                        .get(0)
                        .hostCapacity())
                .isEqualByComparingTo("16");
    }

    @ParameterizedTest
    @CsvSource({"16,2", "30,2", "32,2", "128,2", "15900,500", "41600,2600"})
    void threadsAndOtherUnitsBesideTheCoresAreAccepted(String capacity, int demand) throws IOException {
        assertThat(fixture.readWorkload(
                                "name,cpu / a," + demand,
                                "name,cpu,Cores / h1,%s,16 / h2,%<s,16".formatted(capacity),
                                null)
                        .getResources()
                        .get(0)
                        .hostCapacity())
                .isEqualByComparingTo(capacity);
    }
}
