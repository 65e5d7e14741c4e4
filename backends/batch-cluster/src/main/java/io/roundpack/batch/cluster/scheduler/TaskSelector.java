package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.cluster.protocol.AttemptReport;
import io.roundpack.batch.cluster.scheduler.ClusterStatus.WorkerHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Predicts run times, and decides which task of one job a worker runs next. See journal/stragglers.md. */
final class TaskSelector {
    /**
     * Replaces the usual speedup for the last few tasks of a job. Slots are idle then, and a duplicate that is predicted to
     * lose still covers a worker that dies or is slower than estimated.
     */
    private static final double MIN_BACKUP_SPEEDUP = 0.25;

    /**
     * Replaces both while no slot is idle. A duplicate then delays another task, and a worker's speed varies by up to this
     * factor with the kinds of task that it has run.
     */
    private static final double MIN_SATURATED_SPEEDUP = 3;

    private static final double MIN_SPECULATION_GAIN_NANOS = 1e8;

    /** Bounds the cost of backups, and of wrong predictions while other tasks wait for slots. */
    private static final double MAX_SPECULATIVE_FRACTION = 0.1;
    /** Fixed costs dominate a shorter attempt, so it says little about the worker's speed. */
    private static final long MIN_SAMPLE_NANOS = 20_000_000;

    private static final double DELAY_SAMPLE_WEIGHT = 0.02;

    private final SchedulerContext context;
    private final WorkerGroup group;
    private final TaskQueue queue;
    private final JobAttempts attempts;
    private final CrashBackoff backoff;
    /** The candidates for speculation, latest predicted end first. */
    private final List<TaskState> stragglers = new ArrayList<>();

    private double slotShare = 1;
    /** Whether no slot was idle when {@link #stragglers} was computed. */
    private boolean saturated;

    private double totalRunNanos;
    private double totalPredictedNanos;
    /** The recent mean of the time that a complete attempt spent in queues, on the network and waiting for inputs. */
    private double meanDelayNanos;

    TaskSelector(
            SchedulerContext context, WorkerGroup group, TaskQueue queue, JobAttempts attempts, CrashBackoff backoff) {
        this.context = context;
        this.group = group;
        this.queue = queue;
        this.attempts = attempts;
        this.backoff = backoff;
    }

    void setSlotShare(double slotCount) {
        slotShare = Math.max(1, slotCount);
    }

    boolean hasCandidates() {
        return (queue.size() > 0 || !stragglers.isEmpty()) && backoff.allowsAttempt(attempts.active.size());
    }

    /** Returns the task that the caller must start on {@code worker}, if any. */
    Optional<TaskState> selectTask(WorkerState worker) {
        return takeStraggler(worker).or(() -> findQueuedTask(worker));
    }

    private Optional<TaskState> findQueuedTask(WorkerState worker) {
        Predicate<TaskState> isEligible = task -> isEligible(task, worker);
        if (worker.isSlow() && context.options.isEnabled(Feature.SPEED_AWARE_DISPATCH)) {
            return queue.findShortTask((long) (predictQueueDrainNanos() / worker.getSlowdown()), isEligible);
        }
        return queue.findFirstTask(isEligible);
    }

    /** Keeps retries off failing workers and duplicates off the original's worker, unless there is no other choice. */
    private boolean isEligible(TaskState task, WorkerState worker) {
        if (task.hasVoteFrom(worker) || mixesSuspects(task, worker)) {
            return false;
        }
        if (task.failureCount + task.lossCount > 0 && worker.consecutiveFailureCount > 0) {
            return group.countHealthyWorkers(1) == 0;
        }
        // A worker that crashes returns without a history, so the task waits for one that has outlived its losses.
        if (task.lossCount >= AttemptPolicy.MAX_FAILURE_COUNT
                && worker.registrationNanos >= task.lastLossNanos
                && group.hasOnlyBusyWorkersBefore(task.lastLossNanos)) {
            return false;
        }
        return !task.hasAttemptOn(worker) || group.countHealthyWorkers(2) < 2;
    }

    /** A task that has lost a worker shares none with another job that is suspected of crashing them. */
    private boolean mixesSuspects(TaskState task, WorkerState worker) {
        boolean isSuspect = backoff.isSuspect();
        return (isSuspect || task.workerLossCount > 0)
                && worker.attempts.values().stream()
                        .filter(other -> other.job.attempts != attempts)
                        .anyMatch(other ->
                                (isSuspect && other.task.workerLossCount > 0) || other.job.backoff.isSuspect());
    }

    private Optional<TaskState> takeStraggler(WorkerState worker) {
        if (stragglers.isEmpty()
                || (queue.size() > 0 && attempts.getSpeculativeCount() > MAX_SPECULATIVE_FRACTION * slotShare)) {
            return Optional.empty();
        }
        long nowNanos = context.getNowNanos();
        for (Iterator<TaskState> iterator = stragglers.iterator(); iterator.hasNext(); ) {
            TaskState task = iterator.next();
            if (shouldDuplicate(task, worker.getSlowdown(), nowNanos)
                    && !task.hasAttemptOn(worker)
                    && isEligible(task, worker)) {
                iterator.remove();
                return Optional.of(task);
            }
        }
        return Optional.empty();
    }

    void findStragglers() {
        stragglers.clear();
        if (!context.options.isEnabled(Feature.SPECULATION)) {
            return;
        }
        long nowNanos = context.getNowNanos();
        saturated = !group.hasIdleWorker();
        for (AttemptState attempt : attempts.active) {
            TaskState task = attempt.task;
            if (task.activeAttempts.get(0) == attempt && shouldDuplicate(task, group.getMedianSlowdown(), nowNanos)) {
                stragglers.add(task);
            }
        }
        stragglers.sort(Comparator.comparingDouble(task -> -predictRemainingNanos(task, nowNanos)));
    }

    private boolean shouldDuplicate(TaskState task, double slowdown, long nowNanos) {
        if (task.activeAttempts.isEmpty() || task.activeAttempts.size() >= AttemptPolicy.MAX_ACTIVE_ATTEMPTS_PER_TASK) {
            return false;
        }
        if (!needsBackup(task) && task.activeAttempts.stream().anyMatch(attempt -> isUnjudged(attempt, nowNanos))) {
            return false;
        }
        double duplicateNanos = selectMinSpeedup(task) * predictRunNanos(task, slowdown) + MIN_SPECULATION_GAIN_NANOS;
        // A running combination is not runnable while one of its inputs is being recomputed.
        return predictRemainingNanos(task, nowNanos) > Math.max(duplicateNanos, predictQueueDrainNanos())
                && task.isRunnable();
    }

    /** Returns whether only a guess of its worker's speed could make {@code attempt} a straggler. */
    private boolean isUnjudged(AttemptState attempt, long nowNanos) {
        return !attempt.worker.hasKnownSpeed()
                && attempt.worker.health != WorkerHealth.UNRESPONSIVE
                && nowNanos - attempt.startNanos <= predictRunNanos(attempt.task, group.getMedianSlowdown());
    }

    private double selectMinSpeedup(TaskState task) {
        if (saturated) {
            return MIN_SATURATED_SPEEDUP;
        }
        return needsBackup(task) ? MIN_BACKUP_SPEEDUP : AttemptPolicy.MIN_SPECULATION_SPEEDUP;
    }

    private boolean needsBackup(TaskState task) {
        int originalAttemptCount = attempts.active.size() - attempts.getSpeculativeCount();
        return queue.size() == 0
                && originalAttemptCount <= MAX_SPECULATIVE_FRACTION * attempts.getPeakActiveCount()
                && task.activeAttempts.stream()
                                .filter(attempt -> attempt.worker.hasSpeedSample() && !attempt.worker.isSlow())
                                .count()
                        < 2;
    }

    private double predictRemainingNanos(TaskState task, long nowNanos) {
        double minNanos = Double.POSITIVE_INFINITY;
        for (AttemptState attempt : task.activeAttempts) {
            if (attempt.worker.health != WorkerHealth.UNRESPONSIVE) {
                double remainingNanos = AttemptPolicy.predictRemainingNanos(
                        predictRunNanos(task, attempt.predictedSlowdown), (double) (nowNanos - attempt.startNanos));
                minNanos = Math.min(minNanos, remainingNanos);
            }
        }
        return minNanos;
    }

    /** Scales by the job's own overrun, and adds its delay, so that attempts that are all late are not stragglers. */
    private double predictRunNanos(TaskState task, double slowdown) {
        double overrunFactor = totalRunNanos > totalPredictedNanos ? totalRunNanos / totalPredictedNanos : 1;
        return (double) task.expectedNanos * slowdown * overrunFactor + meanDelayNanos;
    }

    private double predictQueueDrainNanos() {
        return queue.getTotalExpectedNanos() * group.getMedianSlowdown() / slotShare;
    }

    /** Learns the speed of the attempt's worker. An unfinished attempt counts only if it was overdue. */
    void recordRunTime(AttemptState attempt, AttemptReport report) {
        long runNanos = report.getRunNanos();
        if (report.hasOutput()) {
            meanDelayNanos += DELAY_SAMPLE_WEIGHT
                    * ((double) (context.getNowNanos() - attempt.startNanos - runNanos) - meanDelayNanos);
        }
        long referenceNanos = report.hasOutput() ? report.getOutput().getReferenceNanos() : attempt.task.expectedNanos;
        if (attempt.task.isCombination() || referenceNanos < MIN_SAMPLE_NANOS) {
            return;
        }
        double predictedNanos = (double) referenceNanos * attempt.predictedSlowdown;
        if (report.hasOutput()) {
            totalRunNanos += (double) runNanos;
            totalPredictedNanos += predictedNanos;
            attempt.worker.addSpeedSample(runNanos, referenceNanos);
        } else if (runNanos > predictedNanos) {
            attempt.worker.addSpeedSample(
                    runNanos + (long) (AttemptPolicy.OVERDUE_FACTOR * ((double) runNanos - predictedNanos)),
                    referenceNanos);
        }
    }
}
