package io.roundpack.model.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void totalOfAUsageIsRefusedIfItsResourceIsNotPlanned() throws IOException {
        String vms = "name,cpu,memory / a,1,40";
        String hosts = "name,Memory Used/Total / h1,20/64 GB";

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, "cpu=8"))
                .hasMessageContaining("the lowest in --host");
        assertThat(fixture.readWorkload(vms, hosts, "cpu=8,memory=64").getResources())
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"NIC", "Network adapters"})
    void countOfAdaptersIsNoBandwidth(String header) throws IOException {
        String vms = "name,cpu," + header + " / a,1,1 / b,2,";
        String hosts = "name,cpu,Uplink / h1,8,2x10GbE";

        assertThat(fixture.readWorkload(vms + 2, hosts, "cpu=8").getVms()).hasSize(2);
        assertThatThrownBy(() -> fixture.readWorkload(vms + 800, hosts, "cpu=8"))
                .hasMessageContaining("Uplink");
    }

    @Test
    void portSpeedIsADemandOnlyIfTheVmsDiffer() throws IOException {
        String vms = "name,cpu,Port speed / a,1,400 / b,2,";
        String hosts = "name,cpu,Port speed / h1,8,1000";

        assertThatThrownBy(() -> fixture.readWorkload(vms + 800, hosts, "cpu=8"))
                .hasMessageContaining("Port speed");
        assertThat(fixture.readWorkload(vms + 400, hosts, "cpu=8").getVms()).hasSize(2);
    }

    @Test
    void countOfVmsUnderAJapaneseHeaderIsCompared() throws IOException {
        String vms = "name,cpu,current_host / a,1,h1";
        String hosts = "name,cpu,VM\u6570 / h1,8,";

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts + 12, null)).hasMessageContaining("VM\u6570");
        assertThat(fixture.readWorkload(vms, hosts + 1, null).getVms()).hasSize(1);
    }

    @Test
    void inputMatchesARunThatStoredNoLimit() throws IOException {
        String vms = "name,cpu / a,1";
        String json = new String(
                InstanceJson.formatWorkload(fixture.readWorkload(vms, "name,cpu,Max VMs (licence) / h1,8,50", null)),
                UTF_8);
        String earlierJson = json.replaceAll(",\\s*\"sites\" ?: ?\\{[^}]*}", "");

        assertThat(earlierJson).isNotEqualTo(json);
        assertThat(WorkloadReader.yieldsWorkload(
                        fixture.writeFile("vms.csv", vms), InstanceJson.parseWorkload(earlierJson.getBytes(UTF_8))))
                .isTrue();
    }

    @Test
    void demandInWordsIsRefusedBesideItsCapacity() {
        assertThatThrownBy(() ->
                        fixture.readWorkload("name,cpu,disk / a,1,SSD 900GB", "name,cpu,disk / h1,8,2000", "cpu=8"))
                .hasMessageContaining("--hosts-column \"disk=disk\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiterString = "=>",
            value = {"Max VMs (licence) => 1 => 50", "PODS,PODS => 1,110 => 110,110"})
    void limitOnVmsIsNotLost(String headers, String lowLimits, String highLimits) throws IOException {
        String vms = "name,cpu / a,1 / b,2";
        String hosts = "name,cpu," + headers + " / h1,8,";

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts + lowLimits, null))
                .hasMessageContaining("may limit a host's VMs");
        assertThat(fixture.readWorkload(vms, hosts + highLimits, null).getVms()).hasSize(2);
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
        "cpu,memory,Mem,64Gb",
        "cpu,slots,slots,1000",
        "cpu,network,network,10 Gigabit",
        "cpu,network,network,1000BASE-T"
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
        "cpu,owner,network,10GbE",
        "cpu,owner,slots,4",
        "cpu,disk,Storage,FC 16Gb",
        "cpu,disk,Storage,SAN via 100G",
        "cpu,disk,Storage network,iSCSI 200GbE",
        "cpu,disk,Storage controller,PERC H740P 8GB",
        "cpu,owner,CPU usage min/max,40/4000",
        "memory,owner,Notes,port 1c 10G",
        "cpu,memory,Memory usage avg/peak,20/64 GB",
        "cpu,owner,Max per VM (TB),0",
        "memory,Memory usage,Memory usage,20/64 GB"
    })
    void columnWithoutACapacityIsAccepted(String resource, String vmHeader, String hostHeader, String value)
            throws IOException {
        assertThat(readFurtherColumn(resource, vmHeader, hostHeader, value).getResources())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "disk,Storage,SSD 2TB,SSD 4TB",
        "memory,Memory usage,200 GB of 2000 GB,2000 GB of 4000 GB",
        "memory,Spec,16C/2000G,16C/4000G",
        "network,NIC,Intel I350 1GbE,Intel X710 10GbE"
    })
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
