package io.roundpack.batch;

import java.io.IOException;

/** Runs jobs. Implementations are thread-safe. */
public interface BatchBackend {
    /**
     * Runs {@code job} and returns by its time limit, even if every worker hangs.
     *
     * @throws IOException if the job could not be submitted
     * @throws InterruptedException if the calling thread is interrupted, which cancels the job
     */
    JobResult runJob(Job job) throws IOException, InterruptedException;

    /** Ends the running jobs of {@code owner} with {@link JobResult.Status#CANCELLED} and the results so far. */
    void cancelJobs(String owner);

    /** Returns how many tasks can run at once. */
    int getWorkerCount();
}
