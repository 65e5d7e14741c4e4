package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.api.SolveOptions;
import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult.Status;
import io.roundpack.model.ScheduleLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan that ends early leaves its spread and affinity groups intact. */
class GroupRepairTest extends NightTestBase {
    private static final Action DB_MOVE = new Migration("db", "c", "d");

    /** The labels send "web" from "b" to "a", and "db" from "c" to "d". "a" and "c" share a domain. */
    private void createReplicas() {
        platform.addHost("c").domain = "a";
        platform.addHost("d").labels = "role=db";
        platform.getHost("c").labels = "role=db";
        platform.getHost("a").labels = "role=web";
        platform.getVm("web").requiredLabels = "role=web";
        platform.addVm("db", "c", 4).requiredLabels = "role=db";
        List.of("web", "db").forEach(id -> platform.getVm(id).spreadGroup = "replicas");
        List.of("b", "c").forEach(name -> platform.getHost(name).isEnabled = false);
        options.setMaxReplans(0);
    }

    private String getDomain(String vmId) {
        return platform.getHost(platform.getVm(vmId).host).domain;
    }

    @Test
    void anIncompletePlanViolatesNoSpreadGroup() throws IOException, InterruptedException {
        createReplicas();
        solveNight();
        injectFault(DB_MOVE, Fate.FAIL, 0);

        assertThat(joinProblems(applyPlan())).doesNotContain("has several VMs");
        assertThat(platform.calls).containsExactly(DB_MOVE);
    }

    @Test
    void aVmEntersADomainAfterItsPartnerHasLeft() throws IOException, InterruptedException {
        createReplicas();
        solveNight();
        injectFault(DB_MOVE, Fate.SUCCEED, 50);
        platform.beforeInventory = () -> assertThat(getDomain("web")).isNotEqualTo(getDomain("db"));

        assertThat(applyPlan().getStatus()).isEqualTo(Status.ALL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "failure", "window"})
    void aSwapOfDomainsIsCompletedOrRepaired(String fault) throws IOException, InterruptedException {
        createReplicas();
        platform.getHost("d").domain = "b";
        platform.addHost("e").labels = "role=db";
        platform.addHost("f").labels = "role=web";
        // Only a repair can use "e" and "f", which are full at first.
        List.of("e", "f").forEach(host -> platform.addVm("on " + host, host, 64).isPinned = true);
        solveNight();
        List.of("on e", "on f").forEach(platform.vms::remove);
        options.setWindow(Duration.ofHours(1));
        platform.fates = action -> {
            platform.pauseTime = fault.equals("window") ? Duration.ofHours(2) : Duration.ZERO;
            boolean isSecondMove = List.of(WEB_MOVE, DB_MOVE).contains(action) && !action.equals(platform.calls.get(0));
            return fault.equals("failure") && isSecondMove ? Fate.FAIL : Fate.SUCCEED;
        };

        String problems = joinProblems(applyPlan());

        assertThat(getDomain("web")).as(problems).isNotEqualTo(getDomain("db"));
        assertThat(problems.isEmpty()).as(problems).isEqualTo(fault.equals("none"));
    }

    @Test
    void aSwapOfDomainsDoesNotBeginIfTheWindowCannotHoldIt() throws IOException, InterruptedException {
        createReplicas();
        platform.getHost("d").domain = "b";
        platform.getVm("db").memory = 8;
        solveNight(
                Nights.INPUT,
                new SolveOptions()
                        .setScheduleLimits(
                                new ScheduleLimits(Optional.empty(), OptionalInt.of(1), OptionalLong.of(125_000_000))));
        // Each move is estimated at 158 s.
        options.setWindow(Duration.ofSeconds(200));

        assertThat(joinProblems(applyPlan())).contains(MoveDispatcher.WINDOW_OBSTACLE);
        assertThat(platform.calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMoveThatFailsOnItsTargetDoesNotSplitAnAffinityGroupUnlessThePlatformPinsThatVm(boolean isPinned)
            throws IOException, InterruptedException {
        platform.showsPins = true;
        platform.getVm("web").affinityGroup = "pair";
        platform.addVm("cache", "b", 4).affinityGroup = "pair";
        platform.getHost("b").isEnabled = false;
        solveNight();
        platform.fates = action -> {
            if (action.equals(WEB_MOVE)) {
                platform.getVm("web").host = "a";
                platform.getVm("web").isPinned = isPinned;
            }
            return platform.calls.size() <= 2 ? Fate.FAIL : Fate.SUCCEED;
        };
        options.setMaxReplans(0);

        assertThat(joinProblems(applyPlan())).contains("Check the VM of: " + WEB_MOVE.formatText());
        assertThat(platform.getVm("web").host).isEqualTo("a");
        assertThat(platform.getVm("cache").host).isEqualTo(isPinned ? "b" : "a");
    }
}
