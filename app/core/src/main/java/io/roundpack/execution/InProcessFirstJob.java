package io.roundpack.execution;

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
import io.roundpack.model.Instance;
import io.roundpack.model.Workload;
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
import java.util.stream.IntStream;

/**
 * Tries the first job on threads of this process, for about as long as the local workers still need to start. That
 * completes an easy instance. Otherwise the workers run the whole job, and since a task is a pure function of its input,
 * the round is the same either way. See journal/cold-start.md.
 */
final class InProcessFirstJob implements BatchBackend {
    static final Duration DEFAULT_TIMEOUT = Duration.ofMillis(300);
    private static final int WORKER_DELAY_DIVISOR = 3;
    // Outside these limits, the first round takes longer than the timeout.
    private static final int MAX_ITEM_COUNT = 1500;
    private static final int MIN_ITEMS_PER_HOST = 18;

    private final BatchBackend workers;
    private final Runnable workerStarter;
    private final TaskFunction function;
    private final Duration timeout;
    private final AtomicBoolean isFirstJob = new AtomicBoolean(true);

    private record CompleteAttempt(TaskOutput output, Duration runTime) {}

    /** Calls {@code workerStarter} only if the job is slow, because starting workers take the cores from it. */
    InProcessFirstJob(BatchBackend workers, Runnable workerStarter, TaskFunction function, Duration timeout) {
        this.workerStarter = workerStarter;
        this.timeout = timeout;
        this.workers = workers;
        this.function = function;
    }

    /** Returns whether a short local search is likely to be the whole run: many small VMs, and no moves to plan. */
    static boolean isSuitable(Workload workload) {
        Instance instance = workload.getInstance();
        int itemCount = instance.getItemCount();
        double volumeBound = IntStream.range(0, instance.getDimensionCount())
                .mapToDouble(dimension -> IntStream.range(0, itemCount)
                                .mapToDouble(item -> instance.getDemand(item, dimension))
                                .sum()
                        / Math.max(1, instance.getCapacity(dimension)))
                .max()
                .orElse(0);
        return !workload.hasCurrentHosts()
                && itemCount <= MAX_ITEM_COUNT
                && itemCount >= MIN_ITEMS_PER_HOST * volumeBound;
    }

    @Override
    public JobResult runJob(Job job) throws IOException, InterruptedException {
        // A job that is short of time gets all of it on the workers.
        if (!isFirstJob.getAndSet(false)
                || job.tasks().size() > getWorkerCount()
                || job.timeLimit().compareTo(timeout.multipliedBy(2)) < 0) {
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
                                task.input(),
                                id -> requireNonNull(blobs.get(id)).content()),
                        stopwatch.elapsed()))
                .toList();
        ExecutorService executor = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
                .setNameFormat("in-process-task-%d")
                .setDaemon(true)
                .build());
        try {
            var unused = executor.submit(() -> {
                Thread.sleep(timeout.toMillis() / WORKER_DELAY_DIVISOR);
                workerStarter.run();
                return null;
            });
            return Optional.of(collectResults(
                    executor.invokeAll(attempts, timeout.toNanos(), TimeUnit.NANOSECONDS), stopwatch.elapsed()));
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
