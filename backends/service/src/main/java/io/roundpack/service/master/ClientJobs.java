package io.roundpack.service.master;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/** Runs the batch jobs that clients submit outside any run. Nothing about them is stored. */
record ClientJobs(BatchBackend backend) {
    private static final Duration EXPECTED_TASK_DURATION = Duration.ofSeconds(10);

    /** Runs a job with the fair share of one run. The job is cancelled if {@code call} is. */
    JobResponse runJob(JobRequest request, Context call) throws IOException, InterruptedException {
        Job job = new Job(
                "job-" + UUID.randomUUID(),
                /* epoch= */ 1,
                request.getCodeVersion(),
                Lists.transform(request.getTaskInputsList(), input -> new Task(input, EXPECTED_TASK_DURATION)),
                Lists.transform(request.getSharedInputsList(), Blob::of),
                ByteString.EMPTY,
                Duration.ofMillis(request.getTimeLimitMillis()));
        call.addListener(cancelled -> backend.cancelJobs(job.owner()), Runnable::run);
        JobResult result = backend.runJob(job);
        JobResponse.Builder response = JobResponse.newBuilder();
        if (result.status() == JobResult.Status.COMPLETE) {
            result.results().forEach(taskResult -> response.addTaskResults(taskResult.orElseThrow()));
        } else {
            response.setError(result.attempts().stream()
                    .map(Attempt::error)
                    .filter(error -> !error.isEmpty())
                    .reduce(result.status().name(), (unused, error) -> result.status() + ": " + error));
        }
        return response.build();
    }
}
