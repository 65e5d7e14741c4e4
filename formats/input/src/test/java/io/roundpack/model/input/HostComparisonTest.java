package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.BadInputException;
import io.roundpack.model.HostRecord;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that only seem to differ are accepted, and those that do differ are refused on every night. */
class HostComparisonTest {
    private static final String VMS = "name,cpu,current_host / a,1,h1 / b,2,h2";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readHosts(String hosts) throws IOException {
        return fixture.readWorkload(VMS, hosts, "cpu=8");
    }

    private Workload readColumn(String header, String firstValue, String secondValue) throws IOException {
        return readHosts("name,%s / h1,%s / h2,%s".formatted(header, firstValue, secondValue));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Location => Rack 3 side A => Rack 3 side B
            Location => Row A Cab 1 Tray 2 => Row A Cab 2 Server 4
            Location => R1-CAB01 => R1-CAB02
            Location => Rack-AB01 => Rack-AC02
            Location => Row 1 Rack ABC1 => Row 1 Rack ABC2
            Location => Chassis UCS01 Slot 1 => Chassis UCS02 Slot 1
            Location => DC1-R01-CH1-BL2 => DC1-R01-CH2-BL3
            Location => Rack 1 cold aisle => Rack 2 hot aisle
            Standort => RZ1 Schrank 1 Platz 2 => RZ1 Reihe 2
            Emplacement => Baie 1 => Baie 2
            Description => Intel SSD and EPYC 7543 => EPYC 7543
            Notes => Intel X710 NIC replaced => AMD GPU removed
            Customer => Intel => AMD
            Platform owner => Linux team => Windows team
            Previous hypervisor => ESXi => Hyper-V
            Live migration => x => x
            vMotion => 10.0.0.1 => 10.0.0.2
            """)
    void differenceThatRestrictsNoMoveIsAccepted(String header, String firstValue, String secondValue)
            throws IOException {
        assertThat(readColumn(header, firstValue, secondValue).getInventory()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Standort => Schrank 1 Bonn => Schrank 1 Ulm
            Emplacement => Baie Comeau => Baie Mahault
            Location => Rack FRA1-03 => Rack FRA2-03
            Location => Rack 1 CH1 => Rack 1 CH2
            Description => Intel SSD and EPYC 7543 => Intel SSD and Xeon 6338
            Description => Intel GPU node => AMD GPU node
            Live migration => x => -
            Live migration => Yes => ''
            vMotion => Enabled => n/a
            """)
    void differenceThatMayRestrictAMoveIsRefused(String header, String firstValue, String secondValue) {
        assertThatThrownBy(() -> readColumn(header, firstValue, secondValue)).hasMessageContaining(header);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name / h-spare / h1 / h2 / h3", "name / h1 / h2 / mgmt-a / mgmt-b"})
    void idleHostWithoutANumberIsNoCaption(String hosts) throws IOException {
        assertThat(readHosts(hosts).getInventory()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"name / h-servers / h1 / h2", "name / h1 / h2 / Keller / zeus"})
    void captionBesideSimilarNamesIsRefused(String hosts) {
        assertThatThrownBy(() -> readHosts(hosts)).hasMessageContaining("may be a caption");
    }

    @ParameterizedTest
    @CsvSource({"Monitoring status,up,down", "HA state,Connected,Unknown"})
    void monitorMayLoseOnlyAHostThatIsOff(String header, String normalValue, String lostValue) throws IOException {
        String hosts = "name,state,%s / h1,on,%s / h2,on,%s / h3,off,%s"
                .formatted(header, normalValue, normalValue, lostValue);

        assertThat(readHosts(hosts).getInventory()).hasSize(3);
        assertThatThrownBy(() -> readHosts(hosts.replace("off", "on"))).hasMessageContaining(header);
    }

    @ParameterizedTest
    @CsvSource({"Osaka,Tokyo", "Osaka Rack 1,Tokyo Rack 1", "Rack 1 Osaka,Rack 1", "Osaka DC1,TOKYO DC1"})
    void newVmOfAnotherLocationIsRefused(String otherLocation, String possibleLocation) throws IOException {
        String vms = "name,cpu,Location / a,1,Tokyo";

        assertThatThrownBy(() -> fixture.readWorkload(vms, "name,Location / h1," + otherLocation, "cpu=8"))
                .hasMessageContaining("no host of --hosts has \"Tokyo\"");
        assertThat(fixture.readWorkload(vms, "name,Location / h1," + possibleLocation, "cpu=8")
                        .getVms())
                .hasSize(1);
    }

    @Test
    void countWithoutAnyResourceIsBadInput() {
        assertThatThrownBy(() -> fixture.readWorkload("vInfoVMName,vInfoHost / a,h1", "vHostName,# VMs / h1,1", null))
                .isInstanceOf(BadInputException.class);
    }

    @Test
    void refusalOfACountNamesItsColumn() {
        assertThatThrownBy(() -> readColumn("KVM", "1", "2")).hasMessageContaining("--hosts-ignore-column \"KVM\"");
    }

    @Test
    void platformOfAHostThatOnlyItsVmsDisconnectIsChecked() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "VM,CPUs,Memory,Host,Connection state / a,2,4096,h1,connected / b,2,8192,h2,disconnected",
                        "Host,# Cores,# Memory,arch / h1,16,65536,amd64 / h2,16,65536,arm64",
                        null,
                        reading -> reading.setRvtools(true)))
                .hasMessageContaining("arm64");
    }

    @ParameterizedTest
    @CsvSource({"disconnected,on,VM=c", "connected,maintenance,VM=b"})
    void immovableVmIsNoSystemVm(String connectionState, String hostState, String exclusion) throws IOException {
        Workload workload = fixture.readWorkload(
                "VM,CPUs,Memory,Host,Connection state / a,2,32768,h1,connected / c,1,1024,h1,connected / b,2,49152,h2,"
                        + connectionState,
                "Host,# Cores,# Memory,# VMs,vRAM,state / h1,16,65536,2,33792,on / h2,16,65536,1,49152," + hostState,
                null,
                reading -> reading.setRvtools(true).setExclude(List.of(exclusion)));

        assertThat(workload.getSource().hostRecords())
                .extracting(HostRecord::systemVmMebibytes)
                .containsOnly(0);
    }
}
