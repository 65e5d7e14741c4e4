package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

/** What the engine does with a problem's request and with the limits of a run. */
class RoundRequestTest {
    private static final long SECOND = WorkBudget.UNITS_PER_SECOND;
    private static final SyntheticTree TREE = new SyntheticTree.RandomCosts(3, 10, 3, 20);

    @Test
    void heuristicsOfDifferentBudgetsShareSlotsAndAreScaledTogether() {
        List<HeuristicTask> heuristics =
                new ArrayList<>(Collections.nCopies(6, new HeuristicTask("short", ByteString.EMPTY, 100)));
        heuristics.add(new HeuristicTask("long", ByteString.EMPTY, 400));
        RoundRequest request = new RoundRequest(200, heuristics, 1, 0);

        RoundRequest limited = request.limitLength(100);

        assertThat(request.countHeuristicSlots()).isEqualTo(3);
        assertThat(limited.budget()).isEqualTo(50);
        assertThat(limited.heuristics()).extracting(HeuristicTask::budget).containsOnly(25L, 100L);
    }

    @Test
    void aRoundReportsItsSlotsAndWorkByKind() throws Exception {
        TestRun run = TestRun.createMixed(TREE);
        run.runUntilOptimal();

        assertThat(run.readReports().get(1).taskKinds())
                .extracting(TaskKindRecord::getKind, TaskKindRecord::getSlotCount)
                .containsExactly(tuple("main_tree", 1.0), tuple("random_leaf", 1.0));
        assertThat(run.readReports())
                .flatExtracting(RoundReport::taskKinds)
                .anyMatch(kind -> kind.getKind().equals("bound_tree") && kind.getWorkUnits() > 0);
    }

    @Test
    void aRunStopsInTheFirstRoundThatDecidesItsTarget() throws Exception {
        TestRun complete = TestRun.createMixed(TREE);
        int optimum = complete.runUntilOptimal().incumbent().objective();
        List<RoundReport> rounds = complete.readReports();

        for (int target : new int[] {rounds.get(0).lowerBound(), optimum - 1, optimum, optimum + 5}) {
            TestRun run = new TestRun(
                    new SyntheticProblem(TREE, 1000, SyntheticProblem.Strategy.MIXED),
                    complete.options.slotCount(),
                    complete.options.planning().withObjectiveTarget(OptionalInt.of(target)));
            RoundReport expected = rounds.stream()
                    .filter(round -> round.incumbentObjective() <= target || round.lowerBound() > target)
                    .findFirst()
                    .orElseThrow();

            RunOutcome outcome = run.runUntilRound(Integer.MAX_VALUE);

            assertThat(outcome.lastRound().round()).isEqualTo(expected.round());
            assertThat(outcome.stopReason())
                    .isEqualTo(expected.isOptimal() ? StopReason.OPTIMAL : StopReason.TARGET_DECIDED);
        }
    }

    @Test
    void aRunUsesMostOfItsWorkerTimeAndNoMore() throws Exception {
        SyntheticTree endless = new SyntheticTree.KnownSize(1, 1L << 50, 8, 100);
        TestRun run = new TestRun(
                new SyntheticProblem(endless, SECOND / 1000, SyntheticProblem.Strategy.MAIN_TREE),
                16,
                PlanningOptions.DEFAULT);

        RunOutcome outcome = run.runRounds(InProcessBackend.Faults.NONE, RunLimits.NONE.withMaxWorkerSeconds(300));

        assertThat(outcome.stopReason()).isEqualTo(StopReason.MAX_WORKER_SECONDS);
        assertThat(outcome.lastRound().totalWorkerTime().toSeconds()).isBetween(285L, 299L);
    }
}
