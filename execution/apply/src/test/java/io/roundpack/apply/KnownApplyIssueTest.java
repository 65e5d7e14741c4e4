package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.drivers.command.CommandDriver;
import io.roundpack.model.Outcome;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.output.DirectoryBusyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each test shows a known issue of README.md. Its last assertion states the right behaviour, and is expected to fail. */
class KnownApplyIssueTest extends NightTestBase {
    private static void expectFailure(ThrowingCallable assertion, String expectedMessage) {
        assertThatThrownBy(assertion, "The assertion passed: unwrap it, and remove its row of README.md.")
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void aMoveAndAReturnOfUnknownOutcomeDoNotSplitAnAffinityGroup() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight();
        List<Action> hangingMoves = List.of(WEB_MOVE, new Migration("cache", "a", "b"));
        platform.showsRunningActions = false;
        platform.fates = action -> hangingMoves.contains(action) ? Fate.HANG : Fate.SUCCEED;
        platform.durations = action -> hangingMoves.contains(action) ? 1_000_000 : 0;

        String problems = joinProblems(applyPlan());
        platform.finishActions();

        assertThat(problems).contains("The affinity_group \"pair\" is on several hosts.");
        expectFailure(
                () -> assertThat(platform.getVm("cache").host)
                        .as("the host of cache")
                        .isEqualTo(platform.getVm("web").host),
                "the host of cache");
    }

    @Test
    void aPowerOffThatAKillHasLostIsRepeated() throws IOException, InterruptedException {
        Action powerOff = new HostChange(HostChange.Kind.POWER_OFF, "b");
        solveNight();
        platform.showsRunningActions = false;
        injectFault(powerOff, Fate.HANG, 0);
        killDuring(powerOff);
        injectFault(powerOff, Fate.SUCCEED, 0);

        assertThat(joinProblems(applyPlan())).contains("The outcome is unknown of: " + powerOff.formatText());
        expectFailure(
                () -> assertThat(platform.listHostsThatAreOff())
                        .as("hosts that are off")
                        .containsExactly("b"),
                "hosts that are off");
    }

    @Test
    void aVmThatArrivesAfterTheInventoryPreventsAMove() throws IOException, InterruptedException {
        solveNight();
        platform.beforeAction = action -> platform.addVm("arrival", "a", 40);
        options.setMaxReplans(0);

        applyPlan();
        List<String> violations = List.copyOf(platform.violations);
        platform.violations.clear();

        expectFailure(() -> assertThat(violations).isEmpty(), "the target is full");
    }

    @Test
    void aSwapOfDomainsThatFailsHalfwayViolatesNoSpreadGroup() throws IOException, InterruptedException {
        platform.addHost("c").domain = "a";
        platform.addHost("d").domain = "b";
        List.of("c", "d").forEach(name -> platform.getHost(name).labels = "role=db");
        platform.getHost("a").labels = "role=web";
        platform.getVm("web").requiredLabels = "role=web";
        platform.addVm("db", "c", 4).requiredLabels = "role=db";
        List.of("web", "db").forEach(id -> platform.getVm(id).spreadGroup = "replicas");
        List.of("b", "c").forEach(name -> platform.getHost(name).isEnabled = false);
        solveNight();
        platform.fates = action -> platform.calls.size() == 1 ? Fate.SUCCEED : Fate.FAIL;
        options.setMaxReplans(0);

        String problems = joinProblems(applyPlan());

        expectFailure(() -> assertThat(problems).doesNotContain("has several VMs"), "spread_group");
    }

    @Test
    void theWindowAllowsForTheBootOfAHost() throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = false;
        platform.getVm("base").memory = 60;
        SimulatedPlatform.SimHost spare = platform.addHost("c");
        spare.isOn = false;
        spare.isEnabled = false;
        solveNight(
                Nights.INPUT,
                new SolveOptions()
                        .setScheduleLimits(new ScheduleLimits(
                                Optional.of(Duration.ofMinutes(3)),
                                OptionalInt.empty(),
                                OptionalLong.of(1_250_000_000))));
        injectFault(new HostChange(HostChange.Kind.POWER_ON, "c"), Fate.SUCCEED, 180_000);

        String problems = joinProblems(applyPlan());

        expectFailure(() -> assertThat(problems).isEmpty(), "within the window");
    }

    @Test
    void aKilledApplyLeavesNoHostDisabled() throws IOException, InterruptedException {
        solveNight();
        killDuring(new HostChange(HostChange.Kind.DISABLE, "b"));
        platform.finishActions();

        expectFailure(
                () -> assertThat(platform.getHost("b").isEnabled)
                        .as("b is enabled")
                        .isTrue(),
                "b is enabled");
    }

    @Test
    void aHostStaysOnForTheRestartOfAGroupWithAStoppedMember() throws IOException, InterruptedException {
        platform.addHost("c");
        List.of("base", "web").forEach(id -> platform.getVm(id).isPinned = true);
        platform.getVm("base").memory = 4;
        platform.getVm("web").memory = 4;
        List.of("app", "standby").forEach(id -> platform.addVm(id, "b", 4).affinityGroup = "pair");
        platform.getVm("standby").isStopped = true;
        platform.getVm("standby").antiAffinityGroup = "apart";
        solveNight(Nights.INPUT.withToleratedFailures(1), new SolveOptions());
        platform.getVm("base").antiAffinityGroup = "apart";
        options.setMaxReplans(0);

        var unused = applyPlan();

        expectFailure(
                () -> assertThat(platform.listHostsThatAreOff())
                        .as("the hosts that are off")
                        .isEmpty(),
                "the hosts that are off");
    }

    @Test
    void aDisabledHostThatIsFoundOffCountsAsDone() throws IOException, InterruptedException {
        solveNight();
        killDuring(new HostChange(HostChange.Kind.DISABLE, "b"));
        platform.finishActions();
        platform.getHost("b").isOn = false;

        String problems = joinProblems(applyPlan());

        expectFailure(() -> assertThat(problems).isEmpty(), "may still be disabled");
    }

    @Test
    void theJournalStoresNoUnmarkedCredentialThatAProgramPrints() throws IOException, InterruptedException {
        solveNight();
        // ls fails, and prints its arguments.
        platform.failureMessage = String.valueOf(catchThrowable(() -> new CommandDriver(Path.of("/bin/ls"))
                        .performAction(new HostChange(HostChange.Kind.DISABLE, "hunter2"), Duration.ofMinutes(5)))
                .getMessage());
        injectFault(WEB_MOVE, Fate.FAIL, 0);
        options.setMaxReplans(0);

        applyPlan();

        expectFailure(() -> assertThat(Journal.getFile(run)).content().doesNotContain("hunter2"), "hunter2");
    }

    @Test
    void twoMachinesWithDifferentHomesExcludeEachOther() throws IOException, InterruptedException {
        solveNight();
        Path otherDirectory = Files.createDirectory(directory.resolve("other"));
        assertThat(Nights.solveNight(platform, otherDirectory, Nights.INPUT, new SolveOptions()))
                .isEqualTo(Outcome.EXECUTABLE);

        try (Application unused = Application.open(
                Nights.getRunDirectory(otherDirectory), platform.connect(), Nights.createOptions(otherDirectory))) {
            expectFailure(
                    () -> assertThatThrownBy(this::applyPlan).isInstanceOf(DirectoryBusyException.class),
                    "raise a throwable");
        }
    }
}
