package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Outcome;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.ScheduleLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status refers to the approved plan, whatever the further plans and the later processes do. */
class ApprovedGoalsTest extends NightTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextApplyRetriesAMoveThatHasFailedTwice(boolean isEvacuation) throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = !isEvacuation;
        solveNight();
        injectFault(WEB_MOVE, Fate.FAIL, 0);
        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);
        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);
        assertThat(platform.calls).hasSize(4).containsOnly(WEB_MOVE);

        injectFault(WEB_MOVE, Fate.SUCCEED, 0);
        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.getVm("web").host).isEqualTo("a");
    }

    @Test
    void aWindowThatAFurtherPlanCannotUseGivesNone() throws IOException, InterruptedException {
        platform.getVm("web").memory = 40;
        solveNight(
                Nights.INPUT,
                new SolveOptions()
                        .setScheduleLimits(new ScheduleLimits(
                                Optional.of(Duration.ofHours(3)), OptionalInt.empty(), OptionalLong.of(125_000_000))));
        options.setWindow(Duration.ofMinutes(4));
        ApplyResult result = applyPlan();
        assertThat(result.clusters().get(0).replanCount()).isEqualTo(1);
        assertThat(result.getStatus()).isEqualTo(Status.NONE);

        options.setWindow(Duration.ofHours(4));
        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listHostsThatAreOff()).containsExactly("b");
    }

    @Test
    void aNewWindowStartsTheSkippedMovesWithoutAFurtherPlan() throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = false;
        solveNight();
        options.setMaxReplans(0).setWindow(Duration.ofSeconds(10));
        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);

        options.setWindow(Duration.ofHours(2));
        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).containsExactly(WEB_MOVE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEvacuationOfADisconnectedHostIsNotDone(boolean listsItsVms) throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = false;
        solveNight();
        platform.getHost("b").isConnected = false;
        if (!listsItsVms) {
            platform.vms.remove("web");
        }

        ApplyResult result = applyPlan();

        assertThat(result.getStatus()).isEqualTo(Status.NONE);
        assertThat(joinProblems(result)).contains("Host \"b\" is disconnected", "\"web\"");
    }

    @Test
    void anOverloadThatNoFurtherPlanSeesIsNotRepaired() throws IOException, InterruptedException {
        platform.getHost("b").memory = 16;
        platform.addVm("db", "b", 10).isPinned = true;
        solveNight();
        injectFault(WEB_MOVE, Fate.FAIL, 0);

        assertThat(joinProblems(applyPlan())).contains("Host \"b\" is above its usable capacity.");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatAStoppedMemberViolatesIsNotDone(boolean isAffinity) throws IOException, InterruptedException {
        platform.addVm("db", "b", 50).isPinned = true;
        SimulatedPlatform.SimVm standby = platform.addVm("standby", "b", 4);
        standby.isStopped = true;
        if (isAffinity) {
            // "web" must leave the overloaded host, and the stopped member with it.
            platform.getVm("web").memory = 20;
            platform.getVm("web").affinityGroup = "pair";
            standby.affinityGroup = "pair";
        } else {
            platform.getVm("db").antiAffinityGroup = "pair";
            standby.antiAffinityGroup = "pair";
        }
        solveNight();
        injectFault(new Migration("standby", "b", "a"), Fate.FAIL, 0);

        assertThat(joinProblems(applyPlan())).contains("VM \"standby\" cannot be moved", "affinity_group \"pair\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--spare-hosts", "--min-hosts", "--tolerate-failures"})
    void aReserveThatWasLostIsNotDone(String option) throws IOException, InterruptedException {
        platform.vms.remove("web");
        platform.getVm("base").isPinned = false;
        solveNight(
                switch (option) {
                    case "--spare-hosts" -> Nights.INPUT.withSpareHosts(1);
                    case "--min-hosts" -> Nights.INPUT.withMinHosts(2);
                    default -> Nights.INPUT.withToleratedFailures(1);
                },
                new SolveOptions());
        platform.getHost("b").isConnected = false;
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains(option);
    }

    @Test
    void aVmLeavesAHostThatExcludedRowsFill() throws IOException, InterruptedException {
        platform.addVm("first", "b", 40);
        platform.addVm("second", "b", 40);
        solveNight(
                Nights.INPUT.withReading(new ReadOptions.Builder()
                        .setExclude(List.of("id=first", "id=second"))
                        .build()),
                new SolveOptions());

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.calls).containsExactly(WEB_MOVE);
    }

    @Test
    void aVmThatWasStartedOnTheEvacuatedHostIsNamed() throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = false;
        SimulatedPlatform.SimVm standby = platform.addVm("standby", "b", 4);
        standby.isStopped = true;
        standby.isPinned = true;
        solveNight();
        standby.isStopped = false;
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("Host \"b\" is not evacuated. It holds \"standby\".");
    }

    @Test
    void aMoveThatFailsOnItsTargetIsReportedAndEndsTheMovesToThatHost() throws IOException, InterruptedException {
        platform.addVm("db", "b", 4);
        solveNight(Nights.INPUT, new SolveOptions().setMaxParallelMoves(1));
        platform.fates = action -> {
            if (action instanceof Migration move) {
                platform.getVm(move.vmId()).host = move.toHost();
            }
            return Fate.FAIL;
        };
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("Check the VM of: migrate", "Injected failure.");
        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).hasSize(1);

        options.setDryRun(true);
        assertThat(joinProblems(applyPlan())).contains("Check the VM of: migrate");
        options.setDryRun(false);

        Files.delete(run.resolve("apply/failures").resolve(FailureFiles.formatName(platform.calls.get(0))));
        platform.fates = action -> Fate.SUCCEED;
        assertThat(joinProblems(applyPlan())).isEmpty();
    }

    @Test
    void aFailureThatThePlatformShowsOnTheTargetIsReportedAfterAKill() throws IOException, InterruptedException {
        solveNight();
        killDuring(WEB_MOVE);
        platform.finishActions();
        platform.getVm("web").host = "a";
        platform.failedVmIds = Set.of("web");

        assertThat(joinProblems(applyPlan())).contains("Check the VM of: migrate", "Injected failure.");
    }

    @Test
    void aMoveThatFailsOnItsTargetBeforeAnOutageOfTheInventoryIsReported() throws IOException, InterruptedException {
        solveNight();
        platform.fates = action -> {
            if (!action.equals(WEB_MOVE)) {
                return Fate.SUCCEED;
            }
            platform.getVm("web").host = "a";
            return Fate.FAIL;
        };
        platform.failsInventory = () -> platform.calls.contains(WEB_MOVE);
        assertThat(joinProblems(applyPlan())).contains("Not confirmed: " + WEB_MOVE.formatText());
        platform.failsInventory = () -> false;

        assertThat(joinProblems(applyPlan())).contains("Check the VM of: migrate", "Injected failure.");
        assertThat(platform.calls).containsOnlyOnce(WEB_MOVE);
    }

    @Test
    void aFurtherPlanAvoidsTheHostOnWhichAMoveHasFailed() throws IOException, InterruptedException {
        platform.addVm("db", "b", 4);
        platform.getHost("b").isEnabled = false;
        SimulatedPlatform.SimHost spare = platform.addHost("c");
        spare.isOn = false;
        spare.isEnabled = false;
        solveNight(Nights.INPUT, new SolveOptions().setMaxParallelMoves(1));
        platform.fates = action -> {
            if (action instanceof Migration move && move.toHost().equals("a")) {
                platform.getVm(move.vmId()).host = "a";
                return Fate.FAIL;
            }
            return Fate.SUCCEED;
        };

        applyPlan();

        assertThat(List.of(platform.getVm("web").host, platform.getVm("db").host))
                .containsExactlyInAnyOrder("a", "c");
    }

    @Test
    void aFurtherPlanMaySaveAnotherHost() throws IOException, InterruptedException {
        platform.getVm("base").isPinned = false;
        platform.addVm("db", "a", 4);
        solveNight();
        injectFault(WEB_MOVE, Fate.SUCCEED, 0);
        platform.vms.remove("db");
        platform.getVm("web").isPinned = true;
        platform.showsPins = true;

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listHostsThatAreOff()).containsExactly("a");
    }

    @Test
    void furtherPlansAtMostDoubleTheApprovedMoves() throws IOException, InterruptedException {
        platform.getVm("base").isPinned = false;
        List.of("db", "mail", "cache").forEach(id -> platform.addVm(id, "a", 4));
        solveNight();
        injectFault(new HostChange(HostChange.Kind.POWER_OFF, "b"), Fate.FAIL, 0);

        ApplyResult result = applyPlan();

        assertThat(platform.calls).filteredOn(Migration.class::isInstance).containsExactly(WEB_MOVE);
        assertThat(result.getStatus()).isEqualTo(Status.PART);
        assertThat(joinProblems(result)).contains("Given up: power-off \"b\"");
    }

    @Test
    void aHostThatIsLeftDisabledGivesPart() throws IOException, InterruptedException {
        platform.vms.remove("web");
        solveNight();
        platform.fates =
                action -> action.equals(new HostChange(HostChange.Kind.DISABLE, "b")) ? Fate.SUCCEED : Fate.FAIL;
        options.setMaxReplans(0);

        ApplyResult result = applyPlan();

        assertThat(result.getStatus()).isEqualTo(Status.PART);
        assertThat(result.clusters().get(0).disabledHosts()).containsExactly("b");
    }

    /** The hosts "a" and "b" become the cluster "first". The plan for "second" moves "mail" from "d" to "c". */
    private void addSecondCluster() {
        platform.hosts.values().forEach(host -> host.cluster = "first");
        List.of("c", "d").forEach(name -> platform.addHost(name).cluster = "second");
        List.of("db", "cache").forEach(id -> platform.addVm(id, "c", 4));
        platform.addVm("mail", "d", 4);
    }

    @Test
    void aStoppedClusterKeepsItsShareOfMaxMoves() throws IOException, InterruptedException {
        addSecondCluster();
        solveNight(Nights.INPUT, new SolveOptions().setMaxMoves(2));
        platform.showsPins = true;
        platform.getVm("mail").isPinned = true;
        // A host that is off and runs a VM refuses the inventory of its cluster.
        platform.getHost("b").isOn = false;
        applyPlan();
        platform.getHost("b").isOn = true;

        applyPlan();

        assertThat(platform.calls).filteredOn(Migration.class::isInstance).containsExactly(WEB_MOVE);
    }

    @Test
    void aClusterThatTheWholeDirectoryHasBegunIsRefusedAlone() throws IOException, InterruptedException {
        addSecondCluster();
        solveNight();
        applyPlan();

        assertThatThrownBy(() -> applyPlan(run.resolve("clusters/1-first"), (event, endedCount, moveCount) -> {}))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(run.toRealPath() + ". Pass that directory");
    }

    @Test
    void aClusterIsRefusedAloneIfTheTotalsExceedMaxMoves() throws IOException, InterruptedException {
        addSecondCluster();
        List.of("b", "d").forEach(name -> platform.getHost(name).isEnabled = false);
        assertThat(Nights.solveNight(platform, directory, Nights.INPUT, new SolveOptions().setMaxMoves(1)))
                .isEqualTo(Outcome.MAX_MOVES_EXCEEDED);

        ApplyResult result = applyPlan(run.resolve("clusters/1-first"), (event, endedCount, moveCount) -> {});

        assertThat(joinProblems(result)).contains("max_moves_exceeded");
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void theWholeDirectoryDoesNotRepeatAClusterThatWasAppliedAlone() throws IOException, InterruptedException {
        addSecondCluster();
        solveNight();
        applyPlan(run.resolve("clusters/1-first"), (event, endedCount, moveCount) -> {});
        platform.getHost("b").isOn = true;
        platform.enableHost("b");
        platform.getVm("web").host = "b";

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listHostsThatAreOff()).containsExactly("d");
    }

    @Test
    void aVmWithTheNameOfOneInAnotherClusterIsNotMoved() throws IOException, InterruptedException {
        platform.showsIds = false;
        addSecondCluster();
        solveNight();
        platform.addVm("namesake", "c", 4).name = "web";

        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).doesNotContain(WEB_MOVE);
    }
}
