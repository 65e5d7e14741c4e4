package io.roundpack.model.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A hosts file that is kept by hand has sparse columns, captions and headers of its own. */
class HostSheetsTest {
    private static final String VMS = "name,cpu,memory,disk_speed,network,current_host / a,1,2,5,5,h1";

    private HostsFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new HostsFixture(directory);
    }

    private Workload readHosts(String hosts) throws IOException {
        return fixture.readWorkload(VMS, hosts, "cpu=32,memory=256,disk_speed=5000,network=5000");
    }

    private Workload readColumn(String header, String usualValue, String lastValue) throws IOException {
        return readHosts("name,%s / h1,%s / h2,%s / h3,%s".formatted(header, usualValue, usualValue, lastValue));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Aggregate => '' => gpu-dedicated
            Zone => <none> => dmz
            Site => '' => Osaka
            Aggregate => gpu => ''
            Site Name => Tokyo => Osaka
            Location => DC1 Rack 3 => DC2 Rack 3
            Location => Rack 1 Tokyo => Rack 1 Osaka
            Location => R1-U2 DC 1 => R1-U4 DC 2
            Location => Rack 1 (site A) => Rack 2 (site B)
            Location => Rack 1 => Rack 1 FRA2
            Location => Rack TYO-1 => Rack OSA-1
            Physical location => Tokyo => Osaka
            Standort => Bonn => Ulm
            Reserved by => '' => Acme
            Maintenance until => '' => 2026-05-01
            Maintenance end => '' => 2026-05-01
            Retired on => '' => 2026-05-01
            Monitoring status => up => down
            HA State => Connected (Slave) => Unknown
            arch => amd64 => arm64
            KERNEL-VERSION => 5.14.0.el9.x86_64 => 5.14.0.el9.aarch64
            CPU Model => Intel(R) Xeon(R) Gold => AMD EPYC
            Hypervisor Type => QEMU => VMware vCenter Server
            OS-IMAGE => Ubuntu 22.04 => Windows Server
            Labels => topology.kubernetes.io/zone=a => topology.kubernetes.io/zone=b
            VirtualMachineMigrationEnabled => False => False
            Live migration supported => True => False
            Usable => '' => no
            In service => - => FALSE
            Usable => yes => no (RAM fault)
            Usable => yes => ask Bob
            Usable => \u2713 => \u2717
            Maintenance planned => '' => yes (CHG123)
            Health => '' => down
            Reserved for => '' => Acme
            Decommissioned on => '' => 2026-05-01
            Max VMs per host => 50 => 0
            Max. VMs => 50 => 0
            max_instances_per_host => 50 => 50
            VM slots => 50 => 0
            VM capacity => 50 => 50
            Max running VPS => 50 => 50
            Installed memory => 128 Gb => 128 Go
            Mem => 100/128 => 90/128
            Max disk speed => 1000 => 1000
            Port speed (Mbps) => 1000 => 1000
            NIC => 1GbE => 1GbE
            """)
    void columnThatMayRestrictAHostIsRefused(String header, String usualValue, String lastValue) {
        assertThatThrownBy(() -> readColumn(header, usualValue, lastValue))
                .hasMessageContainingAll(header, "--hosts-ignore-column");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Location => Rack 3 U12 => Rack 4 U2
            Location => Tokyo R1-U12 => Tokyo R2-U14
            Location => Rack 1 top => Rack 1 bottom
            Location => Tokyo Rack 1 => Rack B2 U3-4 (Tokyo)
            Location => Rack Alpha => Rack Beta blade 3
            Location => Rack AB-12 Enclosure ENC01 => Rack AC-14 Enclosure ENC02
            Location => DC1_R01_U10 => DC1_R02_U12
            Dedicated to => shared => shared
            Maintenance window => Sun 02:00 => Sat 02:00
            HA State => Connected (Slave) => Running (Master)
            arch => amd64 => x86_64
            CPU Model => Intel Gold => Xeon Silver
            GPU vendor => Intel => AMD
            OS-IMAGE => Ubuntu 22.04 => Rocky Linux
            Location => Tokyo => Tokyo
            Datacenter => DC1 => ''
            Usable => yes => yes (since May)
            Rack => 1 => 2
            Notes => '' => no spare PSU
            Memory speed => 2933 => 3200
            MaximumVirtualMachineMigrations => 1 => 1
            """)
    void descriptiveColumnIsAccepted(String header, String usualValue, String lastValue) throws IOException {
        assertThat(readColumn(header, usualValue, lastValue).getInventory()).hasSize(3);
    }

    @Test
    void capacityThatIsAvailableToVmsIsRefusedBesideTheTotal() {
        assertThatThrownBy(() -> readHosts("name,memory,Memory available to VMs / h1,256,180"))
                .hasMessageContaining("may be a host's capacity");
    }

    @Test
    void filterOnALocationSelectsHosts() throws IOException {
        Workload workload = fixture.readWorkload(
                "name,cpu,current_host,Location / a,1,h1,Tokyo / b,1,h2,Osaka",
                "name,Location / h1,Tokyo / h2,Osaka / h3,Osaka",
                "cpu=8",
                reading -> reading.setInclude(List.of("Location=Tokyo")));

        assertThat(workload.getInventory()).extracting(Host::name).containsExactly("h1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,Status / Rack A,, / h1,8,up / h2,8,up",
                "name,cpu,Status / h1,8,up / Spares,, / h2,8,up",
                "name,cpu,Status / h1,8,up / #h2,8,up",
                "name / h1 / h2 / Keller / h3",
                "name / tokyo / h1 / osaka / h2",
                "name,cpu / h1,8 / h2,8 / Vertraulich,",
                "name / Rack1 / h1 / Rack2 / h2",
                "name / h1 / zeus / Spares / hera",
                "name / h1 / zeus / [olymp] / hera",
                "name / h1 / zeus / Olymp: / hera",
                "name / h1 / h2 / (2 rows)"
            })
    void captionIsNoHost(String hosts) {
        assertThatThrownBy(() -> readHosts(hosts))
                .hasMessageContainingAll("may be a caption or a comment", "--literal-value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,cpu,memory / h1,8,64 / h2,8,64 / h3,,",
                "name,cpu,memory / h1,, / zeus,8,64 / hera,8,64",
                "name,cpu,memory / h1,8,64 / h2,8,64 / Spare host,8,64",
                "name / h1 / h2 / spare",
                "name / h / h1 / h2",
                "name / h1 / rack1 / rack2",
                "name / h1 / zeus / hera"
            })
    void hostWithoutValuesOrWithASpaceIsAccepted(String hosts) throws IOException {
        assertThat(readHosts(hosts).getInventory()).hasSize(3);
    }

    @Test
    void hostAboveTheHeaderIsRefused() throws IOException {
        assertThatThrownBy(() -> readHosts("h2,8 / name,cpu / h1,8")).hasMessageContaining("is above the header");
        assertThat(readHosts("Inventory,2026 / name,cpu / h1,8").getInventory()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,Location / h1,Tokyo / h2,Tokyo Rack 2 / h3,Osaka Rack 1 / h4,Osaka => h1 h2
            name,Location / h1, / h2,Tokyo / h3, / h4,Tokyo / h5,Osaka => h1 h2 h4
            name,cluster,Location / h1,A,Tokyo / h2,A, / h3,B,Osaka / h4,A,Tokyo / h5,B, => h1 h2 h4
            """)
    void filterOnALocationSelectsHostsWithARackOrAnEmptyCell(String hosts, String expectedNames) throws IOException {
        String vms = "name,cpu,current_host,Location / a,1,h1,Tokyo / b,1,h3,Osaka";

        for (Workload workload : List.of(
                fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setInclude(List.of("Location=Tokyo"))),
                fixture.readWorkload(vms, hosts, "cpu=8", reading -> reading.setExclude(List.of("Location=Osaka"))))) {
            assertThat(workload.getInventory()).extracting(Host::name).containsExactly(expectedNames.split(" "));
        }
    }

    @Test
    void hostThatMayBeInAnExcludedLocationIsRefused() {
        assertThatThrownBy(() -> fixture.readWorkload(
                        "name,cpu,current_host,Location / a,1,h1,Tokyo / b,1,h3,Osaka",
                        "name,Location / h1,Tokyo / h2,Tokyo / h3,Osaka / h4,",
                        "cpu=8",
                        reading -> reading.setExclude(List.of("Location=Osaka"))))
                .hasMessageContainingAll("\"h4\"", "--exclude");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            GPU / a,1,h1,yes / b,2,h2,no => GPU / h1,yes / h2,no => no
            GPU / a,1,h1,A100 / b,2,h2, => GPU model / h1,A100 / h2,T4 => ''
            GPU / a,1,,yes / b,2,h2,no => GPU / h1,no / h2,no => no
            Node Class / a,1,h1,fast / b,2,h2, => Node Class / h1,fast / h2,batch => ''
            Zone / a,1,,dmz / b,2,h2, => Zone / h1,lan / h2,lan => lan
            """)
    void requirementOfAVmThatAHostLacksIsRefused(String vms, String hosts, String harmlessValue) throws IOException {
        String rows = "name,cpu,current_host," + vms;

        assertThatThrownBy(() -> fixture.readWorkload(rows, "name," + hosts, "cpu=8"))
                .hasMessageContaining("ignore-column");
        assertThat(fixture.readWorkload(rows.replaceFirst("\\w+ / b", harmlessValue + " / b"), "name," + hosts, "cpu=8")
                        .getVms())
                .hasSize(2);
    }

    @Test
    void platformsMayDifferWhereNoVmMovesBetweenThem() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,CPU Model,VMotion support / h1,Xeon,True / h2,Xeon,True / h3,EPYC,False",
                "cpu=8",
                reading -> reading);

        assertThat(fixture.readFleet("name,cpu,current_host,cluster / a,1,h1,A / b,2,h2,A / c,4,h3,B", options))
                .hasSize(2);
        assertThat(fixture.readFleet("name,cpu / a,1", options)).hasSize(1);
    }

    @Test
    void requirementAppliesOnlyToTheClusterOfItsVm() throws IOException {
        InputOptions options = fixture.createOptions(
                "name,cluster,Node Class / h1,A,fast / h2,B, / h3,B,batch", "cpu=8", reading -> reading);

        assertThat(fixture.readFleet("name,cpu,current_host,Node Class / a,1,h1,fast / b,2,h2,", options))
                .hasSize(2);
    }

    /** next-hosts.csv lacks the column, so the night that plans the cluster could not check it. */
    @Test
    void platformsOfAClusterWithoutAPlanAreChecked() {
        assertThatThrownBy(() -> readHosts("name,cluster,arch / h1,A,amd64 / h2,B,amd64 / h3,B,arm64"))
                .hasMessageContaining("arm64");
    }

    @Test
    void parentIsCheckedIfAnotherColumnIsTheCluster() throws IOException {
        InputOptions options = fixture.createOptions(
                        "name,Zone,Parent / h1,a,prod / h2,a,dmz", "cpu=8", reading -> reading)
                .withColumns(Map.of("cluster", "Zone"));

        assertThatThrownBy(() -> fixture.readFleet("name,cpu,current_host,Zone / a,1,h1,a", options))
                .hasMessageContaining("\"Parent\"");
    }

    @Test
    void listOfCloudStackHasLostHostsAndSystemVms() throws IOException {
        assertThat(readHosts("name,state,resourcestate,type / h1,Up,Enabled,Routing / h2,Alert,Enabled,Routing"
                                + " / s-1-VM,Up,Enabled,SecondaryStorageVM / v-2-VM,Up,Enabled,ConsoleProxy")
                        .getInventory())
                .extracting(Host::state)
                .containsExactly(Host.State.ON, Host.State.UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"MemoryTotalGB,255.631,255.631", "memory,255.631 GiB,255.631", "'# Memory',262.144,262144"})
    void onlyMebibytesHaveTheThousandsPointOfRvTools(String header, String cell, String expectedCapacity)
            throws IOException {
        Workload workload = fixture.readWorkload(
                "VM,CPUs,Memory,Host / a,4,4096,h1",
                "Name,NumCpu," + header + " / h1,32," + cell,
                null,
                reading -> reading.setRvtools(true));

        assertThat(workload.getResources().get(1).hostCapacity()).isEqualByComparingTo(expectedCapacity);
    }

    @Test
    void podLimitIsPlannedOnlyIfAPlanCanExceedIt() throws IOException {
        String hosts = "name,PODS / h1,3 / h2,3";
        String vms = "name,cpu,count / site,2,4";

        Workload workload = fixture.readWorkload(vms, hosts, "cpu=8");

        assertThat(HostsFixture.describeSize(workload)).isEqualTo("cpu 8, pods 3");
        assertThat(workload.getVms().get(0).demands()).containsExactly(2L, 1L);
        assertThatThrownBy(() -> fixture.readWorkload(vms, "name,PODS / h1,3 / h2,1", "cpu=8"))
                .as("these may be the current numbers")
                .hasMessageContaining("slots=PODS");
        assertThat(fixture.readWorkload(vms, hosts, "cpu=7")
                        .getSource()
                        .hostRecords()
                        .get(0)
                        .sites())
                .as("the cells that next-hosts.csv repeats")
                .containsEntry("PODS", "3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Pod count", "VPS count", "# VPS", "Running allocs", "Containers", "Hyper-V VMs"})
    void countOfOtherGuestsClosesAHostWithoutRows(String header) throws IOException {
        assertThat(readHosts("name," + header + " / h1,1 / h2,12")
                        .getInventory()
                        .get(1)
                        .state())
                .isEqualTo(Host.State.UNAVAILABLE);
    }

    @Test
    void partialCountDoesNotReplaceTheTotal() {
        assertThatThrownBy(() -> readHosts("name,VMs,Windows VMs / h1,12,1")).hasMessageContaining("reports more VMs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"name,Powered On VMs,Total VMs / h1,1,6", "host,vcpus,running_vms / h1,8,3"})
    void completeExportIsAccepted(String hosts) throws IOException {
        assertThat(fixture.readWorkload(
                                "name,cpu,current_host,Status / a,1,h1,ACTIVE / b,1,h1,SHUTOFF / c,1,h1,SHUTOFF",
                                hosts,
                                "cpu=8")
                        .getVms())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            cpu => vCPUs => name,Cores,vCPUs / h1,32,100 => cpu=Cores
            cpu => vCPUs => name,Physical Cores,vCPUs / h1,32,100 => cpu=Physical Cores
            memory => Memory Usage => name,Memory Capacity,Memory Usage / h1,64,40 => memory=Memory Capacity
            memory => Memory Usage => name,Memory Usage / h1,40 => may be the total of a host's VMs
            """)
    void totalOfTheDemandsIsNoCapacity(String resource, String header, String hosts, String expectedMessage)
            throws IOException {
        InputOptions options = fixture.createOptions(hosts, resource + "=64", reading -> reading)
                .withColumns(Map.of(resource, header));

        assertThatThrownBy(() -> fixture.readFleet("name," + header + " / a,4", options))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,current_host,owner,Powerstate / a,1,h1,web,poweredOn / b,1,h1,web,poweredOn / c,1,,web,poweredOn => says that the VM runs, but it has no
            name,cpu,current_host,owner,Host State / a,1,h1,web,Standby => must be connected
            name,cpu,current_host,owner / a,1,h1,web / b,1,10.0.0.2,net => identifies a host of --hosts
            """)
    void doubtfulHostOfARunningVmIsRefused(String vms, String expectedMessage) {
        assertThatThrownBy(() -> fixture.readWorkload(
                        vms,
                        "name,ip / h1,10.0.0.1 / h2,10.0.0.2",
                        "cpu=8",
                        reading -> reading.setExclude(List.of("owner=net"))))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void dashIsNoTemplate() throws IOException {
        assertThat(fixture.readWorkload("name,cpu,Is template / a,1,- / b,2,yes", "name / h1", "cpu=8")
                        .getVms())
                .hasSize(1);
    }
}
