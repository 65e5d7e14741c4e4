package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.AttemptPolicy;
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

/** Divides the slots of one team among its owners by weighted max-min fairness. See journal/many-runs.md. */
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

    /** An owner's turn among equals is later by this multiple of its stalled work, so an early deadline is no monopoly. */
    private static final double STALLED_WORK_PENALTY = 8;

    /** Owners that are due within this multiple of the shortest time to a deadline are served round-robin, by job. */
    private static final double EQUAL_DUE_RATIO = 2;

    /** A task excludes at most two workers or machines by identity, so if the three best idle workers are unsuitable, all are. */
    private static final int CANDIDATE_WORKER_COUNT = 3;

    private static final class Owner {
        final List<JobState> jobs = new ArrayList<>();
        /** The worker time since the owner last made progress, plus that of its present job. */
        double sizeSeconds;

        /** The deadline of the present job, plus the penalty for stalled work. */
        double dueNanos;

        double weight;
        double slotShare;
        /** The time since the owner last had its share, weighted by the fraction that was missing. */
        double deficitNanos;
        /** The time since the owner last had its share or one slot, whichever is more, or since it last passed. */
        long waitNanos;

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
            return Math.max(0, Math.min(countDemand(), Math.max(minShare, (int) slotShare)) - countAttempts());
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

    private record Candidate(Owner owner, double load, double dueNanos, int arrivalIndex)
            implements Comparable<Candidate> {
        Candidate(Owner owner, double minDueNanos, int arrivalIndex) {
            this(owner, owner.countAttempts() / owner.weight, Math.max(minDueNanos, owner.dueNanos), arrivalIndex);
        }

        @Override
        public int compareTo(Candidate other) {
            if (load != other.load) {
                return Double.compare(load, other.load);
            }
            return dueNanos != other.dueNanos
                    ? Double.compare(dueNanos, other.dueNanos)
                    : Integer.compare(arrivalIndex, other.arrivalIndex);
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
        Owner owner = owners.computeIfAbsent(job.job.owner(), unused -> new Owner());
        owner.jobs.add(job);
        // The job's own work counts as stalled, so that a very wide round yields at once.
        owner.sizeSeconds = (double) job.job.stalledWork().toSeconds() + job.queue.getTotalExpectedNanos() / 1e9;
        owner.dueNanos = (double) job.maxDeadlineNanos
                + STALLED_WORK_PENALTY * 1e9 * (double) job.job.stalledWork().toSeconds();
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

    int countDemand() {
        return owners.values().stream().mapToInt(Owner::countDemand).sum();
    }

    List<AttemptState> listAttempts() {
        return owners.values().stream()
                .flatMap(owner -> owner.jobs.stream())
                .flatMap(job -> job.attempts.active.stream())
                .toList();
    }

    /**
     * Returns an action that fills one idle slot, and returns false if it cannot. The task is of the owner that has the
     * fewest for its weight, and then is due first. Any other change of the jobs or attempts invalidates the action.
     */
    BooleanSupplier startDispatch() {
        double minDueNanos = computeEqualDueLimit();
        PriorityQueue<Candidate> candidates = new PriorityQueue<>();
        for (Owner owner : owners.values()) {
            if (owner.hasCandidates()) {
                candidates.add(new Candidate(owner, minDueNanos, candidates.size()));
            }
        }
        return () -> {
            while (!candidates.isEmpty()) {
                Candidate next = candidates.remove();
                if (dispatchTask(next.owner())) {
                    candidates.add(new Candidate(next.owner(), minDueNanos, next.arrivalIndex()));
                    return true;
                }
            }
            return false;
        };
    }

    /**
     * Returns the time up to which all values of {@code dueNanos} count as equal. In strict deadline order, a burst of
     * runs with one time limit is served first come, first served, and the short runs wait for whole long ones.
     */
    private double computeEqualDueLimit() {
        double minDueNanos = Double.POSITIVE_INFINITY;
        for (Owner owner : owners.values()) {
            minDueNanos = Math.min(minDueNanos, owner.dueNanos);
        }
        double nowNanos = (double) context.getNowNanos();
        return nowNanos + EQUAL_DUE_RATIO * Math.max(0, minDueNanos - nowNanos);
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
            int preemptedCount = Math.min(claimedCount, victims.size());
            victims.subList(0, preemptedCount).forEach(FairDispatcher::preemptAttempt);
            passLargeOwners(passingOwners, victims.subList(preemptedCount, victims.size()));
            if (victims.isEmpty()) {
                passLateOwner(passingOwners);
            }
        }
    }

    /**
     * With more owners than slots, none is above its share. The owner that gets the next slot then takes it from one
     * whose deadline is much further away, unless a slot is about to become free.
     */
    private void passLateOwner(List<Owner> waitingOwners) {
        double minDueNanos = computeEqualDueLimit();
        Owner next = owners.values().stream()
                .filter(owner -> owner.countAttempts() == 0 && owner.countDemand() > 0)
                .min(Comparator.comparingDouble(owner -> Math.max(minDueNanos, owner.dueNanos)))
                .orElse(null);
        if (next == null || !waitingOwners.contains(next) || group.hasIdleWorker()) {
            return;
        }
        List<AttemptState> attempts = listAttempts();
        if (attempts.stream().anyMatch(this::endsSoon)) {
            return;
        }
        double nowNanos = (double) context.getNowNanos();
        double minDeadlineNanos = nowNanos + PASSING_RATIO * Math.max(0, next.dueNanos - nowNanos);
        attempts.stream()
                .filter(attempt ->
                        !attempt.task.isCombination() && (double) attempt.job.maxDeadlineNanos > minDeadlineNanos)
                .max(Comparator.comparingLong(attempt -> attempt.startNanos))
                .ifPresent(attempt -> attempt.job.preemptAttempt(attempt));
    }

    private void computeShares(double teamSlotCount) {
        List<Owner> sortedOwners = new ArrayList<>(owners.values());
        sortedOwners.sort(Comparator.comparingDouble(owner -> owner.countDemand() / owner.weight));
        double remainingSlotCount = teamSlotCount;
        double remainingWeight =
                sortedOwners.stream().mapToDouble(owner -> owner.weight).sum();

        for (Owner owner : sortedOwners) {
            owner.slotShare = remainingSlotCount * owner.weight / Math.max(owner.weight, remainingWeight);
            owner.jobs.forEach(job -> job.selector.setSlotShare(owner.slotShare));
            remainingSlotCount -= Math.min(owner.countDemand(), owner.slotShare);
            remainingWeight -= owner.weight;
        }
    }

    /** Preempts long attempts of owners that are much larger than those in {@code waitingOwners}. */
    private void passLargeOwners(List<Owner> waitingOwners, List<Victim> victims) {
        waitingOwners.sort(Comparator.comparingDouble(owner -> owner.sizeSeconds));
        Queue<Owner> claims = new ArrayDeque<>();
        waitingOwners.forEach(owner -> claims.addAll(Collections.nCopies(owner.countMissingSlots(1), owner)));
        for (Victim victim : victims) {
            if (!claims.isEmpty()
                    && victim.owner().sizeSeconds >= PASSING_RATIO * claims.element().sizeSeconds
                    && !endsSoon(victim.attempt())) {
                claims.remove();
                preemptAttempt(victim);
            }
        }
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
