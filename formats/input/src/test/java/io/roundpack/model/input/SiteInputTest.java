package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clusters, host files and RVTools. */
class SiteInputTest {
    private static final String RVTOOLS_HOST = "cpu=64,memory=512GiB,disk=8TiB";
    private static final String V_INFO = """
            VM;Powerstate;Template;CPUs;Memory;Provisioned MB;Cluster rule(s);Cluster rule name(s);Datacenter;Cluster;Host;VM ID
            db;poweredOn;False;4;8,192;1,025;Anti Affinity, Affinity;ha, near;DC1;Prod;p1;vm-1
            db;poweredOn;False;4;8,192;1,023;Anti Affinity;ha;DC1;Prod;p2;vm-2
            app;poweredOn;False;2;512;1,024;Affinity, Affinity;cache, near;DC1;Prod;p1;vm-3
            redis;poweredOn;False;2;512;1,024;Affinity;cache;DC1;Prod;p1;vm-4
            old;poweredOff;False;;;;;;DC1;Prod;p1;vm-5
            gold;poweredOff;True;2;512;1;;;DC1;Prod;p1;vm-6
            app;poweredOn;False;2;1,024;1;Affinity;near;DC2;DMZ;d1;vm-7
            lab;poweredOn;False;1;512;1;;;DC2;;solo;vm-8
            """;

    @TempDir
    private Path directory;

    private Path writeFile(String name, String rows) throws IOException {
        return Files.writeString(directory.resolve(name), rows.replace('/', '\n'));
    }

    private List<Workload> readFleet(String vms, String hosts) throws IOException {
        String hostsFile = writeFile("hosts.csv", hosts).toString();
        return WorkloadReader.readWorkloads(
                writeFile("vms.csv", vms), createOptions("cpu=8", reading -> reading.setHostsFile(hostsFile)));
    }

    @Test
    void rvtoolsOptionReadsClustersRulesUnitsAndStatesFromCsvAndWorkbookAlike() throws IOException {
        InputOptions options = createOptions(RVTOOLS_HOST, reading -> reading.setRvtools(true));
        Path workbook = WorkbookFixture.writeWorkbook(directory, Map.of("vInfo", V_INFO, "vCPU", V_INFO));

        for (Path file : List.of(writeFile("vInfo.csv", V_INFO), workbook)) {
            List<Workload> workloads = WorkloadReader.readWorkloads(file, options);

            assertThat(workloads)
                    .extracting(workload -> workload.getSource().cluster())
                    .containsExactly("Prod", "DMZ", "solo");
            Workload production = workloads.get(0);
            assertThat(production.getInputVms())
                    .extracting(Vm::name, Vm::affinityGroup, Vm::antiAffinityGroups, Vm::currentHost)
                    .containsExactly(
                            tuple("vm-1/db", "cache", List.of("ha"), "p1"),
                            tuple("vm-2/db", null, List.of("ha"), "p2"),
                            tuple("app", "cache", List.of(), "p1"),
                            tuple("redis", "cache", List.of(), "p1"));
            assertThat(production.computeTotalDemand(1)).isEqualByComparingTo("17");
            // It includes the storage of the stopped VM.
            assertThat(production.computeTotalDemand(2)).isEqualByComparingTo("0.00390720367431640625");
            assertThat(production.getSource().excludedRowCount()).isEqualTo(2);
            assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(production)))
                    .isEqualTo(production);
            assertThat(WorkloadReader.yieldsWorkload(file, workloads.get(1))).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            Affinity;cache;DC1 => VM Host;licence;DC1 => row 5: Cluster rule(s) "VM Host" has a rule ("licence")
            ha, near; => ha; => row 2: Cluster rule name(s) "ha" does not have one name for each rule
            """)
    void rvtoolsRulesAreNeverDropped(String original, String replacement, String expectedMessage) throws IOException {
        Path file = writeFile("vInfo.csv", V_INFO.replace(original, replacement));

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(
                        file, createOptions(RVTOOLS_HOST, reading -> reading.setRvtools(true))))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void workbookSuppliesItsHostsAndTheirStates() throws IOException {
        Path file = WorkbookFixture.writeWorkbook(
                directory,
                Map.of("vInfo", V_INFO, "vSnapshot", "VM;Name;State;Host\ndb;backup;poweredOff;p1", "vHost", """
                Host;Datacenter;Cluster;in Maintenance Mode;# Cores
                p1;DC1;Prod;False;32
                p2;DC1;Prod;True;32
                p3;DC1;Prod;False;32
                d1;DC2;DMZ;False;16
                """));
        InputOptions options = createOptions(
                RVTOOLS_HOST,
                reading ->
                        reading.setRvtools(true).setHostsFile(file.toString()).setInclude(List.of("Cluster=Prod")));

        assertThat(WorkloadReader.readWorkload(file, options).getHosts())
                .extracting(host -> host.name() + " " + host.state())
                .containsExactly("p1 ON", "p2 MAINTENANCE", "p3 ON");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,cluster,current_host/a,1,x,h1/a,1,y,h2/b,1,y, => name,state,cluster/h1,on,x/h2,on,y/h3,off,y/h4,on,z
            name,cpu,cluster,current_host/a,1,,h1/a,1,y,h2/b,1,,h2 => Name;State;Cluster/h1;On;x/h2;ON;/h3;off;y
            name,cpu,current_host/a,1,h1/a,1,h2/b,1,h2 => name,state,cluster/h1,on,x/h2,on,y/h3,off,y
            """)
    void eitherFileMaySupplyTheClusters(String vms, String hosts) throws IOException {
        assertThat(readFleet(vms, hosts))
                .extracting(
                        workload -> workload.getSource().cluster(),
                        workload -> listVmNames(workload),
                        Workload::getCurrentHostNames)
                .containsExactly(
                        tuple("x", List.of("a"), List.of("h1")), tuple("y", List.of("a", "b"), List.of("h2", "h3")));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,state => hosts.csv: the file has no hosts
            name,state/h1,on/h2,on/h1,off => hosts.csv: row 4: name "h1" is a duplicate, first used in row 2
            name,state/h1,on/,on => hosts.csv: row 3: name "" is missing
            name,state,cpu/h1,on,8/h2,on,four => hosts.csv: row 3: cpu "four" is not a valid number
            name,state,cluster/h1,on,x/h3,on,y => host "h2" is not listed in --hosts, but runs VMs "b" (row 3)
            name,state/h1,on/h2,off => host "h2" is off according to --hosts, but runs VMs "b" (row 3)
            name,state/h1,maintenance/h2,on => must be evacuated, but has pinned VMs "a" (row 2)
            name,state/h1,on/h2,on/h3,on => row 4 of --hosts: host "h3" has no cluster
            name,state,cluster/h1,on,x/h2,on,x => row 3: the VM is in cluster "y", but its host "h2" is in "x" according to row 3 of --hosts
            """)
    void badHostFilesAreRefusedWithTheRows(String hosts, String expectedMessage) {
        assertThatThrownBy(() -> readFleet("name,cpu,cluster,current_host,pinned/a,1,x,h1,yes/b,1,y,h2,", hosts))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            a,1,x,h1,,,/b,1,y,h1,,, => row 3: the VM is in cluster "y", but its host "h1" is in "x" according to row 2
            a,1,x,h1,,,/b,1,,,,, => row 3: name "b" has no cluster
            a,1,x,h1,,,/b,1,z,,,, => row 3: cluster "z" has no host
            a,1,x,h1,g,,/b,1,y,h2,g,, => row 3: name "b" is in another cluster than its affinity_group ("g", first used in row 2)
            a,5,x,h1,,,1/b,5,x,h1,,,1 => pins require host "h1" for VMs "a" (row 2), "b" (row 3), but their total cpu (10)
            a,1,x,h1,,g,1/b,1,x,h1,,g,1 => VMs "a" (row 2), "b" (row 3), but anti_affinity_group "g" requires separate hosts
            a,1,x,h1,g,,1/b,1,x,h2,g,,1 => VMs "a" (row 2), "b" (row 3), but they are pinned to different hosts
            """)
    void contradictoryClustersAndPinsAreRefusedWithTheRows(String rows, String expectedMessage) throws IOException {
        Path file =
                writeFile("vms.csv", "name,cpu,cluster,current_host,affinity_group,anti_affinity_group,pinned/" + rows);

        assertThatThrownBy(() -> WorkloadReader.readWorkloads(file, createOptions("cpu=8")))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void singleWorkloadIsRefusedForSeveralClusters() throws IOException {
        Path file = writeFile("vms.csv", "name,cpu,Cluster/a,1,dmz/b,1,prod");

        assertThatThrownBy(() -> WorkloadReader.readWorkload(file, createOptions("cpu=8")))
                .hasMessageContaining("\"dmz\", \"prod\"");
        assertThat(WorkloadReader.readWorkload(
                                file, createOptions("cpu=8", reading -> reading.setIgnoredColumns(List.of("cluster"))))
                        .getVms())
                .hasSize(2);
    }
}
