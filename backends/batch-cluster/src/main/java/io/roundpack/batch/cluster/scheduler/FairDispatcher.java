package io.roundpack.batch.cluster.scheduler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Divides the slots of one {@link WorkerGroup} among owners by max-min fairness. */
final class FairDispatcher {
    /**
     * How long an owner waits with no slots before it preempts; with half its share, twice as long. Slots usually become
     * free sooner, at no cost in discarded work.
     */
    private static final long PREEMPTION_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
    /** A task excludes at most two workers by identity, so if the three best idle workers are unsuitable, all are. */
    private static final int CANDIDATE_WORKER_COUNT = 3;

    private static final class Owner {
        final List<JobState> jobs = new ArrayList<>();
        double slotShare;
        /** The time since the owner last had its share, weighted by the fraction that was missing. */
        double deficitNanos;

        int countAttempts() {
            return jobs.stream().mapToInt(job -> job.attempts.active.size()).sum();
        }

        int countDemand() {
            return countAttempts()
                    + jobs.stream()
                            .filter(JobState::isLaunched)
                            .mapToInt(job -> job.queue.size())
                            .sum();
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
        owners.computeIfAbsent(job.job.owner(), unused -> new Owner()).jobs.add(job);
        computeShares();
    }

    void removeJob(JobState job) {
        owners.values().forEach(owner -> owner.jobs.remove(job));
        owners.values().removeIf(owner -> owner.jobs.isEmpty());
    }

    /** Fills idle slots, each with a task of the owner that has the fewest. */
    void dispatchTasks() {
        boolean dispatched = true;
        while (dispatched) {
            dispatched = dispatchTask();
        }
    }

    private boolean dispatchTask() {
        List<Owner> sortedOwners = new ArrayList<>(owners.values());
        sortedOwners.sort(Comparator.comparingInt(Owner::countAttempts));
        for (Owner owner : sortedOwners) {
            for (JobState job : owner.jobs) {
                if (job.selector.hasCandidates() && job.isLaunched() && dispatchTaskOfJob(job)) {
                    return true;
                }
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
        for (Owner owner : owners.values()) {
            int missingSlotCount = owner.countMissingSlots();
            owner.deficitNanos = missingSlotCount == 0
                    ? 0
                    : owner.deficitNanos
                            + missingSlotCount / owner.slotShare * (double) Scheduler.TICK_INTERVAL.toNanos();
            if (owner.deficitNanos >= PREEMPTION_DELAY_NANOS && context.options.isEnabled(Feature.PREEMPTION)) {
                owner.deficitNanos = 0;
                preemptAttempts(missingSlotCount);
            }
        }
    }

    private void computeShares() {
        List<Owner> sortedOwners = new ArrayList<>(owners.values());
        sortedOwners.sort(Comparator.comparingInt(Owner::countDemand));
        double remainingSlotCount = group.getAvailableSlotCount();
        int remainingOwnerCount = sortedOwners.size();
        for (Owner owner : sortedOwners) {
            owner.slotShare = remainingSlotCount / remainingOwnerCount--;
            owner.jobs.forEach(job -> job.selector.setSlotShare(owner.slotShare));
            remainingSlotCount -= Math.min(owner.countDemand(), owner.slotShare);
        }
    }

    /** Stops the youngest attempts that are in excess of their owner's share, since they have done the least work. */
    private void preemptAttempts(int maxCount) {
        Comparator<AttemptState> youngestFirst = Comparator.comparingLong(attempt -> -attempt.id);
        List<AttemptState> preempted = owners.values().stream()
                .flatMap(owner -> owner.jobs.stream()
                        .flatMap(job -> job.attempts.active.stream())
                        .filter(attempt -> !attempt.task.isCombination())
                        .sorted(youngestFirst.reversed())
                        .skip((long) Math.ceil(owner.slotShare)))
                .sorted(youngestFirst)
                .limit(maxCount)
                .toList();
        preempted.forEach(attempt -> attempt.job.preemptAttempt(attempt));
    }
}
