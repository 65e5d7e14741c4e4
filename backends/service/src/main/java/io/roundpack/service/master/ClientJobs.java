package io.roundpack.service.master;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.service.proto.JobRequest;
import io.roundpack.service.proto.JobResponse;
import io.roundpack.store.Blob;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Runs the batch jobs that clients submit outside any run. Nothing about them is stored, and no later check covers their results, so two machines must confirm each. */
public record ClientJobs(BatchMaster batchMaster) {
    private static final Duration EXPECTED_TASK_DURATION = Duration.ofSeconds(10);

    /** Starts a job with the fair share of one run. The job is cancelled if {@code call} is. */
    CompletableFuture<JobResponse> startJob(JobRequest request, String team, Context call) throws IOException {
        CompletableFuture<JobResult> result =
                batchMaster.submitJob(createJob(request).withTeam(team));
        call.addListener(cancelled -> result.cancel(false), Runnable::run);
        return result.thenApply(ClientJobs::describeResult);
    }

    public static Job createJob(JobRequest request) {
        return new Job(
                        "job-" + UUID.randomUUID(),
                        /* epoch= */ 1,
                        request.getCodeVersion(),
                        Lists.transform(request.getTaskInputsList(), input -> new Task(input, EXPECTED_TASK_DURATION)),
                        Lists.transform(request.getSharedInputsList(), Blob::of),
                        ByteString.EMPTY,
                        Duration.ofMillis(request.getTimeLimitMillis()))
                .withConfirmation(true);
    }

    public static JobResponse describeResult(JobResult result) {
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
