package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The states, capacities and clusters that --hosts gives. */
class HostsFileTest {
    private static final String ONE_VM = "name,cpu,memory,current_host/a,1,1GiB,h1";

    @TempDir
    private Path directory;

    private Path writeFile(String name, String rows) throws IOException {
        return Files.writeString(directory.resolve(name), rows.replace('/', '\n'));
    }

    private static List<Workload> readFleet(
            Path vms, Path hosts, @Nullable String host, UnaryOperator<ReadOptions.Builder> settings) {
        InputOptions options = (host == null ? InputOptions.NONE : createOptions(host))
                .withReading(settings.apply(new ReadOptions.Builder().setHostsFile(hosts.toString()))
                        .build());
        List<Workload> workloads = WorkloadReader.readFleet(vms, options);
        for (Workload workload : workloads) {
            assertThat(WorkloadReader.yieldsWorkload(
                            vms, InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload))))
                    .isTrue();
        }
        return workloads;
    }

    private List<Workload> readFleet(String vms, String hosts, @Nullable String host) throws IOException {
        return readFleet(writeFile("vms.csv", vms), writeFile("hosts.csv", hosts), host, reading -> reading);
    }

    private static String describeSize(Workload workload) {
        return workload.getResources().stream()
                .map(resource -> resource.name() + " " + resource.formatQuantity(resource.computeUsableQuantity()))
                .collect(joining(", "));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name/h1/h2 => ON
            name,state,Maintenance/h1,on,no/h2,on,TRUE => MAINTENANCE
            name,state,is_drained/h1,on,/h2,off,1 => MAINTENANCE
            name,Maintenance Mode/h1,Disabled/h2,Enabled => MAINTENANCE
            name,spec.unschedulable/h1,<none>/h2,true => MAINTENANCE
            name,schedulable/h1,true/h2,false => MAINTENANCE
            Name,ConnectionState,PowerState/h1,Connected,PoweredOn/h2,Maintenance,PoweredOn => MAINTENANCE
            Name,ConnectionState,PowerState/h1,Connected,PoweredOn/h2,NotResponding,Unknown => UNAVAILABLE
            Name,ConnectionState,PowerState/h1,Connected,PoweredOn/h2,NotResponding,Standby => OFF
            Name,State,Status/h1,Connected,Warning/h2,Connected (Maintenance Mode),Normal => MAINTENANCE
            Binary,Host,Zone,Status,State/nova-conductor,h1,internal,enabled,up/nova-compute,h1,z,enabled,up/nova-compute,h2,z,disabled,up => MAINTENANCE
            Hypervisor Hostname,State/h1,up/h2,down => UNAVAILABLE
            NAME;STATUS;ROLES/h1;Ready;<none>/h2;Ready,SchedulingDisabled;<none> => MAINTENANCE
            Name,Drain,Eligibility,Status/h1,false,eligible,ready/h2,false,ineligible,ready => MAINTENANCE
            Host,# VMs/h1,1/h2,3 => UNAVAILABLE
            Host,# VMs/h1,1/h2,0 => ON
            Host,in Quarantine Mode/h1,False/h2,True => MAINTENANCE
            """)
    void everyStateColumnCountsAndTheMostRestrictiveHolds(String hosts, Host.State expected) throws IOException {
        assertThat(readFleet(ONE_VM, hosts, "cpu=8").get(0).getHosts())
                .containsExactly(new Host("h1", Host.State.ON), new Host("h2", expected));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            cpu=8,memory=64GiB => name,memory/h1,16/h2,16 => cpu 8, memory 16 GiB
            cpu=8,memory=64GiB => name,cpu,Memory (MiB)/h1,32,131072/h2,32,49152 => cpu 8, memory 48 GiB
            cpu=8,memory=64GiB => name,state,memory/h1,on,32GiB/h2,maintenance,1GiB/h3,on, => cpu 8, memory 32 GiB
            cpu=8 => name,state,memory/h1,on,32GiB/h2,off,24GiB => cpu 8, memory 24 GiB
                  => Name,NumCpu,CpuTotalMhz,MemoryTotalGB/h1,16,40000,255.75/h2,24,60000,127.5 => cpu 16, memory 127.5 GiB
                  => Host Name,CPU Cores,Memory (KiB)/h1,16,4194304 => cpu 16 cores, memory 4194304 KiB
                  => name,cpu,memory/h1,4,8Gi/h2,3500m,8Gi => cpu 3.5 cores, memory 8 Gi
            """)
    void planUsesTheLowestCapacityOfTheOptionAndTheUsableHosts(@Nullable String host, String hosts, String expected)
            throws IOException {
        assertThat(describeSize(readFleet(ONE_VM, hosts, host).get(0))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            cpu=8 => name,phase/h1,/h2,draining => row 3: the column "phase" is not used, but "draining" may keep VMs off
            cpu=8 => name,planned maintenance/h1,no/h2,yes => --hosts-column "state=planned maintenance"
            cpu=8 => name,roles/h1,<none>/h2,control-plane => row 3: the column "roles" is not used
            cpu=8 => name,Wartungsmodus/h1,Nein/h2,Ja => row 3: the column "Wartungsmodus" is not used
            cpu=8 => name,Notes/h1,/h2,Do not use before May => row 3: the column "Notes" is not used
            memory=64GiB => name,Memory usage,Installed RAM/h1,3,32 => --hosts-column "memory=Installed RAM"
            memory=64GiB => name,maxmem/h1,34359738368 => --hosts-column "memory=maxmem"
            cpu=8 => name,Gesperrt/h1,Nein/h2,Ja/h3,Nein => row 3: the column "Gesperrt" is not used, but "Ja"
            cpu=8 => name,rma/h1,/h2,x => row 3: the column "rma" is not used
            cpu=8 => name,frozen/h1,0/h2,1 => row 3: the column "frozen" is not used
            cpu=8 => name,usable/h1,true/h2,true/h3,false => row 4: the column "usable" is not used, but "false"
            cpu=8 => name,Lifecycle/h1,active/h2,returned to vendor => row 3: the column "Lifecycle" is not used
            cpu=8 => name,Admin/h1,enabled/h2,disabled => row 3: the column "Admin" is not used
            cpu=8 => name,Hypervisor State/h1,kNormal/h2,kNormal/h3,kDetached => row 4: the column "Hypervisor State" is not used
            cpu=8 => name,Modus/h1,/h2,Wartung bis Mai => row 3: the column "Modus" is not used
            cpu=8 => name/h1/h2 (Maintenance Mode) => row 3: name "h2 (Maintenance Mode)" ends in a state
            cpu=8 => name,Logical Processors/h1,4 => --hosts-column "cpu=Logical Processors"
            cpu=8 => name,maintenance/h1,soon => row 2: maintenance "soon" must be true
            cpu=8 => name,zone/h1,a/h2,b => --hosts-column 'cluster=zone'
            cpu=8 => VM,Powerstate,Host/a,poweredOn,h1 => --hosts requires the vHost sheet
            memory=64GiB => name,memory/h1,32768 => row 2: memory "32768" seems to have another unit
            memory=64GiB => name,memory/h1,32GB => Pass --kilobyte
                  => name,cpu/h1,8/h2, => row 3: cpu "" is missing
                  => name,state/h1,on => requires --host
                  => name,memory/h1,8192MiB/h2,512MiB => row 2: memory "1GiB" exceeds the usable capacity (512 MiB) of the smallest host
            """)
    void unclearHostsFileIsRefusedWithTheRemedy(@Nullable String host, String hosts, String expectedMessage) {
        assertThatThrownBy(() -> readFleet(ONE_VM, hosts, host)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            cpu=8,memory=128 => name,vCPUs,Memory MB/h1,4,65536 => cpu 4, memory 64
            cpu=8,memory=128 => name,Physical Memory GB/h1,64 => cpu 8, memory 64
            cpu=8,memory=2048 => name,Memory MB/h1,131072 => cpu 8, memory 128
            cpu=8,memory=524288 => name,MemoryTotalGB/h1,256 => cpu 8, memory 262144
            cpu=8000,memory=64 => name,cpu,memory/h1,4,32Gi/h2,3500m,16777216Ki => cpu 3500, memory 16
            """)
    void plainHostOptionHasTheUnitThatIsClosestToTheFile(String host, String hosts, String expected)
            throws IOException {
        assertThat(describeSize(readFleet("name,cpu,memory/a,1,1", hosts, host).get(0)))
                .isEqualTo(expected);
    }

    @Test
    void totalRowsAreNoHosts() throws IOException {
        Workload workload = readFleet(
                        ONE_VM, "cluster,name,cpu/x,h1,8/x,total-2,8/x Total,,16/,Average,8/,Total,16", "cpu=32")
                .get(0);

        assertThat(workload.getInventory()).extracting(Host::name).containsExactly("h1", "total-2");
    }

    @Test
    void eachClusterHasItsOwnSizeAndKeepsTheRealOnes() throws IOException {
        List<Workload> workloads = readFleet(
                "name,cpu,gpu,rack id,current_host/a,1,0,1,h1/b,20,1,2,h3",
                "name,cluster,cpu,gpu,rack id,vendor/h1,x,8,0,1,v/h2,x,12,0,1,v/h3,y,32,4,2,v",
                null);

        assertThat(workloads).extracting(HostsFileTest::describeSize).containsExactly("cpu 8, gpu 4", "cpu 32, gpu 4");
        assertThat(workloads.get(0).getHostResources("h2").get(0).hostCapacity())
                .isEqualByComparingTo("12");
        assertThat(workloads.get(0).describeHostSizes()).get().asString().contains("(cpu 8)", "that size only");
        assertThat(workloads.get(1).describeHostSizes()).isEmpty();
        assertThat(workloads.get(0).getSource().unusedHostColumns()).containsExactly("rack id", "vendor");
    }

    @Test
    void sharedColumnIsAResourceOnlyIfItsNameSaysSo() throws IOException {
        String vms = "name,cpu,maxcpu,mem,maxmem,watts,current_host/a,0.1,2,3,4,5,h1";

        assertThat(describeSize(readFleet(vms, "node,cpu,maxcpu,mem,maxmem/h1,0.2,8,9,64", null)
                        .get(0)))
                .isEqualTo("maxcpu 8, maxmem 64");
        assertThatThrownBy(() -> readFleet(vms, "node,maxcpu,watts/h1,8,900", null))
                .hasMessageContainingAll("--hosts-column \"watts=watts\"", "--ignore-column \"watts\"");
    }

    @Test
    void optionsSelectTheSheetColumnsAndUnits() throws IOException {
        Path hosts = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "Old",
                        "Box;Mode;Farm;Size\nh0;on;x;1",
                        "Now",
                        "Box;Mode;Farm;Size\nh1;on;x;2048\nh2;drain;x;1"));

        Workload workload = readFleet(
                        writeFile("vms.csv", ONE_VM),
                        hosts,
                        null,
                        reading -> reading.setHostsSheet("Now")
                                .setHostsColumns(
                                        Map.of("name", "Box", "state", "Mode", "cluster", "Farm", "memory", "Size"))
                                .setHostsUnits(Map.of("memory", "MiB")))
                .get(0);

        assertThat(describeSize(workload)).isEqualTo("memory 2048 MiB");
        assertThat(workload.getSource().cluster()).isEqualTo("x");
        assertThat(workload.getHosts()).extracting(Host::state).containsExactly(Host.State.ON, Host.State.MAINTENANCE);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            v => VM;Powerstate;CPUs;Memory;Datacenter;Cluster;Host => Host;Datacenter;Cluster;# CPU;# Cores;# Memory;# vCPUs
            tabv => vInfoVMName;vInfoPowerstate;vInfoCPUs;vInfoMemory;vInfoDataCenter;vInfoCluster;vInfoHost => vHostName;vHostDatacenter;vHostCluster;vHostNumCpu;vHostNumCpuCores;vHostMemorySize;vHostvCPUs
            """)
    void rvtoolsWorkbookNeedsNoHostOptionAndNamesClustersByDatacenter(String prefix, String vmHeader, String hostHeader)
            throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        prefix + "Info",
                        vmHeader
                                + "\na;poweredOn;2;4096;east;C;e1\nb;poweredOn;2;4096;west;C;w1\nc;poweredOff;2;1;west;C;w1",
                        prefix + "Snapshot",
                        "VM;Name;State;Host\na;backup;poweredOn;e1",
                        prefix + "Host",
                        hostHeader + "\ne1;east;C;2;24;131,050;2\ne2;east;C;2;24;131,020;0\nw1;west;C;2;16;65,500;2"));

        assertThat(readFleet(file, file, null, reading -> reading.setRvtools(true)))
                .extracting(
                        workload -> workload.getSource().cluster(),
                        HostsFileTest::describeSize,
                        workload -> listVmNames(workload))
                .containsExactly(
                        tuple("east/C", "cpu 24 cores, memory 131020 MiB", List.of("a")),
                        tuple("west/C", "cpu 16 cores, memory 65500 MiB", List.of("b")));
    }

    @Test
    void hostsOfAClusterWithoutVmsAreListedAsUnchanged() throws IOException {
        Workload workload = readFleet(ONE_VM, "name,cluster/h1,x/h2,y", "cpu=8").get(0);
        Plan plan = new Plan(workload, List.of("h1"));

        assertThat(new String(PlanCsv.formatHosts(plan), UTF_8)).isEqualTo("host,action\nh1,keep\nh2,unchanged\n");
        assertThat(plan.listMissingHosts()).isEmpty();
        assertThat(new Plan(workload, List.of("new-1")).listMissingHosts()).containsExactly("new-1");
    }

    @Test
    void excludedRowsCountOnListedHostsUnlessTheFilterSelectsHosts() throws IOException {
        Path vms = writeFile("vms.csv", "name,cpu,current_host/a,1,h1/b,1,h2/c,1,h3");
        Path hosts = writeFile("hosts.csv", "name,state/h1,on/h2,on/h3,maintenance");

        Workload byName = readFleet(vms, hosts, "cpu=8", reading -> reading.setInclude(List.of("name=a")))
                .get(0);
        Workload byHost = readFleet(vms, hosts, "cpu=8", reading -> reading.setInclude(List.of("current_host=h1")))
                .get(0);

        assertThat(new String(PlanCsv.formatUnplannedVms(new Plan(byName, List.of("h2", "h2"))), UTF_8))
                .endsWith("\nc,immovable,h3,relocate,\n");
        assertThat(byHost.getCurrentHostNames()).containsExactly("h1");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            b,9,y,h2, => the VM fits no host
            b,5,y,h2,yes/c,5,y,h2,yes => pins require host "h2"
            b,1,y,h7, => host "h7" is not listed in --hosts
            """)
    void errorOfOneClusterLeavesTheOthersTheirWorkloads(String rows, String expectedError) throws IOException {
        List<Workload> workloads =
                readFleet("name,cpu,cluster,current_host,pinned/a,1,x,h1,/" + rows, "name,cluster/h1,x/h2,y", "cpu=8");

        assertThat(workloads).hasSize(1);
        assertThat(workloads.get(0).getSource().clusterCount()).isEqualTo(2);
        SkippedCluster refused =
                workloads.get(0).getSource().listRefusedClusters().get(0);
        assertThat(refused.name()).isEqualTo("y");
        assertThat(refused.error()).contains(expectedError);
        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        directory.resolve("vms.csv"),
                        workloads.get(0).getSource().options()))
                .hasMessageContaining(expectedError);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,HT Active,has_gpu,Lockdown Mode,rack/h1,True,no,enabled,0/h2,False,yes,disabled,1",
                "name,managed,Team/h1,yes,red/h2,yes,blue/h3,yes,black",
                "name,state,rma/h1,on,no/h2,maintenance,yes"
            })
    void flagsOfFeaturesOrOfHostsThatTakeNoVmAreOnlyListed(String hosts) throws IOException {
        assertThat(readFleet(ONE_VM, hosts, "cpu=8").get(0).getSource().unusedHostColumns())
                .isNotEmpty();
    }

    @Test
    void aFlagOfEitherPolarityCanCloseAHost() throws IOException {
        Path hosts = writeFile("hosts.csv", "name,usable,rma/h1,yes,no/h2,no,no/h3,yes,yes");

        assertThat(readFleet(
                                writeFile("vms.csv", ONE_VM),
                                hosts,
                                "cpu=8",
                                reading ->
                                        reading.setHostsColumns(Map.of("schedulable", "usable", "maintenance", "rma")))
                        .get(0)
                        .getInventory())
                .extracting(Host::state)
                .containsExactly(Host.State.ON, Host.State.MAINTENANCE, Host.State.MAINTENANCE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "node,type,status/h1,node,online/h2,node,maintenance",
                "Hosts,Host/name,state,rack/h1,on,a/h2,maintenance,a",
                "Name;Zustand/h1;Verbunden/h2;Wartungsmodus",
                "name-label,enabled/h1,true/h2,false",
                "Name,OverallState,AvailableForPlacement/h1,OK,True/h2,OK,False"
            })
    void exportsOfOtherToolsGiveEveryHostAndItsState(String hosts) throws IOException {
        assertThat(readFleet(ONE_VM, hosts, "cpu=8").get(0).getInventory())
                .extracting(host -> host.name() + " " + host.state())
                .containsExactly("h1 ON", "h2 MAINTENANCE");
    }

    @Test
    void aHostThatTheVmTableShowsInMaintenanceMustBeSoInTheHostsFile() throws IOException {
        String vms = "name,cpu,current_host,Host State/a,1,h1,Connected/b,1,h2,Maintenance";

        assertThatThrownBy(() -> readFleet(vms, "name/h1/h2", "cpu=8"))
                .hasMessageContaining("\"Maintenance\" may mark a host in maintenance");
        assertThat(readFleet(vms, "name,state/h1,on/h2,maintenance", "cpu=8")).hasSize(1);
    }

    @Test
    void thePowerCliExportsOfVmsAndHostsNeedNoUnit() throws IOException {
        Path hosts = writeFile("hosts.csv", "Name,MemoryTotalGB/h1,63.5");
        InputOptions options = InputOptions.NONE
                .withColumns(Map.of("memory", "MemoryMB"))
                .withReading(
                        new ReadOptions.Builder().setHostsFile(hosts.toString()).build());

        assertThat(WorkloadReader.readWorkload(writeFile("vms.csv", "Name,MemoryMB/a,1536"), options)
                        .computeTotalDemand(0))
                .isEqualByComparingTo("1.5");
    }
}
