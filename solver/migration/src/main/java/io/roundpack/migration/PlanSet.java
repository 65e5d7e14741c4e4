package io.roundpack.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The Pareto front of hosts against moves.
 *
 * @param plans by ascending host count; each is better than those before it
 * @param maxMoves the greatest number of moves in a plan that may be delivered
 */
record PlanSet(List<PlanRecord> plans, int maxMoves) {
    /** A plan may have this many more moves to do without one temporary host. */
    private static final int TEMPORARY_HOST_COST = 10;

    PlanSet(MigrationState state, MigrationRecord record) {
        this(state.getPlansList(), record.hasMaxMoves() ? record.getMaxMoves() : Integer.MAX_VALUE);
    }

    /** Returns what a plan costs, in moves. It is at least the number of moved VMs. */
    static int computeCost(PlanRecord plan) {
        return plan.getMovesCount() + TEMPORARY_HOST_COST * plan.getTemporaryHostCount();
    }

    /** Returns the one order in which plans are compared, best first. */
    Comparator<PlanRecord> orderByQuality() {
        return Comparator.<PlanRecord, Boolean>comparing(plan -> !isWithinLimit(plan))
                .thenComparingInt(PlanSet::computeCost);
    }

    /** Among equals, the earlier plan stays. */
    PlanSet addPlans(List<PlanRecord> newPlans) {
        Comparator<PlanRecord> byQuality = orderByQuality();
        List<PlanRecord> candidates = Lists.newArrayList(Iterables.concat(plans, newPlans));
        candidates.sort(Comparator.comparingInt(PlanRecord::getHostCount).thenComparing(byQuality));
        List<PlanRecord> front = new ArrayList<>();
        for (PlanRecord plan : candidates) {
            if (front.isEmpty() || byQuality.compare(plan, Iterables.getLast(front)) < 0) {
                front.add(plan);
            }
        }
        return new PlanSet(front, maxMoves);
    }

    boolean isWithinLimit(PlanRecord plan) {
        return plan.getMovesCount() <= maxMoves;
    }

    /** Returns the plan with the fewest hosts within the limit, or else that with the fewest moves. There must be one. */
    PlanRecord selectPlan() {
        return plans.stream()
                .filter(this::isWithinLimit)
                .findFirst()
                .orElseGet(() -> plans.stream()
                        .min(Comparator.comparingInt(PlanRecord::getMovesCount))
                        .orElseThrow());
    }

    /** Returns the best plan with at most {@code hostCount} hosts. */
    Optional<PlanRecord> findPlan(int hostCount) {
        return Lists.reverse(plans).stream()
                .filter(plan -> plan.getHostCount() <= hostCount)
                .findFirst();
    }
}
