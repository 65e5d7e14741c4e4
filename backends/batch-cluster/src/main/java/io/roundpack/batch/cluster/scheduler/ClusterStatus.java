package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import java.util.List;
import java.util.Map;

/**
 * A snapshot of one scheduler.
 *
 * @param attemptCounts the attempts of the jobs that have ended since the scheduler started
 * @param jobCounts the jobs that have ended since the scheduler started
 */
public record ClusterStatus(
        List<WorkerStatus> workers,
        List<JobStatus> jobs,
        Map<Attempt.Outcome, Long> attemptCounts,
        Map<JobResult.Status, Long> jobCounts) {

    public enum WorkerHealth {
        AVAILABLE,
        /** Missed several heartbeats. It gets no tasks, and its running ones are duplicated. */
        UNRESPONSIVE,
        /** Failed several attempts in a row while most workers did not. It gets no tasks for a while. */
        EXCLUDED
    }

    /** One worker process. */
    public record WorkerStatus(String name, String codeVersion, WorkerHealth health, int slotCount, int attemptCount) {}

    public record JobStatus(int pendingTaskCount, int attemptCount) {}

    public int countSlots(WorkerHealth health) {
        return workers.stream()
                .filter(worker -> worker.health() == health)
                .mapToInt(WorkerStatus::slotCount)
                .sum();
    }
}
