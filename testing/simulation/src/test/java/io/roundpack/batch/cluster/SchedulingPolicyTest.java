package io.roundpack.batch.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Attempt.Outcome;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.JobResult.Status;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.cluster.scheduler.ClusterStatus;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerHealth;
import io.roundpack.batch.cluster.scheduler.Feature;
import io.roundpack.batch.cluster.scheduler.SchedulerOptions;
import io.roundpack.batch.cluster.simulation.FaultModel;
import io.roundpack.batch.cluster.simulation.HardwareModel;
import io.roundpack.batch.cluster.simulation.SimulatedCluster;
import io.roundpack.batch.cluster.simulation.SimulatedWorker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;

/** All durations here are virtual. A task takes between 1 and 2.2 s on a normal worker. */
class SchedulingPolicyTest {
    private static final EchoFunction ECHO = EchoFunction.DEFAULT;
    private static final SchedulerOptions DEFAULT = SchedulerOptions.DEFAULT;
    private static final Duration ONE_HOUR = Duration.ofHours(1);

    @Test
    void speculationBoundsTheDelayFromASlowWorker() {
        assertThat(runWithSlowWorker(DEFAULT).elapsed()).isLessThan(Duration.ofSeconds(7));
        assertThat(runWithSlowWorker(DEFAULT.withFeature(Feature.SPECULATION, false))
                        .elapsed())
                .isGreaterThan(Duration.ofSeconds(50));
    }

    @Test
    void aSaturatedClusterDuplicatesOnlyTheTasksOfAVerySlowWorker() {
        assertThat(countDuplicatesOfSmallJobs(3)).isZero();
        assertThat(countDuplicatesOfSmallJobs(50)).isPositive();
    }

    @Test
    void slowFirstSamplesOfAWorkerCauseNoDuplicateBeforeItsAttemptIsOverdue() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 3);
        cluster.getWorkers().forEach(worker -> worker.setSlowdown(1));
        SimulatedWorker coldWorker = cluster.getWorkers().get(0);
        coldWorker.setSlowdown(1.9);
        assertThat(cluster.runJob(ECHO.createJob(3)).status()).isEqualTo(Status.COMPLETE);
        coldWorker.setSlowdown(200);
        Duration taskDuration = Duration.ofSeconds(20);
        Job job = new EchoFunction(ECHO.codeVersion(), taskDuration, 0, input -> false)
                .createJob("second", 1, 3, ONE_HOUR);

        // The other two tasks end after 1 s, and leave their workers idle.
        List<Attempt> attempts = cluster.runJob(job).attempts();

        assertThat(attempts)
                .filteredOn(Attempt::speculative)
                .singleElement()
                .extracting(Attempt::start, InstanceOfAssertFactories.DURATION)
                .isGreaterThanOrEqualTo(taskDuration);
    }

    /** Counts them in the first half of 100 jobs, while the others wait for slots. */
    private static long countDuplicatesOfSmallJobs(double slowdown) {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 10);
        cluster.getWorkers().forEach(worker -> worker.setSlowdown(1.5));
        cluster.getWorkers().get(0).setSlowdown(slowdown);
        List<JobResult> results = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            cluster.submitJob(ECHO.createJob("owner-" + index, 1, 2, ONE_HOUR), results::add);
        }
        while (results.size() < 50) {
            cluster.advanceTime(Duration.ofSeconds(1));
        }
        return results.stream()
                .flatMap(result -> result.attempts().stream())
                .filter(Attempt::speculative)
                .count();
    }

    @Test
    void theTasksOfASilentWorkerRunAgainWithinFiveSeconds() {
        EchoFunction function = new EchoFunction("echo-1", Duration.ofMinutes(1), 0, input -> false);
        SimulatedCluster cluster = createCluster(function, DEFAULT, 2);
        cluster.getWorkers().get(0).pauseProcess(ONE_HOUR);

        List<Attempt> attempts = cluster.runJob(function.createJob(1)).attempts();

        assertThat(attempts).extracting(Attempt::outcome).containsExactly(Outcome.LOST, Outcome.SUCCEEDED);
        assertThat(attempts.get(1).start()).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aJobEndsAtItsTimeLimitWhenEveryWorkerHangs() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 4);
        cluster.getWorkers().forEach(worker -> worker.pauseProcess(ONE_HOUR));

        JobResult result = cluster.runJob(ECHO.createJob("owner", 1, 8, Duration.ofSeconds(20)));

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.results()).allMatch(Optional::isEmpty);
        assertThat(result.elapsed()).isBetween(Duration.ofSeconds(20), Duration.ofMillis(20_020));
    }

    @Test
    void aTaskThatAlwaysFailsLeavesTheOthersComplete() {
        SimulatedCluster cluster = createCluster(ECHO.withFailures("3"::equals), DEFAULT, 2);

        JobResult result = cluster.runJob(ECHO.createJob(8));

        assertThat(result.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(result.results().get(3)).isEmpty();
        assertThat(result.results()).filteredOn(Optional::isPresent).hasSize(7);
        assertThat(filterAttempts(result, Outcome.FAILED))
                .hasSize(4)
                .allMatch(attempt -> attempt.error().contains("planted"));
    }

    @Test
    void workersThatAlwaysFailAreExcludedAndFailNoTask() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 20);
        cluster.getWorkers().subList(0, 6).forEach(worker -> worker.startProcess(ECHO.withFailures(input -> true)));

        JobResult result = cluster.runJob(ECHO.createJob(100));

        assertThat(result.status()).isEqualTo(Status.COMPLETE);
        assertThat(filterAttempts(result, Outcome.FAILED)).hasSize(6 * 3);
        assertThat(cluster.getStatus().countSlots(WorkerHealth.EXCLUDED)).isEqualTo(6);
    }

    @Test
    void aWorkerThatCrashesAgainAndAgainFailsNoTask() {
        EchoFunction function = new EchoFunction("echo-1", Duration.ofMinutes(1), 0, input -> false);
        SimulatedCluster cluster = createCluster(function, DEFAULT, 2);
        for (int seconds = 2; seconds < 600; seconds += 2) {
            cluster.scheduleAction(
                    Duration.ofSeconds(seconds),
                    () -> cluster.getWorkers().get(1).startProcess(function));
        }

        assertThat(cluster.runJob(function.createJob(4)).status()).isEqualTo(Status.COMPLETE);
    }

    @Test
    void duplicateAttemptsCompleteEveryTaskOnTwoWorkers() {
        JobResult result = createCluster(ECHO, DEFAULT.withFeature(Feature.DUPLICATE_ATTEMPTS, true), 3)
                .runJob(ECHO.createJob(20));

        assertThat(filterAttempts(result, Outcome.DUPLICATE)).hasSize(20);
        assertThat(result.attempts())
                .extracting(Attempt::taskIndex, Attempt::worker)
                .doesNotHaveDuplicates();
    }

    @Test
    void differingDuplicatesAreAnError() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT.withFeature(Feature.DUPLICATE_ATTEMPTS, true), 2);
        cluster.getWorkers()
                .get(1)
                .startProcess(new EchoFunction(ECHO.codeVersion(), ECHO.taskDuration(), 1, input -> false));

        JobResult result = cluster.runJob(ECHO.createJob(1));

        assertThat(result.status()).isEqualTo(Status.CHECKSUM_MISMATCH);
        assertThat(result.attempts()).anyMatch(attempt -> attempt.error().contains("checksum"));
    }

    @Test
    void noTaskStartsBeforeTheLaunchDelay() {
        JobResult result = createCluster(ECHO, DEFAULT.withLaunchDelay(Duration.ofSeconds(30)), 4)
                .runJob(ECHO.createJob(4));

        assertThat(filterAttempts(result, Outcome.SUCCEEDED))
                .hasSize(4)
                .allMatch(attempt -> attempt.start().toSeconds() == 30);
    }

    @Test
    void aHigherEpochFencesRunningAndLaterJobsOfItsOwnerOnly() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 4);
        List<Status> statuses = new ArrayList<>();
        cluster.submitJob(ECHO.createJob("a", 1, 100, ONE_HOUR), result -> statuses.add(result.status()));

        statuses.add(cluster.runJob(ECHO.createJob("a", 2, 4, ONE_HOUR)).status());
        statuses.add(cluster.runJob(ECHO.createJob("a", 1, 4, ONE_HOUR)).status());
        statuses.add(cluster.runJob(ECHO.createJob("b", 1, 4, ONE_HOUR)).status());

        assertThat(statuses).containsExactly(Status.FENCED, Status.COMPLETE, Status.FENCED, Status.COMPLETE);
    }

    @Test
    void aCancelledJobReturnsTheResultsSoFar() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 1);
        cluster.scheduleAction(Duration.ofSeconds(3), () -> cluster.cancelJobs("owner"));

        JobResult result = cluster.runJob(ECHO.createJob(10));

        assertThat(result.status()).isEqualTo(Status.CANCELLED);
        assertThat(result.results())
                .startsWith(Optional.of(ByteString.copyFromUtf8("0")))
                .endsWith(Optional.empty());
    }

    @Test
    void jobsOfTwoCodeVersionsRunOnlyOnTheirOwnWorkers() {
        EchoFunction upgraded = new EchoFunction("echo-2", ECHO.taskDuration(), 0, input -> false);
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 2);
        cluster.getWorkers().get(1).startProcess(upgraded);
        cluster.advanceTime(Duration.ofSeconds(1));

        assertThat(cluster.runJob(ECHO.createJob(4)).attempts())
                .extracting(Attempt::worker)
                .containsOnly("worker-0");
        assertThat(cluster.runJob(upgraded.createJob(4)).attempts())
                .extracting(Attempt::worker)
                .containsOnly("worker-1");
    }

    @Test
    void ownersGetEqualSharesByPreemptionAlsoAfterWorkersLeave() {
        EchoFunction function = new EchoFunction("echo-1", Duration.ofMinutes(1), 0, input -> false);
        SimulatedCluster cluster = createCluster(function, DEFAULT, 36);
        for (String owner : List.of("a", "b", "c")) {
            cluster.submitJob(function.createJob(owner, 1, 100, ONE_HOUR), result -> {});
        }

        cluster.advanceTime(Duration.ofSeconds(3));
        assertThat(cluster.getStatus().jobs())
                .extracting(ClusterStatus.JobStatus::attemptCount)
                .containsExactly(12, 12, 12);

        cluster.getWorkers().subList(0, 27).forEach(SimulatedWorker::stopProcess);
        cluster.advanceTime(Duration.ofSeconds(3));
        assertThat(cluster.getStatus().jobs())
                .extracting(ClusterStatus.JobStatus::attemptCount)
                .containsExactly(3, 3, 3);
    }

    @Test
    void shortJobsPassLongTasksEvenIfTheyOutnumberTheSlots() {
        EchoFunction function = new EchoFunction("echo-1", Duration.ofSeconds(40), 0, input -> false);
        SimulatedCluster cluster = createCluster(function, DEFAULT, 16);
        cluster.submitJob(function.createJob("long", 1, 16, ONE_HOUR), result -> {});
        cluster.advanceTime(Duration.ofSeconds(5));
        for (int index = 0; index < 40; index++) {
            cluster.submitJob(function.createJob("short-" + index, 1, 1, ONE_HOUR), result -> {});
        }

        cluster.advanceTime(Duration.ofMillis(300));

        assertThat(cluster.getStatus().jobs().get(0).attemptCount()).isOne();
        assertThat(cluster.getStatus().jobs().subList(1, 16)).allMatch(job -> job.attemptCount() == 1);
    }

    @Test
    void smallOwnersAreServedWholeInTheOrderOfTheirSizes() {
        SimulatedCluster cluster = createBusyCluster();
        List<String> owners = new ArrayList<>();
        for (int seconds : List.of(40, 0, 20)) {
            Job job = createJob(
                    "used-" + seconds, 8, new OwnerProgress(Duration.ofSeconds(seconds), Duration.ZERO, false));
            cluster.submitJob(job, result -> owners.add(job.owner()));
        }

        cluster.advanceTime(Duration.ofSeconds(7));
        assertThat(owners).containsExactly("used-0");
        cluster.advanceTime(Duration.ofSeconds(13));
        assertThat(owners).containsExactly("used-0", "used-20", "used-40");
    }

    @Test
    void aLargeFirstResultPrecedesSmallerImprovements() {
        SimulatedCluster cluster = createBusyCluster();
        List<JobResult> improvements = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            cluster.submitJob(createJob("improvement-" + index, 10, OwnerProgress.NONE), improvements::add);
        }

        JobResult result = cluster.runJob(createJob("first", 100, OwnerProgress.WITHOUT_RESULT));

        assertThat(improvements).isEmpty();
        assertThat(result.attempts()).noneMatch(attempt -> attempt.outcome() == Outcome.PREEMPTED);
    }

    @Test
    void aFirstResultIsInTimeBesideAnEndlessOverloadOfSmallerOwners() {
        SimulatedCluster cluster = createBusyCluster();
        for (int index = 0; index < 3000; index++) {
            Job job = createJob("small-" + index, 1, OwnerProgress.WITHOUT_RESULT);
            cluster.scheduleAction(Duration.ofMillis(100L * index), () -> cluster.submitJob(job, result -> {}));
        }

        assertThat(cluster.runJob(createJob("large", 100, OwnerProgress.WITHOUT_RESULT))
                        .status())
                .isEqualTo(Status.COMPLETE);
    }

    private static SimulatedCluster createBusyCluster() {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 4);
        cluster.submitJob(createJob("earlier", 4, OwnerProgress.WITHOUT_RESULT), result -> {});
        return cluster;
    }

    private static Job createJob(String owner, int taskCount, OwnerProgress progress) {
        return ECHO.createJob(owner, 1, taskCount, Duration.ofMinutes(5)).withProgress(progress);
    }

    @Test
    void aStalledOwnerYieldsMostOfItsSlotsButNotAll() {
        assertThat(countAttemptsBesideStalledOwner(DEFAULT)).containsExactly(2, 34);
        assertThat(countAttemptsBesideStalledOwner(DEFAULT.withFeature(Feature.PROGRESS_PRIORITY, false)))
                .containsExactly(18, 18);
    }

    @Test
    void theWaitForOtherOwnersSlotsExtendsATimeLimitUpToItsMaximum() {
        // Alone, the job would take about 5 s. Its owner is large, so beside seven others it takes eight times as long.
        Job job = ECHO.createJob("owner", 1, 40, Duration.ofSeconds(15))
                .withProgress(new OwnerProgress(ONE_HOUR, Duration.ZERO, false));

        assertThat(runBesideOwners(job.withMaxSlotWait(ONE_HOUR), 7).status()).isEqualTo(JobResult.Status.COMPLETE);
        JobResult limited = runBesideOwners(job.withMaxSlotWait(Duration.ofSeconds(5)), 7);
        assertThat(limited.status()).isEqualTo(JobResult.Status.INCOMPLETE);
        assertThat(limited.elapsed()).isBetween(Duration.ofSeconds(18), Duration.ofMillis(20_100));
    }

    @Test
    void theWaitForItsOwnTasksDoesNotExtendATimeLimit() {
        JobResult result = runBesideOwners(
                ECHO.createJob("owner", 1, 1000, Duration.ofSeconds(15)).withMaxSlotWait(ONE_HOUR), 0);

        assertThat(result.status()).isEqualTo(JobResult.Status.INCOMPLETE);
        assertThat(result.elapsed()).isLessThan(Duration.ofMillis(15_100));
    }

    private static JobResult runBesideOwners(Job job, int otherOwnerCount) {
        SimulatedCluster cluster = createCluster(ECHO, DEFAULT, 8);
        for (int index = 0; index < otherOwnerCount; index++) {
            cluster.submitJob(ECHO.createJob("other-" + index, 1, 100, ONE_HOUR), result -> {});
        }
        return cluster.runJob(job);
    }

    private static List<Integer> countAttemptsBesideStalledOwner(SchedulerOptions options) {
        SimulatedCluster cluster = createCluster(ECHO, options, 36);
        cluster.submitJob(
                ECHO.createJob("stalled", 1, 1000, ONE_HOUR).withProgress(new OwnerProgress(ONE_HOUR, ONE_HOUR, false)),
                result -> {});
        cluster.submitJob(ECHO.createJob("new", 1, 100, ONE_HOUR), result -> {});
        cluster.advanceTime(Duration.ofMillis(2500));
        return cluster.getStatus().jobs().stream()
                .map(ClusterStatus.JobStatus::attemptCount)
                .toList();
    }

    private static JobResult runWithSlowWorker(SchedulerOptions options) {
        SimulatedCluster cluster = createCluster(ECHO, options, 10);
        cluster.getWorkers().get(0).setSlowdown(50);
        return cluster.runJob(ECHO.createJob(10));
    }

    private static SimulatedCluster createCluster(EchoFunction function, SchedulerOptions options, int machineCount) {
        return new SimulatedCluster(function, options, HardwareModel.ofSize(machineCount, 1), FaultModel.NONE, 1);
    }

    private static List<Attempt> filterAttempts(JobResult result, Outcome outcome) {
        return result.attempts().stream()
                .filter(attempt -> attempt.outcome() == outcome)
                .toList();
    }
}
