package io.roundpack.service.master;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the memory of the calls of one kind that have no response yet. Thread-safe. */
final class CallBudget {
    private final String description;
    private final long maxByteCount;
    private final long minCallBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    /** A call counts with the size of its request, but with at least {@code minCallBytes}. */
    CallBudget(String description, long maxByteCount, long minCallBytes) {
        this.description = description;
        this.maxByteCount = maxByteCount;
        this.minCallBytes = minCallBytes;
    }

    /** Starts {@code call} unless the budget is used up, in which case its client repeats it. Any request fits an unused budget. */
    <T> CompletableFuture<T> startCall(long requestBytes, Supplier<CompletableFuture<T>> call) {
        long byteCount = Math.max(requestBytes, minCallBytes);
        if (pendingBytes.getAndUpdate(bytes -> bytes < maxByteCount ? bytes + byteCount : bytes) >= maxByteCount) {
            return CompletableFuture.failedFuture(
                    new IOException("The leader is busy with other " + description + "."));
        }
        return call.get().whenComplete((value, failure) -> pendingBytes.addAndGet(-byteCount));
    }
}
