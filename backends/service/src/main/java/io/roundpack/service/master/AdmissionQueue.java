package io.roundpack.service.master;

import com.google.common.collect.BoundType;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which open runs have a driver in memory. A run's level counts its committed rounds in steps, and runs are
 * admitted by level and then by deadline, so a new run passes the long ones. Not thread-safe. See journal/admission.md.
 *
 * @param <T> the driver of a run
 */
final class AdmissionQueue<T> {
    /** An ordinary run ends within level 0. */
    private static final int COMMITS_PER_LEVEL = 4;
    /** Enough jobs to keep the workers of a small cluster busy while their drivers merge and commit. */
    private static final int MIN_NEW_RUN_COUNT = 64;
    /** Keeps the loads of a backlog from delaying the steps of the runs that have begun. */
    private static final int MAX_LOADING_COUNT = 64;

    /** A run that is still queued this long before its deadline is ended with its committed rounds. */
    private static final long MIN_EXPIRY_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
    /** The runs that are queued ahead of it may have to be ended first. */
    private static final long EXPIRY_LEAD_NANOS_PER_RUN = Duration.ofMillis(2).toNanos();

    private record Entry<T>(
            T driver, int level, long byteCount, long deadlineNanos, long expiryNanos, long sequenceNumber) {}

    private record Admission(int level, long deadlineNanos, long byteCount, boolean loading) {}

    private final long maxByteCount;
    private final Map<T, Entry<T>> entries = new HashMap<>();
    private final NavigableSet<Entry<T>> byPriority = new TreeSet<>(Comparator.<Entry<T>>comparingInt(Entry::level)
            .thenComparingLong(Entry::deadlineNanos)
            .thenComparingLong(Entry::sequenceNumber));
    private final NavigableSet<Entry<T>> byExpiry = new TreeSet<>(
            Comparator.<Entry<T>>comparingLong(Entry::expiryNanos).thenComparingLong(Entry::sequenceNumber));
    private final Map<T, Admission> admissions = new HashMap<>();
    /** The deadlines of the admitted runs of level 0. */
    private final SortedMultiset<Long> newRunDeadlines = TreeMultiset.create();

    private long nextSequenceNumber;
    private long byteCount;
    private int loadingCount;

    /** @param maxByteCount no run is admitted while the admitted ones have this much memory */
    AdmissionQueue(long maxByteCount) {
        this.maxByteCount = maxByteCount;
    }

    /**
     * Queues {@code driver}, which gives up its admission if it has one.
     *
     * @param driverByteCount the memory that its admission reserves; zero if that is unknown, which reserves all
     */
    void addDriver(T driver, int commitCount, long driverByteCount, long deadlineNanos, long nowNanos) {
        removeDriver(driver);
        long leadNanos = Math.min(
                MIN_EXPIRY_LEAD_NANOS + EXPIRY_LEAD_NANOS_PER_RUN * entries.size(), (deadlineNanos - nowNanos) / 2);
        Entry<T> entry = new Entry<>(
                driver,
                commitCount / COMMITS_PER_LEVEL,
                driverByteCount == 0 ? maxByteCount : driverByteCount,
                deadlineNanos,
                deadlineNanos - leadNanos,
                nextSequenceNumber++);
        entries.put(driver, entry);
        byPriority.add(entry);
        byExpiry.add(entry);
    }

    void removeDriver(T driver) {
        Entry<T> entry = entries.remove(driver);
        if (entry != null) {
            byPriority.remove(entry);
            byExpiry.remove(entry);
        }
        Admission admission = admissions.remove(driver);
        if (admission != null) {
            countAdmission(admission, -1);
        }
    }

    /** Admits and returns the queued drivers that fit. More new runs than workers would only slow each other down. */
    List<T> admitDrivers(int workerCount) {
        List<T> drivers = new ArrayList<>();
        while (loadingCount < MAX_LOADING_COUNT && byteCount < maxByteCount) {
            Entry<T> next = findNextEntry(workerCount);
            if (next == null) {
                break;
            }
            setAdmission(
                    next.driver(),
                    new Admission(next.level(), next.deadlineNanos(), next.byteCount(), /* loading= */ true));
            drivers.add(next.driver());
        }
        return drivers;
    }

    /** Removes and returns the queued drivers whose runs must now be ended to meet their deadlines. */
    List<T> takeExpiredDrivers(long nowNanos) {
        List<T> drivers = new ArrayList<>();
        while (!byExpiry.isEmpty() && byExpiry.first().expiryNanos() <= nowNanos) {
            T driver = byExpiry.first().driver();
            removeDriver(driver);
            drivers.add(driver);
        }
        return drivers;
    }

    /** Returns false if {@code driver} must be queued again, because others have taken the memory since its admission. */
    boolean reserveMemory(T driver, long driverByteCount) {
        Admission admission = admissions.get(driver);
        if (admission == null || admission.byteCount() >= driverByteCount) {
            return true;
        } else if (byteCount - admission.byteCount() >= maxByteCount) {
            return false;
        }
        setAdmission(
                driver,
                new Admission(admission.level(), admission.deadlineNanos(), driverByteCount, /* loading= */ true));
        return true;
    }

    /** Records the progress and the memory of {@code driver}, if it is admitted. */
    void updateDriver(T driver, int commitCount, long driverByteCount) {
        Admission admission = admissions.get(driver);
        if (admission != null) {
            setAdmission(
                    driver,
                    new Admission(
                            commitCount / COMMITS_PER_LEVEL,
                            admission.deadlineNanos(),
                            driverByteCount,
                            /* loading= */ false));
        }
    }

    /** Returns whether a run that precedes one with {@code commitCount} and {@code deadlineNanos} waits for its memory. */
    boolean shouldYield(int commitCount, long deadlineNanos, int workerCount) {
        Entry<T> next = findNextEntry(workerCount);
        int level = commitCount / COMMITS_PER_LEVEL;
        return byteCount >= maxByteCount
                && next != null
                && (next.level() < level || (next.level() == level && next.deadlineNanos() < deadlineNanos));
    }

    boolean isAdmitted(T driver) {
        return admissions.containsKey(driver);
    }

    boolean isQueued(T driver) {
        return entries.containsKey(driver);
    }

    int countQueuedDrivers() {
        return entries.size();
    }

    /** While new runs wait for their limit, the older ones pass them. Runs with later deadlines do not count toward it. */
    private @Nullable Entry<T> findNextEntry(int workerCount) {
        if (byPriority.isEmpty()) {
            return null;
        }
        Entry<T> first = byPriority.first();
        return newRunDeadlines
                                .headMultiset(first.deadlineNanos(), BoundType.CLOSED)
                                .size()
                        < MIN_NEW_RUN_COUNT + workerCount
                ? first
                : byPriority.ceiling(new Entry<>(first.driver(), 1, 0, Long.MIN_VALUE, 0, Long.MIN_VALUE));
    }

    private void setAdmission(T driver, Admission admission) {
        removeDriver(driver);
        admissions.put(driver, admission);
        countAdmission(admission, 1);
    }

    private void countAdmission(Admission admission, int sign) {
        byteCount += sign * admission.byteCount();
        if (admission.level() == 0) {
            newRunDeadlines.setCount(
                    admission.deadlineNanos(), newRunDeadlines.count(admission.deadlineNanos()) + sign);
        }
        loadingCount += admission.loading() ? sign : 0;
    }
}
