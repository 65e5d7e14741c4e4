package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that only describes the hosts is accepted, and the same column is refused if its values may restrict them. */
class HostDescriptionsTest {
    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Purchased => 2021 => 2000
            EOL => 2028 => 2048
            PSUs => 2 => 1.92
            Datastores => 6 => 600
            RAID => 5 => 4000
            Hypervisor => 8.0 => 4000
            Tags => Offline Backup => backup offline
            Tags => Maintenance Window/Sunday => Prod;Maintenance
            Notes => Upgraded 256 GB -> 512 GB; next service 2027 => to be upgraded 256 GB -> 512 GB
            """)
    void columnOfTheHostsIsJudgedByItsValues(String header, String acceptedValue, String refusedValue)
            throws IOException {
        String vms = "name,cpu,memory,disk / a,2,8,200";
        String hosts = "name,memory," + header + " / h1,512,%s / h2,512,%<s";
        String size = "cpu=64,memory=512,disk=8000";

        assertThat(fixture.readWorkload(vms, hosts.formatted(acceptedValue), size)
                        .getInventory())
                .hasSize(2);
        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts.formatted(refusedValue), size))
                .hasMessageContaining(header);
    }

    @ParameterizedTest
    @CsvSource({"Terabytes,2", "TBs,2", "NAS,2", "Size,2", "Procs,16"})
    void smallNumberThatMayBeACapacityIsRefused(String header, String value) {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,disk / a,2,200", "name," + header + " / h1," + value, "cpu=64,disk=8000"))
                .hasMessageContaining(header);
    }

    @ParameterizedTest
    @CsvSource({"IPv4,192.168.100.21,137.438.953.472", "Subnet Mask,255.255.255.0,255.255", "Disks,2,200"})
    void columnOfBothFilesIsJudgedByItsValues(String header, String acceptedValue, String refusedValue)
            throws IOException {
        String vms = "name,cpu,current_host," + header + " / a,2,h1,";
        String hosts = "name,cpu," + header + " / h1,64,";

        assertThat(fixture.readWorkload(vms + acceptedValue, hosts + acceptedValue, "cpu=64")
                        .getResources())
                .hasSize(1);
        assertThatThrownBy(() -> fixture.readWorkload(vms + refusedValue, hosts + refusedValue, "cpu=64"))
                .hasMessageContaining(header);
    }

    @ParameterizedTest
    @CsvSource({"vCPUs,80,80,", "cpu,120,120,", "cpu,62,60,", "cpu,90,90,cpu=90"})
    void budgetOfVcpusBesideTheCoresIsAccepted(String header, int first, int second, @Nullable String size)
            throws IOException {
        String vms = "name,cpu / a,2 / b,12";
        String hosts = "name,Total Cores," + header + " / h1,32,%d / h2,32,%d";

        assertThat(fixture.readWorkload(vms, hosts.formatted(first, second), size)
                        .getResources()
                        .get(0)
                        .hostCapacity())
                .isEqualByComparingTo(Integer.toString(second));
        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts.formatted(first, 41), size))
                .hasMessageContaining("Cores");
    }

    @ParameterizedTest
    @CsvSource({"CPU,Cores,32,", "CPUs,NICs,4,cpu=32"})
    void countOfSocketsIsNoCapacity(String header, String otherHeader, int otherValue, @Nullable String size)
            throws IOException {
        String vms = "name,cpu / a,1";
        String hosts = "name,%s,%s / h1,2,%d / h2,2,%<d".formatted(header, otherHeader, otherValue);

        assertThatThrownBy(() -> fixture.readWorkload(vms, hosts, size)).hasMessageContaining("sockets");
        assertThat(HostsFixture.describeSize(fixture.readWorkload(
                        vms, hosts, size, reading -> reading.setHostsColumns(Map.of("cpu", header)))))
                .startsWith("cpu 2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu / h1,2 / h2,32",
                "name,cpu / h1,2 / h2,",
                "name,cores / h1,2",
                "name,cpu,plan_action / h1,2,keep"
            })
    void smallHostIsAccepted(String hosts) throws IOException {
        assertThat(HostsFixture.describeSize(fixture.readWorkload("name,cpu / a,1", hosts, "cpu=32")))
                .isEqualTo("cpu 2");
    }
}
