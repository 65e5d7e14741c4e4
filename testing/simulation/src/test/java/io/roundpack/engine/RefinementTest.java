package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.proto.TaskInput;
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
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefinementTest {
    private static final int ROUND_COUNT = 3;
    private static final int SLOT_COUNT = 2;

    /** Appends one byte of each task's seed to the content. */
    private record SeedRecorder(IntSupplier roundCount, boolean hasFollowUps) implements Refinement {
        private static final HeuristicTask TASK = new HeuristicTask("record_seed", ByteString.EMPTY, 20_000_000);

        @Override
        public Reserve estimateReserve(RoundLimits limits) {
            return new Reserve(roundCount.getAsInt(), TASK.budget(), limits.slotCount());
        }

        @Override
        public List<HeuristicTask> planFollowUps(SearchState state, RoundLimits limits) {
            return Collections.nCopies(hasFollowUps ? limits.slotCount() : 0, TASK);
        }

        @Override
        public RoundRequest planRound(SearchState state, RoundLimits limits) {
            int taskCount = limits.round() <= roundCount.getAsInt() ? limits.slotCount() : 0;
            return new RoundRequest(TASK.budget(), Collections.nCopies(taskCount, TASK), 0, 0);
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
        return createRun(nodeCount, () -> ROUND_COUNT);
    }

    private static TestRun createRun(long nodeCount, IntSupplier roundCount) {
        SearchProblem problem = new SyntheticProblem(
                new SyntheticTree.KnownSize(1, nodeCount, 8, 100), 100_000, SyntheticProblem.Strategy.MAIN_TREE);
        return new TestRun(problem, new SeedRecorder(roundCount, false), SLOT_COUNT, PlanningOptions.DEFAULT);
    }

    /** Round 1 of this run has one heuristic. */
    private static TestRun createRunWithFollowUp(int roundCount) {
        return createRunWithFollowUp(roundCount, PlanningOptions.DEFAULT);
    }

    private static TestRun createRunWithFollowUp(int roundCount, PlanningOptions planning) {
        SearchProblem problem = new SyntheticProblem(
                new SyntheticTree.KnownSize(1, 1L << 50, 8, 100), 100_000, SyntheticProblem.Strategy.BOUND_TREE);
        return new TestRun(problem, new SeedRecorder(() -> roundCount, true), SLOT_COUNT, planning);
    }

    @Test
    void eachJobStartsBeforeTheLastCommitIsWritten() throws Exception {
        TestRun sequential = createRun(100);
        sequential.runUntilOptimal();
        TestRun run = createRun(100);
        InProcessBackend backend = new InProcessBackend(run.function, SLOT_COUNT, InProcessBackend.Faults.NONE);
        DriverEnvironment environment = new DriverEnvironment(
                "test", run.store, backend::getWorkerCount, run.function, backend.getTicker(), write -> {});

        try (RoundLoop loop = new RoundLoop(environment, run.options, RunLimits.NONE, report -> {})) {
            for (int round = 0; loop.planStep() instanceof DriverStep.RunJob step; round++) {
                assertThat(run.store.countCommits()).isEqualTo(round);
                loop.finishRound(backend.runJob(step.job()));
            }
        }

        assertThat(run.readDigests()).hasSizeGreaterThan(ROUND_COUNT).isEqualTo(sequential.readDigests());
    }

    @Test
    void followUpThatSettlesTheRefinementNeedsNoFurtherJob() throws Exception {
        TestRun run = createRunWithFollowUp(1);

        RoundReport last = run.runUntilRound(1).lastRound();

        assertThat(last.round()).isEqualTo(1);
        assertThat(last.refinement().getFinished()).isTrue();
        assertThat(last.refinement().getOwnRound()).isFalse();
        assertThat(run.committed.readRefinement(1).size()).isEqualTo(1);
    }

    @Test
    void unfinishedRefinementContinuesFromItsFollowUpOnlyAfterTheSearch() throws Exception {
        TestRun run = createRunWithFollowUp(2);

        RoundReport last = run.runUntilRound(3).lastRound();

        assertThat(run.readReports())
                .extracting(report -> report.refinement().getOwnRound())
                .containsExactly(false, false, false, false, true);
        assertThat(run.committed.readRefinement(last.round()).size()).isEqualTo(1 + SLOT_COUNT);
    }

    /** The first limit shortens the search itself. The second has room for the follow-up, but not amply. */
    @ParameterizedTest
    @ValueSource(ints = {500, 1300})
    void followUpYieldsToAnUnfinishedSearchBeforeTheDeadline(int timeLimitMillis) throws Exception {
        TestRun run = createRunWithFollowUp(1);

        run.runRounds(InProcessBackend.Faults.NONE, RunLimits.NONE.withTimeLimit(Duration.ofMillis(timeLimitMillis)));

        assertThat(run.readReports().get(1).totalCompleteTaskCount()).isEqualTo(1);
        assertThat(run.committed.readRefinement(1).isEmpty()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"60000, 0, true", "1300, 0, false", "1320, 20, true"})
    void followUpNearTheDeadlineIsPlannedOnlyToSaveALongLaunch(int timeLimitMillis, int launchMillis, boolean expected)
            throws Exception {
        TestRun run = createRunWithFollowUp(1, PlanningOptions.forLaunchCost(Duration.ofMillis(launchMillis)));
        DriverEnvironment environment = new DriverEnvironment(
                "test",
                run.store,
                () -> SLOT_COUNT,
                run.function,
                new InProcessBackend(run.function, SLOT_COUNT, InProcessBackend.Faults.NONE).getTicker(),
                write -> {});

        try (RoundLoop loop = new RoundLoop(
                environment,
                run.options,
                RunLimits.NONE.withTimeLimit(Duration.ofMillis(timeLimitMillis)),
                report -> {})) {
            Task firstTask = ((DriverStep.RunJob) loop.planStep()).job().tasks().get(0);

            assertThat(TaskInput.parseFrom(firstTask.input()).hasFollowUp()).isEqualTo(expected);
        }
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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4, 9})
    void roundThatLosesATaskIsRepeated(int faultyRoundCount) throws Exception {
        TestRun run = createRun(1L << 50);

        RunOutcome outcome = runWithLostTasks(run, index -> index < faultyRoundCount);

        assertThat(outcome.lastRound().round()).isEqualTo(faultyRoundCount + ROUND_COUNT);
        assertThat(outcome.lastRound().refinement().getFinished()).isTrue();
    }

    @Test
    void taskThatNeverCompletesStopsTheRunAndLeavesTheRefinementToAResume() throws Exception {
        TestRun run = createRun(1L << 50);

        RunOutcome stopped = runWithLostTasks(run, index -> true);
        RunOutcome resumed = runWithLostTasks(run, index -> false);

        assertThat(stopped.stopReason()).isEqualTo(StopReason.TASKS_FAILED);
        assertThat(stopped.lastTaskError()).isNotEmpty();
        assertThat(run.committed.readRefinement(stopped.lastRound().round()).size())
                .isEqualTo(10);
        assertThat(resumed.lastRound().round()).isEqualTo(10 + ROUND_COUNT);
        assertThat(resumed.lastRound().refinement().getFinished()).isTrue();
    }

    @Test
    void completeRoundRestartsTheCountOfPartialOnes() throws Exception {
        RunOutcome outcome = runWithLostTasks(createRun(1L << 50), index -> index % 6 != 5);

        assertThat(outcome.lastRound().refinement().getFinished()).isTrue();
    }

    /** Runs only the refinement. {@code losesTask} gets the index of each of this driver's jobs. */
    private static RunOutcome runWithLostTasks(TestRun run, IntPredicate losesTask) throws Exception {
        InProcessBackend backend = new InProcessBackend(run.function, SLOT_COUNT, InProcessBackend.Faults.NONE);
        DriverEnvironment environment = new DriverEnvironment(
                "test", run.store, () -> SLOT_COUNT, run.function, backend.getTicker(), Runnable::run);
        try (RoundLoop loop =
                new RoundLoop(environment, run.options, new RunLimits(Duration.ofHours(1), 0), report -> {})) {
            DriverStep step = loop.planStep();
            for (int index = 0; step instanceof DriverStep.RunJob runJob; index++) {
                JobResult result = backend.runJob(runJob.job());
                loop.finishRound(losesTask.test(index) ? removeSecondResult(result) : result);
                step = loop.planStep();
            }
            return ((DriverStep.Stop) step).outcome();
        }
    }

    private static JobResult removeSecondResult(JobResult result) {
        return new JobResult(
                JobResult.Status.INCOMPLETE,
                List.of(result.results().get(0), Optional.empty()),
                Map.of(),
                result.attempts().subList(0, 1),
                result.elapsed());
    }

    @Test
    void unfinishedRefinementEndsIfTheResumingPlannerHasNoTaskForIt() throws Exception {
        AtomicInteger plannedRoundCount = new AtomicInteger(ROUND_COUNT);
        TestRun run = createRun(1000, plannedRoundCount::get);
        RunDriver driver = run.createDriver(InProcessBackend.Faults.NONE);
        RoundReport interrupted = driver.startRun(run.options, RunLimits.NONE, report -> {
                    if (report.refinement().getOwnRound()) {
                        driver.cancelRun();
                    }
                })
                .lastRound();
        assertThat(interrupted.refinement().getFinished()).isFalse();
        plannedRoundCount.set(1);

        RunOutcome outcome = run.runUntilOptimal();

        assertThat(outcome.stopReason()).isEqualTo(StopReason.OPTIMAL);
        assertThat(outcome.lastRound().refinement().getFinished()).isTrue();
        assertThat(outcome.lastRound().refinement().getContent())
                .isEqualTo(interrupted.refinement().getContent());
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

        TestRun run = createRun(1L << 50);

        RunOutcome outcome = run.runRounds(InProcessBackend.Faults.NONE, RunLimits.NONE.withTimeLimit(timeLimit));

        assertThat(run.readReports().stream()
                        .filter(report -> report.refinement().getOwnRound()))
                .first()
                .matches(RoundReport::shortenedForDeadline, "is marked, because a longer run searches in that round");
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
