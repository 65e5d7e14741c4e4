package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An action that the platform hides ends only on evidence, and freezes what it touches until then. */
class UnknownOutcomeTest extends NightTestBase {
    private static final Action DISABLE = new HostChange(HostChange.Kind.DISABLE, "b");
    private static final Action ENABLE = new HostChange(HostChange.Kind.ENABLE, "b");
    private static final Action POWER_OFF = new HostChange(HostChange.Kind.POWER_OFF, "b");
    private static final int LONG_TICK_COUNT = 100_000;

    @BeforeEach
    void hideActions() {
        platform.showsRunningActions = false;
    }

    @Test
    void aMoveThatOutlastsAKillIsNotRepeated() throws IOException, InterruptedException {
        solveNight();
        injectFault(WEB_MOVE, Fate.SUCCEED, LONG_TICK_COUNT);
        killDuring(WEB_MOVE);

        assertThat(joinProblems(applyPlan())).contains("The outcome is unknown of: " + WEB_MOVE.formatText());
        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        platform.finishActions();
        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE, POWER_OFF);
    }

    @Test
    void aMoveWhoseCallWasCutKeepsItsSlotWhileItsEffectIsAwaited() throws IOException, InterruptedException {
        platform.addVm("db", "b", 4);
        solveNight(Nights.INPUT, new SolveOptions().setMaxParallelMoves(1));
        platform.fates = action -> action instanceof Migration ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> 100;
        platform.beforeAction = action -> {
            if (platform.vms.values().stream().anyMatch(platform::isMoving)) {
                platform.violations.add("another move is running");
            }
        };

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aLostMoveIsRepeatedIfTheDriverListsAllMigrations() throws IOException, InterruptedException {
        solveNight();
        platform.showsRunningActions = true;
        platform.listsAllMigrations = true;
        injectFault(WEB_MOVE, Fate.HANG, 0);
        killDuring(WEB_MOVE);
        injectFault(WEB_MOVE, Fate.SUCCEED, 0);

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aDisconnectedHostIsNoEvidenceOfAPowerOff() throws IOException, InterruptedException {
        solveNight();
        injectFault(POWER_OFF, Fate.HANG, 0);
        platform.beforeAction = action -> platform.getHost("b").isConnected = !action.equals(POWER_OFF);

        ApplyResult result = applyPlan();

        assertThat(result.getStatus()).isEqualTo(Status.PART);
        assertThat(result.clusters().get(0).poweredOffHosts()).isEmpty();
    }

    @Test
    void aLateDisableIsSentOnceAndReported() throws IOException, InterruptedException {
        solveNight();
        injectFault(DISABLE, Fate.HANG_AND_SUCCEED, LONG_TICK_COUNT);

        assertThat(joinProblems(applyPlan())).contains("Host \"b\" may still be disabled.");
        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE);

        platform.finishActions();
        injectFault(DISABLE, Fate.SUCCEED, 0);
        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void onlyTheNextApplyRepeatsAnEnableOfUnknownOutcome() throws IOException, InterruptedException {
        solveNight();
        platform.beforeAction = action -> platform.getHost("b").keepsOn |= action.equals(DISABLE);
        injectFault(ENABLE, Fate.HANG, 0);
        options.setMaxReplans(0);
        assertThat(joinProblems(applyPlan())).contains("Host \"b\" may still be disabled.");
        assertThat(platform.calls).containsOnlyOnce(ENABLE);

        injectFault(ENABLE, Fate.SUCCEED, 0);
        applyPlan();
        assertThat(platform.getHost("b").isEnabled).isTrue();
    }

    @Test
    void aPowerOffIsRepeatedIfItsHostIsStillUpAnHourLaterAlsoAfterTheWindow() throws IOException, InterruptedException {
        solveNight();
        options.setWindow(Duration.ofMinutes(30));
        injectFault(POWER_OFF, Fate.HANG, 0);
        applyPlan();
        applyPlan();
        assertThat(platform.calls).containsOnlyOnce(POWER_OFF);

        platform.pauseTime = Duration.ofHours(2);
        injectFault(POWER_OFF, Fate.FAIL, 0);
        assertThat(joinProblems(applyPlan())).contains("The outcome is unknown of: " + POWER_OFF.formatText());

        platform.pauseTime = Duration.ofHours(4);
        injectFault(POWER_OFF, Fate.SUCCEED, 0);
        assertThat(applyPlan().clusters().get(0).poweredOffHosts()).containsExactly("b");
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE, POWER_OFF, POWER_OFF, POWER_OFF);
    }

    @Test
    void aHostThatWasEnabledSinceAKillDuringItsPowerOffStaysOn() throws IOException, InterruptedException {
        solveNight();
        injectFault(POWER_OFF, Fate.HANG, 0);
        killDuring(POWER_OFF);
        platform.enableHost("b");

        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).containsOnlyOnce(POWER_OFF);
    }

    @Test
    void aCallThatAKillHasPreventedIsSentByTheNextApply() throws IOException, InterruptedException {
        solveNight();
        options.schedulerFactory = () -> new LockstepScheduler(platform, () -> true);
        List.of(WEB_MOVE, DISABLE, POWER_OFF).forEach(this::killBeforeCall);

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE, POWER_OFF);
    }

    @Test
    void aPowerLossLeavesItUnknownWhetherACallWasSent() throws IOException, InterruptedException {
        solveNight();
        options.schedulerFactory = () -> new LockstepScheduler(platform, () -> true);
        killBeforeCall(WEB_MOVE);
        Path file = run.resolve("apply/failures").resolve(FailureFiles.formatName(WEB_MOVE));
        Files.writeString(file, Files.readString(file).replaceFirst("\\S+$", "another-boot-id"));

        assertThat(joinProblems(applyPlan())).contains("The outcome is unknown of: " + WEB_MOVE.formatText());
        assertThat(platform.calls).isEmpty();
    }

    private void killBeforeCall(Action action) {
        killDuring(action);
        assertThat(platform.calls).doesNotContain(action);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverdueDisablingIsRepeatedOrUndone(boolean hasWindowEnded) throws IOException, InterruptedException {
        solveNight();
        options.setWindow(Duration.ofMinutes(hasWindowEnded ? 10 : 60)).setMaxReplans(0);
        injectFault(DISABLE, Fate.HANG, 0);
        applyPlan();
        platform.pauseTime = Duration.ofMinutes(16);
        injectFault(DISABLE, Fate.SUCCEED, 0);

        assertThat(joinProblems(applyPlan())).doesNotContain("unknown", "may still be disabled");
        assertThat(platform.calls).endsWith(hasWindowEnded ? ENABLE : POWER_OFF);
    }

    @Test
    void anOverduePowerOnIsRepeated() throws IOException, InterruptedException {
        Action powerOn = new HostChange(HostChange.Kind.POWER_ON, "c");
        platform.getHost("b").isEnabled = false;
        platform.getVm("base").memory = 60;
        platform.addHost("c").isOn = false;
        platform.getHost("c").isEnabled = false;
        solveNight();
        options.setMaxReplans(0);
        injectFault(powerOn, Fate.HANG, 0);
        applyPlan();
        applyPlan();
        assertThat(platform.calls).containsExactly(powerOn);
        platform.pauseTime = Duration.ofMinutes(16);
        injectFault(powerOn, Fate.SUCCEED, 0);

        assertThat(joinProblems(applyPlan())).isEmpty();
    }

    @Test
    void anOverduePowerOffEndsOnceItsHostIsEnabled() throws IOException, InterruptedException {
        solveNight();
        options.setMaxReplans(0);
        injectFault(POWER_OFF, Fate.HANG, 0);
        applyPlan();
        platform.enableHost("b");
        platform.pauseTime = Duration.ofHours(2);
        assertThat(joinProblems(applyPlan())).doesNotContain("unknown");
        // An operator's own maintenance.
        platform.getHost("b").isEnabled = false;

        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE, POWER_OFF);
    }
}
