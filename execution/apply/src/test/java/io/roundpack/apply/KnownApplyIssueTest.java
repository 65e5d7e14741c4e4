package io.roundpack.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roundpack.apply.SimulatedPlatform.Fate;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import java.io.IOException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** Each test shows a row of docs/known-issues.md. Its last assertion states the right behaviour, and is expected to fail. */
class KnownApplyIssueTest extends NightTestBase {
    private static void expectFailure(ThrowingCallable assertion, String expectedMessage) {
        assertThatThrownBy(assertion, "The assertion passed: unwrap it, and remove its row of docs/known-issues.md.")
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
}
