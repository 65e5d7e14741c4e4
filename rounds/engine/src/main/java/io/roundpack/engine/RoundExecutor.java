package io.roundpack.engine;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.OwnerProgress;
import io.roundpack.batch.Task;
import io.roundpack.engine.merge.RoundMerger;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.plan.RoundSchedule;
import io.roundpack.engine.plan.SlotLimit;
import io.roundpack.engine.state.CommitLog;
import io.roundpack.engine.state.MergedRound;
import io.roundpack.engine.state.RoundState;
import io.roundpack.records.ledger.RoundTimings;
import io.roundpack.search.RoundRequest;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a requested round into a job, and the job's result into a commit with its timings. */
final class RoundExecutor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RoundExecutor.class);

    private final DriverEnvironment environment;
    private final int slotCount;
    private final Blob spec;
    private final RoundClock clock;
    private final CommitLog log;
    private final CommitWriter writer;
    private final JobChecker jobChecker;
    private final Cancellation cancellation;

    /** The time to compute round 0, which round 1 adds to the run's total. */
    private long initialRoundNanos;

    private long lastCommitNanos;

    /** What the search, or its refinement, has achieved before a round. Without a result, the job has priority on a cluster. */
    enum PhaseProgress {
        NO_TASK,
        /** A task of the refinement has completed, but no round with its whole budget. */
        PARTIAL_RESULT,
        RESULT
    }

    interface ResultMerger {
        MergedRound mergeResults(RoundSchedule schedule, JobResult result, boolean shortened) throws IOException;
    }

    /** A round whose job has not ended. */
    record RunningRound(
            RoundSchedule schedule, Job job, RoundTimings.Builder timings, boolean shortened, ResultMerger merger) {}

    RoundExecutor(
            DriverEnvironment environment,
            int slotCount,
            Blob spec,
            RoundClock clock,
            CommitLog log,
            CommitWriter writer,
            JobChecker jobChecker,
            Cancellation cancellation) {
        this.environment = environment;
        this.slotCount = slotCount;
        this.spec = spec;
        this.clock = clock;
        this.log = log;
        this.writer = writer;
        this.jobChecker = jobChecker;
        this.cancellation = cancellation;
    }

    /** The manifest has no timings, so that a client can compute the same one while its cluster is unreachable. */
    RoundState commitInitialRound(MergedRound round) throws IOException {
        initialRoundNanos = clock.measureElapsedNanos();
        commitRound(round, RoundTimings.getDefaultInstance());
        return round.state();
    }

    RoundState commitUpgradeRound(RoundState state, PlanningOptions planning) throws IOException {
        LOGGER.info(
                "Run {} changes its code version, which abandons its hints and {} bound trees",
                environment.runId(),
                state.proof().liveTrees().size());
        return commitRoundWithoutTasks(RoundMerger.createUpgradeRound(state, planning));
    }

    RoundState commitRoundWithoutTasks(MergedRound round) throws IOException {
        RoundTimings previous = log.getLastManifest().getTimings();
        long planNanos = clock.measureElapsedNanos();
        commitRound(
                round,
                RoundTimings.newBuilder()
                        .setPlanNanos(planNanos)
                        .setTotalWallNanos(previous.getTotalWallNanos() + planNanos)
                        .setTotalWorkerNanos(previous.getTotalWorkerNanos())
                        .build());
        return round.state();
    }

    /**
     * Schedules as much of {@code request} as the limits allow.
     *
     * @param optionalLength the part of the length of {@code request} that only follow-ups would use
     * @param replacesSearchRound whether a run with more time would search instead. The manifest then marks the round as
     *     shortened, although it may have its whole budget.
     */
    RunningRound startRound(
            RoundState state,
            RoundRequest request,
            long optionalLength,
            boolean replacesSearchRound,
            PhaseProgress progress,
            Function<RoundRequest, RoundSchedule> scheduler,
            ResultMerger merger) {
        long workerNanos = log.getLastManifest().getTimings().getTotalWorkerNanos();
        long affordableBudget = Math.min(
                clock.getAffordableBudget(
                        request.countSlots(),
                        environment.workerCount().getAsInt(),
                        progress == PhaseProgress.NO_TASK ? request.getLength() - optionalLength : 0),
                clock.getWorkerTimeBudget(request.countSlots(), workerNanos));
        boolean shortened = affordableBudget < request.getLength();
        RoundSchedule schedule = scheduler.apply(request.limitLength(affordableBudget));
        Job job = createJob(schedule, new SlotLimit(slotCount, state.feedback()), progress != PhaseProgress.RESULT);
        RoundTimings.Builder timings = RoundTimings.newBuilder()
                .setTotalWorkerNanos(workerNanos)
                .setShortenedForDeadline(shortened || replacesSearchRound)
                .setPlanNanos(clock.measureElapsedNanos());
        return new RunningRound(schedule, job, timings, shortened, merger);
    }

    /** Merges {@code result} once {@code state} is durable, starts the commit, and returns the state after it. A cancellation discards the round. */
    RoundState finishRound(RoundState state, RunningRound running, JobResult result) throws IOException {
        RoundTimings previous = log.getLastManifest().getTimings();
        RoundTimings.Builder timings = running.timings();
        RoundSchedule schedule = running.schedule();
        long jobNanos = clock.measureElapsedNanos();
        writer.awaitWrite();
        timings.setCommitNanos(lastCommitNanos + clock.measureElapsedNanos());
        jobChecker.checkJob(result, state.round() + 1);
        int workerCount = environment.workerCount().getAsInt();
        JobTimings.recordJob(result, jobNanos, Ints.constrainToRange(workerCount, 1, slotCount), timings);

        SlotLimit slotLimit = new SlotLimit(slotCount, state.feedback());
        boolean lacksWorkers = slotLimit.lacksWorkers(
                schedule.request().countSlots(),
                workerCount,
                result.status() != JobResult.Status.COMPLETE || running.shortened());
        MergedRound round = cancellation
                .computeCancellable(
                        () -> running.merger().mergeResults(schedule, result, running.shortened() || lacksWorkers))
                .orElse(null);
        if (round == null) {
            return state;
        }
        round = round.withFeedback(slotLimit.updateFeedback(round.state().feedback(), workerCount, lacksWorkers));
        timings.setWorkUnits(round.getWorkUnits()).setMergeNanos(clock.measureElapsedNanos());
        timings.setTotalWallNanos(previous.getTotalWallNanos()
                + (state.round() == 0 ? initialRoundNanos : 0)
                + timings.getCommitNanos()
                + timings.getPlanNanos()
                + jobNanos
                + timings.getMergeNanos());

        JobTrace.logRound(state.round() + 1, schedule, result, jobNanos, timings.build());

        if (!round.state().hasBetterBounds(state)) {
            timings.setStalledWorkerNanos(
                    previous.getStalledWorkerNanos() + timings.getTotalWorkerNanos() - previous.getTotalWorkerNanos());
        }

        commitRound(round, timings.build());
        int completeTaskCount = round.ledger().getTasksCount();
        boolean timedOut = 2 * completeTaskCount < schedule.tasks().size()
                && result.elapsed().compareTo(running.job().timeLimit()) >= 0;
        clock.recordRound(
                timings.setCommitNanos(Math.max(lastCommitNanos, writer.getLastWriteNanos()))
                        .build(),
                completeTaskCount,
                timedOut);
        return round.state();
    }

    private Job createJob(RoundSchedule schedule, SlotLimit slotLimit, boolean lacksResult) {
        RoundTimings timings = log.getLastManifest().getTimings();
        Duration timeLimit = clock.getJobTimeLimit(
                schedule.request().getLength(),
                schedule.request().countSlots(),
                environment.workerCount().getAsInt(),
                lacksResult);
        return new Job(
                environment.runId(),
                log.getEpoch(),
                environment.function().getCodeVersion(),
                Lists.transform(
                        schedule.tasks(),
                        task -> new Task(task.input(), Duration.ofNanos(task.budget()), task.isStandalone())),
                schedule.sharedInputs(),
                spec.id().bytes(),
                timeLimit,
                clock.getTimeAfter(timeLimit),
                lacksResult
                        ? OwnerProgress.WITHOUT_RESULT
                        : new OwnerProgress(
                                Duration.ofNanos(timings.getTotalWorkerNanos()),
                                Duration.ofNanos(timings.getStalledWorkerNanos()),
                                /* lacksResult= */ false),
                slotLimit.getMinWorkerCount(schedule.request().countSlots()),
                /* needsConfirmation= */ false,
                /* team= */ "");
    }

    private void commitRound(MergedRound round, RoundTimings timings) throws IOException {
        CommitLog.PreparedCommit commit = log.prepareCommit(round, timings);
        writer.startWrite(commit, RoundReport.fromManifest(log.getLastManifest()));
        lastCommitNanos = clock.measureElapsedNanos();
    }
}
