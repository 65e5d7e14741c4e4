package io.roundpack.store.replicated.pack;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Detects a read that hangs. Each one is reported, and one in a call of the leader also ends its term. Thread-safe. */
public final class ReadWatchdog {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private final long maxCheckCount;
    private final String timeoutMessage;
    private final Set<Thread> callThreads = ConcurrentHashMap.newKeySet();
    /** Counts checks, since the clock also advances while this process is paused. */
    private final Map<Thread, AtomicInteger> checkCountByReader = new ConcurrentHashMap<>();

    /** Reads files, and waits for no other master. */
    @FunctionalInterface
    public interface Operation<T> {
        T readFiles() throws IOException;
    }

    /** @param subject what is read, for the message */
    public ReadWatchdog(String subject, Duration timeout) {
        maxCheckCount = timeout.dividedBy(CHECK_INTERVAL);
        timeoutMessage = "A read of " + subject + " took over " + timeout.toSeconds() + " s";
    }

    /** Runs {@code operation} for a call of the leader, so that {@link #pollTimeout} returns its timeout. */
    public <T> T watchReads(Operation<T> operation) throws IOException {
        try {
            callThreads.add(Thread.currentThread());
            return watchRead(operation);
        } finally {
            callThreads.remove(Thread.currentThread());
        }
    }

    /** Runs {@code operation} under the timeout. May be nested in another watched operation. */
    @CanIgnoreReturnValue
    public <T> T watchRead(Operation<T> operation) throws IOException {
        boolean isNested = checkCountByReader.put(Thread.currentThread(), new AtomicInteger()) != null;
        try {
            return operation.readFiles();
        } finally {
            if (!isNested) {
                checkCountByReader.remove(Thread.currentThread());
            }
        }
    }

    /** Restarts the timeout for the next pack of a watched operation. Has no effect outside one. */
    void recordReadStart() {
        checkCountByReader.replace(Thread.currentThread(), new AtomicInteger());
    }

    /** Returns the empty string unless a read that has timed out is still pending. */
    public String getProblem() {
        return checkCountByReader.values().stream().anyMatch(count -> count.get() > maxCheckCount)
                ? timeoutMessage
                : "";
    }

    /** Must be called once per {@link #CHECK_INTERVAL}. Reports each read only once, so that it ends no later term. */
    public Optional<IOException> pollTimeout() {
        boolean hasTimeout = false;
        for (Map.Entry<Thread, AtomicInteger> read : checkCountByReader.entrySet()) {
            hasTimeout |= read.getValue().getAndIncrement() == maxCheckCount && callThreads.contains(read.getKey());
        }
        return hasTimeout ? Optional.of(new IOException(timeoutMessage)) : Optional.empty();
    }
}
