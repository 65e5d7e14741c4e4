package io.roundpack.execution;

import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.store.RunStore;
import java.io.IOException;

/**
 * Submits jobs as the run's own, after its driver has returned. Each has a new epoch, because a backend that serves one
 * run, as Slurm's does, fences every job below the driver's epoch.
 */
record RunOwnedBackend(BatchBackend backend, String runId, RunStore store) implements BatchBackend {
    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        return backend.runJob(job.withOwner(runId, store.acquireEpoch()));
    }

    @Override
    public void cancelJobs(String owner) {
        backend.cancelJobs(runId);
    }

    @Override
    public int getWorkerCount() {
        return backend.getWorkerCount();
    }
}
