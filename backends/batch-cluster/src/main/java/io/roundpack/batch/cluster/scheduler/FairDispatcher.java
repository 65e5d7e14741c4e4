package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.AttemptPolicy;
import io.roundpack.batch.OwnerProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Divides the slots of one team among its owners. Small owners are served one after the other, by their {@link DueTime},
 * and large ones share the other slots by weighted max-min fairness. See journal/run-order.md and journal/many-runs.md.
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
        DueTime dueTime;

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

        Owner(DueTime dueTime) {
            this.dueTime = dueTime;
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
                count += job.isLaunched() ? job.queue.size() : 0;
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
    private record Candidate(Owner owner, double load, DueTime dueTime, int arrivalIndex)
            implements Comparable<Candidate> {
        Candidate(Owner owner, long nowNanos, int arrivalIndex) {
            this(
                    owner,
                    owner.isServedWhole ? 0 : owner.countAttempts() / owner.weight,
                    owner.dueTime.advanceTo(nowNanos),
                    arrivalIndex);
        }

        @Override
        public int compareTo(Candidate other) {
            int order = load != other.load ? Double.compare(load, other.load) : dueTime.compareTo(other.dueTime);
            return order != 0 ? order : Integer.compare(arrivalIndex, other.arrivalIndex);
        }
    }

    private record Victim(Owner owner, AttemptState attempt, double cost) {}

    private final SchedulerContext context;
    private final WorkerGroup group;
    private final Map<String, Owner> owners = new LinkedHashMap<>();

    FairDispatcher(SchedulerContext context, WorkerGroup group) {
        this.context = context;
        this.group = group;
    }

    void addJob(JobState job, double teamSlotCount) {
        OwnerProgress progress = job.job.progress();
        double totalSeconds = job.job.computeSizeSeconds();
        DueTime dueTime =
                DueTime.forJob(context.getNowNanos(), job.maxDeadlineNanos, totalSeconds, progress.lacksResult());
        Owner owner = owners.computeIfAbsent(job.job.owner(), unused -> new Owner(dueTime));
        owner.jobs.add(job);
        owner.dueTime = dueTime;
        owner.isServedWhole = progress.lacksResult() || totalSeconds <= MAX_SMALL_SIZE_SECONDS;
        // The job's own work counts as stalled, so that a very wide round yields at once.
        owner.sizeSeconds = (double) progress.stalledWork().toSeconds() + job.queue.getTotalExpectedNanos() / 1e9;
        double ratio = owner.sizeSeconds / HALF_WEIGHT_SECONDS;
        owner.weight = context.options.isEnabled(Feature.PROGRESS_PRIORITY)
                ? Math.max(MIN_WEIGHT, 1 / (1 + ratio * ratio))
                : 1;
        // The next tick computes the exact shares.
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

    List<AttemptState> listAttempts() {
        return owners.values().stream()
                .flatMap(owner -> owner.jobs.stream())
                .flatMap(job -> job.attempts.active.stream())
                .toList();
    }

    /**
     * Returns an action that fills one idle slot with a task of the first {@link Candidate}, and returns false if it
     * cannot. Any other change of the jobs or attempts invalidates the action.
     */
    BooleanSupplier startDispatch() {
        long nowNanos = context.getNowNanos();
        PriorityQueue<Candidate> candidates = new PriorityQueue<>();
        for (Owner owner : owners.values()) {
            if (owner.hasCandidates()) {
                candidates.add(new Candidate(owner, nowNanos, candidates.size()));
            }
        }
        return () -> {
            while (!candidates.isEmpty()) {
                Candidate next = candidates.remove();
                if (dispatchTask(next.owner())) {
                    candidates.add(new Candidate(next.owner(), nowNanos, next.arrivalIndex()));
                    return true;
                }
            }
            return false;
        };
    }

    private boolean dispatchTask(Owner owner) {
        for (JobState job : owner.jobs) {
            if (job.selector.hasCandidates() && job.isLaunched() && dispatchTaskOfJob(job)) {
                return true;
            }
        }
        return false;
    }

    private boolean dispatchTaskOfJob(JobState job) {
        List<WorkerState> candidates = job.job.needsConfirmation()
                ? group.getIdleWorkersOfDistinctMachines(CANDIDATE_WORKER_COUNT)
                : group.getIdleWorkers(CANDIDATE_WORKER_COUNT);
        for (WorkerState worker : candidates) {
            Optional<TaskState> task = job.selector.selectTask(worker);
            if (task.isPresent()) {
                job.startAttempt(task.get(), worker);
                return true;
            }
        }
        return false;
    }

    /** Recomputes the shares, and preempts for the owners that have been below theirs for too long. */
    void enforceShares(double teamSlotCount) {
        computeShares(teamSlotCount);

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
                .min(Comparator.comparing(owner -> owner.dueTime.advanceTo(nowNanos)))
                .orElse(null);
        if (next == null
                || !waitingOwners.contains(next)
                || group.hasIdleWorker()
                || listAttempts().stream().anyMatch(this::endsSoon)) {
            return;
        }
        double minDeadlineNanos =
                nowNanos + PASSING_RATIO * Math.max(0, (double) next.dueTime.deadlineNanos() - nowNanos);
        owners.values().stream()
                .filter(owner -> (double) owner.dueTime.deadlineNanos() > minDeadlineNanos && isDueBefore(next, owner))
                .flatMap(owner -> owner.jobs.stream())
                .flatMap(job -> job.attempts.active.stream())
                .filter(attempt -> !attempt.task.isCombination())
                .max(Comparator.comparingLong(attempt -> attempt.startNanos))
                .ifPresent(attempt -> attempt.job.preemptAttempt(attempt));
    }

    private boolean isDueBefore(Owner first, Owner second) {
        long nowNanos = context.getNowNanos();
        return first.dueTime.advanceTo(nowNanos).compareTo(second.dueTime.advanceTo(nowNanos)) < 0;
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
        for (Victim victim : victims) {
            if (!claims.isEmpty()
                    && victim.attempt().stopOutcome == null
                    && victim.owner().sizeSeconds >= PASSING_RATIO * claims.element().sizeSeconds
                    && (!victim.owner().isServedWhole
                            || (claims.element().isServedWhole && isDueBefore(claims.element(), victim.owner())))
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
                        .map(attempt ->
                                new Victim(owner, attempt, owner.weight * (double) (nowNanos - attempt.startNanos))))
                .sorted(Comparator.comparingDouble(Victim::cost))
                .toList();
    }

    private static void preemptAttempt(Victim victim) {
        victim.attempt().job.preemptAttempt(victim.attempt());
    }
}
