package io.roundpack.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.PlanRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The Pareto front of hosts against moves.
 *
 * @param plans by ascending host count; each costs less than those before it
 */
record PlanSet(List<PlanRecord> plans, PlanGoal goal) {
    PlanSet(MigrationState state, MigrationRecord record) {
        this(state.getPlansList(), new PlanGoal(record));
    }

    /** Among plans with equal hosts and cost, the one that moves less memory stays, or else the earlier one. */
    PlanSet addPlans(List<PlanRecord> newPlans) {
        Comparator<PlanRecord> byCost = goal.orderByCost();
        List<PlanRecord> candidates = Lists.newArrayList(Iterables.concat(plans, newPlans));
        candidates.sort(Comparator.comparingInt(PlanRecord::getHostCount)
                .thenComparing(byCost)
                .thenComparingDouble(goal::sumMemory));
        List<PlanRecord> front = new ArrayList<>();
        for (PlanRecord plan : candidates) {
            if (front.isEmpty() || byCost.compare(plan, Iterables.getLast(front)) < 0) {
                front.add(plan);
            }
        }
        return new PlanSet(front, goal);
    }

    boolean isWithinLimit(PlanRecord plan) {
        return plan.getMovesCount() <= goal.getMaxMoves();
    }

    /** Returns the plan to deliver. There must be one. */
    PlanRecord selectPlan() {
        return Collections.min(plans, Comparator.comparing(goal::computeScore, goal.orderScores(Integer.MAX_VALUE)));
    }

    /** Returns the best plan with at most {@code hostCount} hosts. */
    Optional<PlanRecord> findPlan(int hostCount) {
        return Lists.reverse(plans).stream()
                .filter(plan -> plan.getHostCount() <= hostCount)
                .findFirst();
    }
}
