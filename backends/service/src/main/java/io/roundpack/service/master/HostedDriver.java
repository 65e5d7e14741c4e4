package io.roundpack.service.master;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.scheduler.JobRank;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.DriverEnvironment;
import io.roundpack.engine.DriverStep;
import io.roundpack.engine.RoundLoop;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.StopReason;
import io.roundpack.engine.TimeForecast;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.rpc.Backoff;
import io.roundpack.service.proto.LimitSearchRequest;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Drives one open run, and closes it at its end. It is a chain of steps on shared threads: each merges a job, starts
 * the next and writes a commit. After a storage failure, such as a lost quorum or a full disk, the run is queued again
 * until its deadline. A run that exhausts the heap is closed.
 */
final class HostedDriver implements HeapAccounts.Driver {
    private static final Logger LOGGER = LoggerFactory.getLogger(HostedDriver.class);
    /** What a load may need for the problem, its decoding and a state of unknown size. See journal/admission.md. */
    static final int HEAP_BYTES_PER_SPEC_BYTE = 200;
    /** The decoded problem of a small run and the verifier's copy of it. See journal/first-plans.md. */
    static final int RETAINED_BYTES_PER_SPEC_BYTE = 60;
    /** The tables of groups grow faster than the spec, so that ratio rises by 1 for this many bytes. */
    private static final int SPEC_BYTES_PER_RATIO_INCREMENT = 4000;
    /** A job's inputs hold the round's state, which the driver has too. */
    private static final int RETAINED_BYTES_PER_INPUT_BYTE = 2;
    /** The copies of a definition between its pack and its spec. */
    private static final int HEAP_BYTES_PER_DEFINITION_BYTE = 4;
    /** Estimates the budgets of a first round. See journal/first-plans.md. */
    private static final double SPEC_BYTES_PER_JOB_SECOND = 8000;
    /**
     * An inherited run that has searched usually has a plan. Unless it is loaded within this part of its time, it then ranks as a first
     * result, which its first round of moves may be.
     */
    private static final double ASSUMED_IMPROVEMENT_FRACTION = 0.25;

    /** A run that was unloaded to measure its memory must not load again during the measurements of the others. */
    private static final long MEASUREMENT_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

    private static final String MEMORY_ADVICE =
            "Give the masters more memory and resume it, or solve it without a cluster.";
    private static final CloseReason HEAP_EXHAUSTED =
            CloseReason.forFailure("The run exhausted the leader's heap. " + MEMORY_ADVICE);
    private static final String TRIAL_TIMED_OUT =
            "The deadline passed before the leader had checked that the run fits its heap.";
    private static final String MEMORY_TIMED_OUT = "The deadline passed before the leader had memory for the run.";

    private final DriverContext context;
    private final DriverPool pool;
    private final RunInfo run;
    private final RunMetadata metadata;
    private final long deadlineNanos;
    private final boolean suspected;
    private final DriverPermit permit;
    private final AtomicInteger runningStepCount = new AtomicInteger();

    /** The run's state while it waits for its job. A step that held it would keep it alive in the executor. */
    private volatile @Nullable RoundLoop waitingLoop;

    private volatile boolean unloadRequested;
    private volatile int commitCount;
    private volatile int specBytes;
    /** When the run's last job ended, or else when this driver was created. */
    private volatile long waitStartNanos;
    /** That of the job that the run planned last, until it has ended. */
    private volatile @Nullable JobRank jobRank;

    private volatile @Nullable SearchLimit searchLimit;
    private volatile boolean expired;
    private volatile boolean inTrial;
    private volatile boolean stopped;
    private volatile @Nullable Future<?> pendingResult;
    private volatile @Nullable IOException lastError;
    private volatile HeapAccounts.@Nullable Account account;

    // Only steps use these, and each step starts the next as its last action.
    private boolean loadedAfterDeadline;
    private int failureCount;
    private boolean passedTrial;

    private interface Step {
        void run() throws IOException, InterruptedException, ExecutionException;
    }

    private record SearchLimit(long receiptNanos, LimitSearchRequest request) {
        TimeForecast forecastTime(long nowNanos) {
            Duration remainingTime =
                    Duration.ofMillis(request.getRemainingMillis()).minusNanos(nowNanos - receiptNanos);
            return new TimeForecast(
                    remainingTime,
                    Optional.of(Duration.ofMillis(Math.max(0, request.getOvertimeMillis())))
                            .filter(overtime -> request.hasOvertimeMillis()),
                    /* slowdown= */ 1);
        }
    }

    /** @param suspected whether the run gets a trial process even if it is small */
    HostedDriver(DriverContext context, DriverPool pool, RunInfo run, boolean suspected) {
        this.context = context;
        this.pool = pool;
        this.run = run;
        this.suspected = suspected;
        deadlineNanos =
                LongMath.saturatedAdd(context.ticker().read(), TimeUnit.NANOSECONDS.convert(run.remainingTime()));
        waitStartNanos = context.ticker().read();
        commitCount = run.commitCount();
        try {
            metadata = RunMetadata.parseFrom(run.metadata());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
        specBytes = metadata.getSpecBytes();
        permit = new DriverPermit(
                context.stepPermits(),
                context.ticker(),
                step -> context.executor().accept(Duration.ZERO, step));
        if (commitCount > 1) {
            long endNanos =
                    waitStartNanos + (long) (ASSUMED_IMPROVEMENT_FRACTION * ((double) deadlineNanos - waitStartNanos));
            jobRank = new JobRank(/* lacksResult= */ false, 0, endNanos, endNanos);
        }
    }

    String getTeam() {
        return RunQueries.getTeam(metadata);
    }

    String getRunId() {
        return run.runId();
    }

    int getCommitCount() {
        return commitCount;
    }

    /** Returns the memory that a load needs, or zero if an earlier release stored the run and its spec is unread. */
    long getByteCount() {
        return Math.max(
                (long) HEAP_BYTES_PER_SPEC_BYTE * specBytes,
                (long) HEAP_BYTES_PER_DEFINITION_BYTE * metadata.getDefinitionBytes());
    }

    /** Returns the rank of the run's next job. One that has not been planned counts as a first result of the usual size. */
    JobRank getRank() {
        return Objects.requireNonNullElseGet(
                jobRank,
                () -> JobRank.create(
                        waitStartNanos, deadlineNanos, specBytes / SPEC_BYTES_PER_JOB_SECOND, /* lacksResult= */ true));
    }

    /** Forgets the planned job of a queued run. */
    void clearJobRank() {
        jobRank = null;
    }

    /** Returns whether the run waits for the result of its trial process. */
    boolean isInTrial() {
        return inTrial;
    }

    long getDeadlineNanos() {
        return deadlineNanos;
    }

    /** Returns why the run is making no progress. */
    Optional<IOException> findLastError() {
        return Optional.ofNullable(lastError);
    }

    /** Loads the run. The pool must have reserved {@link #getByteCount}. */
    void startDriver() {
        permit.startLoad(specBytes, deadlineNanos, () -> runStep(this::loadRun));
    }

    /** Applies {@code request} from the next round on. */
    void limitSearch(LimitSearchRequest request) {
        if (request.getResumeIdsList().equals(metadata.getResumeIdsList())) {
            searchLimit = new SearchLimit(context.ticker().read(), request);
        }
    }

    /** Makes the driver only commit round 0, if it is missing, and close the run. */
    void markExpired() {
        expired = true;
    }

    /** Closes a run for which there was no memory by its deadline. */
    void startClosing() {
        startStep(() -> closeWithoutLoad(MEMORY_TIMED_OUT));
    }

    /** Starts no further step and leaves the run open. The next driver's epoch fences a commit that is under way. */
    void requestStop() {
        stopped = true;
        cancelPendingResult();
        pool.removeDriver(this);
        releaseMemoryIfIdle();
    }

    /** Like {@link #requestStop}, and returns only once this driver can no longer close the run. */
    synchronized void stopDriver() {
        requestStop();
    }

    @Override
    public boolean isWaitingForJob() {
        return waitingLoop != null;
    }

    @Override
    public void requestUnload() {
        unloadRequested = true;
        if (isWaitingForJob()) {
            cancelPendingResult();
        }
    }

    @Override
    public boolean isUnloaded() {
        return account == null && runningStepCount.get() == 0;
    }

    @Override
    public void failRun() {
        closeOrRetry(HEAP_EXHAUSTED);
    }

    private HeapAccounts.RunKey getRunKey() {
        return new HeapAccounts.RunKey(run.runId(), metadata.getReopenCount());
    }

    private void startStep(Step step) {
        permit.startStep(() -> runStep(step));
    }

    /** A step that is running holds its memory until it ends. One that starts later sees {@code stopped}. */
    private void releaseMemoryIfIdle() {
        if (stopped && runningStepCount.get() == 0) {
            pool.releaseMemory(this);
        }
    }

    private void runStep(Step step) {
        runningStepCount.incrementAndGet();
        MDC.put("run_id", run.runId());
        if (account == null) {
            account = context.heapAccounts().openAccount(getRunKey(), this);
        }
        try (HeapAccounts.Usage unused = requireNonNull(account).startStep()) {
            if (context.heapAccounts().hasExhaustedHeap(getRunKey())) {
                closeRun(HEAP_EXHAUSTED);
            }
            if (stopped) {
                unloadRun();
            } else {
                step.run();
            }
        } catch (IOException | ExecutionException e) {
            handleFailure(e instanceof IOException failure ? failure : new IOException(e.getCause()));
        } catch (OutOfMemoryError e) {
            context.heapAccounts().handleOutOfMemory();
            LOGGER.error("The driver ran out of memory", e);
            requeueAfterFailure();
        } catch (RuntimeException | InterruptedException | Error e) {
            // The executor would discard it, and the run would stay open and admitted without a next step.
            LOGGER.error("The driver failed", e);
            finishRun(CloseReason.forFailure(e.toString()));
        } finally {
            MDC.remove("run_id");
            runningStepCount.decrementAndGet();
            releaseMemoryIfIdle();
        }
    }

    private void loadRun() throws IOException {
        loadedAfterDeadline = context.ticker().read() > deadlineNanos;
        RunStore store = permit.wrapStore(context.host().openStore(run.runId()));
        if (lastError instanceof DiskFullException) {
            setLastError(null);
        }
        if (specBytes == 0) {
            specBytes = context.host().readSpec(run, store).getSerializedSize();
        }
        if (!passedTrial && context.trial().isRequired(specBytes, suspected)) {
            // A run that waits for its trial must not keep others from loading.
            pool.recordStep(this, 0);
            inTrial = true;
            CompletableFuture<Boolean> exhaustsHeap = context.trial()
                    .startTrial(
                            () -> context.host().readSpec(run, store),
                            deadlineNanos - context.ticker().read());
            continueAfter(exhaustsHeap, () -> finishTrial(exhaustsHeap));
            return;
        }
        if (!pool.reserveMemory(this)) {
            requeueRun(Duration.ZERO);
            return;
        }
        LOGGER.atInfo().addKeyValue("committed_rounds", commitCount).log("Starting the driver");
        context.host().recordDriverStart();
        RunSpec spec = context.host().readSpec(run, store);
        long remainingNanos = expired ? 0 : deadlineNanos - context.ticker().read();
        Duration timeLimit = Duration.ofNanos(remainingNanos - Math.min(pool.getClosingNanos(), remainingNanos / 4));
        RoundLoop loop = new RoundLoop(
                // The step writes each commit itself, once it has started the next job.
                new DriverEnvironment(
                        run.runId(),
                        store,
                        context.host()::getWorkerCount,
                        context.function(),
                        context.ticker(),
                        write -> {}),
                RunOptions.fromSpec(spec),
                new RunLimits(timeLimit, metadata.getMaxRound()).withMaxWorkerSeconds(metadata.getMaxWorkerSeconds()),
                this::recordCommit);
        startRound(loop);
    }

    private void finishTrial(CompletableFuture<Boolean> result) throws IOException, InterruptedException {
        inTrial = false;
        boolean exhaustsHeap;
        try {
            exhaustsHeap = result.get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TimeoutException)) {
                throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
            }
            closeWithoutLoad(TRIAL_TIMED_OUT);
            return;
        }
        if (exhaustsHeap) {
            finishRun(CloseReason.forFailure("The run needs more than %d MiB, which is half of the leader's heap. %s"
                    .formatted(context.trial().getHeapBytes() >> 20, MEMORY_ADVICE)));
        } else {
            passedTrial = true;
            loadRun();
        }
    }

    /** If the run has no round, its clients compute round 0, which is a function of the definition. */
    private void closeWithoutLoad(String cause) throws IOException {
        loadedAfterDeadline = true;
        boolean searched = commitCount > 0
                && new CommittedRun(context.host().openStore(run.runId()))
                                .readManifest(commitCount - 1)
                                .getCompleteTaskCount()
                        > 0;
        finishRun(
                searched
                        ? new CloseReason(StopReason.DEADLINE, "")
                        : new CloseReason(StopReason.DEADLINE_WITHOUT_SEARCH, cause));
    }

    private void startRound(RoundLoop loop) throws IOException {
        DriverStep step;
        CompletableFuture<JobResult> result;
        // Closing writes the last commit, after the job has started and even if planning fails.
        try (loop) {
            Optional.ofNullable(searchLimit)
                    .ifPresent(limit -> loop.applyForecast(
                            limit.forecastTime(context.ticker().read())));
            step = loop.planStep();
            result = step instanceof DriverStep.RunJob next ? submitOrYield(next.job()) : null;
            pendingResult = result;
        }
        if (result != null) {
            waitingLoop = loop;
            continueAfter(result, () -> finishRound(result));
            if (unloadRequested) {
                result.cancel(false);
            }
        } else if (step instanceof DriverStep.Stop stop) {
            finishRun(
                    new CloseReason(stop.outcome().stopReason(), stop.outcome().lastTaskError()));
        } else {
            requeueRun(Duration.ZERO);
        }
    }

    private void finishRound(Future<JobResult> job) throws IOException, InterruptedException, ExecutionException {
        RoundLoop loop = requireNonNull(waitingLoop);
        waitingLoop = null;
        if (unloadRequested) {
            long remainingNanos = deadlineNanos - context.ticker().read();
            requeueRun(Duration.ofNanos(Longs.constrainToRange(remainingNanos / 4, 0, MEASUREMENT_DELAY_NANOS)));
            return;
        }
        JobResult result = job.get();
        if (result.status() == JobResult.Status.CANCELLED) {
            // The pool has withdrawn the job.
            requeueRun(Duration.ZERO);
            return;
        }
        waitStartNanos = context.ticker().read();
        jobRank = null;
        loop.finishRound(result);
        startRound(loop);
    }

    /** Returns null without submitting {@code plannedJob} if this driver must yield to a queued run. */
    private @Nullable CompletableFuture<JobResult> submitOrYield(Job plannedJob) throws IOException {
        long nowNanos = context.ticker().read();
        Job job = plannedJob
                .withTeam(getTeam())
                .withProgress(plannedJob.progress().withWaitTime(Duration.ofNanos(nowNanos - waitStartNanos)));
        jobRank = JobRank.forJob(job, nowNanos);
        return pool.recordJob(this, estimateRetainedBytes(job)) ? context.host().submitJob(job) : null;
    }

    /** Returns the memory that the run holds while it waits for {@code job}. */
    private long estimateRetainedBytes(Job job) {
        long inputBytes = job.sharedInputs().stream()
                        .mapToLong(blob -> blob.content().size())
                        .sum()
                + job.tasks().stream().mapToLong(task -> task.input().size()).sum();
        long ratio = Math.min(
                HEAP_BYTES_PER_SPEC_BYTE, RETAINED_BYTES_PER_SPEC_BYTE + specBytes / SPEC_BYTES_PER_RATIO_INCREMENT);
        return ratio * specBytes + RETAINED_BYTES_PER_INPUT_BYTE * inputBytes;
    }

    private void continueAfter(CompletableFuture<?> result, Step step) {
        pendingResult = result;
        if (stopped) {
            cancelPendingResult();
        }
        var unused = result.whenComplete((value, failure) -> startStep(step));
    }

    private void cancelPendingResult() {
        Future<?> result = pendingResult;
        if (result != null) {
            result.cancel(false);
        }
    }

    private void handleFailure(IOException error) {
        if (error instanceof WriteRejectedException rejection
                && rejection.getReason() == WriteRejectedException.Reason.RUN_NOT_OPEN) {
            requestStop();
            unloadRun();
        } else if (lastError != null && loadedAfterDeadline) {
            // This load needed no search to close the run, and has failed too.
            finishRun(CloseReason.forFailure(String.valueOf(error.getMessage())));
        } else {
            setLastError(error);
            requeueAfterFailure();
        }
    }

    private void requeueAfterFailure() {
        requeueRun(Backoff.computeDelay(failureCount++, context.random()));
    }

    private void requeueRun(Duration delay) {
        unloadRun();
        expired = false;
        pool.requeueDriver(this, delay);
    }

    private void finishRun(CloseReason reason) {
        permit.releasePermit();
        unloadRun();
        closeOrRetry(context.heapAccounts().hasExhaustedHeap(getRunKey()) ? HEAP_EXHAUSTED : reason);
    }

    /** Callable from any thread, because a step may be allocating until the master fails. */
    private void closeOrRetry(CloseReason reason) {
        try {
            closeRun(reason);
        } catch (IOException e) {
            setLastError(e);
            context.executor()
                    .accept(Backoff.computeDelay(Integer.MAX_VALUE, context.random()), () -> closeOrRetry(reason));
        }
    }

    private synchronized void closeRun(CloseReason reason) throws IOException {
        if (!stopped) {
            context.host().closeRun(run.runId(), reason);
            context.heapAccounts().clearRun(getRunKey());
            requestStop();
        }
    }

    private void unloadRun() {
        cancelPendingResult();
        pendingResult = null;
        waitingLoop = null;
        unloadRequested = false;
        Optional.ofNullable(account).ifPresent(HeapAccounts.Account::close);
        account = null;
    }

    private void recordCommit(RoundReport round) {
        commitCount = round.round() + 1;
        failureCount = 0;
        setLastError(null);
        context.host().recordCommit(run.runId(), round);
    }

    private void setLastError(@Nullable IOException error) {
        String previousMessage = findLastError().map(IOException::getMessage).orElse(null);
        lastError = error;
        if (!stopped && !Objects.equals(previousMessage, error == null ? null : error.getMessage())) {
            if (error != null) {
                LOGGER.warn("The driver stopped and will be restarted: {}", error.getMessage());
            }
            context.host().recordErrorChange(run.runId());
        }
    }
}
