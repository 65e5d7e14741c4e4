package io.roundpack.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.roundpack.engine.RoundReport;
import io.roundpack.runtime.RunThreads;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes each call on to a listener, in order and on a thread of its own, so that a run never depends on its return. */
final class ListenerQueue implements ProgressListener {
    private final ProgressListener listener;
    private final Consumer<Throwable> failureHandler;
    private final Executor executor = MoreExecutors.newSequentialExecutor(RunThreads.EXECUTOR);

    private volatile @Nullable Throwable failure;
    /** The calls that have not returned. Guarded by this. */
    private int pendingCount;

    /** {@code failureHandler} receives the first exception of {@code listener}, which then gets no further call. */
    ListenerQueue(ProgressListener listener, Consumer<Throwable> failureHandler) {
        this.listener = listener;
        this.failureHandler = failureHandler;
    }

    @Override
    public void onRoundCommitted(RoundReport round) {
        enqueueCall(() -> listener.onRoundCommitted(round));
    }

    @Override
    public void onPlanCommitted(CommittedPlan plan) {
        enqueueCall(() -> listener.onPlanCommitted(plan));
    }

    @Override
    public void onWarning(String message) {
        enqueueCall(() -> listener.onWarning(message));
    }

    /** Returns the exception of the listener, if it has thrown one. */
    Optional<Throwable> findFailure() {
        return Optional.ofNullable(failure);
    }

    synchronized boolean isEmpty() {
        return pendingCount == 0;
    }

    /** Returns whether all calls have returned by {@code deadline}. The others are still made. */
    @CanIgnoreReturnValue
    synchronized boolean awaitEmpty(Deadline deadline) throws InterruptedException {
        while (pendingCount > 0 && !deadline.isExpired()) {
            NANOSECONDS.timedWait(this, deadline.timeRemaining(NANOSECONDS));
        }
        return pendingCount == 0;
    }

    private synchronized void enqueueCall(Runnable call) {
        pendingCount++;
        executor.execute(() -> runCall(call));
    }

    private void runCall(Runnable call) {
        try {
            if (failure == null) {
                call.run();
            }
        } catch (RuntimeException | Error e) {
            failure = e;
            failureHandler.accept(e);
        } finally {
            synchronized (this) {
                pendingCount--;
                notifyAll();
            }
        }
    }
}
