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
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hosts that fail, and actions whose outcome the platform shows late. A pin keeps "a" on, to which the plan moves the other VMs. */
@Timeout(300)
class PlatformFaultTest {
    private static final Action WEB_MOVE = new Migration("web", "b", "a");
    private static final Action CACHE_RETURN = new Migration("cache", "a", "b");
    private static final Action POWER_OFF = new HostChange(HostChange.Kind.POWER_OFF, "b");

    private final SimulatedPlatform platform = new SimulatedPlatform();
    private Path directory;
    private ApplyOptions options;

    @BeforeEach
    void createPlatform(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        options = Nights.createOptions(directory);
        List.of("a", "b", "c").forEach(platform::addHost);
        platform.addVm("base", "a", 20).isPinned = true;
        platform.addVm("web", "b", 8);
    }

    @AfterEach
    void checkRules() {
        assertThat(platform.violations).isEmpty();
    }

    private void solveNight(InputOptions input) throws IOException, InterruptedException {
        assertThat(Nights.solveNight(platform, directory, input, new SolveOptions()))
                .isEqualTo(Outcome.EXECUTABLE);
    }

    @CanIgnoreReturnValue
    private ApplyResult applyPlan(ApplyListener listener) throws IOException, InterruptedException {
        try (Application application =
                Application.open(Nights.getRunDirectory(directory), platform.connect(), options)) {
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

        assertThat(platform.listCalls()).as(problems).contains("migrate web b a");
    }

    @Test
    void aFurtherPlanKeepsASpreadGroupOutOfTheDomainOfItsFailedHost() throws IOException, InterruptedException {
        platform.addHost("d").domain = "c";
        platform.addVm("mail", "d", 1).isPinned = true;
        platform.getVm("web").spreadGroup = "spread";
        SimulatedPlatform.SimVm replica = platform.addVm("replica", "c", 60);
        replica.spreadGroup = "spread";
        replica.isPinned = true;
        solveNight(Nights.INPUT);
        platform.getHost("c").isConnected = false;
        platform.addVm("arrival", "a", 40).isPinned = true;
        platform.showsPins = true;

        // Only "d" has room for "web", so the further plan is complete without a move.
        assertThat(applyAndJoinProblems()).isEqualTo("Less is saved than the approved plan saves. Still on: \"b\".");
        assertThat(platform.calls).isEmpty();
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
        assertThat(platform.listHostsThatAreOff()).as(problems).isNotEmpty();
    }

    @Test
    void aHostStaysOnForTheRestartOfAVmOnAHostInMaintenance() throws IOException, InterruptedException {
        platform.addHost("maintenance").isEnabled = false;
        platform.addVm("stuck", "maintenance", 1);
        solveNight(Nights.INPUT.withToleratedFailures(1));
        platform.getVm("stuck").memory = 50;
        platform.getVm("web").memory = 20;
        platform.addVm("arrival", "b", 20);
        options.setMaxReplans(0);

        assertThat(applyAndJoinProblems()).contains("--tolerate-failures");
        assertThat(platform.listHostsThatAreOff()).isEmpty();
    }

    /** The platform then lists no running action. */
    private void solveWithAffinityGroup() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight(Nights.INPUT);
        platform.showsRunningActions = false;
    }

    private void assertGroupIsOnHost(String host) {
        platform.finishActions();
        assertThat(List.of(platform.getVm("web").host, platform.getVm("cache").host))
                .as("hosts after %s", platform.listCalls())
                .containsOnly(host);
    }

    @Test
    void aMoveThatRunsAfterItsTimeoutIsAwaitedAndItsAffinityGroupFollows() throws IOException, InterruptedException {
        solveWithAffinityGroup();
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> action.equals(WEB_MOVE) ? 40 : 0;
        options.setMaxReplans(0);

        // By then, the move has no attempt that could be awaited.
        applyPlan((event, endedCount, moveCount) ->
                platform.showsRunningActions |= event.kind() == ApplyEvent.Kind.UNKNOWN);

        assertThat(platform.calls).doesNotContain(CACHE_RETURN);
        assertGroupIsOnHost("a");
    }

    @Test
    void theNextApplyJoinsAGroupThatAnUnlistedMoveHasSplitAlsoAfterTheWindow()
            throws IOException, InterruptedException {
        solveWithAffinityGroup();
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> action.equals(WEB_MOVE) ? 1_000_000 : 0;
        assertThat(applyAndJoinProblems()).contains("The outcome is unknown of: " + WEB_MOVE.formatText());
        platform.finishActions();
        options.setWindow(Duration.ofNanos(1)).setMaxReplans(0);

        assertThat(applyAndJoinProblems()).doesNotContain("unknown", "several hosts");
        assertGroupIsOnHost("a");
    }

    @Test
    void aGroupThatIsJoinedWithinTheHeadroomNeedsAFurtherPlan() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight(Nights.INPUT.withHeadroom(Map.of("memory", "25%")));
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.FAIL : Fate.SUCCEED;
        platform.beforeAction = action -> platform.addVm("arrival", "b", 40);
        options.setMaxReplans(0);

        assertThat(applyAndJoinProblems()).contains("Host \"b\" uses its headroom");
        assertGroupIsOnHost("b");
    }

    @Test
    void aMoveThatOutlastsApplyDoesNotSplitItsAffinityGroup() throws IOException, InterruptedException {
        solveWithAffinityGroup();
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        platform.durations = action -> action.equals(WEB_MOVE) ? 1_000_000 : 0;

        assertThat(applyAndJoinProblems()).contains("The outcome is unknown of: " + WEB_MOVE.formatText());
        assertGroupIsOnHost("a");
    }

    @Test
    void aGroupIsJoinedOnceTheDriverShowsThatAMoveWasAborted() throws IOException, InterruptedException {
        solveWithAffinityGroup();
        platform.showsRunningActions = true;
        platform.listsAllMigrations = true;
        platform.fates = action ->
                List.of(WEB_MOVE, CACHE_RETURN).contains(action) && Collections.frequency(platform.calls, action) == 1
                        ? Fate.HANG
                        : Fate.SUCCEED;

        assertThat(applyAndJoinProblems()).isEmpty();
        assertGroupIsOnHost("a");
    }

    @Test
    void aGroupThatNoMoveCanJoinKeepsItsRoomAndDoesNotPreventAFurtherPlan() throws IOException, InterruptedException {
        platform.addVm("db", "c", 16);
        solveWithAffinityGroup();
        Action dbMove = new Migration("db", "c", "a");
        platform.fates = action -> {
            boolean isFirstCall = Collections.frequency(platform.calls, action) == 1;
            if (List.of(WEB_MOVE, CACHE_RETURN).contains(action)) {
                return isFirstCall ? Fate.HANG : Fate.FAIL;
            }
            return action.equals(dbMove) && isFirstCall ? Fate.FAIL : Fate.SUCCEED;
        };

        assertThat(applyAndJoinProblems())
                .contains(
                        "The affinity_group \"pair\" is on several hosts.",
                        "The outcome is unknown of: " + WEB_MOVE.formatText());
        assertThat(platform.listHostsThatAreOff()).containsExactly("c");
    }

    @Test
    void aKillDuringAPowerOffDoesNotRepeatIt() throws IOException, InterruptedException {
        platform.durations = action -> action.equals(POWER_OFF) ? Integer.MAX_VALUE : 0;
        killDuringPowerOff();

        assertThat(applyAndJoinProblems()).contains("The outcome is unknown of: " + POWER_OFF.formatText());
        assertThat(platform.calls).containsOnlyOnce(POWER_OFF);
    }

    @Test
    void aPowerOffThatOutlastsAKillIsAwaited() throws IOException, InterruptedException {
        // The host is still shutting down, and the first inventories show it as on.
        platform.durations = action -> action.equals(POWER_OFF) ? 3 : 0;
        killDuringPowerOff();
        options.setPollInterval(Duration.ofMillis(300));

        assertThat(applyAndJoinProblems()).isEmpty();
        assertThat(platform.calls).containsOnlyOnce(POWER_OFF);
    }

    private void killDuringPowerOff() throws IOException, InterruptedException {
        platform.hosts.remove("c");
        solveNight(Nights.INPUT);
        platform.showsRunningActions = false;
        platform.fates = action -> action.equals(POWER_OFF) ? Fate.HANG_AND_SUCCEED : Fate.SUCCEED;
        CountDownLatch powerOffStart = new CountDownLatch(1);
        platform.beforeAction = action -> {
            if (action.equals(POWER_OFF)) {
                powerOffStart.countDown();
            }
        };
        assertThatThrownBy(() -> applyPlan((event, endedCount, moveCount) -> {
                    if (POWER_OFF.equals(event.action())) {
                        Uninterruptibles.awaitUninterruptibly(powerOffStart);
                        throw new CancellationException();
                    }
                }))
                .isInstanceOf(CancellationException.class);
    }
}
