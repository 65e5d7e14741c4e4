package io.roundpack.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeadlineTest {
    private static final Duration DEADLINE = Duration.ofMinutes(10);
    private static final RunLimits LIMITS = RunLimits.NONE.withTimeLimit(DEADLINE);

    @Test
    void ifEveryWorkerHangsRoundZeroIsReturnedInTimeAndMarkedAsUnsearched() throws Exception {
        TestRun run = TestRun.createEndless(4, PlanningOptions.DEFAULT);

        RunOutcome outcome = run.runRounds(new InProcessBackend.Faults(1, 0, 0, 1), LIMITS);

        assertThat(outcome.stopReason()).isEqualTo(StopReason.DEADLINE_WITHOUT_SEARCH);
        assertThat(outcome.lastRound().totalWallTime()).isLessThan(DEADLINE);
        assertThat(outcome.lastRound().cutShort()).isTrue();
        assertThat(run.readDigests())
                .hasSizeGreaterThan(2)
                .containsOnly(outcome.lastRound().stateDigest());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 16})
    void aHealthyRunUsesItsTimeAndIsNeverCutShortWhateverItsWorkerCount(int workerCount) throws Exception {
        TestRun run = TestRun.createEndless(16, PlanningOptions.DEFAULT);

        RunOutcome outcome =
                run.createDriver(workerCount, BatchBackend::runJob).startRun(run.options, LIMITS, report -> {});

        assertThat(outcome.stopReason()).isEqualTo(StopReason.DEADLINE);
        assertThat(outcome.lastRound().totalWallTime()).isBetween(DEADLINE.minusSeconds(1), DEADLINE);
        List<RoundReport> reports = run.readReports();
        assertThat(reports).noneMatch(RoundReport::cutShort).noneMatch(RoundReport::isOptimal);
        int fullRoundCount = (int) reports.stream()
                .takeWhile(report -> !report.shortenedForDeadline())
                .count();
        assertThat(reports.get(fullRoundCount - 1).totalWallTime()).isGreaterThan(DEADLINE.dividedBy(4));
        TestRun unlimited = TestRun.createEndless(16, PlanningOptions.DEFAULT);
        unlimited.runUntilRound(fullRoundCount - 1);
        assertThat(run.readDigests().subList(0, fullRoundCount)).isEqualTo(unlimited.readDigests());
    }

    @Test
    void aRoundAfterOneInWhichMostTasksHungHasASmallerBudgetUntilTheyRecover() throws Exception {
        TestRun run = TestRun.createEndless(4, PlanningOptions.DEFAULT);
        long fullWork = run.runUntilRound(12).lastRound().workUnits();

        run.runRounds(new InProcessBackend.Faults(1, 0, 0, 1), RunLimits.NONE.withMaxRound(13));

        assertThat(run.runUntilRound(14).lastRound().workUnits()).isLessThan(fullWork / 2);
        assertThat(run.runUntilRound(24).lastRound().workUnits()).isGreaterThan(fullWork / 2);
    }

    @Test
    void tasksThatAlwaysFailStopTheRunWithTheirErrorAndTheirSubtreesOpen() throws Exception {
        TestRun run = TestRun.createEndless(4, PlanningOptions.DEFAULT);
        RoundReport healthy = run.runUntilRound(3).lastRound();

        RunOutcome outcome = run.runRounds(new InProcessBackend.Faults(1, 0, 1, 0), LIMITS);

        assertThat(outcome.stopReason()).isEqualTo(StopReason.TASKS_FAILED);
        assertThat(outcome.lastTaskError()).contains("Injected");
        assertThat(outcome.lastRound().stateDigest()).isEqualTo(healthy.stateDigest());
    }

    @Test
    void tasksThatAlwaysCrashTheirWorkersStopTheRun() throws Exception {
        TestRun run = TestRun.createEndless(4, PlanningOptions.DEFAULT);
        Duration time = Duration.ofSeconds(1);
        Attempt lost =
                new Attempt(0, "worker", Duration.ZERO, time, Duration.ZERO, time, false, Attempt.Outcome.LOST, "");
        RunDriver driver = run.createDriver(
                4,
                (backend, job) -> new JobResult(
                        JobResult.Status.INCOMPLETE,
                        Collections.nCopies(job.tasks().size(), Optional.empty()),
                        Map.of(),
                        List.of(lost),
                        time));

        RunOutcome outcome = driver.startRun(run.options, RunLimits.NONE.withMaxRound(100), report -> {});

        assertThat(outcome.stopReason()).isEqualTo(StopReason.TASKS_FAILED);
        assertThat(outcome.lastTaskError()).contains("lost their workers", "heap");
    }
}
