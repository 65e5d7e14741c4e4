package io.roundpack.service.master;

import com.google.common.collect.BoundType;
import com.google.common.collect.Iterables;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.roundpack.batch.cluster.scheduler.JobRank;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides which open runs have a driver in memory. The team with the least memory goes first. Within a team, runs are admitted by the
 * {@link JobRank} of their next jobs, so the scheduler has the jobs that it would serve first. Not thread-safe. See journal/admission.md
 * and journal/first-plans.md.
 *
 * @param <T> the driver of a run
 */
final class AdmissionQueue<T> {
    /** Improvements that exceed the memory or the limit on runs take turns of this many rounds. */
    private static final int COMMITS_PER_TURN = 4;
    /** Enough jobs to keep the workers of a small cluster busy while their drivers merge and commit. */
    private static final int MIN_RUN_COUNT = 64;
    /** Keeps the loads of a backlog from delaying the steps of the runs that have begun. */
    private static final int MAX_LOADING_COUNT = 128;

    /** Small first results may exceed the memory by this part of it, so that a large run's round does not delay them. */
    private static final double SMALL_RUN_SHARE = 1.0 / 8;
    /** The memory of a small run, as a part of all. */
    private static final double MAX_SMALL_RUN_FRACTION = SMALL_RUN_SHARE / 4;

    /** A run that is still queued this long before its deadline is ended with its committed rounds. */
    private static final long MIN_EXPIRY_LEAD_NANOS = Duration.ofSeconds(1).toNanos();
    /** The leader's time for ending one run, beside its other steps. */
    private static final long EXPIRY_LEAD_NANOS_PER_RUN = Duration.ofMillis(3).toNanos();

    /** @param expiryNanos when the run is ended if no other is queued */
    private record Entry<T>(
            T driver,
            JobRank rank,
            int commitCount,
            long byteCount,
            long deadlineNanos,
            long expiryNanos,
            long sequenceNumber) {}

    /** What an admitted run holds. No field changes while the admission is counted. */
    private static final class Admission<T> {
        final Entry<T> entry;
        JobRank rank;
        long byteCount;
        /** The jobs that the run has planned since its admission. */
        int jobCount;

        boolean loading = true;
        /** Whether the run counts toward {@link JobRank#OVERDUE_SHARE}. */
        boolean overdue;
        /** Whether the run's present job has been returned by {@link #takeOutrankedDrivers}. */
        boolean outranked;

        Admission(Entry<T> entry, boolean overdue) {
            this.entry = entry;
            this.overdue = overdue;
            rank = entry.rank();
            byteCount = entry.byteCount();
        }
    }

    private final class Team {
        final NavigableSet<Entry<T>> byRank = createEntrySet(Comparator.comparing(Entry::rank));
        final NavigableSet<Entry<T>> firstResultsByDueTime =
                createEntrySet(Comparator.comparing(Entry::rank, JobRank.BY_DUE_TIME));
        final SortedMultiset<JobRank> admittedRanks = TreeMultiset.create();
        /** The {@link #admittedRanks} of the improvements that are in their first turn. */
        final SortedMultiset<JobRank> firstTurnRanks = TreeMultiset.create();
        /** The admitted drivers whose present jobs are improvements, less those that {@link #takeBlockedImprovements} has returned. */
        final Set<T> improvingDrivers = new LinkedHashSet<>();

        long byteCount;
        int overdueCount;
        long overdueByteCount;
        long lastAdmissionNumber;

        /** Returns the best entry, unless enough admitted runs precede it to occupy the workers. */
        @Nullable
        Entry<T> findRankedEntry(int workerCount) {
            Entry<T> first = Iterables.getFirst(byRank, null);
            return first != null && countPrecedingRuns(first.rank()) < MIN_RUN_COUNT + workerCount ? first : null;
        }

        /** An improvement also follows those in their first turn, unless its deadline is before their due time. */
        private int countPrecedingRuns(JobRank rank) {
            int count = admittedRanks.headMultiset(rank, BoundType.CLOSED).size();
            if (rank.lacksResult()) {
                return count;
            }
            JobRank lastRank = new JobRank(
                    /* lacksResult= */ false, 0, Math.max(rank.dueNanos(), rank.deadlineNanos()), Long.MAX_VALUE);
            return count
                    + firstTurnRanks
                            .subMultiset(rank, BoundType.OPEN, lastRank, BoundType.CLOSED)
                            .size();
        }

        @Nullable
        Entry<T> findOverdueEntry(int workerCount, long nowNanos) {
            Entry<T> first = Iterables.getFirst(firstResultsByDueTime, null);
            return first != null
                            && first.rank().isOverdue(nowNanos)
                            && overdueCount < JobRank.OVERDUE_SHARE * workerCount
                            && overdueByteCount < JobRank.OVERDUE_SHARE * (double) maxByteCount
                    ? first
                    : null;
        }
    }

    private final long maxByteCount;
    private final Map<T, Entry<T>> entries = new HashMap<>();
    private final Function<T, String> teamNameFunction;
    /** Teams are as few as certificates, so none is removed. */
    private final Map<String, Team> teams = new LinkedHashMap<>();

    private final NavigableSet<Entry<T>> byExpiry = createEntrySet(Comparator.comparingLong(Entry::expiryNanos));
    private final NavigableSet<Entry<T>> improvementsByJobDeadline =
            createEntrySet(Comparator.comparingLong(entry -> entry.rank().deadlineNanos()));
    private final Map<T, Admission<T>> admissions = new LinkedHashMap<>();

    private long nextSequenceNumber;
    private long admissionCount;
    private long byteCount;
    private long smallRunByteCount;
    private int loadingCount;

    /** @param maxByteCount only small first results are admitted while the admitted runs have this much memory */
    AdmissionQueue(long maxByteCount, Function<T, String> teamNameFunction) {
        this.teamNameFunction = teamNameFunction;
        this.maxByteCount = maxByteCount;
    }

    /**
     * Queues {@code driver}, which gives up its admission if it has one.
     *
     * @param driverByteCount the memory that its admission reserves; zero if that is unknown, which reserves all
     */
    void addDriver(T driver, JobRank rank, int commitCount, long driverByteCount, long deadlineNanos, long nowNanos) {
        removeDriver(driver);
        Entry<T> entry = new Entry<>(
                driver,
                rank,
                commitCount,
                driverByteCount == 0 ? maxByteCount : driverByteCount,
                deadlineNanos,
                deadlineNanos - Math.min(MIN_EXPIRY_LEAD_NANOS, (deadlineNanos - nowNanos) / 2),
                nextSequenceNumber++);
        entries.put(driver, entry);
        listEntrySets(entry).forEach(set -> set.add(entry));
    }

    void removeDriver(T driver) {
        Entry<T> entry = entries.remove(driver);
        if (entry != null) {
            listEntrySets(entry).forEach(set -> set.remove(entry));
        }
        Admission<T> admission = admissions.remove(driver);
        if (admission != null) {
            countAdmission(admission, -1);
        }
    }

    /** Admits and returns the queued drivers that fit. More runs than workers would only slow each other down. */
    List<T> admitDrivers(int workerCount, long nowNanos) {
        List<T> drivers = new ArrayList<>();
        while (loadingCount < MAX_LOADING_COUNT) {
            Admission<T> next = teams.values().stream()
                    .sorted(Comparator.<Team>comparingLong(team -> team.byteCount)
                            .thenComparingLong(team -> team.lastAdmissionNumber))
                    .map(team -> findNextAdmission(team, workerCount, nowNanos))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            if (next == null) {
                break;
            }
            T driver = next.entry.driver();
            removeDriver(driver);
            admissions.put(driver, next);
            countAdmission(next, 1);
            getTeam(driver).lastAdmissionNumber = ++admissionCount;
            drivers.add(driver);
        }
        return drivers;
    }

    /**
     * Removes and returns the queued drivers whose runs must now be ended, so that the leader has time to end all the others by their
     * deadlines. Those of the worst ranks go first.
     */
    List<T> takeExpiredDrivers(long nowNanos) {
        List<T> drivers = new ArrayList<>();
        Queue<Entry<T>> remaining = new PriorityQueue<>(Comparator.comparing(Entry::rank, Comparator.reverseOrder()));
        for (Entry<T> entry : byExpiry) {
            long maxRunCount = (entry.expiryNanos() - nowNanos) / EXPIRY_LEAD_NANOS_PER_RUN;
            if (maxRunCount >= entries.size()) {
                break;
            }
            remaining.add(entry);
            while (remaining.size() > Math.max(0, maxRunCount)) {
                drivers.add(remaining.remove().driver());
            }
        }
        drivers.forEach(this::removeDriver);
        return drivers;
    }

    /** Removes and returns the queued drivers whose improvements have run out of time. Their next jobs may be first results. */
    List<T> takeTimedOutImprovements(long nowNanos) {
        List<T> drivers = improvementsByJobDeadline.stream()
                .takeWhile(entry -> entry.rank().deadlineNanos() <= nowNanos)
                .map(Entry::driver)
                .toList();
        drivers.forEach(this::removeDriver);
        return drivers;
    }

    /**
     * Returns the admitted drivers of the improvements whose team has more first results than the limit on runs. They would get no slot, so
     * they must give up their admissions if their jobs have not started. Each job is returned once.
     */
    List<T> takeBlockedImprovements(int workerCount) {
        List<T> drivers = new ArrayList<>();
        for (Team team : teams.values()) {
            if (!team.improvingDrivers.isEmpty()
                    && !team.firstResultsByDueTime.isEmpty()
                    && team.findRankedEntry(workerCount) == null) {
                drivers.addAll(team.improvingDrivers);
                team.improvingDrivers.clear();
            }
        }
        return drivers;
    }

    /**
     * Returns the admitted drivers of the worst ranks whose memory is needed by queued runs that outrank them. They must give it
     * up if their jobs have not started. Each job is returned once.
     */
    List<T> takeOutrankedDrivers(int workerCount) {
        List<T> drivers = new ArrayList<>();
        for (Team team : teams.values()) {
            if (byteCount < maxByteCount || team.findRankedEntry(workerCount) == null) {
                continue;
            }
            Iterator<Admission<T>> victims = admissions.values().stream()
                    .filter(admission -> !admission.loading && !admission.overdue && !admission.outranked)
                    .filter(admission -> getTeam(admission.entry.driver()).equals(team))
                    .sorted(Comparator.comparing(admission -> admission.rank, Comparator.reverseOrder()))
                    .iterator();
            long missingByteCount = byteCount - maxByteCount;
            for (Entry<T> entry : Iterables.limit(team.byRank, MAX_LOADING_COUNT)) {
                while (missingByteCount >= 0 && victims.hasNext()) {
                    Admission<T> victim = victims.next();
                    if (entry.rank().outranks(victim.rank)) {
                        victim.outranked = true;
                        missingByteCount -= victim.byteCount;
                        drivers.add(victim.entry.driver());
                    }
                }
                missingByteCount += entry.byteCount();
            }
        }
        return drivers;
    }

    /** Returns false if {@code driver} must be queued again, because others have taken the memory since its admission. */
    boolean reserveMemory(T driver, long driverByteCount) {
        Admission<T> admission = admissions.get(driver);
        if (admission == null || admission.byteCount >= driverByteCount) {
            return true;
        } else if (byteCount - admission.byteCount >= maxByteCount) {
            return false;
        }
        countAdmission(admission, -1);
        admission.byteCount = driverByteCount;
        admission.loading = true;
        countAdmission(admission, 1);
        return true;
    }

    /** Records the memory of {@code driver} and the rank of its next job, if it is admitted. */
    void updateDriver(T driver, JobRank rank, long driverByteCount) {
        Admission<T> admission = admissions.get(driver);
        if (admission != null) {
            countAdmission(admission, -1);
            admission.rank = rank;
            admission.jobCount++;
            admission.byteCount = driverByteCount;
            admission.loading = false;
            admission.overdue &= rank.lacksResult();
            admission.outranked = false;
            countAdmission(admission, 1);
        }
    }

    /**
     * Returns whether the admitted {@code driver} must be queued instead of submitting its next job. An improvement must while a first
     * result of its team is queued. Any run must if a queued one waits for its memory: one of its team that precedes it, or one of a
     * team with no more memory than its own would then have. For the latter it must first search one round, or two teams could
     * displace each other forever.
     */
    boolean shouldYield(T driver, int commitCount, int workerCount) {
        Admission<T> admission = admissions.get(driver);
        if (admission == null || admission.overdue) {
            return false;
        }
        Team ownTeam = getTeam(driver);
        if (!admission.rank.lacksResult() && !ownTeam.firstResultsByDueTime.isEmpty()) {
            return true;
        } else if (byteCount < maxByteCount) {
            return false;
        }
        Entry<T> next = ownTeam.findRankedEntry(workerCount);
        boolean hasUsedTurn = commitCount >= admission.entry.commitCount() + COMMITS_PER_TURN;
        if (next != null
                && next.rank().compareTo(admission.rank) < 0
                && (next.rank().outranks(admission.rank)
                        || hasUsedTurn
                        || next.deadlineNanos() < admission.rank.dueNanos())) {
            return true;
        }
        return commitCount > Math.max(1, admission.entry.commitCount())
                && teams.values().stream()
                        .anyMatch(team -> !team.equals(ownTeam)
                                && team.byteCount <= ownTeam.byteCount - admission.byteCount
                                && team.findRankedEntry(workerCount) != null);
    }

    /** Returns the time that the leader needs to end all admitted runs, if their deadlines are equal. */
    long getClosingNanos() {
        return EXPIRY_LEAD_NANOS_PER_RUN * admissions.size();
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

    private static <T> NavigableSet<Entry<T>> createEntrySet(Comparator<Entry<T>> order) {
        return new TreeSet<>(order.thenComparingLong(Entry::sequenceNumber));
    }

    private List<NavigableSet<Entry<T>>> listEntrySets(Entry<T> entry) {
        Team team = getTeam(entry.driver());
        return List.of(
                byExpiry,
                team.byRank,
                entry.rank().lacksResult() ? team.firstResultsByDueTime : improvementsByJobDeadline);
    }

    private Team getTeam(T driver) {
        return teams.computeIfAbsent(teamNameFunction.apply(driver), unused -> new Team());
    }

    private @Nullable Admission<T> findNextAdmission(Team team, int workerCount, long nowNanos) {
        Entry<T> overdue = team.findOverdueEntry(workerCount, nowNanos);
        if (overdue != null && byteCount < maxByteCount) {
            return new Admission<>(overdue, /* overdue= */ true);
        }
        Entry<T> ranked = team.findRankedEntry(workerCount);
        boolean fits = ranked != null
                && (byteCount < maxByteCount
                        || (isSmallRun(ranked.rank(), ranked.byteCount())
                                && smallRunByteCount < SMALL_RUN_SHARE * (double) maxByteCount));
        return ranked != null && fits ? new Admission<>(ranked, /* overdue= */ false) : null;
    }

    private boolean isSmallRun(JobRank rank, long driverByteCount) {
        return rank.lacksResult() && driverByteCount <= MAX_SMALL_RUN_FRACTION * (double) maxByteCount;
    }

    private void countAdmission(Admission<T> admission, int sign) {
        Team team = getTeam(admission.entry.driver());
        long signedByteCount = sign * admission.byteCount;
        byteCount += signedByteCount;
        team.byteCount += signedByteCount;
        team.admittedRanks.setCount(admission.rank, team.admittedRanks.count(admission.rank) + sign);
        if (!admission.rank.lacksResult() && admission.jobCount <= COMMITS_PER_TURN) {
            team.firstTurnRanks.setCount(admission.rank, team.firstTurnRanks.count(admission.rank) + sign);
        }
        if (sign < 0) {
            team.improvingDrivers.remove(admission.entry.driver());
        } else if (!admission.rank.lacksResult() && !admission.loading) {
            team.improvingDrivers.add(admission.entry.driver());
        }
        smallRunByteCount += isSmallRun(admission.entry.rank(), admission.byteCount) ? signedByteCount : 0;
        team.overdueCount += admission.overdue ? sign : 0;
        team.overdueByteCount += admission.overdue ? signedByteCount : 0;
        loadingCount += admission.loading ? sign : 0;
    }
}
