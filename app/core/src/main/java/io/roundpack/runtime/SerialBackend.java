package io.roundpack.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskFunction;
import io.roundpack.batch.TaskOutput;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Runs each task once on the calling thread, without a time limit. That suffices only for a {@link WarmUp}. */
record SerialBackend(TaskFunction function) implements BatchBackend {
    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        Map<BlobId, Blob> blobs = Maps.uniqueIndex(job.sharedInputs(), Blob::id);
        List<Optional<ByteString>> results = new ArrayList<>();
        Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
        for (Task task : job.tasks()) {
            TaskOutput output = function.runTask(
                    task.input(), id -> requireNonNull(blobs.get(id)).content());
            summaries.put(CombineTree.Node.ofTask(results.size()), output.summary());
            results.add(Optional.of(output.result()));
        }
        return new JobResult(JobResult.Status.COMPLETE, results, summaries, List.of(), Duration.ZERO);
    }

    @Override
    public void cancelJobs(String owner) {}

    @Override
    public int getWorkerCount() {
        return 1;
    }
}
