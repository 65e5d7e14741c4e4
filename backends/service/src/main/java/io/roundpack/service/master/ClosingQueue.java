package io.roundpack.service.master;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Bounds the memory of the drivers that load without an admission, to commit round 0 of a run that is about to be
 * closed. Small runs share a budget. Large ones load one at a time, so they delay no small one. Not thread-safe.
 *
 * @param <T> the driver of a run
 */
final class ClosingQueue<T> {
    /** At least this many small runs fit the budget. None of them is large enough to need a trial. */
    private static final int MIN_SMALL_RUN_COUNT = 4;

    private record Entry<T>(T driver, long byteCount, long timeoutNanos, long sequenceNumber) {}

    private final long maxByteCount;
    private final Map<T, Entry<T>> entries = new HashMap<>();
    private final Set<Entry<T>> smallEntries = new LinkedHashSet<>();
    private final NavigableSet<Entry<T>> largeEntries = new TreeSet<>(
            Comparator.<Entry<T>>comparingLong(Entry::timeoutNanos).thenComparingLong(Entry::sequenceNumber));
    private final Map<T, Entry<T>> startedEntries = new HashMap<>();
    private long nextSequenceNumber;
    private long smallByteCount;
    private boolean hasStartedLargeRun;

    /** @param maxByteCount the budget of the small runs */
    ClosingQueue(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    /**
     * @param byteCount the memory that {@code driver} needs; zero if that is unknown
     * @param timeoutNanos when a large run no longer waits
     */
    void addDriver(T driver, long byteCount, long timeoutNanos) {
        Entry<T> entry = new Entry<>(driver, byteCount, timeoutNanos, nextSequenceNumber++);
        entries.put(driver, entry);
        (isSmall(entry) ? smallEntries : largeEntries).add(entry);
    }

    /** Removes {@code driver} from the queue, or releases its memory. */
    void removeDriver(T driver) {
        Entry<T> entry = entries.remove(driver);
        if (entry != null) {
            (isSmall(entry) ? smallEntries : largeEntries).remove(entry);
        }
        Entry<T> started = startedEntries.remove(driver);
        if (started != null && isSmall(started)) {
            smallByteCount -= started.byteCount();
        } else if (started != null) {
            hasStartedLargeRun = false;
        }
    }

    /** Reserves the memory of the queued drivers that fit, and returns them. */
    List<T> admitDrivers() {
        List<T> drivers = new ArrayList<>();
        while (!smallEntries.isEmpty()
                && smallByteCount + smallEntries.iterator().next().byteCount() <= maxByteCount) {
            Entry<T> entry = smallEntries.iterator().next();
            drivers.add(startEntry(entry));
            smallByteCount += entry.byteCount();
        }
        if (!largeEntries.isEmpty() && !hasStartedLargeRun) {
            drivers.add(startEntry(largeEntries.first()));
            hasStartedLargeRun = true;
        }
        return drivers;
    }

    /** Removes and returns the queued drivers whose runs must now be closed without being loaded. */
    List<T> takeTimedOutDrivers(long nowNanos) {
        List<T> drivers = new ArrayList<>();
        while (!largeEntries.isEmpty() && largeEntries.first().timeoutNanos() <= nowNanos) {
            T driver = largeEntries.first().driver();
            removeDriver(driver);
            drivers.add(driver);
        }
        return drivers;
    }

    boolean isQueued(T driver) {
        return entries.containsKey(driver);
    }

    int countQueuedDrivers() {
        return entries.size();
    }

    int countStartedDrivers() {
        return startedEntries.size();
    }

    private T startEntry(Entry<T> entry) {
        removeDriver(entry.driver());
        startedEntries.put(entry.driver(), entry);
        return entry.driver();
    }

    private boolean isSmall(Entry<T> entry) {
        return entry.byteCount() > 0 && entry.byteCount() <= maxByteCount / MIN_SMALL_RUN_COUNT;
    }
}
