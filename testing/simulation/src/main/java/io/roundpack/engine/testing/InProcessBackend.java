package io.roundpack.engine.testing;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.roundpack.batch.Attempt;
import io.roundpack.batch.BatchBackend;
import io.roundpack.batch.CombineTree;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.Task;
import io.roundpack.batch.TaskOutput;
import io.roundpack.engine.RunDriver;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Runs the tasks of a job one after another on the calling thread, with seeded faults and a virtual clock. An
 * exception of the task function propagates, so that a test shows its stack trace.
 */
public final class InProcessBackend implements BatchBackend {
    private static final Duration JOB_OVERHEAD = Duration.ofMillis(1);

    private final SearchTaskFunction function;
    private final int workerCount;
    private final Faults faults;
    private final SplittableRandom random;
    private long clockNanos;
    private int slowdown = 1;

    /**
     * The probabilities of faults, per task.
     *
     * @param duplicateProbability the task runs twice, and the outputs are compared
     * @param failureProbability the task fails on every attempt
     * @param hangProbability the task never finishes, so the job lasts until its time limit
     */
    public record Faults(long seed, double duplicateProbability, double failureProbability, double hangProbability) {
        public static final Faults NONE = new Faults(0, 0, 0, 0);
    }

    public InProcessBackend(SearchTaskFunction function, int workerCount, Faults faults) {
        this.function = function;
        this.workerCount = workerCount;
        this.faults = faults;
        this.random = new SplittableRandom(faults.seed());
    }

    /** Makes each work unit take {@code factor} nanoseconds. */
    public void setSlowdown(int factor) {
        slowdown = factor;
    }

    /** Returns a driver that runs on this backend and its virtual clock. */
    public RunDriver createDriver(RunStore store) {
        return new RunDriver("in-process", store, this, function, getTicker());
    }

    /** Returns a clock that advances only in jobs, by the work units of their tasks. */
    public Ticker getTicker() {
        return new Ticker() {
            @Override
            public long read() {
                return clockNanos;
            }
        };
    }

    @Override
    public JobResult runJob(Job job) throws IOException {
        Map<BlobId, ByteString> blobs = new HashMap<>();
        job.sharedInputs().forEach(blob -> blobs.put(blob.id(), blob.content()));
        BlobReader reader = id -> requireNonNull(blobs.get(id));
        Queue<Duration> idleTimes = new PriorityQueue<>(Collections.nCopies(workerCount, JOB_OVERHEAD));
        List<Optional<ByteString>> results = new ArrayList<>();
        Map<CombineTree.Node, ByteString> summaries = new HashMap<>();
        List<Attempt> attempts = new ArrayList<>();
        for (Task task : job.tasks()) {
            int index = results.size();
            TaskOutput output = function.runTask(task.input(), reader);
            Duration start = idleTimes.remove();
            Duration end = start.plus(output.referenceDuration().multipliedBy(slowdown));
            Attempt.Outcome outcome = Attempt.Outcome.SUCCEEDED;
            if (random.nextDouble() < faults.hangProbability() || end.compareTo(job.timeLimit()) > 0) {
                outcome = Attempt.Outcome.CANCELLED;
                end = job.timeLimit();
            } else if (random.nextDouble() < faults.failureProbability()) {
                outcome = Attempt.Outcome.FAILED;
            } else if (random.nextDouble() < faults.duplicateProbability()) {
                checkState(
                        function.runTask(task.input(), reader).equals(output),
                        "Two attempts of task %s gave different outputs.",
                        index);
                attempts.add(createAttempt(index, start, end, Attempt.Outcome.DUPLICATE));
            }
            idleTimes.add(end);
            attempts.add(createAttempt(index, start, end, outcome));
            if (outcome == Attempt.Outcome.SUCCEEDED) {
                results.add(Optional.of(output.result()));
                summaries.put(CombineTree.Node.ofTask(index), output.summary());
            } else {
                results.add(Optional.empty());
            }
        }
        JobResult.Status status =
                summaries.size() == results.size() ? JobResult.Status.COMPLETE : JobResult.Status.INCOMPLETE;
        Duration elapsed = Collections.max(idleTimes);
        clockNanos += elapsed.toNanos();
        return new JobResult(status, results, summaries, attempts, elapsed);
    }

    private static Attempt createAttempt(int taskIndex, Duration start, Duration end, Attempt.Outcome outcome) {
        return new Attempt(
                taskIndex,
                "in-process",
                start,
                end,
                Duration.ZERO,
                end.minus(start),
                outcome == Attempt.Outcome.DUPLICATE,
                outcome,
                outcome == Attempt.Outcome.FAILED ? "Injected task failure." : "");
    }

    /** Does nothing, because no job is running while the only thread calls this. */
    @Override
    public void cancelJobs(String owner) {}

    @Override
    public int getWorkerCount() {
        return workerCount;
    }
}
