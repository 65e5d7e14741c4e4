package io.roundpack.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Deadline;
import io.roundpack.api.RunDeletedException;
import io.roundpack.deadline.RunDeadlines;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import io.roundpack.runtime.RunThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link Execution} on another thread, so that the caller gets control back in time whatever hangs. */
public final class ExecutionMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExecutionMonitor.class);
    private static final long CANCEL_TIMEOUT_SECONDS = 5;
    private static final long COLLECTION_POLL_MILLIS = 100;
    /** How long to wait beyond a deadline that cannot be met. A late result is better than none. */
    public static final long LATE_RESULT_TIMEOUT_SECONDS = 20;

    // Guarded by this.
    private @Nullable Stop stop;
    private @Nullable Execution runningExecution;
    private @Nullable RunDeletedException refusal;
    private boolean committed;
    private boolean returned;

    // Written under the lock of this. The loops of a search read them without it.
    private volatile boolean cancelRequested;
    private volatile boolean detachRequested;

    public synchronized void requestCancel() {
        cancelRequested = true;
        if (runningExecution != null) {
            runningExecution.cancelSearch();
        }
        notifyAll();
    }

    public synchronized void requestDetach() {
        detachRequested = true;
        notifyAll();
    }

    /** Abandons the execution as failed, unless it has stopped. */
    public synchronized void reportFailure(Throwable failure) {
        LOGGER.error("The listener failed", failure);
        if (stop == null) {
            stop = new Stop(StopReason.FAILED, failure.toString());
            notifyAll();
        }
    }

    public boolean isStopRequested() {
        return cancelRequested || detachRequested;
    }

    /** As {@link #runExecution(Execution, Supplier, Duration, boolean, Runnable)}, with a fixed {@code cutoff}. */
    public Stop runExecution(
            Execution execution, Deadline cutoff, Duration outputTime, boolean hasRound, Runnable commitListener)
            throws RunDeletedException, InterruptedException {
        return runExecution(execution, () -> cutoff, outputTime, hasRound, commitListener);
    }

    /**
     * Returns when {@code execution} stops, at {@code cutoff}, or after a request.
     *
     * @param outputTime extends the wait for a late round 0, which grows with the same sizes and delays as the output
     * @param hasRound whether the store already holds a round that can serve as the result
     */
    public synchronized Stop runExecution(
            Execution execution,
            Supplier<Deadline> cutoff,
            Duration outputTime,
            boolean hasRound,
            Runnable commitListener)
            throws RunDeletedException, InterruptedException {
        committed = hasRound;
        runningExecution = execution;
        RunThreads.EXECUTOR.execute(() -> runSearch(execution, commitListener));

        while (stop == null && !isStopRequested() && !cutoff.get().isExpired()) {
            NANOSECONDS.timedWait(this, RunDeadlines.computePollNanos(cutoff.get()));
        }
        while (stop == null && !isStopRequested() && execution.isCollectingRounds()) {
            waitUntil(this::isStopRequested, Deadline.after(COLLECTION_POLL_MILLIS, MILLISECONDS));
        }
        if (cancelRequested) {
            execution.cancelSearch();
            waitUntil(() -> false, cutoff.get().minimum(Deadline.after(CANCEL_TIMEOUT_SECONDS, SECONDS)));
        }
        execution.requestInitialRound();
        waitUntil(() -> committed, Deadline.after(LATE_RESULT_TIMEOUT_SECONDS + outputTime.toSeconds(), SECONDS));
        if (refusal != null) {
            throw refusal;
        }
        if (stop == null) {
            StopReason uncancelledReason = detachRequested ? StopReason.DETACHED : StopReason.DEADLINE;
            stop = execution.explainTimeout(cancelRequested ? StopReason.CANCELLED : uncancelledReason);
        }
        return stop;
    }

    public synchronized boolean hasExecutionReturned() {
        return returned;
    }

    /** Also returns when the execution has stopped. */
    private void waitUntil(BooleanSupplier condition, Deadline deadline) throws InterruptedException {
        while (stop == null && !condition.getAsBoolean() && !deadline.isExpired()) {
            NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
        }
    }

    private void runSearch(Execution execution, Runnable commitListener) {
        try {
            recordStop(
                    execution.runSearch(() -> {
                        recordCommit();
                        commitListener.run();
                    }),
                    null);
        } catch (IOException e) {
            recordStop(new Stop(StopReason.FAILED, String.valueOf(e.getMessage())), e);
        } catch (InterruptedException | RuntimeException | Error e) {
            recordStop(new Stop(StopReason.FAILED, e.toString()), e);
        }
    }

    private synchronized void recordCommit() {
        committed = true;
        notifyAll();
    }

    private synchronized void recordStop(Stop newStop, @Nullable Throwable failure) {
        returned = true;
        if (stop == null) {
            stop = newStop;
            refusal = failure instanceof RunDeletedException deletion ? deletion : null;
            if (failure != null) {
                LOGGER.error("The search failed", failure);
            }
            notifyAll();
        }
    }
}
