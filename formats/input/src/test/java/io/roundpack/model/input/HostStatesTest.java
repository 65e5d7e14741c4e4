package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No spelling of a cell and no option for the VM table makes a closed host usable. */
class HostStatesTest {
    private static final String VMS = "name,cpu,current_host / a,1,h1";
    private static final String MOSTLY_STOPPED_VMS =
            "name,cpu,current_host,state / a,1,h1,running / b,1,h1,stopped / c,1,h1,stopped / d,1,h1,stopped";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private static Host.State getSecondState(Workload workload) {
        return workload.getInventory().get(1).state();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,current_host,Status / a,1,h1,Active / b,1,h1,Trial => name,Status / h1,connected / h2,maintenance => Status => MAINTENANCE
            name,cpu,current_host,Powerstate / a,1,h1,poweredOff => name,PowerState / h1,PoweredOn / h2,Standby => Powerstate => OFF
            name,cpu,current_host / a,1,h1 => name,Status / h1,leased / h2,retired => Status => ON
            """)
    void ignoredColumnIsThatOfTheVmTableIfItHasOne(String vms, String hosts, String header, Host.State expected)
            throws IOException {
        assertThat(getSecondState(fixture.readWorkload(
                        vms, hosts, "cpu=8", reading -> reading.setIgnoredColumns(List.of(header)))))
                .isEqualTo(expected);
    }

    @Test
    void ignoredHostColumnStillCountsInTheVmTable() throws IOException {
        String vms = "name,cpu,current_host,Status / a,1,h1,running / b,1,h1,stopped";
        String hosts = "name,Status / h1,leased / h2,owned";

        assertThatThrownBy(() -> fixture.readWorkload(
                        vms, hosts, "cpu=8", reading -> reading.setIgnoredColumns(List.of("Status"))))
                .hasMessageContaining("--hosts-ignore-column");
        Workload workload =
                fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setHostsIgnoredColumns(List.of("Status")));
        assertThat(workload.getVms()).hasSize(1);
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
    }

    @ParameterizedTest
    @CsvSource({"x,y,1", "postgres,kafka,2"})
    void clustersOfTheHostsAreIgnoredOnlyWithAColumnThatRepeatsThem(String first, String second, int expectedCount)
            throws IOException {
        assertThat(fixture.readFleet(
                        "name,cpu,current_host,cluster / a,1,h1," + first + " / b,1,h2," + second,
                        fixture.createOptions(
                                "name,cluster / h1,x / h2,y",
                                "cpu=8",
                                reading -> reading.setIgnoredColumns(List.of("cluster")))))
                .hasSize(expectedCount);
    }

    @Test
    void placeholderOfTheVmTableDoesNotEraseAFlag() throws IOException {
        assertThat(getSecondState(fixture.readWorkload(
                        VMS,
                        "name,schedulable / h1,TRUE / h2,FALSE",
                        "cpu=8",
                        reading -> reading.setEmptyValues(List.of("FALSE")))))
                .isEqualTo(Host.State.MAINTENANCE);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,# VMs / h1,1.0 / h2,12.0 => UNAVAILABLE
            name;# VMs / h1;1 / h2;1,024 => UNAVAILABLE
            vHostName,vHostVMs / h1,1 / h2,12 => UNAVAILABLE
            name,NumVMs / h1,1 / h2,12 => UNAVAILABLE
            name,Virtual Machines / h1,1 / h2,12 => UNAVAILABLE
            name,Hosted VMs / h1,1 / h2,12 => UNAVAILABLE
            name,Summary|Number of Running VMs / h1,1 / h2,12 => UNAVAILABLE
            name,# VMs,Running VMs / h1,1,1 / h2,,12 => UNAVAILABLE
            name,Stopped VMs,VMs per core,Memory of VMs / h1,1,1,1 / h2,3,3,3 => ON
            name,# VMs / h1,1.0 / h2,0.0 => ON
            name,# VMs,# VMs total / h1,1,1 / h2,0,3 => ON
            name,Supported VMs / h1,50 / h2,50 => ON
            """)
    void hostThatReportsUnlistedVmsIsClosed(String hosts, Host.State expected) throws IOException {
        assertThat(getSecondState(fixture.readWorkload(VMS, hosts, "cpu=8"))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"Status,up", "maintenance,no", "cpu,4", "# VMs,1"})
    void emptyValueOfTheVmTableDoesNotHideAFactOfAHost(String header, String value) throws IOException {
        String hosts = "name," + header + " / h1," + value + " / h2,#N/A";
        UnaryOperator<ReadOptions.Builder> settings = reading -> reading.setEmptyValues(List.of("#N/A"));

        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,current_host,affinity_group / a,1,h1,#N/A", hosts, "cpu=8", settings))
                .hasMessageContainingAll("hosts.csv", "row 3", "#N/A");
        assertThat(getSecondState(fixture.readWorkload(VMS, hosts, "cpu=8", settings)))
                .isEqualTo(Host.State.ON);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Running VMs => 12 => 0 => reports more VMs than the VM table has
            Hosted VMs => 1 => #REF! => must be the host's number of VMs
            topology.kubernetes.io/zone => east => west => may be unable to move
            VMotion support => True => False => may keep VMs off
            vSAN Fault Domain Name => Preferred => Secondary => may be unable to move
            Pool => east => west => may be unable to move
            spec.taints => <none> => dedicated=db:NoSchedule => may keep VMs off
            accepts_vms => 1 => 0 => may keep VMs off
            is_valid => 1 => 0 => may keep VMs off
            Usable => #REF! => #REF! => may keep VMs off
            HA State => Running (Primary) => Network Isolated => may keep VMs off
            """)
    void columnThatMayRestrictAHostIsRefused(String header, String first, String second, String expectedMessage) {
        assertThatThrownBy(() ->
                        fixture.readWorkload(VMS, "name," + header + " / h1," + first + " / h2," + second, "cpu=8"))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,Running VMs / h1,4
            name,# VMs total,# VMs / h1,4,4
            name,VM Count,Powered on VMs / h1,4,4
            """)
    void stoppedRowsDoNotExplainACountOfRunningVms(String hosts) {
        assertThatThrownBy(() -> fixture.readWorkload(MOSTLY_STOPPED_VMS, hosts, "cpu=8"))
                .hasMessageContainingAll("row 2 of --hosts", "reports more VMs than the VM table has");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,VM Count / h1,4
            name,# VMs total,# VMs / h1,4,1
            hypervisor_hostname,running_vms / h1,4
            """)
    void stoppedRowsExplainACountOfAllVms(String hosts) throws IOException {
        assertThat(fixture.readWorkload(MOSTLY_STOPPED_VMS, hosts, "cpu=8").getVms())
                .hasSize(1);
    }

    @Test
    void rowsOfASimilarHostNameDoNotExplainACount() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,current_host / a,1,h1 / b,1,h-1 / c,1,h-1", "name,# VMs / h1,3 / h-1,2", "cpu=8"))
                .hasMessageContaining("reports more VMs than the VM table has");
    }

    @Test
    void threeVsanFaultDomainsOfAClusterAreNoSites() throws IOException {
        String hosts = "name,cluster,vSAN Fault Domain Name / h1,A,r1 / h2,A,r2 / h3,A,r3";

        assertThat(fixture.readWorkload(VMS, hosts, "cpu=8").getInventory()).hasSize(3);
        assertThatThrownBy(() -> fixture.readWorkload(VMS, hosts + " / h4,B,east / h5,B,west", "cpu=8"))
                .hasMessageContainingAll("west", "may be unable to move");
    }

    @Test
    void rowForAllHostsIsNoHost() throws IOException {
        assertThat(fixture.readWorkload(VMS, "name / h1 / All hosts", "cpu=8").getInventory())
                .hasSize(1);
    }

    @Test
    void copiesOfARowExplainAHostsCount() throws IOException {
        assertThat(fixture.readWorkload("name,cpu,current_host,count / a,1,h1,3", "name,# VMs / h1,3.0", "cpu=8")
                        .getVms())
                .hasSize(3);
    }

    @Test
    void countThatIsNoNumberIsRefused() {
        assertThatThrownBy(() -> fixture.readWorkload(VMS, "name,# VMs / h1,1 / h2,#N/A", "cpu=8"))
                .hasMessageContaining("row 3: # VMs \"#N/A\" must be the host's number of VMs");
    }

    @Test
    void cellThatRepeatsANegativeHeaderStatesIt() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,current_host / a,4,h1", "name,Disabled / h1,enabled / h2,disabled", "cpu=8");

        assertThat(workload.getHosts()).extracting(Host::state).containsExactly(Host.State.ON, Host.State.MAINTENANCE);
    }
}
