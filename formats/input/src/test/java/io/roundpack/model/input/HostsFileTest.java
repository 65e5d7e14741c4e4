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

/** How the hosts of --hosts combine with the clusters, filters and states of the VM table. */
class HostsFileTest {
    private static final String ONE_VM = "name,cpu,current_host/a,1,h1";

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

    @Test
    void totalRowsAreNoHosts() throws IOException {
        Workload workload = readFleet(
                        ONE_VM, "cluster,name,cpu/x,h1,8/x,total-2,8/x Total,,16/,Average,8/,Total,16", "cpu=32")
                .get(0);

        assertThat(workload.getInventory()).extracting(Host::name).containsExactly("h1", "total-2");
    }

    @Test
    void optionsSelectTheSheetColumnsAndUnits() throws IOException {
        Path hosts = WorkbookFixture.writeWorkbook(
                directory,
                Map.of(
                        "Old",
                        "Box;Mode;Farm;Size\nh0;on;x;1",
                        "Now",
                        "Box;Mode;Farm;Size\nh1;on;x;2048\nh2;maintenance;x;1"));

        Workload workload = readFleet(
                        writeFile("vms.csv", "name,memory,current_host/a,1GiB,h1"),
                        hosts,
                        null,
                        reading -> HostsFixture.setSchema("ignored_sheets: [Old]")
                                .apply(reading)
                                .setHostsSheet("Now")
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
                        tuple("east/C", "cpu 24 cores, memory 131050 MiB", List.of("a")),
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

    @Test
    void aHostThatTheVmTableShowsInMaintenanceMustBeSoInTheHostsFile() throws IOException {
        String vms = "name,cpu,current_host,state/a,1,h1,running/b,1,h2,maintenance";

        assertThatThrownBy(() -> readFleet(vms, "name/h1/h2", "cpu=8")).hasMessageContaining("maintenance");
        assertThat(readFleet(vms, "name,state/h1,on/h2,maintenance", "cpu=8")).hasSize(1);
    }
}
