package io.roundpack.batch.cluster.scheduler;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Divides the slots of one {@link WorkerGroup} equally among teams, by max-min fairness. A {@link FairDispatcher} then
 * divides each team's share among its owners. See journal/teams.md.
 */
final class TeamDispatcher {
    /** How long a team stays below its share before it preempts. A night has several rounds, and each waits this long. */
    private static final long PREEMPTION_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** Improvements go first, and then the attempts that lose the least work. */
    private static final Comparator<AttemptState> VICTIM_ORDER = Comparator.<AttemptState, Boolean>comparing(
                    attempt -> attempt.job.job.progress().lacksResult())
            .thenComparingLong(attempt -> -attempt.startNanos);

    /** The factor by which {@link Usage#slotTicks} decays in each tick, which is a time constant of one minute. */
    private static final double USAGE_DECAY = 1
            - (double) Scheduler.TICK_INTERVAL.toNanos()
                    / (double) Duration.ofMinutes(1).toNanos();

    /** Outlasts the team's jobs, or a team would go first after each of them. */
    private static final class Usage {
        /** The number of the team's last dispatch among those of all teams. */
        long lastDispatchIndex;
        /** The sum of the team's attempts over the recent ticks. */
        double slotTicks;
    }

    private static final class Team {
        final FairDispatcher owners;
        final Usage usage;
        int demand;
        double slotShare;
        /** The time since the team last had its share, or last preempted. */
        long waitNanos;

        Team(FairDispatcher owners, Usage usage) {
            this.usage = usage;
            this.owners = owners;
        }

        /**
         * Returns the slots that the team may claim, and that no other may take. With more teams than slots, only a first result
         * has one.
         */
        int countGuaranteedSlots() {
            return slotShare < 1 && owners.hasFirstResult() ? 1 : (int) slotShare;
        }
    }

    private record Candidate(Team team, BooleanSupplier dispatch, int attemptCount, long lastDispatchIndex) {}

    private final SchedulerContext context;
    private final WorkerGroup group;
    private final Map<String, Team> teams = new LinkedHashMap<>();
    /** Teams are as few as certificates, so none is removed. */
    private final Map<String, Usage> usageByTeam = new HashMap<>();

    private long dispatchCount;

    TeamDispatcher(SchedulerContext context, WorkerGroup group) {
        this.context = context;
        this.group = group;
    }

    void addJob(JobState job) {
        Team team = teams.computeIfAbsent(
                job.job.team(),
                name -> new Team(
                        new FairDispatcher(context, group), usageByTeam.computeIfAbsent(name, unused -> new Usage())));
        // The next tick computes the exact shares.
        team.owners.addJob(job, (double) group.getAvailableSlotCount() / teams.size());
    }

    void removeJob(JobState job) {
        teams.computeIfPresent(job.job.team(), (name, team) -> {
            team.owners.removeJob(job);
            return team.owners.isEmpty() ? null : team;
        });
    }

    /** Fills idle slots, each with a task of the team that has the fewest, and then has waited longest for one. */
    void dispatchTasks() {
        if (!group.hasIdleWorker()) {
            return;
        }
        PriorityQueue<Candidate> candidates = new PriorityQueue<>(
                Comparator.comparingInt(Candidate::attemptCount).thenComparingLong(Candidate::lastDispatchIndex));
        for (Team team : teams.values()) {
            candidates.add(new Candidate(
                    team,
                    team.owners.startDispatch(),
                    teams.size() == 1 ? 0 : team.owners.countAttempts(),
                    team.usage.lastDispatchIndex));
        }
        while (!candidates.isEmpty() && group.hasIdleWorker()) {
            Candidate next = candidates.remove();
            if (next.dispatch().getAsBoolean()) {
                next.team().usage.lastDispatchIndex = ++dispatchCount;
                candidates.add(new Candidate(next.team(), next.dispatch(), next.attemptCount() + 1, dispatchCount));
            }
        }
    }

    /** Recomputes the shares, and preempts for the teams and the owners that have been below theirs for too long. */
    void enforceShares() {
        List<Team> sortedTeams = new ArrayList<>(teams.values());
        sortedTeams.forEach(team -> team.demand = team.owners.updateDemand());
        sortedTeams.sort(Comparator.comparingInt(team -> team.demand));
        double remainingSlotCount = group.getAvailableSlotCount();
        usageByTeam.values().forEach(usage -> usage.slotTicks *= USAGE_DECAY);
        int claimedCount = 0;
        double minClaimantSlotTicks = Double.POSITIVE_INFINITY;
        for (int index = 0; index < sortedTeams.size(); index++) {
            Team team = sortedTeams.get(index);
            team.slotShare = remainingSlotCount / (sortedTeams.size() - index);
            remainingSlotCount -= Math.min(team.demand, team.slotShare);
            int attemptCount = team.owners.countAttempts();
            team.usage.slotTicks += attemptCount;
            int missingCount = Math.min(team.demand, team.countGuaranteedSlots()) - attemptCount;
            team.waitNanos = missingCount > 0 ? team.waitNanos + Scheduler.TICK_INTERVAL.toNanos() : 0;
            if (team.waitNanos >= PREEMPTION_DELAY_NANOS) {
                team.waitNanos = 0;
                claimedCount += missingCount;
                minClaimantSlotTicks = Math.min(minClaimantSlotTicks, team.usage.slotTicks);
            }
        }
        // A team that leaves a slot idle waits for something else, such as another machine.
        if (claimedCount > 0 && !group.hasIdleWorker() && context.options.isEnabled(Feature.PREEMPTION)) {
            preemptAttempts(sortedTeams, claimedCount, minClaimantSlotTicks);
        }
        sortedTeams.forEach(team -> team.owners.enforceShares(team.slotShare));
    }

    /**
     * Frees {@code count} slots of the teams that have more than they are guaranteed. An attempt that is about to end counts as a free slot.
     * A team loses its last slot only if its {@link Usage#slotTicks} exceed {@code minClaimantSlotTicks}.
     */
    private static void preemptAttempts(List<Team> teams, int count, double minClaimantSlotTicks) {
        int missingCount = count;
        List<AttemptState> victims = new ArrayList<>();
        for (Team team : teams) {
            List<AttemptState> attempts = team.owners.listAttempts();
            int excessCount = attempts.size()
                    - Math.max(team.countGuaranteedSlots(), team.usage.slotTicks > minClaimantSlotTicks ? 0 : 1);
            if (excessCount > 0) {
                int endingCount = (int) Math.min(
                        excessCount,
                        attempts.stream().filter(team.owners::endsSoon).count());
                missingCount -= endingCount;
                attempts.stream()
                        .filter(attempt -> attempt.task.isPreemptible() && !team.owners.endsSoon(attempt))
                        .sorted(VICTIM_ORDER)
                        .limit(excessCount - endingCount)
                        .forEach(victims::add);
            }
        }
        victims.stream()
                .sorted(VICTIM_ORDER)
                .limit(Math.max(0, missingCount))
                .forEach(attempt -> attempt.job.preemptAttempt(attempt));
    }
}
