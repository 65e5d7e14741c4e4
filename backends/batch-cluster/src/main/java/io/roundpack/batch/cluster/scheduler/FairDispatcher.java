package io.roundpack.batch.cluster.scheduler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Divides the slots of one {@link WorkerGroup} among owners by weighted max-min fairness. See journal/many-runs.md. */
final class FairDispatcher {
    /**
     * How long an owner waits with no slots before it preempts; with half its share, twice as long.
     * Slots usually become free sooner, at no cost in discarded work.
     */
    private static final long PREEMPTION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    /** The stalled work at which an owner has half the weight of one that has just made progress. */
    private static final double HALF_WEIGHT_SECONDS = 200;

    /** Leaves a stalled owner a share, and makes owners that have all stalled for long equal. */
    private static final double MIN_WEIGHT = 1.0 / 32;

    /** A task excludes at most two workers by identity, so if the three best idle workers are unsuitable, all are. */
    private static final int CANDIDATE_WORKER_COUNT = 3;

    private static final class Owner {
        final List<JobState> jobs = new ArrayList<>();
        double weight;
        double slotShare;
        /** The time since the owner last had its share, weighted by the fraction that was missing. */
        double deficitNanos;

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

        int countMissingSlots() {
            return Math.max(0, Math.min(countDemand(), (int) slotShare) - countAttempts());
        }
    }

    private final SchedulerContext context;
    private final WorkerGroup group;
    private final Map<String, Owner> owners = new LinkedHashMap<>();

    FairDispatcher(SchedulerContext context, WorkerGroup group) {
        this.context = context;
        this.group = group;
    }

    void addJob(JobState job) {
        Owner owner = owners.computeIfAbsent(job.job.owner(), unused -> new Owner());
        owner.jobs.add(job);
        owner.weight = context.options.isEnabled(Feature.PROGRESS_PRIORITY) ? computeWeight(job) : 1;
        computeShares();
    }

    /** Counts the job's own work as stalled, so that a very wide round yields at once. */
    private static double computeWeight(JobState job) {
        double ratio = ((double) job.job.stalledWork().toSeconds() + job.queue.getTotalExpectedNanos() / 1e9)
                / HALF_WEIGHT_SECONDS;
        return Math.max(MIN_WEIGHT, 1 / (1 + ratio * ratio));
    }

    void removeJob(JobState job) {
        owners.computeIfPresent(job.job.owner(), (name, owner) -> {
            owner.jobs.remove(job);
            return owner.jobs.isEmpty() ? null : owner;
        });
    }

    /** Fills idle slots, each with a task of the owner that has the fewest for its weight. */
    void dispatchTasks() {
        if (!group.hasIdleWorker()) {
            return;
        }
        List<Owner> candidates = new ArrayList<>(owners.values());
        while (!candidates.isEmpty() && group.hasIdleWorker()) {
            Owner owner = findNextOwner(candidates);
            if (!dispatchTask(owner)) {
                candidates.remove(owner);
            }
        }
    }

    private static Owner findNextOwner(List<Owner> candidates) {
        Owner next = candidates.get(0);
        double minLoad = Double.POSITIVE_INFINITY;
        for (Owner owner : candidates) {
            double load = owner.countAttempts() / owner.weight;
            if (load < minLoad) {
                next = owner;
                minLoad = load;
            }
        }
        return next;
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
        for (WorkerState worker : group.getIdleWorkers(CANDIDATE_WORKER_COUNT)) {
            Optional<TaskState> task = job.selector.selectTask(worker);
            if (task.isPresent()) {
                job.startAttempt(task.get(), worker);
                return true;
            }
        }
        return false;
    }

    /** Recomputes the shares, and preempts for the owners that have been below theirs for too long. */
    void enforceShares() {
        computeShares();

        int claimedCount = 0;
        for (Owner owner : owners.values()) {
            int missingSlotCount = owner.countMissingSlots();

            owner.deficitNanos = missingSlotCount == 0
                    ? 0
                    : owner.deficitNanos
                            + missingSlotCount / owner.slotShare * (double) Scheduler.TICK_INTERVAL.toNanos();
            if (owner.deficitNanos >= PREEMPTION_DELAY_NANOS) {
                owner.deficitNanos = 0;
                claimedCount += missingSlotCount;
            }
        }
        if (claimedCount > 0 && context.options.isEnabled(Feature.PREEMPTION)) {
            preemptAttempts(claimedCount);
        }
    }

    private void computeShares() {
        List<Owner> sortedOwners = new ArrayList<>(owners.values());
        sortedOwners.sort(Comparator.comparingDouble(owner -> owner.countDemand() / owner.weight));
        double remainingSlotCount = group.getAvailableSlotCount();
        double remainingWeight =
                sortedOwners.stream().mapToDouble(owner -> owner.weight).sum();

        for (Owner owner : sortedOwners) {
            owner.slotShare = remainingSlotCount * owner.weight / Math.max(owner.weight, remainingWeight);
            owner.jobs.forEach(job -> job.selector.setSlotShare(owner.slotShare));
            remainingSlotCount -= Math.min(owner.countDemand(), owner.slotShare);
            remainingWeight -= owner.weight;
        }
    }

    /** Stops attempts that are in excess of their owner's share: those that have done the least work for its weight. */
    private void preemptAttempts(int maxCount) {
        record Victim(AttemptState attempt, double cost) {}
        long nowNanos = context.getNowNanos();
        owners.values().stream()
                .flatMap(owner -> owner.jobs.stream()
                        .flatMap(job -> job.attempts.active.stream())
                        .filter(attempt -> !attempt.task.isCombination())
                        .skip((long) Math.ceil(owner.slotShare))
                        .map(attempt -> new Victim(attempt, owner.weight * (double) (nowNanos - attempt.startNanos))))
                .sorted(Comparator.comparingDouble(Victim::cost))
                .limit(maxCount)
                .toList()
                .forEach(victim -> victim.attempt().job.preemptAttempt(victim.attempt()));
    }
}
