package io.roundpack.store.replicated.pack;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Detects a read of a pack that hangs in a call of the leader. Thread-safe. */
public final class ReadWatchdog {
    public static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final String TIMEOUT_MESSAGE = "A read of a pack took over " + READ_TIMEOUT.toSeconds() + " s";

    private final Set<Thread> watchedThreads = ConcurrentHashMap.newKeySet();
    /** Counts checks, since the clock also advances while this process is paused. */
    private final Map<Thread, AtomicInteger> checkCountByReader = new ConcurrentHashMap<>();

    /** Reads any number of packs, and waits for no other master. */
    @FunctionalInterface
    public interface Operation<T> {
        T readPacks() throws IOException;
    }

    public <T> T watchReads(Operation<T> operation) throws IOException {
        try {
            watchedThreads.add(Thread.currentThread());
            return operation.readPacks();
        } finally {
            watchedThreads.remove(Thread.currentThread());
            checkCountByReader.remove(Thread.currentThread());
        }
    }

    /** Starts the timeout for one pack. Has no effect outside {@link #watchReads}. */
    void recordReadStart() {
        if (watchedThreads.contains(Thread.currentThread())) {
            checkCountByReader.put(Thread.currentThread(), new AtomicInteger());
        }
    }

    /** Returns the empty string unless a read that has timed out is still pending. */
    public String getProblem() {
        return checkCountByReader.values().stream()
                        .anyMatch(count -> count.get() > READ_TIMEOUT.dividedBy(CHECK_INTERVAL))
                ? TIMEOUT_MESSAGE
                : "";
    }

    /** Must be called once per {@link #CHECK_INTERVAL}. Reports each read only once, so that it ends no later term. */
    public Optional<IOException> pollTimeout() {
        boolean hasTimeout = false;
        for (AtomicInteger checkCount : checkCountByReader.values()) {
            hasTimeout |= checkCount.getAndIncrement() == READ_TIMEOUT.dividedBy(CHECK_INTERVAL);
        }
        return hasTimeout ? Optional.of(new IOException(TIMEOUT_MESSAGE)) : Optional.empty();
    }
}
