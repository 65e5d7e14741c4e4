package io.roundpack.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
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
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tries the first job on threads of this process, for about as long as the local workers still need to start. That
 * completes an easy instance. Otherwise the workers run the whole job, and since a task is a pure function of its input,
 * the round is the same either way. See journal/cold-start.md.
 */
public final class InProcessFirstJob implements BatchBackend {
    private static final Duration TIMEOUT = Duration.ofMillis(X.has("T") ? 300 : 200);

    private final BatchBackend workers;
    private final TaskFunction function;
    private final AtomicBoolean isFirstJob = new AtomicBoolean(true);

    private record CompleteAttempt(TaskOutput output, Duration runTime) {}

    public InProcessFirstJob(BatchBackend workers, TaskFunction function) {
        this.workers = workers;
        this.function = function;
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        // A job that is short of time gets all of it on the workers.
        if (!isFirstJob.getAndSet(false)
                || job.tasks().size() > getWorkerCount()
                || job.timeLimit().compareTo(TIMEOUT.multipliedBy(2)) < 0) {
            return workers.runJob(job);
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        Optional<JobResult> result = runInProcess(job, stopwatch);
        return result.isPresent()
                ? result.get()
                : workers.runJob(job.withTimeLimit(job.timeLimit().minus(stopwatch.elapsed())));
    }

    /** Returns nothing if a task fails or is late. The workers then retry it, and report a failure. */
    private Optional<JobResult> runInProcess(Job job, Stopwatch stopwatch) throws InterruptedException {
        Map<BlobId, Blob> blobs = Maps.uniqueIndex(job.sharedInputs(), Blob::id);
        List<Callable<CompleteAttempt>> attempts = job.tasks().stream()
                .<Callable<CompleteAttempt>>map(task -> () -> new CompleteAttempt(
                        function.runTask(
                                task.input(), id -> requireNonNull(blobs.get(id)).content()),
                        stopwatch.elapsed()))
                .toList();
        ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
                .setNameFormat("in-process-task-%d")
                .setDaemon(true)
                .build());
        try {
            return Optional.of(collectResults(
                    executor.invokeAll(attempts, TIMEOUT.toNanos(), TimeUnit.NANOSECONDS), stopwatch.elapsed()));
        } catch (ExecutionException | CancellationException e) {
            return Optional.empty();
        } finally {
            executor.shutdownNow();
        }
    }

    private static JobResult collectResults(List<Future<CompleteAttempt>> futures, Duration elapsed)
            throws ExecutionException, InterruptedException {
        List<Optional<ByteString>> results = new ArrayList<>();
        Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
        List<Attempt> attempts = new ArrayList<>();
        for (int taskIndex = 0; taskIndex < futures.size(); taskIndex++) {
            CompleteAttempt attempt = futures.get(taskIndex).get();
            results.add(Optional.of(attempt.output().result()));
            summaries.put(CombineTree.Node.ofTask(taskIndex), attempt.output().summary());
            attempts.add(new Attempt(
                    taskIndex,
                    "in-process",
                    Duration.ZERO,
                    attempt.runTime(),
                    Duration.ZERO,
                    attempt.runTime(),
                    /* speculative= */ false,
                    Attempt.Outcome.SUCCEEDED,
                    ""));
        }
        return new JobResult(JobResult.Status.COMPLETE, results, summaries, attempts, elapsed);
    }

    /** A job in this process ends by itself within the timeout. */
    @Override
    public void cancelJobs(String owner) {
        workers.cancelJobs(owner);
    }

    @Override
    public int getWorkerCount() {
        return workers.getWorkerCount();
    }
}
