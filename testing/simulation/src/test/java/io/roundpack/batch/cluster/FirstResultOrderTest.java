package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations here are virtual. A task takes up to 2.2 times its nominal duration. */
class FirstResultOrderTest {
    private static final EchoFunction SHORT_TASKS = EchoFunction.DEFAULT;
    private static final EchoFunction LONG_TASKS =
            new EchoFunction("echo-1", Duration.ofSeconds(15), 0, input -> false);
    private static final Duration ONE_HOUR = Duration.ofHours(1);

    @Test
    void cheapFirstResultsPassOverdueLargeOnesWithSlightlyEarlierDeadlines() {
        SimulatedCluster cluster = createCluster(SHORT_TASKS, 4);
        for (int index = 0; index < 100; index++) {
            cluster.submitJob(createFirstJob(SHORT_TASKS, "large-" + index, 8, Duration.ofSeconds(130)), result -> {});
        }
        cluster.advanceTime(Duration.ofSeconds(45));
        List<JobResult> results = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            cluster.submitJob(createFirstJob(SHORT_TASKS, "small-" + index, 1, Duration.ofSeconds(90)), results::add);
        }

        // They have three of the four slots.
        cluster.advanceTime(Duration.ofSeconds(18));

        assertThat(results).hasSize(20).allMatch(result -> result.status() == Status.COMPLETE);
    }

    @Test
    void improvementsGiveAllSlotsToALargerFirstResultWithALaterDeadline() {
        SimulatedCluster cluster = createCluster(LONG_TASKS, 4);
        for (int index = 0; index < 20; index++) {
            cluster.submitJob(LONG_TASKS.createJob("improvement-" + index, 1, 1, Duration.ofMinutes(5)), result -> {});
        }
        cluster.advanceTime(Duration.ofSeconds(1));

        cluster.submitJob(createFirstJob(LONG_TASKS, "first", 12, ONE_HOUR), result -> {});

        for (int seconds = 0; seconds < 30; seconds++) {
            cluster.advanceTime(Duration.ofSeconds(1));
            assertThat(cluster.getStatus().jobs().get(20).attemptCount()).isEqualTo(4);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 8})
    void aLargeFirstResultSharesAnyNumberOfSlotsWithAnEndlessOverloadOfCheapOnes(int slotCount) {
        SimulatedCluster cluster = createCluster(SHORT_TASKS, slotCount);
        Duration timeLimit = Duration.ofMinutes(2);
        List<JobResult> cheapResults = new ArrayList<>();
        for (int index = 0; index < 120 * slotCount; index++) {
            Job job = createFirstJob(SHORT_TASKS, "cheap-" + index, 1, timeLimit);
            cluster.scheduleAction(
                    Duration.ofMillis(1000L * index / slotCount), () -> cluster.submitJob(job, cheapResults::add));
        }

        JobResult result = cluster.runJob(createFirstJob(SHORT_TASKS, "large", 8 * slotCount, timeLimit));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(cheapResults).hasSizeGreaterThan(16 * slotCount);
    }

    @Test
    void urgentOwnersPreemptEachTaskOfAFirstResultAtMostOnce() {
        SimulatedCluster cluster = createCluster(LONG_TASKS, 6);
        for (int wave = 0; wave < 60; wave++) {
            for (int index = 0; index < 6; index++) {
                Job job = createFirstJob(LONG_TASKS, "urgent-" + wave + "-" + index, 1, Duration.ofSeconds(2));
                cluster.scheduleAction(Duration.ofSeconds(1 + 5 * wave), () -> cluster.submitJob(job, result -> {}));
            }
        }

        JobResult result = cluster.runJob(createFirstJob(LONG_TASKS, "large", 3, ONE_HOUR));

        assertThat(result.elapsed()).isLessThan(Duration.ofSeconds(40));
        assertThat(result.attempts())
                .filteredOn(attempt -> attempt.outcome() == Attempt.Outcome.PREEMPTED && !attempt.speculative())
                .extracting(Attempt::taskIndex)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** With {@code otherTeamCount} 0, the first results belong to the team of the improvement. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 0", "8, 0", "1, 1", "2, 2", "8, 1"})
    void aStreamOfFirstResultsDiscardsBoundedWorkOfEachTask(int slotCount, int otherTeamCount) {
        SimulatedCluster cluster = createCluster(LONG_TASKS, slotCount);
        cluster.getWorkers().forEach(worker -> worker.setSlowdown(1));
        for (int wave = 0; wave < 120; wave++) {
            for (int index = 0; index < Math.max(1, otherTeamCount); index++) {
                Job first = createFirstJob(LONG_TASKS, "first-" + wave + "-" + index, slotCount, Duration.ofSeconds(1));
                Job job = otherTeamCount == 0 ? first : first.withTeam("team-" + index);
                cluster.scheduleAction(Duration.ofSeconds(1 + 5 * wave), () -> cluster.submitJob(job, result -> {}));
            }
        }

        JobResult result = cluster.runJob(LONG_TASKS.createJob("large", 1, 2 * slotCount, ONE_HOUR));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(result.elapsed()).isLessThan(Duration.ofMinutes(3));
        // An attempt runs for about 4 s between two waves, and a task may lose 30 s.
        Map<Integer, Long> preemptionCountByTask = result.attempts().stream()
                .filter(attempt -> attempt.outcome() == Attempt.Outcome.PREEMPTED && !attempt.speculative())
                .collect(Collectors.groupingBy(Attempt::taskIndex, Collectors.counting()));
        assertThat(preemptionCountByTask.values()).isNotEmpty().allMatch(count -> count <= 10);
    }

    @ParameterizedTest
    @CsvSource({"3, 4", "5, 8", "5, 12", "7, 16", "4, 10", "3, 2", "6, 4"})
    void aNewTeamGetsItsShareWhileTheOthersHoldTheirsRoundedUp(int teamCount, int slotCount) {
        SimulatedCluster cluster = createCluster(LONG_TASKS, slotCount);
        for (int index = 1; index < teamCount; index++) {
            cluster.submitJob(
                    LONG_TASKS.createJob("long-" + index, 1, 20, ONE_HOUR).withTeam("t" + index), result -> {});
        }
        cluster.advanceTime(Duration.ofSeconds(2));

        cluster.submitJob(createFirstJob(LONG_TASKS, "new", 20, ONE_HOUR).withTeam("new"), result -> {});
        cluster.advanceTime(Duration.ofSeconds(1));

        List<ClusterStatus.JobStatus> jobs = cluster.getStatus().jobs();
        assertThat(jobs.get(teamCount - 1).attemptCount()).isGreaterThanOrEqualTo(Math.max(1, slotCount / teamCount));
        assertThat(jobs).allMatch(job -> job.attemptCount() >= slotCount / teamCount);
        // No team takes its slot back.
        cluster.advanceTime(Duration.ofSeconds(5));
        assertThat(cluster.getStatus().jobs()).isEqualTo(jobs);
    }

    /** Each other team has one job at a time, so it has none for a moment between two of them. */
    @ParameterizedTest
    @CsvSource({"1, 2", "2, 3", "4, 9"})
    void aTeamWithOnlyImprovementsTakesTurnsWithMoreTeamsThanSlots(int slotCount, int otherTeamCount) {
        SimulatedCluster cluster = createCluster(SHORT_TASKS, slotCount);
        for (int index = 0; index < otherTeamCount; index++) {
            submitConsecutiveFirstJobs(cluster, "team-" + index, 0);
        }
        cluster.advanceTime(Duration.ofSeconds(10));

        JobResult result = cluster.runJob(SHORT_TASKS.createJob("improvement", 1, 5, Duration.ofMinutes(3)));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
    }

    private static void submitConsecutiveFirstJobs(SimulatedCluster cluster, String team, int jobIndex) {
        cluster.submitJob(
                createFirstJob(SHORT_TASKS, team + "-" + jobIndex, 1, ONE_HOUR).withTeam(team),
                result -> cluster.scheduleAction(
                        Duration.ofMillis(10), () -> submitConsecutiveFirstJobs(cluster, team, jobIndex + 1)));
    }

    private static Job createFirstJob(EchoFunction function, String owner, int taskCount, Duration timeLimit) {
        return function.createJob(owner, 1, taskCount, timeLimit).withProgress(OwnerProgress.WITHOUT_RESULT);
    }

    private static SimulatedCluster createCluster(EchoFunction function, int slotCount) {
        return new SimulatedCluster(
                function, SchedulerOptions.DEFAULT, HardwareModel.ofSize(slotCount, 1), FaultModel.NONE, 1);
    }
}
