package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.model.InputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An action needs a recent inventory that shows each of its conditions, and no state of the platform refuses that inventory. */
class InventoryConditionsTest extends NightTestBase {
    private static final Action DISABLE = new HostChange(HostChange.Kind.DISABLE, "b");
    private static final Action POWER_OFF = new HostChange(HostChange.Kind.POWER_OFF, "b");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLabelThatThePlatformHasRemovedStaysRemoved(boolean platformKnowsRequirement)
            throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.labels = "licence=db");
        platform.getVm("web").requiredLabels = "licence=db";
        solveNight();
        platform.getHost("a").labels = "";
        if (platformKnowsRequirement) {
            platform.getHost("b").labels = "";
        } else {
            platform.getVm("web").requiredLabels = "";
        }

        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void aMovedMemberReturnsAlthoughItInheritsTheLabelsOfItsTarget() throws IOException, InterruptedException {
        platform.derivesLabels = true;
        platform.getHost("a").labels = "disk=nvme";
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        solveNight();
        injectFault(WEB_MOVE, Fate.FAIL, 0);
        options.setMaxReplans(0);

        applyPlan();

        assertThat(platform.listCalls()).contains("migrate cache b a").endsWith("migrate cache a b");
    }

    @Test
    void aLabelThatOnlyTheRunKnowsStillHolds() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.labels = "licence=db");
        platform.getVm("web").requiredLabels = "licence=db";
        solveNight();
        platform.hasLabelColumn = false;
        platform.getVm("web").requiredLabels = "";

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aLabelThatOnlyTheRunRequiresStaysRemovedFromAllHosts() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.labels = "licence=db");
        platform.getVm("web").requiredLabels = "licence=db";
        solveNight();
        platform.hosts.values().forEach(host -> host.labels = "");
        platform.getVm("web").requiredLabels = "";

        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);
        assertThat(platform.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2.0, ALL", "3.0, NONE"})
    void aHigherOvercommitWithASmallerCapacityAllowsTheSameLoadUnlessTheHostHasChanged(
            double maxFactor, Status expectedStatus) throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "zone");
        platform.vms.values().forEach(vm -> vm.cpu = 12);
        platform.getHost("a").cpu = 32;
        solveNight(InputOptions.NONE, new SolveOptions());
        platform.maxOvercommit = Map.of("zone", Map.of("cpu", maxFactor));
        platform.getHost("a").cpu = 16;
        options.setMaxReplans(0);

        assertThat(applyPlan().getStatus()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @ValueSource(strings = {"label", "size", "min-hosts"})
    void aHostThatARuleNeedsIsEnabledAfterItsBootAlsoAcrossAKill(String rule) throws IOException, InterruptedException {
        platform.getHost("b").isEnabled = false;
        SimulatedPlatform.SimHost spare = platform.addHost("c");
        spare.isOn = false;
        spare.isEnabled = false;
        if (rule.equals("label")) {
            List.of("b", "c").forEach(name -> platform.getHost(name).labels = "licence=db");
            platform.getVm("web").requiredLabels = "licence=db";
        } else if (rule.equals("size")) {
            List.of("b", "c").forEach(name -> platform.getHost(name).memory = 128);
            platform.getVm("web").memory = 100;
        }
        solveNight(Nights.INPUT.withMinHosts(rule.equals("min-hosts") ? 2 : 0), new SolveOptions());
        killDuring(new HostChange(HostChange.Kind.POWER_ON, "c"));

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.listCalls()).containsSubsequence("power-on c", "enable c");
        assertThat(platform.listOccupants("b")).isEmpty();
    }

    @Test
    void aPinnedVmOnAnotherHostInMaintenanceDoesNotStopThePlan() throws IOException, InterruptedException {
        platform.addHost("c");
        platform.addVm("db", "c", 4).isPinned = true;
        platform.getHost("c").memory = 4;
        solveNight();
        platform.getHost("c").isEnabled = false;

        applyPlan();

        assertThat(platform.calls).contains(WEB_MOVE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Total", "Average", "Host capacity"})
    void aNewVmWithTheNameOfASummaryIsAVm(String name) throws IOException, InterruptedException {
        solveNight();
        platform.addVm("tenant", "b", 4).name = name;

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.getVm("tenant").host).isEqualTo("a");
    }

    @Test
    void anOvercommitThatThePlatformHasLoweredHolds() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "zone");
        platform.vms.values().forEach(vm -> vm.cpu = 12);
        solveNight();
        platform.maxOvercommit = Map.of("zone", Map.of("cpu", 1.0, "memory", 1.5));

        assertThat(joinProblems(applyPlan())).doesNotContain("inventory").contains("Still on: \"b\"");
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void aLowerOvercommitWithAGreaterCapacityAllowsTheSameLoad() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "zone");
        platform.vms.values().forEach(vm -> vm.cpu = 12);
        solveNight();
        platform.maxOvercommit = Map.of("zone", Map.of("cpu", 1.0));
        platform.getHost("a").cpu = 32;

        assertThat(joinProblems(applyPlan())).isEmpty();
    }

    @Test
    void aLowerOvercommitWithAGreaterCapacityKeepsTheHeadroom() throws IOException, InterruptedException {
        platform.hosts.values().forEach(host -> host.cluster = "zone");
        solveNight(
                Nights.INPUT.withOvercommit(Map.of("memory", "2")).withHeadroom(Map.of("memory", "8GiB")),
                new SolveOptions());
        platform.maxOvercommit = Map.of("zone", Map.of("memory", 1.0));
        platform.getHost("a").memory = 128;
        // With both other VMs, that is 4 GiB above (64 - 8) * 2.
        platform.addVm("arrival", "a", 88);
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("too little memory");
        assertThat(platform.calls).isEmpty();
    }

    @Test
    void aDisabledHostIsEnabledAfterTwoFailedInventories() throws IOException, InterruptedException {
        solveNight();
        AtomicInteger failureCount = new AtomicInteger();
        platform.failsInventory = () -> !platform.getHost("b").isEnabled && failureCount.incrementAndGet() <= 2;

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls()).endsWith("disable b", "enable b", "disable b", "power-off b");
    }

    @Test
    void aStoppedVmDoesNotLeaveADisconnectedHost() throws IOException, InterruptedException {
        platform.getVm("web").isStopped = true;
        solveNight();
        platform.getHost("b").isConnected = false;

        assertThat(applyPlan().getStatus()).isEqualTo(Status.NONE);
        assertThat(platform.calls).isEmpty();
    }

    private void pauseWhileHostIsReused() {
        platform.pauseTime = Duration.ofMinutes(1);
        platform.getHost("b").isEnabled = true;
        platform.addVm("arrival", "b", 60);
    }

    @Test
    void anInventoryIsReadAgainAfterAPause() throws IOException, InterruptedException {
        solveNight();
        platform.afterInventory = () -> {
            if (!platform.getHost("b").isEnabled) {
                pauseWhileHostIsReused();
            }
        };
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("It holds \"arrival\"");
        assertThat(Journal.readEvents(Journal.getFile(run))).noneMatch(event -> POWER_OFF.equals(event.action()));
    }

    @Test
    void anActionIsNotSentAfterAPauseThatFollowsItsDecision() throws IOException, InterruptedException {
        solveNight();
        options.setMaxReplans(0).schedulerFactory = () -> new LockstepScheduler(platform, () -> true);

        ApplyResult result = applyPlan(run, (event, endedCount, moveCount) -> {
            if (event.kind() == ApplyEvent.Kind.STARTED && POWER_OFF.equals(event.action())) {
                pauseWhileHostIsReused();
            }
        });

        assertThat(joinProblems(result)).contains("It holds \"arrival\"");
        assertThat(platform.calls).doesNotContain(POWER_OFF);
    }

    @Test
    void aPlatformWithSlowInventoriesIsServed() throws IOException, InterruptedException {
        solveNight();
        platform.afterInventory = () -> platform.pauseTime = platform.pauseTime.plusMinutes(3);

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @Test
    void aHostThatIsEnabledAfterAFailedPowerOffStaysOn() throws IOException, InterruptedException {
        solveNight();
        AtomicBoolean hasFailed = new AtomicBoolean();
        platform.fates = action -> {
            if (action.equals(POWER_OFF) && !hasFailed.getAndSet(true)) {
                platform.enableHost("b");
                return Fate.FAIL;
            }
            return Fate.SUCCEED;
        };

        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.listCalls()).containsExactly("migrate web b a", "disable b", "power-off b", "enable b");
    }

    @Test
    void aHostThatIsEnabledDuringItsDisablingStaysOn() throws IOException, InterruptedException {
        solveNight();
        platform.beforeInventory = () -> {
            if (!platform.getHost("b").isEnabled) {
                platform.enableHost("b");
            }
        };
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("Someone else has enabled the host.");
        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.calls).containsOnlyOnce(DISABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTemporaryHostWithAStoppedVmIsPoweredOffAgainUnlessThatVmStarts(boolean startsVm)
            throws IOException, InterruptedException {
        platform.vms.clear();
        platform.addVm("left", "a", 20).isPinned = true;
        platform.addVm("right", "b", 10).isPinned = true;
        platform.addVm("first", "a", 44).antiAffinityGroup = "apart";
        platform.addVm("second", "b", 40);
        platform.getVm("left").antiAffinityGroup = "apart";
        SimulatedPlatform.SimHost temporary = platform.addHost("c");
        temporary.isOn = false;
        temporary.isEnabled = false;
        platform.addVm("archive", "c", 4).isStopped = true;
        temporary.storedVms = List.of(platform.getVm("archive"));
        solveNight();
        platform.beforeAction = action -> platform.getVm("archive").isStopped &= !(startsVm && temporary.isOn);
        options.setMaxReplans(0);

        assertThat(applyPlan().getStatus()).isEqualTo(startsVm ? Status.PART : Status.ALL);
        assertThat(platform.listCalls()).contains("power-on c");
        assertThat(temporary.isOn).isEqualTo(startsVm);
    }

    @Test
    void aHostIsNotPoweredOnWhileItMayStillBeShuttingDown() throws IOException, InterruptedException {
        platform.addHost("c").memory = 128;
        platform.getHost("b").isEnabled = false;
        solveNight();
        platform.addVm("arrival", "a", 40).isPinned = true;
        platform.showsPins = true;
        assertThat(applyPlan().getStatus()).isEqualTo(Status.PART);
        assertThat(platform.listCalls()).containsExactly("disable c", "power-off c");

        platform.pauseTime = Duration.ofMinutes(16);
        applyPlan();
        assertThat(platform.listCalls()).endsWith("power-on c", "enable c", "migrate web b c");
    }

    @Test
    void anOwnMoveThatShowsNoTargetYetKeepsNoHostOn() throws IOException, InterruptedException {
        platform.addHost("c");
        solveNight();
        platform.showsTargets = false;
        injectFault(WEB_MOVE, Fate.SUCCEED, 100);

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.listCalls()).containsOnlyOnce("disable c").doesNotContain("enable c");
    }

    @Test
    void aHostThatHasGotAStoppedVmIsNoSpare() throws IOException, InterruptedException {
        solveNight(Nights.INPUT.withSpareHosts(1), new SolveOptions());
        platform.addVm("archive", "b", 4).isStopped = true;
        options.setMaxReplans(0);
        assertThat(joinProblems(applyPlan())).contains("--spare-hosts");
        options.setMaxReplans(1);

        assertThat(joinProblems(applyPlan())).isEmpty();
        assertThat(platform.listOccupants("b")).isEmpty();
    }

    @Test
    void anInventoryThatLagsBehindADisablingIsAwaited() throws IOException, InterruptedException {
        solveNight();
        AtomicInteger lagCount = new AtomicInteger();
        SimulatedPlatform.SimHost host = platform.getHost("b");
        platform.beforeInventory =
                () -> host.isEnabled |= platform.calls.contains(DISABLE) && lagCount.incrementAndGet() <= 3;
        platform.afterInventory = () -> host.isEnabled &= lagCount.get() == 0;

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
        assertThat(platform.calls).containsExactly(WEB_MOVE, DISABLE, POWER_OFF);
    }
}
