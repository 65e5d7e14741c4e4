package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.roundpack.api.Run;
import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Outcome;
import io.roundpack.model.ScheduleLimits;
import io.roundpack.output.DirectoryBusyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts from three hosts of 64 GiB. A pin keeps "a" on, to which the plan moves all other VMs. */
@Timeout(300)
class ApplicationTest {
    private static final Migration WEB_MOVE = new Migration("web", "b", "a");

    private static final String UNSAVED_HOST = "Less is saved than the approved plan saves. Still on: \"b\".";

    private final SimulatedPlatform platform = new SimulatedPlatform();
    private Path directory;
    private Path run;
    private ApplyOptions options;

    @BeforeEach
    void createPlatform(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory;
        run = Nights.getRunDirectory(directory);
        options = Nights.createOptions(directory);
        List.of("a", "b", "c").forEach(platform::addHost);
        platform.addVm("base", "a", 20).isPinned = true;
        platform.addVm("web", "b", 8);
        platform.addVm("db", "c", 16);
    }

    @AfterEach
    void checkRules() {
        assertThat(platform.violations).isEmpty();
    }

    private void solve(InputOptions input, SolveOptions solveOptions) throws IOException, InterruptedException {
        assertThat(Nights.solveNight(platform, directory, input, solveOptions)).isEqualTo(Outcome.EXECUTABLE);
    }

    private void solve() throws IOException, InterruptedException {
        solve(Nights.INPUT, new SolveOptions());
    }

    @CanIgnoreReturnValue
    private ApplyResult apply() throws IOException, InterruptedException {
        try (Application application = Application.open(run, platform.connect(), options)) {
            return application.execute((event, endedCount, moveCount) -> {});
        }
    }

    private static List<String> listProblems(ApplyResult result) {
        return result.clusters().stream()
                .flatMap(cluster -> cluster.problems().stream())
                .toList();
    }

    /** Ends an apply without any cleanup once the journal has {@code action} as complete. Its started calls survive, as programs do. */
    private void killAfter(Action action) throws IOException {
        Supplier<Scheduler> factory = options.schedulerFactory;
        options.schedulerFactory = () -> new DrainingScheduler(factory.get());
        try (Application application = Application.open(run, platform.connect(), options)) {
            assertThatThrownBy(() -> application.execute((event, endedCount, moveCount) -> {
                        if (event.kind() == ApplyEvent.Kind.COMPLETED && action.equals(event.action())) {
                            throw new CancellationException();
                        }
                    }))
                    .isInstanceOf(CancellationException.class);
        }
        options.schedulerFactory = factory;
    }

    @Test
    void aVmThatOnlyHasTheNameOfAnAgentIsNotPoweredOffWithItsHost() throws IOException, InterruptedException {
        platform.addVm("tenant", "b", 4).name = "vCLS-tenant";
        solve();

        assertThat(apply().clusters().get(0).poweredOffHosts()).containsExactlyInAnyOrder("b", "c");
        assertThat(platform.getVm("tenant").host).isEqualTo("a");
    }

    @Test
    void aPlanIsExecutedOnceAndADryRunChangesNothing() throws IOException, InterruptedException {
        platform.addVm("template", "c", 4).isStopped = true;
        platform.hosts.values().forEach(host -> host.hasAgent = true);
        solve();

        options.setDryRun(true);
        assertThat(apply().clusters().get(0).poweredOffHosts()).containsExactlyInAnyOrder("b", "c");
        assertThat(platform.calls).isEmpty();
        assertThat(run.resolve("apply")).doesNotExist();

        options.setDryRun(false);
        ApplyResult result = apply();
        assertThat(result.getStatus()).isEqualTo(Status.ALL);
        assertThat(ApplyResult.readResult(run)).contains(result);
        assertThat(platform.listCalls())
                .hasSize(7)
                .containsSubsequence("migrate web b a", "disable b", "power-off b")
                .containsSubsequence("migrate db c a", "migrate template c a", "disable c", "power-off c");

        assertThat(apply()).isEqualTo(result);
        assertThat(platform.calls).hasSize(7);
    }

    @Test
    void aFailedMoveIsTriedInAFurtherPlanThatKeepsThePinsOfTheRun() throws IOException, InterruptedException {
        platform.addVm("cache", "b", 1);
        solve();
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.FAIL : Fate.SUCCEED;

        ApplyResult result = apply();

        assertThat(result.getStatus()).isEqualTo(Status.PART);
        assertThat(listProblems(result)).containsExactly("VM \"web\" cannot be moved. Injected failure.", UNSAVED_HOST);
        assertThat(platform.calls).filteredOn(WEB_MOVE::equals).hasSize(2);
        assertThat(platform.listHostsThatAreOff()).containsExactly("c");
    }

    @Test
    void aMoveOfUnknownOutcomeIsNeverRepeatedAndKeepsItsRoom() throws IOException, InterruptedException {
        platform.maxParallelMoves = 1;
        solve(Nights.INPUT, new SolveOptions().setMaxParallelMoves(1));
        platform.showsRunningActions = false;
        platform.fates = action -> Fate.HANG;
        platform.durations = action -> Integer.MAX_VALUE;
        // Either move still fits, but not both.
        platform.addVm("arrival", "a", 24);
        options.setMaxReplans(0);

        assertThat(apply().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).hasSize(1);
    }

    @Test
    void aVmThatArrivesAsItsHostIsDisabledKeepsItOn() throws IOException, InterruptedException {
        solve();
        platform.beforeAction = action -> {
            if (action.equals(new HostChange(HostChange.Kind.DISABLE, "b"))) {
                platform.addVm("arrival", "b", 60);
            }
        };

        apply();

        assertThat(platform.listHostsThatAreOff()).containsExactly("c");
        assertThat(platform.getHost("b").isEnabled).isTrue();
    }

    @Test
    void aPinnedVmThatArrivesAsItsHostIsDisabledDoesNotStopTheCluster() throws IOException, InterruptedException {
        solve();
        platform.showsPins = true;
        platform.beforeAction = action -> {
            if (action.equals(new HostChange(HostChange.Kind.DISABLE, "b"))) {
                platform.addVm("arrival", "b", 4).isPinned = true;
            }
        };

        assertThat(listProblems(apply())).containsExactly(UNSAVED_HOST);
        assertThat(platform.listHostsThatAreOff()).containsExactly("c");
        assertThat(platform.getHost("b").isEnabled).isTrue();
    }

    @Test
    void theLastVmThatRequiresALabelMayLeave() throws IOException, InterruptedException {
        platform.getHost("a").labels = "licence=db";
        platform.getVm("db").requiredLabels = "licence=db";
        solve();
        platform.vms.remove("db");

        assertThat(listProblems(apply())).isEmpty();
    }

    @Test
    void returningMovesDoNotShortenTheBackoffOfAnUnusableInventory() throws IOException, InterruptedException {
        Duration pollInterval = Duration.ofMillis(10);
        platform.maxParallelMoves = 8;
        for (int index = 0; index < 4; index++) {
            platform.addVm("cache" + index, "b", 1);
        }
        solve(Nights.INPUT, new SolveOptions().setMaxParallelMoves(8));
        List<Long> failureNanos = new ArrayList<>();
        // The move of index N returns after N failed inventories.
        platform.returnConditions = action -> platform.calls.indexOf(action) <= failureNanos.size();
        platform.beforeInventory = () -> {
            if (!platform.calls.isEmpty()) {
                platform.getVm("base").memory = -1;
                failureNanos.add(System.nanoTime());
            }
        };
        options.setPollInterval(pollInterval);

        ApplyResult result = apply();
        assertThat(Duration.ofNanos(failureNanos.get(5) - failureNanos.get(0)))
                .isGreaterThanOrEqualTo(pollInterval.multipliedBy(2 + 4 + 8 + 16 + 32));
        // VMs have moved, although no inventory has confirmed it.
        assertThat(result.getStatus()).isEqualTo(Status.PART);
    }

    @Test
    void aKilledApplyLeavesNoResultAndNoReportThatIsSafeToRun() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "first");
        platform.addHost("d").cluster = "second";
        platform.addVm("mail", "d", 4);
        solve();
        List<Path> reports = List.of(run.resolve("report.html"), run.resolve("clusters/1-first/report.html"));
        options.setWindow(Duration.ofSeconds(1));
        apply();

        options.setWindow(Duration.ofHours(1));
        killAfter(WEB_MOVE);
        assertThat(ApplyResult.readResult(run)).isEmpty();
        assertThat(reports).allSatisfy(file -> assertThat(file).content().contains("Being applied"));

        apply();
        assertThat(reports).allSatisfy(file -> assertThat(file).content().contains("<strong>Applied."));
    }

    @Test
    void aKilledApplyDoesNotContinueOnAnotherPlatformWithTheSameHostNames() throws IOException, InterruptedException {
        solve();
        killAfter(WEB_MOVE);
        SimulatedPlatform other = new SimulatedPlatform();
        List.of("a", "b", "c").forEach(other::addHost);
        other.addVm("stranger", "a", 4);

        try (Application application = Application.open(run, other.connect(), options)) {
            assertThat(listProblems(application.execute((event, endedCount, moveCount) -> {})))
                    .contains("The inventory has none of the plan's VMs.");
        }
        assertThat(other.calls).isEmpty();
        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aKilledApplyEnablesNoHostOfAPlatformWhoseInventoryIsRefused() throws IOException, InterruptedException {
        solve();
        killAfter(new HostChange(HostChange.Kind.DISABLE, "b"));
        SimulatedPlatform other = new SimulatedPlatform();
        List.of("a", "b", "c").forEach(other::addHost);
        other.getHost("b").isEnabled = false;
        other.addVm("stranger", "a", -1);

        try (Application application = Application.open(run, other.connect(), options)) {
            assertThat(listProblems(application.execute((event, endedCount, moveCount) -> {})))
                    .contains("Host \"b\" may still be disabled.");
        }
        assertThat(other.calls).isEmpty();
        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void newVmsWithTheNamesOfAgentsDoNotStopTheCluster() throws IOException, InterruptedException {
        solve();
        for (int index = 0; index < 3; index++) {
            platform.addVm("sensor-" + index, List.of("a", "b", "c").get(index), 1);
        }

        assertThat(listProblems(apply())).isEmpty();
        assertThat(platform.listHostsThatAreOff()).containsExactly("b", "c");
        assertThat(platform.vms.values()).allMatch(vm -> vm.host.equals("a"));
    }

    @Test
    void aPlanThatExceedsItsWindowEmptiesOneHostAfterAnother() throws IOException, InterruptedException {
        platform.getVm("base").memory = 1;
        platform.getVm("web").memory = 24;
        platform.getVm("db").memory = 25;
        platform.addVm("cache", "b", 1);
        platform.addVm("queue", "c", 2);
        // At 1 Gbit/s, the two long moves fit into the window only if they share a step.
        ScheduleLimits limits = new ScheduleLimits(
                Optional.of(Duration.ofSeconds(1000)), OptionalInt.of(2), OptionalLong.of(125_000_000));
        solve(Nights.INPUT, new SolveOptions().setScheduleLimits(limits));
        assertThat(Files.readAllLines(run.resolve("migrations.csv"))
                        .subList(1, 3)
                        .toString())
                .contains("web", "db");
        options.setWindow(Duration.ofSeconds(900));

        assertThat(listStartedVms()).containsExactly("web", "cache", "db", "queue");
    }

    @Test
    void withAWindowTheMovesFromAnOverloadedHostStillComeFirst() throws IOException, InterruptedException {
        platform.getVm("web").memory = 1;
        platform.getVm("db").memory = 30;
        platform.getHost("c").memory = 24;
        ScheduleLimits limits =
                new ScheduleLimits(Optional.of(Duration.ofHours(1)), OptionalInt.of(1), OptionalLong.of(125_000_000));
        solve(Nights.INPUT, new SolveOptions().setScheduleLimits(limits));

        assertThat(listStartedVms()).containsExactly("db", "web");
    }

    private List<String> listStartedVms() throws IOException, InterruptedException {
        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        return Journal.readEvents(Journal.getFile(run)).stream()
                .filter(event -> event.kind() == ApplyEvent.Kind.STARTED)
                .flatMap(event -> event.action() instanceof Migration move ? Stream.of(move.vmId()) : Stream.empty())
                .toList();
    }

    @Test
    void theSameWindowOptionDoesNotExtendTheWindow() throws IOException, InterruptedException {
        solve();
        options.setWindow(Duration.ofHours(1));
        killAfter(WEB_MOVE);
        apply();

        assertThat(Journal.readEvents(Journal.getFile(run)))
                .filteredOn(event -> event.kind() == ApplyEvent.Kind.WINDOW_SET)
                .hasSize(1);
    }

    @Test
    void aVmThatHasLeftOrIsOnItsTargetIsNotMoved() throws IOException, InterruptedException {
        solve();
        platform.vms.remove("web");
        platform.getVm("db").host = "a";

        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).allMatch(HostChange.class::isInstance).hasSize(4);
    }

    @Test
    void aRuleThatIsNewerThanThePlanBlocksItsMove() throws IOException, InterruptedException {
        solve();
        platform.getVm("base").antiAffinityGroup = "apart";
        platform.getVm("web").antiAffinityGroup = "apart";
        platform.getVm("base").spreadGroup = "spread";
        platform.getVm("db").spreadGroup = "spread";
        options.setMaxReplans(0);

        ApplyResult result = apply();

        assertThat(result.getStatus()).isEqualTo(Status.NONE);
        assertThat(String.join(" ", listProblems(result))).contains("anti_affinity_group", "spread_group");
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void anAffinityGroupReturnsToAMemberThatCannotFollow() throws IOException, InterruptedException {
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solve();
        platform.fates = action -> action.equals(WEB_MOVE) ? Fate.FAIL : Fate.SUCCEED;
        options.setMaxReplans(0);

        assertThat(apply().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.listCalls()).containsSubsequence("migrate web b a", "migrate web b a", "migrate cache a b");
        assertThat(platform.getVm("cache").host).isEqualTo("b");
    }

    @Test
    void aTemporaryHostIsOnOnlyForTheMoves() throws IOException, InterruptedException {
        platform.vms.clear();
        platform.addVm("left", "a", 20).isPinned = true;
        platform.addVm("right", "b", 10).isPinned = true;
        platform.addVm("first", "a", 44).antiAffinityGroup = "apart";
        platform.addVm("second", "b", 40);
        platform.getVm("left").antiAffinityGroup = "apart";
        platform.getHost("c").isOn = false;
        platform.getHost("c").isEnabled = false;
        solve();

        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls())
                .hasSize(7)
                .startsWith("power-on c", "enable c")
                .endsWith("disable c", "power-off c");
    }

    @Test
    void aSpareThatHasGotAVmIsReplacedByAnEmptiedHost() throws IOException, InterruptedException {
        solve(Nights.INPUT.withSpareHosts(1), new SolveOptions());
        String spare = Files.readAllLines(run.resolve("hosts.csv")).contains("b,spare") ? "b" : "c";
        platform.addVm("arrival", spare, 40);

        apply();

        assertThat(platform.listHostsThatAreOff()).isEmpty();
    }

    @Test
    void aHostStaysOnIfTheRestartsOfANewVmNeedIt() throws IOException, InterruptedException {
        solve(Nights.INPUT.withToleratedFailures(1), new SolveOptions());
        platform.vms.values().forEach(vm -> vm.memory = 1);
        platform.addVm("arrival", "a", 40);
        List<String> rows = Files.readAllLines(run.resolve("hosts.csv"));
        platform.addVm("other arrival", rows.contains("b,keep") ? "b" : "c", 40);
        options.setMaxReplans(0);

        assertThat(String.join(" ", listProblems(apply()))).contains("--tolerate-failures");
        assertThat(platform.listHostsThatAreOff()).isEmpty();
    }

    @Test
    void withoutPowerControlTheEmptiedHostsStayDisabled() throws IOException, InterruptedException {
        solve();
        platform.controlsPower = false;

        ApplyResult result = apply();

        assertThat(result.getStatus()).isEqualTo(Status.ALL);
        assertThat(result.clusters().get(0).disabledHosts()).containsExactlyInAnyOrder("b", "c");
        assertThat(run.resolve("report.html")).content().contains("<dt>Hosts emptied</dt><dd>2 ");
        assertThat(platform.calls).hasSize(4);
    }

    @Test
    void withoutPowerControlAHostThatShowsAsOffIsEnabled() throws IOException, InterruptedException {
        platform.controlsPower = false;
        platform.addHost("large").isEnabled = false;
        platform.getHost("large").memory = 128;
        platform.getVm("base").isPinned = false;
        platform.getVm("base").memory = 60;
        solve();

        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls())
                .startsWith("enable large")
                .hasSize(7)
                .noneMatch(call -> call.startsWith("power"));
    }

    @Test
    void aHostThatGetsKeepOnWhileItIsDisabledIsEnabledAgain() throws IOException, InterruptedException {
        solve();
        platform.beforeInventory = () -> platform.getHost("b").keepsOn |= !platform.getHost("b").isEnabled;
        options.setMaxReplans(0);

        assertThat(listProblems(apply())).contains("Host \"b\" stays on. It has keep_on.");
        assertThat(platform.listCalls()).containsSubsequence("disable b", "enable b");
        assertThat(platform.listHostsThatAreOff()).containsExactly("c");
    }

    @Test
    void aHostWhoseEnableHasFailedIsNotDisabledAgain() throws IOException, InterruptedException {
        solve();
        platform.fates =
                action -> action.equals(new HostChange(HostChange.Kind.ENABLE, "b")) ? Fate.FAIL : Fate.SUCCEED;
        platform.beforeAction = action -> {
            if (action.equals(new HostChange(HostChange.Kind.DISABLE, "b"))) {
                platform.addVm("arrival", "b", 4);
            } else if (action.equals(new HostChange(HostChange.Kind.ENABLE, "b"))) {
                platform.vms.remove("arrival");
            }
        };

        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls()).containsOnlyOnce("disable b").containsSubsequence("enable b", "power-off b");
    }

    @Test
    void aLargeInventoryServesSeveralQuickMovesWithinTheLimits() throws IOException, InterruptedException {
        for (int index = 0; index < 400; index++) {
            SimulatedPlatform.SimVm vm = platform.addVm("idle" + index, index % 10 == 0 ? "b" : "a", 0);
            vm.cpu = 0;
            vm.disk = 1;
        }
        solve();

        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).hasSize(46).doesNotHaveDuplicates();
    }

    @Test
    void noMoveStartsThatWouldOutlastTheWindow() throws IOException, InterruptedException {
        solve();
        options.setWindow(Duration.ofSeconds(1));
        assertThat(apply().getStatus()).isEqualTo(Status.NONE);
        assertThat(platform.calls).isEmpty();

        options.setWindow(Duration.ofHours(1));
        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aHostThatWasEnabledSinceAKillStaysOn() throws IOException, InterruptedException {
        platform.vms.remove("db");
        platform.hosts.remove("c");
        solve();
        killAfter(new HostChange(HostChange.Kind.DISABLE, "b"));
        platform.enableHost("b");

        assertThat(apply().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.listCalls()).endsWith("disable b", "enable b");
    }

    @Test
    void aDisabledHostIsEnabledIfTheInventoryBecomesUnreadable() throws IOException, InterruptedException {
        platform.vms.remove("db");
        platform.hosts.remove("c");
        solve();
        platform.beforeInventory = () -> platform.getVm("base").memory = platform.getHost("b").isEnabled ? 20 : -1;

        assertThat(listProblems(apply())).singleElement().asString().startsWith("The inventory cannot be used");
        assertThat(platform.listCalls()).endsWith("disable b", "enable b");
    }

    @Test
    void onlyTheExecutableClustersWithAllTheirHostsAreExecuted() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "good");
        for (String cluster : List.of("full", "shrunk")) {
            platform.addHost(cluster + "1").cluster = cluster;
            platform.addHost(cluster + "2").cluster = cluster;
            platform.addVm(cluster + " web", cluster + "1", 40);
        }
        platform.addVm("large", "full1", 41);
        platform.addVm("larger", "full2", 42);
        assertThat(Nights.solveNight(platform, directory, Nights.INPUT, new SolveOptions()))
                .isEqualTo(Outcome.HOSTS_MISSING);
        platform.hosts.remove("shrunk2");

        ApplyResult result = apply();

        assertThat(result.getStatus()).isEqualTo(Status.PART);
        assertThat(listProblems(result))
                .containsExactly(
                        "The plan has hosts that the cluster's inventory lacks: \"shrunk2\".",
                        "Its outcome is hosts_missing, so its plan is not to be executed.");
        assertThat(platform.calls).hasSize(6);
    }

    @Test
    void theResultMustBeVerifiedUnchangedAndUnused() throws IOException, InterruptedException {
        solve();
        Path otherDirectory = Files.createDirectory(directory.resolve("other"));
        assertThat(Nights.solveNight(platform, otherDirectory, Nights.INPUT, new SolveOptions()))
                .isEqualTo(Outcome.EXECUTABLE);
        try (Application unused =
                Application.open(Nights.getRunDirectory(otherDirectory), platform.connect(), options)) {
            assertThatThrownBy(this::apply)
                    .isInstanceOf(DirectoryBusyException.class)
                    .hasMessageContaining("platform");
        }

        Path moves = run.resolve("migrations.csv");
        String content = Files.readString(moves);
        Files.writeString(moves, content.replace(",b,a,", ",b,c,"));
        assertThatThrownBy(this::apply).hasMessageContaining("Verification");
        assertThat(platform.calls).isEmpty();

        Files.writeString(moves, content);
        killAfter(WEB_MOVE);
        assertThatThrownBy(() -> Run.open(run, new SolveOptions().setMaxGap(5)))
                .hasMessageContaining("apply has not finished");
        assertThat(apply().getStatus()).isEqualTo(Status.ALL);
        try (Run resumed = Run.open(run, new SolveOptions().setMaxGap(5))) {
            assertThat(resumed.solve(round -> {}).getOutcome()).isEqualTo(Outcome.EXECUTABLE);
        }
        assertThatThrownBy(this::apply).isInstanceOf(BadInputException.class).hasMessageContaining("replaced");
    }
}
