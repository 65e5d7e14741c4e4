package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefinementTest {
    private static final int ROUND_COUNT = 3;
    private static final int SLOT_COUNT = 2;

    /** Appends one byte of each task's seed to the content. */
    private static final class SeedRecorder implements Refinement {
        @Override
        public int countRounds() {
            return ROUND_COUNT;
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            HeuristicTask task = new HeuristicTask("record_seed", ByteString.EMPTY, 20_000_000);
            return new RoundRequest(task.budget(), Collections.nCopies(limits.slotCount(), task), 0, 0);
        }

        @Override
        public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
            budget.charge(budget.getRemaining());
            return ByteString.copyFrom(new byte[] {(byte) seed});
        }

        @Override
        public Solution mergeResults(SearchState state, List<ByteString> results) {
            ByteString content = state.hints().concat(ByteString.copyFrom(results));
            return new Solution(content.size(), content);
        }
    }

    private static TestRun createRun(long nodeCount) {
        SearchProblem problem = new SyntheticProblem(
                new SyntheticTree.KnownSize(1, nodeCount, 8, 100), 100_000, SyntheticProblem.Strategy.MAIN_TREE);
        return new TestRun(problem, new SeedRecorder(), SLOT_COUNT, PlanningOptions.DEFAULT);
    }

    @Test
    void refinementFollowsTheProofAndIsNotRepeated() throws Exception {
        TestRun run = createRun(1000);

        RoundReport last = run.runUntilOptimal().lastRound();

        assertThat(last.refinement().getFinished()).isTrue();
        assertThat(run.committed.readRefinement(last.round()).size()).isEqualTo(ROUND_COUNT * SLOT_COUNT);
        assertThat(run.readReports().get(last.round() - ROUND_COUNT).isOptimal())
                .isTrue();
        assertThat(run.readDigests()).doesNotHaveDuplicates();
        assertThat(run.runUntilOptimal().lastRound()).isEqualTo(last);
    }

    @Test
    void cancellingAfterEveryRoundGivesTheSameRounds() throws Exception {
        TestRun expected = createRun(1000);
        expected.runUntilOptimal();
        TestRun run = createRun(1000);

        StopReason reason;
        do {
            RunDriver driver = run.createDriver(InProcessBackend.Faults.NONE);
            reason = driver.startRun(run.options, RunLimits.NONE, report -> driver.cancelRun())
                    .stopReason();
        } while (reason == StopReason.CANCELLED);

        assertThat(run.readDigests()).isEqualTo(expected.readDigests());
    }

    @Test
    void searchLeavesTimeForTheRefinementBeforeTheDeadline() throws Exception {
        Duration timeLimit = Duration.ofSeconds(20);

        RunOutcome outcome =
                createRun(1L << 50).runRounds(InProcessBackend.Faults.NONE, RunLimits.NONE.withTimeLimit(timeLimit));

        assertThat(outcome.stopReason()).isEqualTo(StopReason.DEADLINE);
        assertThat(outcome.lastRound().refinement().getFinished()).isTrue();
        assertThat(outcome.lastRound().totalWallTime()).isBetween(timeLimit.minusSeconds(2), timeLimit);
    }

    @Test
    void refinementFollowsTheRoundLimitAndLastsAsLongAsItsIncumbent() throws Exception {
        TestRun run = createRun(1L << 50);

        RunOutcome outcome = run.runUntilRound(0);
        run.runUntilRound(ROUND_COUNT + 5);

        assertThat(outcome.stopReason()).isEqualTo(StopReason.MAX_ROUNDS);
        assertThat(outcome.lastRound().round()).isEqualTo(ROUND_COUNT);
        assertThat(run.readReports().subList(ROUND_COUNT + 1, ROUND_COUNT + 6))
                .allSatisfy(report -> assertThat(report.refinement().getFinished())
                        .isEqualTo(report.incumbentObjective()
                                == outcome.incumbent().objective()))
                .noneMatch(report -> report.refinement().getOwnRound());
    }
}
