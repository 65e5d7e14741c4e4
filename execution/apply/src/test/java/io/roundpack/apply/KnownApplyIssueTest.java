package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test shows a row of docs/known-issues.md. Its last assertion states the right behaviour, and is expected to fail. */
@Timeout(300)
class KnownApplyIssueTest {
    private final SimulatedPlatform platform = new SimulatedPlatform();

    @TempDir
    Path directory;

    @BeforeEach
    void createPlatform() {
        List.of("a", "b", "c").forEach(platform::addHost);
        platform.addVm("base", "a", 20).isPinned = true;
        platform.addVm("web", "b", 8);
    }

    private void solveNight(InputOptions input) throws IOException, InterruptedException {
        assertThat(Nights.solveNight(platform, directory, input, new SolveOptions()))
                .isEqualTo(Outcome.EXECUTABLE);
    }

    @CanIgnoreReturnValue
    private ApplyResult applyPlan(ApplyListener listener) throws IOException, InterruptedException {
        try (Application application = Application.open(
                Nights.getRunDirectory(directory), platform.connect(), Nights.createOptions(directory))) {
            return application.execute(listener);
        }
    }

    private String applyAndJoinProblems() throws IOException, InterruptedException {
        return String.join(
                " ",
                applyPlan((event, endedCount, moveCount) -> {})
                        .clusters()
                        .get(0)
                        .problems());
    }

    private static void expectFailure(ThrowingCallable assertion, String expectedMessage) {
        assertThatThrownBy(assertion, "The assertion passed: unwrap it, and remove its row of docs/known-issues.md.")
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void aFailedHostWithASpreadGroupMemberDoesNotStopItsCluster() throws IOException, InterruptedException {
        platform.getHost("b").domain = "c";
        platform.getVm("base").spreadGroup = "spread";
        SimulatedPlatform.SimVm replica = platform.addVm("replica", "c", 60);
        replica.spreadGroup = "spread";
        replica.isPinned = true;
        solveNight(Nights.INPUT);
        platform.getHost("c").isConnected = false;

        String problems = applyAndJoinProblems();

        expectFailure(
                () -> assertThat(platform.listCalls()).as(problems).contains("migrate web b a"),
                "The inventory cannot be used");
    }

    @Test
    void aVmOnAHostInMaintenanceDoesNotKeepAllHostsOn() throws IOException, InterruptedException {
        platform.addHost("d");
        platform.addHost("maintenance").isEnabled = false;
        platform.addVm("stuck", "maintenance", 1);
        solveNight(Nights.INPUT.withToleratedFailures(1));
        platform.fates =
                action -> action instanceof Migration move && move.vmId().equals("stuck") ? Fate.FAIL : Fate.SUCCEED;

        String problems = applyAndJoinProblems();

        // Any two hosts have room for all VMs and their restarts.
        expectFailure(
                () -> assertThat(platform.listHostsThatAreOff()).as(problems).isNotEmpty(),
                "It may be needed for the restarts of --tolerate-failures");
    }

    @Test
    void aMoveThatOutlastsApplyDoesNotSplitItsAffinityGroup() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight(Nights.INPUT);
        Action webMove = new Migration("web", "b", "a");
        platform.showsRunningActions = false;
        platform.fates = action -> action.equals(webMove) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> action.equals(webMove) ? 1_000_000 : 0;

        String problems = applyAndJoinProblems();
        platform.finishActions();

        assertThat(problems).contains("The outcome is unknown of: " + webMove.formatText());
        expectFailure(
                () -> assertThat(platform.getVm("cache").host)
                        .as("the host of cache")
                        .isEqualTo(platform.getVm("web").host),
                "the host of cache");
    }

    @Test
    void aMoveAndAReturnOfUnknownOutcomeDoNotSplitAnAffinityGroup() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight(Nights.INPUT);
        List<Action> hangingMoves = List.of(new Migration("web", "b", "a"), new Migration("cache", "a", "b"));
        platform.showsRunningActions = false;
        platform.fates = action -> hangingMoves.contains(action) ? Fate.HANG : Fate.SUCCEED;
        platform.durations = action -> hangingMoves.contains(action) ? 1_000_000 : 0;

        String problems = applyAndJoinProblems();
        platform.finishActions();

        assertThat(problems).contains("The affinity_group \"pair\" is on several hosts.");
        expectFailure(
                () -> assertThat(platform.getVm("cache").host)
                        .as("the host of cache")
                        .isEqualTo(platform.getVm("web").host),
                "the host of cache");
    }

    @Test
    void aKillDuringAPowerOffDoesNotRepeatIt() throws IOException, InterruptedException {
        Action powerOff = new HostChange(HostChange.Kind.POWER_OFF, "b");
        platform.hosts.remove("c");
        solveNight(Nights.INPUT);
        // The host is still shutting down, and the inventory shows it as on.
        platform.showsRunningActions = false;
        platform.fates = action -> action.equals(powerOff) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> action.equals(powerOff) ? Integer.MAX_VALUE : 0;
        CountDownLatch powerOffStart = new CountDownLatch(1);
        platform.beforeAction = action -> {
            if (action.equals(powerOff)) {
                powerOffStart.countDown();
            }
        };
        assertThatThrownBy(() -> applyPlan((event, endedCount, moveCount) -> {
                    if (powerOff.equals(event.action())) {
                        Uninterruptibles.awaitUninterruptibly(powerOffStart);
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);

        String problems = applyAndJoinProblems();

        expectFailure(() -> assertThat(platform.violations).as(problems).isEmpty(), "it is running");
    }
}
