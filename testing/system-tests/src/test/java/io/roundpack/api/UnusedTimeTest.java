package io.roundpack.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.merge.CertificateChecker;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.SyntheticProblem;
import io.roundpack.engine.testing.SyntheticTree;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.Refinement;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.InMemoryRunStore;
import io.roundpack.system.harness.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Runs the driver on a tree that is too large to finish. The clock is virtual. */
class UnusedTimeTest {
    private static final long BUDGET = 4 * WorkBudget.UNITS_PER_SECOND;

    /** Reserves ten rounds, and needs one. */
    private static final class ShortRefinement implements Refinement {
        @Override
        public Reserve estimateReserve(RoundLimits limits) {
            return new Reserve(10, BUDGET, limits.slotCount(), /* maxShare= */ 0.4);
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            HeuristicTask task = new HeuristicTask("refine", ByteString.EMPTY, BUDGET);
            return new RoundRequest(1, limits.round() == 1 ? List.of(task) : List.of(), 0, 0);
        }

        @Override
        public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
            budget.charge(budget.getRemaining());
            return ByteString.copyFromUtf8("plan");
        }

        @Override
        public Solution mergeResults(SearchState state, List<ByteString> results) {
            return new Solution(1, results.get(0));
        }
    }

    @Test
    @ExpectedFailure("a run with a gap must use three quarters of its time")
    void theSearchForHostsGetsTheTimeThatTheMovesLeave() throws Exception {
        SyntheticProblem problem = new SyntheticProblem(
                new SyntheticTree.KnownSize(1, 1L << 50, 8, 100), 1_000_000, SyntheticProblem.Strategy.MAIN_TREE);
        SearchTaskFunction function = new SearchTaskFunction(
                "test",
                definition -> problem,
                definition -> CertificateChecker.ACCEPT_ALL,
                definition -> Optional.of(new ShortRefinement()));
        InProcessBackend backend = new InProcessBackend(function, 2, InProcessBackend.Faults.NONE);
        Duration deadline = Duration.ofSeconds(120);

        RunOutcome outcome = backend.createDriver(new InMemoryRunStore())
                .startRun(
                        new RunOptions(ByteString.EMPTY, 1, 2, PlanningOptions.DEFAULT.withBudgetRange(BUDGET, BUDGET)),
                        RunLimits.NONE.withTimeLimit(deadline),
                        report -> {});

        assertThat(outcome.lastRound().isOptimal()).isFalse();
        assertThat(Duration.ofNanos(backend.getTicker().read()))
                .as("a run with a gap must use three quarters of its time")
                .isGreaterThan(deadline.multipliedBy(3).dividedBy(4));
    }
}
