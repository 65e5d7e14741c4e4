package io.roundpack.store.replicated;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Group commit: one thread handles all waiting requests in one write or round trip, so a batch grows with the load and
 * with the time that the last one took. The interrupt of that thread fails all present and later requests.
 */
final class Batcher<Q, R> {
    /** Processes one batch. An exception fails all of its requests. */
    @FunctionalInterface
    interface Handler<Q, R> {
        /** Returns one result per request, in order. */
        List<R> handleBatch(List<Q> requests) throws IOException;
    }

    /**
     * @param maxBatchBytes a larger request is a batch of its own
     * @param maxQueuedBytes above this, new requests fail. Callers that block on their requests need no such limit
     * @param minInterval the least time between the starts of a batch of several requests and of the next batch. It
     *     bounds the CPU time that batches take under load, and does not delay a single caller
     */
    record Limits(int maxBatchBytes, long maxQueuedBytes, Duration minInterval) {}

    private record Entry<Q, R>(Q request, int byteCount, CompletableFuture<R> result) {}

    private final String name;
    private final Limits limits;
    private final Queue<Entry<Q, R>> queue = new ArrayDeque<>();
    private long queuedBytes;
    private boolean stopped;

    Batcher(String name, Limits limits, Executor executor, Handler<Q, R> handler) {
        this.name = name;
        this.limits = limits;
        executor.execute(() -> handleBatches(handler));
    }

    synchronized CompletableFuture<R> submitRequest(Q request, int byteCount) {
        if (stopped) {
            return CompletableFuture.failedFuture(createStopError());
        }
        if (queuedBytes > limits.maxQueuedBytes()) {
            return CompletableFuture.failedFuture(new IOException(queuedBytes + " bytes are waiting for " + name));
        }
        Entry<Q, R> entry = new Entry<>(request, byteCount, new CompletableFuture<>());
        queue.add(entry);
        queuedBytes += byteCount;
        notifyAll();
        return entry.result();
    }

    private void handleBatches(Handler<Q, R> handler) {
        Thread.currentThread().setName(name);
        try {
            while (true) {
                List<Entry<Q, R>> batch = takeBatch();
                long startNanos = System.nanoTime();
                try {
                    List<R> results = handler.handleBatch(Lists.transform(batch, Entry::request));
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).result().complete(results.get(index));
                    }
                } catch (IOException | RuntimeException | OutOfMemoryError e) {
                    Throwable error = Thread.currentThread().isInterrupted() ? createStopError() : e;
                    batch.forEach(entry -> entry.result().completeExceptionally(error));
                }
                if (batch.size() > 1) {
                    TimeUnit.NANOSECONDS.sleep(limits.minInterval().toNanos() - (System.nanoTime() - startNanos));
                }
            }
        } catch (InterruptedException e) {
            failQueuedRequests();
        }
    }

    private synchronized List<Entry<Q, R>> takeBatch() throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        while (queue.isEmpty()) {
            wait();
        }
        List<Entry<Q, R>> batch = new ArrayList<>();
        long batchBytes = 0;
        do {
            batchBytes += queue.element().byteCount();
            batch.add(queue.remove());
        } while (!queue.isEmpty() && batchBytes + queue.element().byteCount() <= limits.maxBatchBytes());
        queuedBytes -= batchBytes;
        return batch;
    }

    private synchronized void failQueuedRequests() {
        stopped = true;
        queue.forEach(entry -> entry.result().completeExceptionally(createStopError()));
        queue.clear();
    }

    private static NotLeaderException createStopError() {
        return new NotLeaderException("The master has stopped");
    }
}
