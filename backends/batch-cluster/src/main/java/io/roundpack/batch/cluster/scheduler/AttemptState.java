package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.Attempt.Outcome;
import org.jspecify.annotations.Nullable;

/** An attempt that its worker has not reported yet. */
final class AttemptState {
    final long id;
    final JobState job;
    final TaskState task;
    final WorkerState worker;
    final boolean speculative;
    final long startNanos;
    /** The worker's slowdown as estimated at the dispatch. */
    final double predictedSlowdown;

    /** Set once the scheduler no longer counts on this attempt. A complete output that crosses the stop is used. */
    @Nullable
    Outcome stopOutcome;

    long stopNanos;

    AttemptState(long id, JobState job, TaskState task, WorkerState worker, long startNanos) {
        this.id = id;
        this.job = job;
        this.task = task;
        this.worker = worker;
        this.startNanos = startNanos;
        speculative = !task.activeAttempts.isEmpty() || !task.completingWorkers.isEmpty();
        predictedSlowdown = worker.getSlowdown();
    }
}
