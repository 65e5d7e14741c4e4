package io.roundpack.store.replicated.concurrent;

import com.google.common.collect.Lists;
import io.roundpack.store.replicated.NotLeaderException;
import java.io.IOException;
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
public final class Batcher<Q, R> {
    // A batch costs far more CPU time than a request. So after a batch of several requests, the next one waits for
    // that many intervals or until it is full. A single caller never waits. See journal/store-throughput.md.
    private static final long INTERVAL_NANOS_PER_REQUEST = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int FULL_REQUEST_COUNT = 24;

    /** Processes one batch. An exception fails all of its requests. */
    @FunctionalInterface
    public interface Handler<Q, R> {
        /** Returns one result per request, in order. */
        List<R> handleBatch(List<Q> requests) throws IOException;
    }

    private record Entry<Q, R>(Q request, int byteCount, CompletableFuture<R> result) {}

    private final String name;
    private final int maxBatchBytes;
    private final long maxQueuedBytes;
    private final Queue<Entry<Q, R>> queue = new ArrayDeque<>();
    private long queuedBytes;
    /** The length of the queue at which the thread has to be woken. */
    private int awaitedCount;

    private boolean stopped;

    /**
     * @param maxBatchBytes a larger request is a batch of its own
     * @param maxQueuedBytes above this, new requests fail. Callers that block on their requests need no such limit
     */
    public Batcher(String name, int maxBatchBytes, long maxQueuedBytes, Executor executor, Handler<Q, R> handler) {
        this.name = name;
        this.maxBatchBytes = maxBatchBytes;
        this.maxQueuedBytes = maxQueuedBytes;
        executor.execute(() -> handleBatches(handler));
    }

    public synchronized CompletableFuture<R> submitRequest(Q request, int byteCount) {
        if (stopped) {
            return CompletableFuture.failedFuture(createStopError());
        }
        if (queuedBytes > maxQueuedBytes) {
            return CompletableFuture.failedFuture(new IOException(queuedBytes + " bytes are waiting for " + name));
        }
        Entry<Q, R> entry = new Entry<>(request, byteCount, new CompletableFuture<>());
        queue.add(entry);
        queuedBytes += byteCount;
        if (queue.size() == awaitedCount || queuedBytes >= maxBatchBytes) {
            notifyAll();
        }
        return entry.result();
    }

    /** Everything that allocates is inside the {@code try}, so that a full heap neither ends the thread nor drops a request. */
    private void handleBatches(Handler<Q, R> handler) {
        Thread.currentThread().setName(name);
        List<Entry<Q, R>> batch = new ArrayList<>();
        Throwable error = null;
        long nextStartNanos = System.nanoTime();
        while (true) {
            try {
                if (error != null) {
                    failRequests(batch, Thread.currentThread().isInterrupted() ? createStopError() : error);
                    error = null;
                }
                batch.clear();
                fillBatch(batch, nextStartNanos);
                nextStartNanos = System.nanoTime()
                        + Math.min(MAX_INTERVAL_NANOS, (batch.size() - 1) * INTERVAL_NANOS_PER_REQUEST);
                List<R> results = handler.handleBatch(Lists.transform(batch, Entry::request));
                for (int index = 0; index < batch.size(); index++) {
                    batch.get(index).result().complete(results.get(index));
                }
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                error = e;
            } catch (InterruptedException e) {
                failQueuedRequests();
                return;
            }
        }
    }

    private synchronized void fillBatch(List<Entry<Q, R>> batch, long startNanos) throws InterruptedException {
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        awaitedCount = FULL_REQUEST_COUNT;
        while (queue.size() < awaitedCount && queuedBytes < maxBatchBytes && startNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, startNanos - System.nanoTime());
        }
        awaitedCount = 1;
        while (queue.isEmpty()) {
            wait();
        }
        long initialQueuedBytes = queuedBytes;
        do {
            batch.add(queue.element());
            queuedBytes -= queue.remove().byteCount();
        } while (!queue.isEmpty()
                && initialQueuedBytes - queuedBytes + queue.element().byteCount() <= maxBatchBytes);
    }

    private void failRequests(Iterable<Entry<Q, R>> entries, Throwable error) {
        entries.forEach(entry -> entry.result().completeExceptionally(error));
    }

    private synchronized void failQueuedRequests() {
        stopped = true;
        failRequests(queue, createStopError());
        queue.clear();
    }

    private static NotLeaderException createStopError() {
        return new NotLeaderException("The master has stopped");
    }
}
