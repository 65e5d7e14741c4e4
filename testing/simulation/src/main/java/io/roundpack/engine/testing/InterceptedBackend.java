package io.roundpack.engine.testing;

import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import java.io.IOException;

/** Lets a test observe, delay or falsify the jobs of another backend. */
public record InterceptedBackend(BatchBackend delegate, Interceptor interceptor) implements BatchBackend {
    /** Runs in place of {@code delegate.runJob(job)}. */
    @FunctionalInterface
    public interface Interceptor {
        JobResult runJob(BatchBackend delegate, Job job) throws IOException, InterruptedException;
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        return interceptor.runJob(delegate, job);
    }

    @Override
    public void cancelJobs(String owner) {
        delegate.cancelJobs(owner);
    }

    @Override
    public int getWorkerCount() {
        return delegate.getWorkerCount();
    }
}
