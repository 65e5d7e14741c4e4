package io.roundpack.engine;

import io.roundpack.batch.Attempt;
import io.roundpack.batch.JobResult;
import io.roundpack.records.ledger.RoundTimings;

/** Summarizes the attempts of a job. */
final class JobTimings {
    private JobTimings() {}

    /**
     * Sets the attempt counts and the job's phases in {@code timings}, and adds to its total worker time.
     *
     * @param jobNanos the duration of the job as the driver saw it
     */
    static void recordJob(JobResult job, long jobNanos, int workerCount, RoundTimings.Builder timings) {
        long launchNanos = jobNanos;
        long inputNanos = 0;
        long taskNanos = 0;
        long busyNanos = 0;
        int failedCount = 0;
        int speculativeCount = 0;
        for (Attempt attempt : job.attempts()) {
            launchNanos = Math.min(launchNanos, attempt.start().toNanos());
            busyNanos += attempt.inputTime().plus(attempt.runTime()).toNanos();
            speculativeCount += attempt.speculative() ? 1 : 0;
            if (attempt.outcome() == Attempt.Outcome.SUCCEEDED) {
                inputNanos += attempt.inputTime().toNanos();
                taskNanos += attempt.runTime().toNanos();
            } else if (attempt.outcome() == Attempt.Outcome.FAILED || attempt.outcome() == Attempt.Outcome.LOST) {
                failedCount++;
            }
        }
        int busyWorkerCount = Math.min(workerCount, job.results().size());
        long meanInputNanos = Math.min(inputNanos / busyWorkerCount, jobNanos - launchNanos);
        long meanSearchNanos = Math.min(taskNanos / busyWorkerCount, jobNanos - launchNanos - meanInputNanos);
        timings.setAttemptCount(job.attempts().size())
                .setFailedAttemptCount(failedCount)
                .setSpeculativeAttemptCount(speculativeCount)
                .setTotalWorkerNanos(timings.getTotalWorkerNanos() + busyNanos)
                .setTaskNanos(taskNanos)
                .setWorkerCount(workerCount)
                .setLaunchNanos(launchNanos)
                .setInputNanos(meanInputNanos)
                .setSearchNanos(meanSearchNanos)
                .setWaitNanos(jobNanos - launchNanos - meanInputNanos - meanSearchNanos);
    }
}
