package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.addSchema;
import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static io.roundpack.model.WorkloadFixture.readCsv;
import static io.roundpack.model.WorkloadFixture.unplaceStoppedVms;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.roundpack.formats.output.InstanceJson;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Plan;
import io.roundpack.model.Plan.Migration;
import io.roundpack.model.UnplannedAction;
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

/** No host is filled or powered off in ignorance of a row that names it. */
class UnplannedRowsTest {
    private static final InputOptions EXCLUDE_OTHERS =
            createOptions("cpu=10", reading -> reading.setExclude(List.of("team=other")));
    private static final InputOptions RVTOOLS =
            createOptions("cpu=16,disk=100MiB", reading -> reading.setRvtools(true));
    private static final String V_INFO = "VM,Powerstate,Template,Connection state,CPUs,Provisioned MiB,Host/";

    private static Workload readRows(String rows, InputOptions options) {
        Workload workload = readCsv(rows.replace('/', '\n'), options);
        assertThat(InstanceJson.parseWorkload(InstanceJson.formatWorkload(workload)))
                .isEqualTo(workload);
        return workload;
    }

    /** Returns the rows of hosts.csv and unplanned.csv for a placement that leaves the stopped VMs to the relocation planner. */
    private static List<String> listActions(Workload workload, String... hostByVm) {
        Plan plan = new Plan(unplaceStoppedVms(workload), List.of(hostByVm));
        return List.of(PlanCsv.formatHosts(plan), PlanCsv.formatUnplannedVms(plan)).stream()
                .flatMap(table -> new String(table, UTF_8).lines().skip(1))
                .toList();
    }

    @Test
    void excludedRowOnAPlannedHostStaysThereWithItsDemandAndGroups() {
        Workload workload = readRows(
                "name,cpu,current_host,team,anti_affinity_group/a,2,h1,us,g/b,5,h1,us,/c,1,h2,us,/proxy,6,h2,other,g"
                        + "/far,junk,h9,other,/new,1,,other,",
                EXCLUDE_OTHERS);

        assertThat(listVmNames(workload)).containsExactly("a", "b", "c", "proxy");
        assertThat(workload.getSource().excludedRowCount()).isEqualTo(2);
        assertThat(workload.getSource().pinnedExcludedRowCount()).isEqualTo(1);
        assertThat(listActions(workload, "h1", "h1", "h2", "h2")).containsExactly("h1,keep", "h2,keep");
        assertThatThrownBy(() -> listActions(workload, "h1", "h1", "h1", "h1")).hasMessageContaining("is pinned");
        assertThatThrownBy(() -> listActions(workload, "h1", "h2", "h1", "h2")).hasMessageContaining("overloaded");
        assertThatThrownBy(() -> listActions(workload, "h2", "h1", "h1", "h2")).hasMessageContaining("anti_affinity");
    }

    @Test
    void excludedRowThatSpellsAPlannedHostWithItsDomainIsRefused() {
        String rows = "name,cpu,current_host,team/a,1,esx1,us/b,1,10.0.0.1,us/c,1,10.0.0.12,other/d,1,";

        assertThatThrownBy(() -> readRows(rows + "ESX1.corp,other", EXCLUDE_OTHERS))
                .hasMessageContaining("row 5: current_host \"ESX1.corp\" may be the host \"esx1\"");
        assertThat(listVmNames(readRows(rows + "esx10.corp,other", EXCLUDE_OTHERS)))
                .containsExactly("a", "b");
    }

    @Test
    void vmsThatAreNamedAfterTheirHostsAreRefusedUnlessMostAre() {
        String rows =
                "name,cpu,current_host/vsa-esx1,1,esx1.corp/vsa-esx2,1,esx2.corp/vsa-esx3,1,esx3.corp/a,1,esx1.corp";
        String moreRows = rows + "/b,1,esx2.corp/c,1,esx3.corp";

        assertThatThrownBy(() -> readRows(moreRows, createOptions("cpu=10")))
                .hasMessageContaining("--agent \"name=vsa-*\"");
        assertThat(listVmNames(readRows(
                        moreRows, createOptions("cpu=10", reading -> reading.setAgents(List.of("name=vsa-*"))))))
                .containsExactly("a", "b", "c");
        assertThat(readRows(rows.replace("vsa", "app"), createOptions("cpu=10")).getVms())
                .hasSize(4);
        InputOptions mapped = createOptions("cpu=10").withColumns(Map.of("name", "VM"));
        assertThatThrownBy(() -> readRows(moreRows.replace("name", "VM"), mapped))
                .hasMessageContaining("--agent \"VM=vsa-*\"");
    }

    @Test
    void hostStateInTheVmTableDisconnectsTheHost() {
        Workload workload =
                readRows("name,cpu,current_host,state/a,1,h1,running/b,1,h2,disconnected", createOptions("cpu=10"));

        assertThat(listActions(workload, "h1")).containsExactly("h1,keep", "h2,unchanged", "b,immovable,h2,stay,");
    }

    @Test
    void hostThatExcludedRowsOverloadTakesNoVmAndStaysOn() {
        Workload workload =
                readRows("name,cpu,current_host,team/a,2,h1,us/b,2,h2,us/large,40,h2,other", EXCLUDE_OTHERS);

        assertThat(listActions(workload, "h1", "h1"))
                .containsExactly("h1,keep", "h2,unchanged", "large,immovable,h2,stay,");
        assertThatThrownBy(() -> listActions(workload, "h2", "h2")).hasMessageContaining("unavailable");
    }

    @Test
    void affinityGroupIsNotSeparatedFromAnImmovableRow() {
        String rows = "name,cpu,current_host,team,affinity_group/a,2,h1,us,/large,40,h2,other,g/b,2,h2,";

        assertThatThrownBy(() -> readRows(rows + "us,g", EXCLUDE_OTHERS))
                .hasMessageContainingAll("affinity_group \"g\"", "\"b\" (row 4)", "\"large\" (row 3)", "host \"h2\"");
        assertThat(listVmNames(readRows(rows + "other,g", EXCLUDE_OTHERS))).containsExactly("a");
    }

    @Test
    void excludedRowThatFitsOnlyItsLargerHostIsPinnedThere(@TempDir Path directory) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), "name,cpu\nh1,10\nh2,40\n");
        Workload workload = readRows(
                "name,cpu,current_host,team/a,1,h1,us/b,1,h2,us/large,12,h2,other",
                createOptions(
                        "cpu=40",
                        reading -> reading.setExclude(List.of("team=other")).setHostsFile(hostsFile.toString())));

        assertThat(listActions(workload, "h2", "h2", "h2")).containsExactly("h2,keep", "h1,power_off");
    }

    @Test
    void stoppedVmMustLeaveAHostThatIsOutOfStorageDuringTheMoves() {
        Workload workload = readRows(
                V_INFO + "a,poweredOn,,,1,40,e1/b,poweredOn,,,1,40,e2/s,poweredOff,,,1,50,e1/c,poweredOn,,,1,1,e3",
                RVTOOLS);
        Plan swap = new Plan(unplaceStoppedVms(workload), List.of("e2", "e1", "e3"));

        assertThat(swap.withMigrations(List.of(new Migration("a", "e1", "e2", 1), new Migration("b", "e2", "e1", 2)))
                        .listVmsToRelocate())
                .isEmpty();
        assertThat(swap.withMigrations(List.of(new Migration("b", "e2", "e1", 1), new Migration("a", "e1", "e2", 2)))
                        .listUnplannedActions())
                .extracting(UnplannedAction::kind, UnplannedAction::targetHost)
                .containsExactly(tuple(UnplannedAction.Kind.RELOCATE, "e2"));
    }

    @Test
    void stoppedVmThatMustMoveFirstGetsNoTargetThatIsStillFull() {
        Workload workload = readRows(
                V_INFO + "a,poweredOn,,,1,9,e1/b,poweredOn,,,1,60,e2/c,poweredOn,,,1,1,e2/s,poweredOff,,,1,50,e1",
                RVTOOLS);

        assertThat(listActions(workload, "e1", "e1", "e2")).endsWith("s,stopped,e1,relocate,");
    }

    @Test
    void excludedRowNeedsADemandUnlessItIsStopped() {
        String rows = "name,cpu,current_host,team/a,2,h1,us/b,,h1,other";

        assertThatThrownBy(() -> readRows(rows, EXCLUDE_OTHERS)).hasMessageContainingAll("row 3", "--stopped");
        assertThat(listActions(
                        readRows(rows, createOptions("cpu=10", reading -> reading.setStopped(List.of("team=other")))),
                        "h1"))
                .containsExactly("h1,keep", "b,stopped,h1,stay,");
    }

    @Test
    void otherSamplesOfAnIncludedVmAreNotCountedAgain() {
        Workload workload = readRows(
                "name,cpu,current_host,hour/a,2,h1,1/a,3,h1,2",
                createOptions("cpu=10", reading -> reading.setInclude(List.of("hour=2"))));

        assertThat(workload.computeTotalDemand(0)).isEqualByComparingTo("3");
    }

    @Test
    void excludedNamesakeIsNoSampleUnlessItsFilterSelectsRecords() {
        String rows = "name,cpu,current_host,tier,namespace/web,2,h1,a,1/web,3,h1,b,2";
        InputOptions byTier = createOptions("cpu=10", reading -> reading.setExclude(List.of("tier=b")));

        assertThatThrownBy(() -> readRows("name,cpu,current_host,tier/web,2,h1,a/web,2,h1,b", byTier))
                .hasMessageContaining("duplicate name");
        assertThatThrownBy(() -> readRows(
                        "name,cpu,current_host,tier,hour/web,2,h1,a,2/web,2,h1,b,2",
                        createOptions("cpu=10", reading -> reading.setExclude(List.of("tier=b", "hour=1")))))
                .hasMessageContaining("duplicate name");
        assertThat(readRows(rows, byTier).getVms()).extracting(Vm::pinned).containsExactly(false, true);
        assertThatThrownBy(() -> readRows("name,cpu,current_host,team/web,2,h1,us/web,3,h1,other", EXCLUDE_OTHERS))
                .hasMessageContaining("duplicate name");
        assertThat(listVmNames(readRows(
                        "name,cpu,current_host,hour/web,2,h1,a/web,3,h1,b",
                        createOptions("cpu=10", reading -> reading.setExclude(List.of("hour=b"))))))
                .containsExactly("web");
    }

    @Test
    void agentsReduceTheirOwnHostAndStopWithTheirs() {
        InputOptions options = createOptions("cpu=10", reading -> reading.setAgents(List.of("job=log*")));
        String rows =
                "name,cpu,current_host,job/log,1.5,h1,logs/log,1.5,h2,logs/log,1.5,drained,logs/a,4,h1,web/b,4,h2,web";
        Workload workload = readRows(rows, options);

        assertThat(workload.getInstance().getCapacity(0)).isEqualTo(8);
        assertThat(workload.hasIdenticalHosts()).isTrue();
        assertThat(listActions(workload, "h1", "h1"))
                .containsExactly("h1,keep", "h2,power_off", "log,agent,h1,stay,", "log,agent,h2,stop,");
        Workload unequal = readRows(rows + "/scan,1,h2,logscan", options);
        assertThat(unequal.getInstance().copyCapacities(1)).containsExactly(8);
        assertThat(unequal.getInstance().copyCapacities(2)).containsExactly(7);
        assertThatThrownBy(() -> readRows("name,cpu,job/log,1,logs/a,1,web", options))
                .hasMessageContaining("row 2: name \"log\" is a per-host agent, but the file has no current_host");
    }

    @Test
    void systemVmsNeverMoveAndStorageControllersKeepTheirHostOn() {
        Workload workload = readRows(
                V_INFO + "vCLS (7),poweredOn,,,1,2,e1/vCLS-9f,poweredOff,,,1,2,e2/NTNX-b7-A-CVM,poweredOn,,,8,1,e2"
                        + "/vCLSmonitor,poweredOn,,,1,1,e1",
                RVTOOLS);

        assertThat(workload.getVms()).extracting(Vm::pinned).containsExactly(true, false);
        assertThat(listActions(workload, "e2", "e2"))
                .containsExactly("e2,keep", "e1,power_off", "vCLS (7),agent,e1,stop,", "vCLS-9f,finished,e2,stay,");
    }

    @Test
    void stoppedVmsMustLeaveAHostThatIsPoweredOffOrOutOfStorage() {
        Workload workload = readRows(
                V_INFO
                        + "a,poweredOn,,,8,30,e1/b,poweredOn,,,8,30,e2/small,poweredOff,,,8,40,e1/large,suspended,,,,1,e1"
                        + "/gold,poweredOff,True,,,,e2/lost,poweredOn,,orphaned,,,e2",
                RVTOOLS);

        assertThat(listActions(workload, "e1", "e1"))
                .containsExactly(
                        "e1,keep",
                        "e2,power_off_after_relocation",
                        "small,stopped,e1,stay,",
                        "large,stopped,e1,relocate,",
                        "gold,stopped,e2,relocate,e1",
                        "lost,stopped,e2,relocate,e1");
    }

    @Test
    void disconnectedHostAndAllItsVmsAreLeftAlone() {
        Workload workload = readRows(
                V_INFO + "a,poweredOn,,connected,1,1,e1/b,poweredOn,,,,,e2/c,poweredOff,,disconnected,1,1,e2", RVTOOLS);

        assertThat(workload.getHosts())
                .containsExactly(new Host("e1", Host.State.ON), new Host("e2", Host.State.UNAVAILABLE));
        assertThat(listActions(workload, "e1"))
                .containsExactly("e1,keep", "e2,unchanged", "b,immovable,e2,stay,", "c,stopped,e2,stay,");
    }

    @Test
    void storedInstanceMustReserveWhatItsAgentsNeed() {
        Workload workload = readRows(V_INFO + "vCLS,poweredOn,,,1,0,e1/a,poweredOn,,,1,1,e1", RVTOOLS);
        String json = new String(InstanceJson.formatWorkload(workload), UTF_8);

        assertThatThrownBy(() -> InstanceJson.parseWorkload(
                        json.replace("\"demands\":[1,0]", "\"demands\":[2,0]").getBytes(UTF_8)))
                .hasMessageContaining("agents that need more than is reserved");
    }

    /** Each host also has {@code 1 + host % 3} other VMs, and {@code #} in {@code agentName} is the host's number. */
    private static String createAgentRows(String agentName, int hostCount, int agentCount) {
        StringBuilder rows = new StringBuilder("name,cpu,current_host");
        for (int host = 0; host < hostCount; host++) {
            if (host < agentCount) {
                rows.append("/" + agentName.replace("#", Integer.toString(4 + host)) + ",1,h" + host);
            }
            for (int index = 0; index <= host % 3; index++) {
                rows.append("/vm" + host + index + ",2,h" + host);
            }
        }
        return rows.toString();
    }

    @ParameterizedTest
    @CsvSource({
        "scan-#, 6, scan-*",
        "AV (10.0.0.#), 6, av (*)",
        "backup-agent-0#, 2, backup-agent-*",
        "SVM#, 3, svm*",
        "kube-proxy-x#k2p, 2, kube-proxy-*"
    })
    void oneEqualVmOfAStemOnEveryHostIsRefusedUntilAnOptionSettlesIt(String name, int hostCount, String pattern) {
        String rows = createAgentRows(name, hostCount, hostCount);

        assertThatThrownBy(() -> readRows(rows, createOptions("cpu=10")))
                .hasMessageContainingAll("--agent \"name=" + pattern + "\"", "--literal-value \"" + pattern + "\"");
        assertThat(readRows(rows, createOptions("cpu=10", reading -> reading.setAgents(List.of("name=" + pattern))))
                        .getUnplannedVms())
                .hasSize(hostCount);
        assertThat(readRows(rows, createOptions("cpu=10", reading -> reading.setLiteralValues(List.of(pattern))))
                        .getVms())
                .hasSize(
                        (int) rows.chars().filter(character -> character == '/').count());
    }

    @ParameterizedTest
    @CsvSource({"web-#, 5, 5", "web-#, 7, 6", "build-agent-#, 4, 3", "web-7d4b9c6f5d-x#k2p, 3, 3"})
    void replicasOfAServiceAreNoAgents(String name, int hostCount, int replicaCount) {
        assertThat(readRows(createAgentRows(name, hostCount, replicaCount), createOptions("cpu=10"))
                        .getUnplannedVms())
                .isEmpty();
    }

    @Test
    void pinnedVmsThatAreNamedAfterTheirHostsNeedNoOption() {
        Workload workload = readRows(
                "name,cpu,current_host,pinned/vsa-esx1,1,esx1,yes/vsa-esx2,1,esx2,yes/vsa-esx3,1,esx3,yes/a,1,esx1,/b,1,esx2,/c,1,esx3,",
                createOptions("cpu=10"));

        assertThat(workload.getVms()).filteredOn(Vm::pinned).hasSize(3);
    }

    @Test
    void aServiceOnEveryHostIsNoAgentWhereAllReplicasAreSpread() {
        StringBuilder rows = new StringBuilder("name,cpu,current_host");
        for (int index = 0; index < 15; index++) {
            rows.append("/" + (index < 6 ? "web" : index < 11 ? "db" : "ci") + index + ",1,h" + index % 6);
        }

        assertThat(readRows(rows.toString(), createOptions("cpu=10")).getVms()).hasSize(15);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            name,cpu,current_host/a,1,h1/Control domain on host: h1,1,h1 => Control domain on host: h1 AGENT
            name,cpu,current_host/a,1,h1/x (orphaned),1,h1 => x (orphaned) STOPPED
            name,cpu,current_host/a,1,h1/x (disconnected),1,h2 => x (disconnected) IMMOVABLE
            """)
    void aNameOfAnotherToolGivesARowItsKind(String rows, String expected) {
        assertThat(readRows(rows, createOptions("cpu=10")).getUnplannedVms())
                .extracting(vm -> vm.name() + " " + vm.kind())
                .containsExactly(expected);
    }

    @Test
    void theStorageOfAStoppedVmCountsOrIsRefused() {
        String rows = "name,disk,current_host,state/a,10,h1,running/t,,h1,stopped/s,90,h1,stopped";
        InputOptions options = createOptions("disk=100");

        assertThat(readRows(rows, options).getUnplannedVms())
                .extracting(vm -> vm.demands().get(0).intValue())
                .containsExactly(0, 90);
        assertThatThrownBy(() -> readRows(rows.replace("90", "90 TB"), options)).hasMessageContaining("row 4");
    }

    @Test
    void hostsThatAreNamedOnlyInTheirFirstRowAreRefused() {
        String rows = "current_host,name,cpu/h1,a,1/,b,2/h2,c,1/,d,5";

        assertThatThrownBy(() -> readRows(rows, createOptions("cpu=10")))
                .hasMessageContaining("row 3: current_host \"\" may stand for the host above it");
        assertThat(readRows(rows, createOptions("cpu=10", reading -> reading.setEmptyValues(List.of(""))))
                        .getVms())
                .hasSize(4);
        assertThat(readRows(rows + "/h1,e,1", createOptions("cpu=10")).getVms()).hasSize(5);
    }

    @Test
    void aRowWithTheNameOfItsHostIsRefusedAndCountsIfItIsExcluded() {
        String rows = "name,cpu,current_host,team/db01,3,db01,other/a,1,db01,us/b,2,db01,us";

        assertThatThrownBy(() -> readRows(rows, addSchema(createOptions("cpu=10"), "vms: {team: ignore}")))
                .hasMessageContaining("\"db01\" has the name of its host. Delete the row;");
        assertThat(readRows(rows, EXCLUDE_OTHERS).getVms())
                .filteredOn(Vm::pinned)
                .extracting(Vm::name)
                .containsExactly("db01");
    }
}
