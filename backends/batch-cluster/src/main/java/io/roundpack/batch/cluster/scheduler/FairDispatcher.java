package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.OwnerProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Divides the slots of one team among its owners. First results and small owners are served one after the other, by their
 * {@link JobRank}, and large ones share the other slots by weighted max-min fairness. See journal/run-order.md and journal/many-runs.md.
 */
final class FairDispatcher {
    /**
     * How long an owner waits with no slots before it preempts; with half its share, twice as long.
     * Slots usually become free sooner, at no cost in discarded work.
     */
    private static final long PREEMPTION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    /** How long an owner waits for slots before it preempts a much larger one. See journal/short-runs-first.md. */
    private static final long PASSING_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** An owner passes those with this multiple of its own size, or of its time to the deadline. */
    private static final int PASSING_RATIO = 8;

    /** An attempt is not passed if it should end within this time, or within a fraction of its run time so far. */
    private static final double MIN_AWAITED_NANOS = 0.5e9;

    private static final double AWAITED_FRACTION = 1.0 / 16;

    /** The stalled work at which an owner has half the weight of one that has just made progress. */
    private static final double HALF_WEIGHT_SECONDS = 200;

    /** Leaves a stalled owner a share, and makes owners that have all stalled for long equal. */
    private static final double MIN_WEIGHT = 1.0 / 32;

    /** Up to this size, an owner gets all the slots that it can use when it is next. */
    private static final double MAX_SMALL_SIZE_SECONDS = 60;

    /** A task excludes at most two workers or machines by identity, so if the three best idle workers are unsuitable, all are. */
    private static final int CANDIDATE_WORKER_COUNT = 3;

    private static final class Owner {
        final List<JobState> jobs = new ArrayList<>();
        /** The worker time since the owner last made progress, plus that of its present job. */
        double sizeSeconds;

        /** That of the present job. */
        JobRank rank;

        /** Whether the slots that the owner already has do not count against it. */
        boolean isServedWhole;

        double weight;
        /** The active and the queued attempts at the last tick. */
        int demand;

        double slotShare;
        /** The time since the owner last had its share, weighted by the fraction that was missing. */
        double deficitNanos;
        /** The time since the owner last had its share or one slot, whichever is more, or since it last passed. */
        long waitNanos;

        Owner(JobRank rank) {
            this.rank = rank;
        }

        // Loops, because every dispatch calls these for every owner.
        int countAttempts() {
            int count = 0;
            for (JobState job : jobs) {
                count += job.attempts.active.size();
            }
            return count;
        }

        int countDemand() {
            int count = countAttempts();
            for (JobState job : jobs) {
                // A suspect could not use the slots that it would preempt.
                count += job.isLaunched() && !job.backoff.isSuspect() ? job.queue.size() : 0;
            }
            return count;
        }

        int countMissingSlots(int minShare) {
            return Math.max(0, Math.min(demand, Math.max(minShare, (int) slotShare)) - countAttempts());
        }

        boolean hasCandidates() {
            for (JobState job : jobs) {
                if (job.selector.hasCandidates()) {
                    return true;
                }
            }
            return false;
        }
    }

    /** The order in which owners get slots. */
    private record Candidate(Owner owner, double load, int arrivalIndex) implements Comparable<Candidate> {
        Candidate(Owner owner, int arrivalIndex) {
            // A first result is served whole, so no load puts it behind an improvement.
            this(owner, owner.isServedWhole ? 0 : owner.countAttempts() / owner.weight, arrivalIndex);
        }

        @Override
        public int compareTo(Candidate other) {
            int order = load != other.load ? Double.compare(load, other.load) : owner.rank.compareTo(other.owner.rank);
            return order != 0 ? order : Integer.compare(arrivalIndex, other.arrivalIndex);
        }
    }

    private record Victim(Owner owner, AttemptState attempt, double cost) {}

    private final SchedulerContext context;
    private final WorkerGroup group;
    private final Map<String, Owner> owners = new LinkedHashMap<>();
    /** The attempts in {@link JobRank#OVERDUE_SHARE}, and some that have ended. */
    private final Set<AttemptState> overdueAttempts = new LinkedHashSet<>();

    /** The team's share of the slots. */
    private double slotCount;
    /** The dispatches since the last one in {@link JobRank#OVERDUE_SHARE}. */
    private long rankedDispatchCount;
    /** The time for which first results have waited for slots, since they last preempted. */
    private long firstResultWaitNanos;

    FairDispatcher(SchedulerContext context, WorkerGroup group) {
        this.context = context;
        this.group = group;
    }

    void addJob(JobState job, double teamSlotCount) {
        OwnerProgress progress = job.job.progress();
        double totalSeconds = job.job.computeSizeSeconds();
        JobRank rank = JobRank.forJob(job.job, context.getNowNanos());
        Owner owner = owners.computeIfAbsent(job.job.owner(), unused -> new Owner(rank));
        owner.jobs.add(job);
        owner.rank = rank;
        owner.isServedWhole = progress.lacksResult() || totalSeconds <= MAX_SMALL_SIZE_SECONDS;
        // The job's own work counts as stalled, so that a very wide round yields at once.
        owner.sizeSeconds = (double) progress.stalledWork().toSeconds() + job.queue.getTotalExpectedNanos() / 1e9;
        double ratio = owner.sizeSeconds / HALF_WEIGHT_SECONDS;
        owner.weight = context.options.isEnabled(Feature.PROGRESS_PRIORITY)
                ? Math.max(MIN_WEIGHT, 1 / (1 + ratio * ratio))
                : 1;
        // The next tick computes the exact shares.
        slotCount = teamSlotCount;
        job.selector.setSlotShare(teamSlotCount / owners.size());
    }

    void removeJob(JobState job) {
        owners.computeIfPresent(job.job.owner(), (name, owner) -> {
            owner.jobs.remove(job);
            return owner.jobs.isEmpty() ? null : owner;
        });
    }

    boolean isEmpty() {
        return owners.isEmpty();
    }

    int countAttempts() {
        return owners.values().stream().mapToInt(Owner::countAttempts).sum();
    }

    /** Counts the demand of each owner for this tick's {@link #enforceShares}, and returns the total. */
    int updateDemand() {
        int total = 0;
        for (Owner owner : owners.values()) {
            owner.demand = owner.countDemand();
            total += owner.demand;
        }
        return total;
    }

    boolean hasFirstResult() {
        return owners.values().stream().anyMatch(owner -> owner.rank.lacksResult());
    }

    /** Counts the tasks of first results that wait for slots. */
    private int countWaitingFirstTasks() {
        return owners.values().stream()
                .filter(owner -> owner.rank.lacksResult())
                .mapToInt(owner -> owner.countDemand() - owner.countAttempts())
                .sum();
    }

    List<AttemptState> listAttempts() {
        return owners.values().stream()
                .flatMap(owner -> owner.jobs.stream())
                .flatMap(job -> job.attempts.active.stream())
                .toList();
    }

    /**
     * Returns an action that fills one idle slot with a task of the first {@link Candidate} or of an overdue owner, and returns
     * false if it cannot. Any other change of the jobs or attempts invalidates the action.
     */
    BooleanSupplier startDispatch() {
        long nowNanos = context.getNowNanos();
        overdueAttempts.removeIf(attempt -> !attempt.job.attempts.active.contains(attempt));
        Queue<Candidate> candidates = new PriorityQueue<>();
        Queue<Owner> overdueOwners =
                new PriorityQueue<>(Comparator.comparing(owner -> owner.rank, JobRank.BY_DUE_TIME));
        for (Owner owner : owners.values()) {
            if (owner.hasCandidates()) {
                candidates.add(new Candidate(owner, candidates.size()));
                if (owner.rank.isOverdue(nowNanos) && hasOverdueSlot()) {
                    overdueOwners.add(owner);
                }
            }
        }
        return () -> dispatchOverdueTask(overdueOwners) || dispatchRankedTask(candidates);
    }

    /** If the share is less than one slot, it applies to the dispatches. */
    private boolean hasOverdueSlot() {
        return overdueAttempts.size() + 1 <= JobRank.OVERDUE_SHARE * slotCount
                || (overdueAttempts.isEmpty() && JobRank.OVERDUE_SHARE * (rankedDispatchCount + 1) >= 1);
    }

    private boolean dispatchOverdueTask(Queue<Owner> overdueOwners) {
        while (!overdueOwners.isEmpty() && hasOverdueSlot()) {
            Optional<AttemptState> attempt = dispatchTask(overdueOwners.element());
            if (attempt.isPresent()) {
                overdueAttempts.add(attempt.get());
                rankedDispatchCount = 0;
                return true;
            }
            overdueOwners.remove();
        }
        return false;
    }

    private boolean dispatchRankedTask(Queue<Candidate> candidates) {
        while (!candidates.isEmpty()) {
            Candidate next = candidates.remove();
            if (dispatchTask(next.owner()).isPresent()) {
                candidates.add(new Candidate(next.owner(), next.arrivalIndex()));
                rankedDispatchCount++;
                return true;
            }
        }
        return false;
    }

    private Optional<AttemptState> dispatchTask(Owner owner) {
        for (JobState job : owner.jobs) {
            Optional<AttemptState> attempt =
                    job.selector.hasCandidates() && job.isLaunched() ? dispatchTaskOfJob(job) : Optional.empty();
            if (attempt.isPresent()) {
                return attempt;
            }
        }
        return Optional.empty();
    }

    private Optional<AttemptState> dispatchTaskOfJob(JobState job) {
        List<WorkerState> candidates = job.job.needsConfirmation()
                ? group.getIdleWorkersOfDistinctMachines(CANDIDATE_WORKER_COUNT)
                : group.getIdleWorkers(CANDIDATE_WORKER_COUNT);
        for (WorkerState worker : candidates) {
            Optional<TaskState> task = job.selector.selectTask(worker);
            if (task.isPresent()) {
                return Optional.of(job.startAttempt(task.get(), worker));
            }
        }
        return Optional.empty();
    }

    /** Recomputes the shares, and preempts for the owners that have been below theirs for too long. */
    void enforceShares(double teamSlotCount) {
        slotCount = teamSlotCount;
        computeShares(teamSlotCount);
        preemptImprovements();

        int claimedCount = 0;
        List<Owner> passingOwners = new ArrayList<>();
        for (Owner owner : owners.values()) {
            owner.waitNanos = owner.countMissingSlots(1) == 0 ? 0 : owner.waitNanos + Scheduler.TICK_INTERVAL.toNanos();
            if (owner.waitNanos >= PASSING_DELAY_NANOS) {
                owner.waitNanos = 0;
                passingOwners.add(owner);
            }
            int missingSlotCount = owner.countMissingSlots(0);
            owner.deficitNanos = missingSlotCount == 0
                    ? 0
                    : owner.deficitNanos
                            + missingSlotCount / owner.slotShare * (double) Scheduler.TICK_INTERVAL.toNanos();
            if (owner.deficitNanos >= PREEMPTION_DELAY_NANOS) {
                owner.deficitNanos = 0;
                claimedCount += missingSlotCount;
            }
        }
        if ((claimedCount > 0 || !passingOwners.isEmpty()) && context.options.isEnabled(Feature.PREEMPTION)) {
            List<Victim> victims = listVictims();
            // An owner that is served whole would get the slot back.
            List<Victim> shareVictims = victims.stream()
                    .filter(victim -> !victim.owner().isServedWhole)
                    .limit(claimedCount)
                    .toList();
            shareVictims.forEach(FairDispatcher::preemptAttempt);
            boolean hasPassed = passLargeOwners(passingOwners, victims);
            if (shareVictims.isEmpty() && !hasPassed) {
                passLateOwner(passingOwners);
            }
        }
    }

    /**
     * The owner that gets the next slot takes it from one whose deadline is much further away, unless it has a slot or
     * one is about to become free.
     */
    private void passLateOwner(List<Owner> waitingOwners) {
        long nowNanos = context.getNowNanos();
        Owner next = owners.values().stream()
                .filter(owner -> owner.countAttempts() == 0 && owner.demand > 0)
                .min(Comparator.comparing(owner -> owner.rank))
                .orElse(null);
        if (next == null
                || !waitingOwners.contains(next)
                || group.hasIdleWorker()
                || listAttempts().stream().anyMatch(this::endsSoon)) {
            return;
        }
        double minDeadlineNanos = nowNanos + PASSING_RATIO * Math.max(0, (double) next.rank.deadlineNanos() - nowNanos);
        Set<AttemptState> protectedAttempts = findProtectedAttempts();
        owners.values().stream()
                .filter(owner -> (double) owner.rank.deadlineNanos() > minDeadlineNanos && precedes(next, owner))
                .flatMap(owner -> owner.jobs.stream())
                .flatMap(job -> job.attempts.active.stream())
                .filter(attempt -> attempt.task.isPreemptible() && !protectedAttempts.contains(attempt))
                .max(Comparator.comparingLong(attempt -> attempt.startNanos))
                .ifPresent(attempt -> attempt.job.preemptAttempt(attempt));
    }

    private static boolean precedes(Owner first, Owner second) {
        return first.rank.compareTo(second.rank) < 0;
    }

    /** Stops the youngest attempts of improvements for the first results that wait. An attempt that is about to end counts as a free slot. */
    private void preemptImprovements() {
        int waitingCount = group.hasIdleWorker() ? 0 : countWaitingFirstTasks();
        firstResultWaitNanos = waitingCount == 0 ? 0 : firstResultWaitNanos + Scheduler.TICK_INTERVAL.toNanos();
        if (firstResultWaitNanos < PASSING_DELAY_NANOS || !context.options.isEnabled(Feature.PREEMPTION)) {
            return;
        }
        firstResultWaitNanos = 0;
        List<AttemptState> attempts = listAttempts();
        // Otherwise no task would end that is longer than the time between two first results.
        Set<AttemptState> protectedAttempts = findProtectedAttempts();
        attempts.stream()
                .filter(attempt -> !attempt.job.job.progress().lacksResult()
                        && !protectedAttempts.contains(attempt)
                        && attempt.task.isPreemptible()
                        && !endsSoon(attempt))
                .sorted(Comparator.comparingLong(attempt -> -attempt.startNanos))
                .limit(Math.max(
                        0,
                        waitingCount - attempts.stream().filter(this::endsSoon).count()))
                .forEach(attempt -> attempt.job.preemptAttempt(attempt));
    }

    /**
     * Returns the attempts that an owner of a better rank cannot pass: those of the overdue share, and of the tasks that have been
     * preempted before. They are limited to half of the slots, so an urgent owner still finds one.
     */
    private Set<AttemptState> findProtectedAttempts() {
        return listAttempts().stream()
                .filter(attempt -> attempt.task.wasPreempted || overdueAttempts.contains(attempt))
                .sorted(Comparator.comparingLong(attempt -> attempt.startNanos))
                .limit((long) Math.ceil(slotCount / 2))
                .collect(Collectors.toSet());
    }

    private void computeShares(double teamSlotCount) {
        List<Owner> sortedOwners = new ArrayList<>(owners.values());
        sortedOwners.sort(Comparator.comparingDouble(owner -> owner.demand / owner.weight));
        double remainingSlotCount = teamSlotCount;
        double remainingWeight =
                sortedOwners.stream().mapToDouble(owner -> owner.weight).sum();

        for (Owner owner : sortedOwners) {
            owner.slotShare = remainingSlotCount * owner.weight / Math.max(owner.weight, remainingWeight);
            owner.jobs.forEach(job -> job.selector.setSlotShare(owner.slotShare));
            remainingSlotCount -= Math.min(owner.demand, owner.slotShare);
            remainingWeight -= owner.weight;
        }
    }

    /** Preempts long attempts of owners that are much larger than those in {@code waitingOwners}, and returns whether it has. */
    private boolean passLargeOwners(List<Owner> waitingOwners, List<Victim> victims) {
        waitingOwners.sort(Comparator.comparingDouble(owner -> owner.sizeSeconds));
        Queue<Owner> claims = new ArrayDeque<>();
        waitingOwners.forEach(owner -> claims.addAll(Collections.nCopies(owner.countMissingSlots(1), owner)));
        int claimCount = claims.size();
        Set<AttemptState> protectedAttempts = findProtectedAttempts();
        for (Victim victim : victims) {
            if (!claims.isEmpty()
                    && victim.attempt().stopOutcome == null
                    && victim.owner().sizeSeconds >= PASSING_RATIO * claims.element().sizeSeconds
                    && (!victim.owner().isServedWhole
                            || (claims.element().isServedWhole
                                    && precedes(claims.element(), victim.owner())
                                    && !protectedAttempts.contains(victim.attempt())))
                    && !endsSoon(victim.attempt())) {
                claims.remove();
                preemptAttempt(victim);
            }
        }
        return claims.size() < claimCount;
    }

    boolean endsSoon(AttemptState attempt) {
        double elapsedNanos = (double) (context.getNowNanos() - attempt.startNanos);
        return AttemptPolicy.predictRemainingNanos(attempt.task.expectedNanos * attempt.predictedSlowdown, elapsedNanos)
                < Math.max(MIN_AWAITED_NANOS, AWAITED_FRACTION * elapsedNanos);
    }

    /** Returns the attempts in excess of their owner's share, from the one that has done the least work for its weight. */
    private List<Victim> listVictims() {
        long nowNanos = context.getNowNanos();
        return owners.values().stream()
                .filter(owner -> owner.countAttempts() > Math.ceil(owner.slotShare))
                .flatMap(owner -> owner.jobs.stream()
                        .flatMap(job -> job.attempts.active.stream())
                        .filter(attempt -> !attempt.task.isCombination())
                        .skip((long) Math.ceil(owner.slotShare))
                        .filter(attempt -> attempt.task.isPreemptible())
                        .map(attempt ->
                                new Victim(owner, attempt, owner.weight * (double) (nowNanos - attempt.startNanos))))
                .sorted(Comparator.comparingDouble(Victim::cost))
                .toList();
    }

    private static void preemptAttempt(Victim victim) {
        victim.attempt().job.preemptAttempt(victim.attempt());
    }
}
