package io.roundpack.model.input;

import static io.roundpack.model.WorkloadFixture.createOptions;
import static io.roundpack.model.WorkloadFixture.listVmNames;
import static io.roundpack.model.WorkloadFixture.unplaceStoppedVms;
import static io.roundpack.model.input.SiteFixture.listActions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedAction;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The count, the pin and the groups of a row hold also if it is not placed. */
class UnplannedRulesTest {
    private static final String HEADER = "name,cpu,disk,current_host,state,";

    @TempDir
    private Path directory;

    private SiteFixture createSite() {
        return new SiteFixture(directory, createOptions("cpu=10,disk=100"));
    }

    @Test
    void countRepeatsStoppedRowsAndAgents() {
        Workload workload = createSite()
                .readRows(HEADER
                        + "count/a,1,30,h1,running,1/s,1,30,h1,stopped,3/gone,1,30,h1,stopped,0/vCLS,2,0,h1,running,2");

        assertThat(workload.getInstance().getCapacity(0)).isEqualTo(6);
        assertThat(listActions(workload, "h1"))
                .containsExactly(
                        "h1,keep",
                        "s#1,stopped,h1,stay,",
                        "s#2,stopped,h1,stay,",
                        "s#3,stopped,h1,relocate,",
                        "vCLS#1,agent,h1,stay,",
                        "vCLS#2,agent,h1,stay,");
    }

    @ParameterizedTest
    @CsvSource({"many, must be a whole number", "99999999999, exceeds the limit"})
    void invalidCountOfAStoppedRowIsRefused(String count, String expectedMessage) {
        assertThatThrownBy(() -> createSite().readRows(HEADER + "count/a,1,30,h1,running,1/s,1,30,h1,stopped," + count))
                .hasMessageContainingAll("row 3", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"pinned, yes", "pinned_host, h2"})
    void pinnedStoppedVmKeepsItsHostOnAndUsesOnlyStorage(String header, String pin) {
        Workload workload = createSite()
                .readRows(HEADER + header + "/a,1,1,h1,running,/b,1,1,h2,running,/s,99,30,h2,stopped," + pin);

        assertThat(workload.getVms())
                .filteredOn(Vm::pinned)
                .extracting(Vm::demands)
                .containsExactly(List.of(0L, 30L));
        assertThat(listActions(workload, "h2", "h2", "h2")).containsExactly("h2,keep", "h1,power_off");
        assertThatThrownBy(() -> listActions(workload, "h1", "h1", "h1")).hasMessageContaining("is pinned");
    }

    @Test
    void pinnedStoppedVmStaysOnAHostInMaintenance() {
        Workload workload = createSite()
                .withHosts("name,state/h1,on/h2,maintenance")
                .readRows(HEADER + "pinned/a,1,1,h1,running,/s,1,1,h2,stopped,yes/NTNX-A-CVM,1,1,h2,stopped,");

        assertThat(listActions(workload, "h1")).endsWith("s,stopped,h2,stay,", "NTNX-A-CVM,stopped,h2,stay,");
    }

    @Test
    void stoppedAffinityGroupGetsOneTargetThatHoldsItAll() {
        Workload workload = createSite()
                .readRows(
                        HEADER
                                + "affinity_group/a,1,60,h1,running,/b,1,1,h2,running,/c,1,1,h3,running,/s,1,30,h3,stopped,g/t,1,30,h3,stopped,g");

        assertThat(listActions(workload, "h1", "h2", "h2"))
                .endsWith("s,stopped,h3,relocate,h2", "t,stopped,h3,relocate,h2");
    }

    @Test
    void stoppedVmFollowsItsAffinityGroupOnlyIfThePlanSeparatesThem() {
        Workload workload = createSite()
                .readRows(
                        HEADER
                                + "affinity_group/a,1,1,h1,running,/b,1,1,h2,running,/c,1,1,h1,running,g/s,1,1,h1,stopped,g/t,1,1,h2,stopped,g");

        assertThat(listActions(workload, "h1", "h2", "h1")).endsWith("s,stopped,h1,stay,", "t,stopped,h2,stay,");
        assertThat(listActions(workload, "h1", "h2", "h2")).endsWith("s,stopped,h1,relocate,h2", "t,stopped,h2,stay,");
    }

    @Test
    void stoppedVmIsKeptApartFromItsAntiAffinityGroup() {
        Workload workload = createSite()
                .readRows(
                        HEADER
                                + "anti_affinity_group/a,1,1,h1,running,g/b,1,1,h2,running,/c,1,1,h3,running,/s,1,1,h3,stopped,g");

        assertThat(listActions(workload, "h1", "h2", "h2")).endsWith("s,stopped,h3,relocate,h2");
        assertThat(listActions(workload, "h3", "h2", "h3")).endsWith("s,stopped,h3,relocate,h2");
        assertThat(listActions(workload, "h1", "h1", "h1")).endsWith("s,stopped,h3,relocate,");
    }

    @ParameterizedTest
    @CsvSource({
        "h2, 1, h1, false, false",
        "h2, 95, h1, true, false",
        "h3, 1, '', false, true",
        "h3, 95, '', false, true"
    })
    void groupsOfAStoppedVmBlockOnlyAPlanThatEmptiesItsHost(
            String host, int disk, String expectedTarget, boolean precedesMoves, boolean lacksTarget) {
        Workload workload = createSite()
                .readRows(HEADER + "anti_affinity_group/a,1," + disk + ",h3,running,g/b,1,1,h2,running,/c,1,1,"
                        + (host.equals("h2") ? "h1" : "h2") + ",running,/s,1,10," + host + ",stopped,g");
        Plan plan = new Plan(unplaceStoppedVms(workload), List.of("h2", "h2", host.equals("h2") ? "h1" : "h2"));

        assertThat(plan.listUnplannedActions())
                .containsExactly(new UnplannedAction(
                        workload.getUnplannedVms().get(0),
                        UnplannedAction.Kind.RELOCATE,
                        expectedTarget.isEmpty() ? null : expectedTarget,
                        precedesMoves,
                        lacksTarget));
    }

    @Test
    void mergedRvToolsRulesHaveOneNameForStoppedAndPlacedVms() {
        Workload workload = new SiteFixture(directory)
                .withReading(reading -> reading.setRvtools(true))
                .readRows(
                        "VM,CPUs,Host,Powerstate,Cluster rule(s),Cluster rule name(s)/s,1,h1,poweredOff,Affinity,x;y/a,1,h1,poweredOn,Affinity,y");

        assertThat(workload.getUnplannedVms().get(0).affinityGroup())
                .isEqualTo(workload.getVms().get(0).affinityGroup());
    }

    @ParameterizedTest
    @CsvSource({
        "affinity_group, db, maintenance",
        "affinity_group, db, disconnected",
        "affinity_group, vCLS, on",
        "anti_affinity_group, vCLS, on"
    })
    void groupWithARowThatThePlanCannotMoveIsRefusedUntilAllOfItIsExcluded(String header, String name, String state) {
        SiteFixture site = createSite().withHosts("name,state/h1,on/h2," + state);
        String rows = HEADER + header + "/a,1,1,h1,running,/app,1,1,h1,running,g/" + name + ",1,1,h2,running,g";

        assertThatThrownBy(() -> site.withReading(reading -> reading.setExclude(List.of("name=db")))
                        .readRows(rows))
                .hasMessageContaining("VM \"app\" (row 3) shares the group \"g\" with \"" + name + "\" (row 4)");
        assertThat(listVmNames(site.withReading(reading -> reading.setExclude(List.of(header + "=g")))
                        .readRows(rows)))
                .containsExactly("a", "app");
    }

    @ParameterizedTest
    @CsvSource({"on, 40, h3", "off, 40, h3", "on, 60, ''", "off, 900, ''"})
    void spareIsTheLastTargetOfAStoppedVm(String state, int spareLoad, String expectedTarget) {
        Workload workload = new SiteFixture(
                        directory, createOptions("cpu=10,disk=100").withSpareHosts(1))
                .withHosts("name,state/h1,on/h2,maintenance/h3," + state)
                .readRows(HEADER + "note/a,1,90,h1,running,/s,1,50,h2,stopped,/small,1,5,h2,stopped,/t,1," + spareLoad
                        + ",h3,stopped,");

        assertThat(listActions(workload, "h1"))
                .endsWith(
                        "s,stopped,h2,relocate," + expectedTarget,
                        "small,stopped,h2,relocate,h1",
                        "t,stopped,h3,stay,");
    }
}
