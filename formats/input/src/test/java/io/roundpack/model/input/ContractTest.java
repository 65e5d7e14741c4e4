package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.addSchema;
import static io.roundpack.model.WorkloadFixture.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.MemoryResource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column or a value has the meaning that is declared for it, and no other. Slashes separate the rows. */
class ContractTest {
    private static final InputOptions CPU = createOptions("cpu=10");

    @TempDir
    private Path directory;

    private Path writeFile(String name, String rows) throws IOException {
        return Files.writeString(directory.resolve(name), rows.replace('/', '\n'));
    }

    private InputOptions addHosts(InputOptions options, String rows) throws IOException {
        return options.withReading(options.reading().toBuilder()
                .setHostsFile(writeFile("hosts.csv", rows).toString())
                .build());
    }

    private List<Workload> readFleet(String rows, InputOptions options, String schema) throws IOException {
        Path file = writeFile("vms.csv", rows);
        List<Workload> workloads = WorkloadReader.readWorkloads(file, addSchema(options, schema));
        for (Workload workload : workloads) {
            Workload stored = InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload));
            assertThat(stored.getVms()).isEqualTo(workload.getVms());
            assertThat(WorkloadReader.yieldsWorkload(file, stored)).isTrue();
        }
        return workloads;
    }

    private Workload readRows(String rows, String schema) throws IOException {
        return readFleet(rows, CPU, schema).get(0);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,Owner/a,1,ann => '' => column "Owner" of the VM table: "ann"
            name,cpu,Owner/a,1,ann => vms: {"*": ignore} => column "Owner" of the VM table
            name,cpu,/a,1,spare => '' => column "column 3" of the VM table
            ,name,cpu/3,a,1 => '' => column "column 1" of the VM table
            name,cpu,memory/a,1,4 => '' => column "memory" of the VM table, for which no host has a capacity
            name,cpu,replica_group/a,1,db => '' => column "replica_group"
            name,cpu,vCPUs/a,1,1 => vms: {vCPUs: cpu} => column "cpu" of the VM table
            name,cpu,state/a,1,running/b,1,poweredOff => '' => values in column "state" of the VM table: "poweredOff"
            name,cpu,current_host,pinned/a,1,h1,maybe => '' => values in column "pinned" of the VM table: "maybe"
            name,cpu,tags/a,1,web;db => vms: {tags: {field: tags, values: {web: ignore}}} => column "tags" of the VM table: "db"
            name,cpu,x/a,1,1 => vms: {x: pinnd} => is mapped to "pinnd", which is neither a resource
            name,cpu/a,1 => vms: {Locked: pinned} => no column "Locked"
            name,cpu,x/a,1,1 => vms: {x: [pinned, ignore]} => both ignored and mapped
            name,cpu,x/a,1,up => vms: {x: {field: state, values: {up: started}}} => state must be one of: running, stopped
            name,cpu,x/a,1,up => vms: {x: {field: tags, values: {up: pin}}} => must be one of: ignore, pinned
            name,cpu,cluster/a,1,prod => clusters: {prd: {spare_hosts: 1}} => policy for the cluster "prd"
            name,cpu,cluster/a,1,prod => clusters: {prod: {headroom: {cpus: 5%}}} => must name one of: cpu
            name,cpu,state,x/a,1,stopped,running/b,1,, => vms: {x: state} => contradicts the column "x"
            name,cpu,current_host,state/a,1,h1,running/b,1,,running => '' => it has no current_host
            name,cpu,current_host,Site/a,1,h1,east/b,1,h2,west => vms: {Site: uniform} => differs within its cluster
            name,cpu,current_host,datacenter/a,1,h1,east/b,1,h2,west => '' => differs within its cluster
            name,cpu,required_labels/a,1,gpu=yes => '' => only --hosts can give a host one
            name,cpu,current_host,pinned_host/a,1,h1,h2/b,1,h2, => '' => must be empty or name the VM's current_host
            name,cpu,current_host,allowed_hosts,x/a,1,h1,h1,h2/b,1,h2,, => vms: {x: allowed_hosts} => leaves the VM no allowed host
            """)
    void undeclaredOrContradictoryContentIsRefused(String rows, String schema, String expectedMessage) {
        assertThatThrownBy(() -> readRows(rows, schema))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void emptyColumnNeedsNoDeclarationAndOnlyIgnoredValuesAreRecorded() throws IOException {
        Workload workload = readRows(
                "\uFEFFName,CPU,Notes,Owner,Room/a,1,,ann,/\uFEFFName,CPU,Notes,Owner,Room/b,2,,,",
                "vms: {owner: ignore, room: ignore, absent: ignore}");

        assertThat(workload.getVms()).hasSize(2);
        assertThat(workload.getSource().unusedColumns()).containsExactly("Owner");
    }

    @ParameterizedTest
    @CsvSource({
        "Run, halt, go, false",
        "Status, halt, running, false",
        "Status, halt, HostNotResponding, true",
        "tags, halt, pinned, true"
    })
    void stoppedOptionDeclaresAColumnOnlyIfItsOtherValuesHoldNoRule(
            String header, String first, String second, boolean isRefused) {
        InputOptions options = createOptions("cpu=10", reading -> reading.setStopped(List.of(header + "=halt")));
        String rows = "name,cpu,current_host,%s/a,1,h1,%s/b,1,h1,%s/c,1,h2,".formatted(header, first, second);

        assertThat(catchThrowable(() -> readFleet(rows, options, "")) instanceof BadInputException)
                .isEqualTo(isRefused);
    }

    @Test
    void ignoredTextIsNeverARule() throws IOException {
        Workload workload = readRows(
                "name,cpu,current_host,pinned,Notes/a,1,h1,yes,do not move", "vms: {pinned: ignore, Notes: ignore}");

        assertThat(workload.getVms()).extracting(Vm::pinned).containsExactly(false);
    }

    @Test
    void rulesOfSeveralColumnsAndTagsAddUp() throws IOException {
        Workload workload = readRows(
                "name,cpu,current_host,pinned,Movable,anti_affinity_group,tags/a,1,h1,yes,yes,db,/b,1,h2,,NO,,ha=db env=7/c,1,h3,,Yes,,lock;near/d,1,h3,,,,near",
                """
                vms:
                  Movable: {field: pinned, values: {true: false, false: true}}
                  tags: {field: tags, values: {ha: anti_affinity_group, env: ignore, lock: pinned, near: "affinity_group:app"}}
                """);

        assertThat(workload.getVms())
                .extracting(Vm::pinned, Vm::antiAffinityGroups, Vm::affinityGroup)
                .containsExactly(
                        tuple(true, List.of("db"), null),
                        tuple(true, List.of("db"), null),
                        tuple(true, List.of(), "app"),
                        tuple(false, List.of(), "app"));
    }

    @Test
    void faultTolerantPartnersStayApartAndASingleOneStays() throws IOException {
        Workload workload =
                readRows("name,id,cpu,current_host,fault_tolerant/db,1,1,h1,yes/db,2,1,h2,yes/web,3,1,h1,yes", "");

        assertThat(workload.getVms())
                .extracting(Vm::name, vm -> vm.antiAffinityGroups().size(), Vm::pinned)
                .containsExactly(tuple("1/db", 1, false), tuple("2/db", 1, false), tuple("web", 0, true));
    }

    @Test
    void labelsAndAllowedHostsRestrictRunningAndStoppedVms() throws IOException {
        Workload workload = readFleet(
                        "name,cpu,current_host,state,required_labels,allowed_hosts,licence/a,1,h1,,disk=nvme,,oracle/b,1,h1,,,H2; h1,/s,1,h1,stopped,disk=nvme,h1,",
                        addHosts(CPU, "name,labels/h1,disk=nvme;licence=oracle/h2,"),
                        "vms: {licence: label}")
                .get(0);

        assertThat(workload.getInputVms())
                .extracting(Vm::requiredLabels, Vm::allowedHosts)
                .containsExactly(
                        tuple(Set.of("disk=nvme", "licence=oracle"), Set.of()), tuple(Set.of(), Set.of("h1", "h2")));
        assertThat(workload.getUnplannedVms())
                .extracting(UnplannedVm::requiredLabels, UnplannedVm::allowedHosts)
                .containsExactly(tuple(Set.of("disk=nvme"), Set.of("h1")));
    }

    /** A list of the sufficient hosts for each VM would make instance.json quadratic. */
    @Test
    void stoppedVmGetsMinCapacitiesInsteadOfAListOfHosts() throws IOException {
        Workload workload = readFleet(
                        "name,cpu,current_host,state/a,1,h3,/small,4,h3,stopped/medium,5,h3,stopped/large,99,h3,stopped",
                        addHosts(CPU, "name,cpu/h1,4/h2,8/h3,10"),
                        "vms: {}")
                .get(0);

        assertThat(workload.getUnplannedVms())
                .extracting(UnplannedVm::allowedHosts, vm -> vm.minCapacities().toString())
                .containsExactly(tuple(Set.of(), "[]"), tuple(Set.of(), "[8]"), tuple(Set.of(), "[10]"));
    }

    @Test
    void newVmMustHaveTheSiteOfTheHosts() throws IOException {
        InputOptions options = addHosts(CPU, "name,Site/h1,east");
        String schema = "{vms: {Site: uniform}, hosts: {Site: uniform}}";

        assertThat(readFleet("name,cpu,Site/a,1,east", options, schema)).hasSize(1);
        assertThatThrownBy(() -> readFleet("name,cpu,Site/a,1,west", options, schema))
                .hasMessageContaining("\"east\" in --hosts");
    }

    @ParameterizedTest
    @CsvSource({"hugepages, memory", "memory, hugepages"})
    void moveCopiesTheResourceNamedMemoryAmongSeveralOfThatKind(String first, String second) throws IOException {
        InputOptions options = addHosts(InputOptions.forHost(Map.of()), "name,%s,%s/h1,64,64".formatted(first, second));
        Workload workload = readFleet(
                        "name,%s,%s,current_host/a,4,8,h1".formatted(first, second),
                        options,
                        "{vms: {%1$s: %1$s, %2$s: %2$s}, resources: {hugepages: memory}}".formatted(first, second))
                .get(0);

        assertThat(MemoryResource.findResource(workload)
                        .orElseThrow()
                        .resource()
                        .name())
                .isEqualTo("memory");
    }

    @Test
    void adviceForAKindListsTheKindsAndTakesHugePagesForRuntime() {
        assertThatThrownBy(() -> readFleet("name,hugepages,state/a,4,running", createOptions("hugepages=10"), ""))
                .hasMessageContainingAll("cpu, memory, storage or runtime", "--resource-kind hugepages=runtime");
    }

    @ParameterizedTest
    @CsvSource({"storage, 6", "memory, 0", "runtime, 0"})
    void declaredKindDecidesWhatAStoppedVmUses(String kind, int expectedDemand) throws IOException {
        String rows = "name,ssd,current_host,state/a,4,h1,running/b,6,h1,stopped";
        InputOptions options = createOptions("ssd=10");

        assertThatThrownBy(() -> readFleet(rows, options, "")).hasMessageContaining("kind of the resource \"ssd\"");
        assertThat(readFleet(rows, options, "resources: {ssd: " + kind + "}")
                        .get(0)
                        .getUnplannedVms())
                .extracting(vm -> vm.demands().get(0).intValueExact())
                .containsExactly(expectedDemand);
    }

    @Test
    void columnOfAResourceIsNotAlsoThatOfItsPrefix() throws IOException {
        InputOptions options = addHosts(createOptions("disk=4000,disk_iops=20000"), "name,disk_iops/h1,5000");

        assertThat(readFleet("name,disk,disk_iops/a,100,4000", options, "")
                        .get(0)
                        .getInstance()
                        .copyCapacities())
                .containsExactly(4000, 5000);
    }

    @Test
    void policyOfAClusterReplacesTheOptionsOnlyThere() throws IOException {
        List<Workload> workloads = readFleet(
                "name,cpu,memory,cluster/a,1,1,prod/b,1,1,test",
                createOptions("cpu=10,memory=100")
                        .withOvercommit(Map.of("cpu", "4"))
                        .withHeadroom(Map.of("memory", "10%"))
                        .withSpareHosts(1),
                "clusters: {prod: {overcommit: {CPU: 2}, spare_hosts: 0, min_hosts: 3}, test: {headroom: {memory: 0%}}}");

        assertThat(workloads)
                .extracting(
                        workload -> workload.getInstance().getCapacity(0),
                        workload -> workload.getInstance().getCapacity(1),
                        Workload::getSpareHostCount,
                        Workload::getMinHostCount)
                .containsExactly(tuple(20L, 90L, 0, 3), tuple(40L, 100L, 1, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            cluster => ,cluster/a,1,h1,x/b,1,h2,y => cluster/h1,x/h2,y => 1
            cluster => /a,1,h1/b,1,h2 => cluster/h1,x/h2,y => 1
            cluster => ,cluster/a,1,h1,y/b,1,h2,y => cluster/h1,x/h2,y => 2
            Serial => /a,1,h1/b,1,h2 => serial/h1,x/h2,y => 1
            """)
    void ignoreColumnOptionAppliesToTheHostsIfItCanOnlyMeanTheirColumn(
            String header, String rows, String hostRows, int expectedClusterCount) throws IOException {
        InputOptions options = createOptions("cpu=10", reading -> reading.setIgnoredColumns(List.of(header)));

        assertThat(readFleet("name,cpu,current_host" + rows, addHosts(options, "name," + hostRows), ""))
                .hasSize(expectedClusterCount);
    }

    @Test
    void ignoreColumnOptionLeavesTheStatesAndTheOwnColumnsOfTheHosts() throws IOException {
        InputOptions options = createOptions("cpu=10", reading -> reading.setIgnoredColumns(List.of("state", "Notes")));
        String rows = "name,cpu,Notes/a,1,x";

        assertThat(readFleet(rows, addHosts(options, "name,state/h1,on/h2,maintenance"), "")
                        .get(0)
                        .getInventory())
                .extracting(Host::acceptsVms)
                .containsExactly(true, false);
        assertThatThrownBy(() -> readFleet(rows, addHosts(options, "name,Notes/h1,x"), ""))
                .hasMessageContaining("--hosts-ignore-column Notes");
    }

    @Test
    void headerOfTheClusterAppliesToBothTables() throws IOException {
        assertThat(readFleet("name,cpu,Pod/a,1,x/b,1,y", addHosts(CPU, "name,Pod/h1,x/h2,y"), "vms: {Pod: cluster}"))
                .extracting(workload -> workload.getInventory().get(0).name())
                .containsExactly("h1", "h2");
    }

    @Test
    void stoppedOptionDeclaresItsValueOfTheStateColumn() throws IOException {
        InputOptions options = createOptions("cpu=10", reading -> reading.setStopped(List.of("state=halted")));
        String rows = "name,cpu,current_host,state/a,1,h1,running/b,1,h1,halted";

        assertThat(readFleet(rows, options, "").get(0).getUnplannedVms())
                .extracting(UnplannedVm::kind)
                .containsExactly(UnplannedVm.Kind.STOPPED);
        assertThatThrownBy(() -> readFleet(rows + "/c,1,h1,lost", options, "")).hasMessageContaining("\"lost\"");
    }

    @Test
    void plainCapacityFarAboveAllDemandsIsRefusedUnderAnAliasToo() throws IOException {
        InputOptions options = addHosts(InputOptions.NONE, "name,ram/h1,524288");

        assertThatThrownBy(() -> readFleet("name,ram/a,400", options, "{vms: {ram: ram}, hosts: {ram: ram}}"))
                .hasMessageContaining("may have different units");
    }
}
