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
import io.roundpack.search.SearchState;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under a short deadline, both the search and its refinement complete a task. The clock is virtual. */
class FirstResultTest {
    private static final long BUDGET = 4 * WorkBudget.UNITS_PER_SECOND;

    /** Uses its whole budget in each of two rounds. */
    private record BusyRefinement(Runnable mergeStep) implements Refinement {
        @Override
        public Reserve estimateReserve(RoundLimits limits) {
            return new Reserve(2, BUDGET, limits.slotCount());
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            HeuristicTask task = new HeuristicTask("refine", ByteString.EMPTY, BUDGET);
            return new RoundRequest(1, Collections.nCopies(limits.round() <= 2 ? limits.slotCount() : 0, task), 0, 0);
        }

        @Override
        public ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget) {
            budget.charge(budget.getRemaining());
            return ByteString.copyFromUtf8("plan");
        }

        @Override
        public Solution mergeResults(SearchState state, List<ByteString> results) {
            mergeStep.run();
            return new Solution(1, results.get(0));
        }
    }

    private static TestRun createRun(int slotCount) {
        return createRun(slotCount, new BusyRefinement(() -> {}));
    }

    private static TestRun createRun(int slotCount, Refinement refinement) {
        return new TestRun(
                new SyntheticProblem(
                        new SyntheticTree.KnownSize(1, 1L << 50, 8, 100),
                        1_000_000,
                        SyntheticProblem.Strategy.MAIN_TREE),
                refinement,
                slotCount,
                PlanningOptions.DEFAULT.withBudgetRange(BUDGET, BUDGET));
    }

    private static void assertBothPhasesHaveResults(TestRun run, Duration deadline, Duration elapsed) throws Exception {
        List<RoundReport> rounds = run.readReports();
        assertThat(rounds.get(1).hasSearchResult(rounds.get(0))).isTrue();
        assertThat(rounds.get(1).cutShort()).isFalse();
        assertThat(rounds.get(rounds.size() - 1).findRefinementObjective()).isPresent();
        assertThat(elapsed).isBetween(deadline.multipliedBy(3).dividedBy(4), deadline);
    }

    /** The driver assumes 2 ns for a work unit, times the slowdown that its caller has measured. */
    @ParameterizedTest
    @CsvSource({
        "2, 1, 1",
        "8, 1, 1",
        "2, 5, 1",
        "8, 5, 1",
        "15, 5, 1",
        "8, 20, 4",
        "15, 20, 4",
        "15, 50, 10",
        "60, 50, 10"
    })
    void workersThatAreSlowerThanExpectedStillGiveBothResults(int seconds, int nanosPerUnit, int measuredSlowdown)
            throws Exception {
        TestRun run = createRun(2);
        InProcessBackend backend = new InProcessBackend(run.function, 2, InProcessBackend.Faults.NONE);
        backend.setSlowdown(nanosPerUnit);
        Duration deadline = Duration.ofSeconds(seconds);

        RunOutcome outcome = backend.createDriver(run.store)
                .startRun(
                        run.options,
                        RunLimits.NONE,
                        report -> {},
                        Optional.of(() -> new TimeForecast(
                                deadline.minusNanos(backend.getTicker().read()), Optional.empty(), measuredSlowdown)));

        assertThat(outcome.stopReason()).isEqualTo(StopReason.DEADLINE);
        assertBothPhasesHaveResults(
                run, deadline, Duration.ofNanos(backend.getTicker().read()));
    }

    /** Round 1 takes 15 s instead of the 1.5 s for which it is planned. The regular search ends after 6 s. */
    @Test
    void aRunWithoutAResultUsesItsOvertime() throws Exception {
        TestRun run = createRun(2);
        InProcessBackend backend = new InProcessBackend(run.function, 2, InProcessBackend.Faults.NONE);
        backend.setSlowdown(20);
        Duration overtime = Duration.ofSeconds(24);

        backend.createDriver(run.store).startRun(run.options, RunLimits.NONE, report -> {}, Optional.of(() -> {
            Duration remainingTime =
                    Duration.ofSeconds(6).minusNanos(backend.getTicker().read());
            return remainingTime.isNegative()
                    ? new TimeForecast(Duration.ZERO, Optional.of(overtime.plus(remainingTime)), 1)
                    : new TimeForecast(remainingTime, Optional.of(overtime), 1);
        }));

        assertBothPhasesHaveResults(
                run,
                Duration.ofSeconds(30),
                Duration.ofNanos(backend.getTicker().read()));
    }

    /** The merge stands for the ordering of moves, which reads the interrupt through its work budget. */
    @Test
    @Timeout(120)
    void aCancellationEndsAMergeAndDiscardsItsRound() throws Exception {
        CountDownLatch mergeStart = new CountDownLatch(1);
        TestRun run = createRun(2, new BusyRefinement(() -> {
            mergeStart.countDown();
            while (!new WorkBudget(1).isExhausted()) {
                Thread.onSpinWait();
            }
        }));
        RunDriver driver = new InProcessBackend(run.function, 2, InProcessBackend.Faults.NONE).createDriver(run.store);
        FutureTask<RunOutcome> outcome =
                new FutureTask<>(() -> driver.startRun(run.options, RunLimits.NONE.withMaxRound(0), report -> {}));
        Thread thread = new Thread(outcome);
        thread.setDaemon(true);
        thread.start();
        mergeStart.await();

        driver.cancelRun();

        assertThat(outcome.get().stopReason()).isEqualTo(StopReason.CANCELLED);
        assertThat(run.readReports()).hasSize(1);
    }

    @Test
    void aWideRunOnFewWorkersNarrowsAfterOneShortRound() throws Exception {
        TestRun run = createRun(400);
        InProcessBackend backend = new InProcessBackend(run.function, 4, InProcessBackend.Faults.NONE);
        Duration deadline = Duration.ofSeconds(120);

        backend.createDriver(run.store).startRun(run.options, RunLimits.NONE.withTimeLimit(deadline), report -> {});

        List<RoundReport> rounds = run.readReports();
        assertThat(rounds.get(1).getWallTime()).isLessThan(deadline.dividedBy(4));
        assertThat(rounds.get(2).shortenedForDeadline()).isFalse();
        assertThat(rounds.get(rounds.size() - 1).refinement().getFinished()).isTrue();
    }

    @Test
    void theTasksOfTheRefinementDoNotCostTheFirstSearchItsPriority() throws Exception {
        TestRun run = createRun(2);
        assertThat(run.runUntilRound(0).lastRound().totalCompleteTaskCount()).isPositive();
        List<Boolean> priorities = new ArrayList<>();

        run.createDriver(2, (backend, job) -> {
                    priorities.add(job.progress().lacksResult());
                    return backend.runJob(job);
                })
                .startRun(
                        run.options,
                        RunLimits.NONE.withMaxRound(run.readReports().size() + 1),
                        report -> {});

        assertThat(priorities).startsWith(true, false);
    }
}
