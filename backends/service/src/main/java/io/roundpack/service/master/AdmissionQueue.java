package io.roundpack.service.master;

import com.google.common.collect.BoundType;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.math.LongMath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which open runs have a driver in memory. The team with the least memory goes first. Within a team, a run's level counts its committed rounds in steps, and runs are
 * admitted by level and then by {@link #computeDueNanos}, so a new run passes the long ones, and a small one the large. Not thread-safe. See journal/admission.md.
 *
 * @param <T> the driver of a run
 */
final class AdmissionQueue<T> {
    /** An ordinary run ends within level 0. */
    private static final int COMMITS_PER_LEVEL = 4;
    /** Enough jobs to keep the workers of a small cluster busy while their drivers merge and commit. */
    private static final int MIN_NEW_RUN_COUNT = 64;
    /** A run whose job is larger waits in the scheduler without delaying the smaller ones. */
    private static final double MAX_SMALL_JOB_SECONDS = 2;
    /** So this many of them count as one new run, and a backlog of them keeps no small run from the scheduler. */
    private static final int LARGE_RUNS_PER_NEW_RUN = 4;
    /** Keeps the loads of a backlog from delaying the steps of the runs that have begun. */
    private static final int MAX_LOADING_COUNT = 128;

    /** A run that is still queued this long before its deadline is ended with its committed rounds. */
    private static final long MIN_EXPIRY_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
    /** The runs that are queued ahead of it may have to be ended first. */
    private static final long EXPIRY_LEAD_NANOS_PER_RUN = Duration.ofMillis(2).toNanos();

    /** A run ranks as if its deadline were later by up to this fraction of its remaining time. */
    private static final double MAX_DELAY_FRACTION = 0.5;
    /** The memory of a run that has half of that delay: about 4,000 VMs. */
    private static final double HALF_DELAY_BYTES = 32 << 20;

    private record Entry<T>(
            T driver,
            int commitCount,
            long byteCount,
            long deadlineNanos,
            long dueNanos,
            long expiryNanos,
            long sequenceNumber) {
        int getLevel() {
            return commitCount / COMMITS_PER_LEVEL;
        }
    }

    /** @param entry that with which the driver was admitted */
    private record Admission<T>(Entry<T> entry, int commitCount, long byteCount, boolean loading, double jobSeconds) {}

    private final class Team {
        final NavigableSet<Entry<T>> byPriority = new TreeSet<>(Comparator.<Entry<T>>comparingInt(Entry::getLevel)
                .thenComparingLong(Entry::dueNanos)
                .thenComparingLong(Entry::sequenceNumber));
        /** The deadlines of the admitted runs of level 0: once for a large run, and {@link #LARGE_RUNS_PER_NEW_RUN} times for another. */
        final SortedMultiset<Long> newRunDeadlines = TreeMultiset.create();

        long byteCount;
        long lastAdmissionNumber;

        /** While new runs wait for their limit, the older ones pass them. Runs with later deadlines do not count toward it. */
        @Nullable
        Entry<T> findNextEntry(int workerCount) {
            if (byPriority.isEmpty()) {
                return null;
            }
            Entry<T> first = byPriority.first();
            return newRunDeadlines
                                    .headMultiset(first.deadlineNanos(), BoundType.CLOSED)
                                    .size()
                            < LARGE_RUNS_PER_NEW_RUN * (MIN_NEW_RUN_COUNT + workerCount)
                    ? first
                    : byPriority.ceiling(
                            new Entry<>(first.driver(), COMMITS_PER_LEVEL, 0, 0, Long.MIN_VALUE, 0, Long.MIN_VALUE));
        }
    }

    private final long maxByteCount;
    private final Map<T, Entry<T>> entries = new HashMap<>();
    private final Function<T, String> teamNameFunction;
    /** Teams are as few as certificates, so none is removed. */
    private final Map<String, Team> teams = new LinkedHashMap<>();

    private final NavigableSet<Entry<T>> byExpiry = new TreeSet<>(
            Comparator.<Entry<T>>comparingLong(Entry::expiryNanos).thenComparingLong(Entry::sequenceNumber));
    private final Map<T, Admission<T>> admissions = new HashMap<>();

    private long nextSequenceNumber;
    private long admissionCount;
    private long byteCount;
    private int loadingCount;

    /** @param maxByteCount no run is admitted while the admitted ones have this much memory */
    AdmissionQueue(long maxByteCount, Function<T, String> teamNameFunction) {
        this.teamNameFunction = teamNameFunction;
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
                commitCount,
                driverByteCount == 0 ? maxByteCount : driverByteCount,
                deadlineNanos,
                computeDueNanos(driverByteCount, deadlineNanos, nowNanos),
                deadlineNanos - leadNanos,
                nextSequenceNumber++);
        entries.put(driver, entry);
        getTeam(driver).byPriority.add(entry);
        byExpiry.add(entry);
    }

    /** Returns the rank of a run. The leader's work for it grows with {@code driverByteCount}, so small runs go first. */
    static long computeDueNanos(long driverByteCount, long deadlineNanos, long nowNanos) {
        double fraction = MAX_DELAY_FRACTION * driverByteCount / (driverByteCount + HALF_DELAY_BYTES);
        return LongMath.saturatedAdd(deadlineNanos, (long) (fraction * Math.max(0, (double) deadlineNanos - nowNanos)));
    }

    void removeDriver(T driver) {
        Entry<T> entry = entries.remove(driver);
        if (entry != null) {
            getTeam(driver).byPriority.remove(entry);
            byExpiry.remove(entry);
        }
        Admission<T> admission = admissions.remove(driver);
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
            setAdmission(new Admission<>(next, next.commitCount(), next.byteCount(), /* loading= */ true, 0));
            getTeam(next.driver()).lastAdmissionNumber = ++admissionCount;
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
        Admission<T> admission = admissions.get(driver);
        if (admission == null || admission.byteCount() >= driverByteCount) {
            return true;
        } else if (byteCount - admission.byteCount() >= maxByteCount) {
            return false;
        }
        setAdmission(
                new Admission<>(admission.entry(), admission.commitCount(), driverByteCount, /* loading= */ true, 0));
        return true;
    }

    /** Records the progress and the memory of {@code driver}, if it is admitted. {@code jobSeconds} is the size of its next job, or 0. */
    void updateDriver(T driver, int commitCount, long driverByteCount, double jobSeconds) {
        Admission<T> admission = admissions.get(driver);
        if (admission != null) {
            setAdmission(
                    new Admission<>(admission.entry(), commitCount, driverByteCount, /* loading= */ false, jobSeconds));
        }
    }

    /**
     * Returns whether a queued run waits for the memory of the admitted {@code driver}: one of its team that precedes it, or
     * one of a team with no more memory than its own would then have. For the latter it must first search one round, or two
     * teams could displace each other forever.
     */
    boolean shouldYield(T driver, int commitCount, int workerCount) {
        Admission<T> admission = admissions.get(driver);
        if (admission == null || byteCount < maxByteCount) {
            return false;
        }
        Team ownTeam = getTeam(driver);
        Entry<T> next = ownTeam.findNextEntry(workerCount);
        int level = commitCount / COMMITS_PER_LEVEL;
        if (next != null
                && (next.getLevel() < level
                        || (next.getLevel() == level
                                && next.deadlineNanos() < admission.entry().deadlineNanos()))) {
            return true;
        }
        return commitCount > Math.max(1, admission.entry().commitCount())
                && teams.values().stream()
                        .anyMatch(team -> !team.equals(ownTeam)
                                && team.byteCount <= ownTeam.byteCount - admission.byteCount()
                                && team.findNextEntry(workerCount) != null);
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

    private Team getTeam(T driver) {
        return teams.computeIfAbsent(teamNameFunction.apply(driver), unused -> new Team());
    }

    private @Nullable Entry<T> findNextEntry(int workerCount) {
        return teams.values().stream()
                .sorted(Comparator.<Team>comparingLong(team -> team.byteCount)
                        .thenComparingLong(team -> team.lastAdmissionNumber))
                .map(team -> team.findNextEntry(workerCount))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private void setAdmission(Admission<T> admission) {
        removeDriver(admission.entry().driver());
        admissions.put(admission.entry().driver(), admission);
        countAdmission(admission, 1);
    }

    private void countAdmission(Admission<T> admission, int sign) {
        Team team = getTeam(admission.entry().driver());
        byteCount += sign * admission.byteCount();
        team.byteCount += sign * admission.byteCount();
        if (admission.commitCount() < COMMITS_PER_LEVEL) {
            long deadlineNanos = admission.entry().deadlineNanos();
            int count = admission.jobSeconds() > MAX_SMALL_JOB_SECONDS ? 1 : LARGE_RUNS_PER_NEW_RUN;
            team.newRunDeadlines.setCount(deadlineNanos, team.newRunDeadlines.count(deadlineNanos) + sign * count);
        }
        loadingCount += admission.loading() ? sign : 0;
    }
}
