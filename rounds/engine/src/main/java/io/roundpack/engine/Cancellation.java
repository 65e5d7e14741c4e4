package io.roundpack.engine;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Lets another thread cancel the driver's waits, without ever interrupting a write to the store. */
final class Cancellation {
    private boolean cancelled;
    private @Nullable Thread waitingThread;

    interface BlockingCall<T> {
        T call() throws IOException, InterruptedException;
    }

    synchronized void cancel() {
        cancelled = true;
        if (waitingThread != null) {
            waitingThread.interrupt();
        }
    }

    synchronized boolean isCancelled() {
        return cancelled;
    }

    /** As {@link #runCancellable}, for a computation that reads the interrupt through its work budget. */
    <T> Optional<T> computeCancellable(BlockingCall<T> computation) throws IOException {
        try {
            return runCancellable(computation);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The driver was interrupted.");
        }
    }

    /** Returns the result of {@code call}, or nothing if {@link #cancel} preceded or interrupted it. */
    <T> Optional<T> runCancellable(BlockingCall<T> call) throws IOException, InterruptedException {
        synchronized (this) {
            if (cancelled) {
                return Optional.empty();
            }
            waitingThread = Thread.currentThread();
        }
        try {
            return Optional.of(call.call());
        } catch (InterruptedException | IOException | CancellationException e) {
            if (isCancelled()) {
                return Optional.empty();
            }
            throw e;
        } finally {
            synchronized (this) {
                waitingThread = null;
                if (cancelled) {
                    Thread.interrupted();
                }
            }
        }
    }
}
