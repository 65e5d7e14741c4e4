package io.roundpack.migration;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.DecodedMigration;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The Pareto front of hosts against moves.
 *
 * @param plans by ascending host count; each ranks above those before it in {@link PlanGoal#orderByCost}
 * @param alternatives the other plans with fewer moves than any on at most as many hosts, if the goal needs them
 */
record PlanSet(List<PlanRecord> plans, List<PlanRecord> alternatives, PlanGoal goal) {
    PlanSet(MigrationState state, DecodedMigration migration) {
        this(state.getPlansList(), state.getAlternativesList(), new PlanGoal(migration));
    }

    /** Among plans with equal hosts and cost, the one that moves less memory stays, or else the earlier one. */
    PlanSet addPlans(List<PlanRecord> newPlans) {
        Comparator<PlanRecord> byCost = goal.orderByCost();
        List<PlanRecord> candidates = Lists.newArrayList(Iterables.concat(plans, alternatives, newPlans));
        candidates.sort(Comparator.comparingInt(PlanRecord::getHostCount)
                .thenComparing(byCost)
                .thenComparingDouble(goal::sumMemory));
        List<PlanRecord> front = new ArrayList<>();
        List<PlanRecord> others = new ArrayList<>();
        int minMoveCount = Integer.MAX_VALUE;
        for (PlanRecord plan : candidates) {
            if (front.isEmpty() || byCost.compare(plan, Iterables.getLast(front)) < 0) {
                front.add(plan);
            } else if (goal.needsAlternatives() && plan.getMovesCount() < minMoveCount) {
                others.add(plan);
            }
            minMoveCount = Math.min(minMoveCount, plan.getMovesCount());
        }
        return new PlanSet(front, others, goal);
    }

    List<PlanRecord> listAllPlans() {
        return ImmutableList.copyOf(Iterables.concat(plans, alternatives));
    }

    /** Returns the set in which {@code plan}, one of the alternatives, is the plan of its host count. */
    PlanSet promotePlan(PlanRecord plan) {

        Map<Integer, PlanRecord> plansByHostCount = new TreeMap<>(Maps.uniqueIndex(plans, PlanRecord::getHostCount));
        plansByHostCount.put(plan.getHostCount(), plan);
        List<PlanRecord> others = new ArrayList<>(listAllPlans());
        others.removeAll(plansByHostCount.values());
        return new PlanSet(List.copyOf(plansByHostCount.values()), others, goal);
    }

    /** Returns {@code state} with these plans. */
    MigrationState.Builder writePlans(MigrationState.Builder state) {
        return state.clearPlans().addAllPlans(plans).clearAlternatives().addAllAlternatives(alternatives);
    }

    /**
     * Returns the greatest host count at which a plan without an obstacle is unknown, could exist and would be preferred,
     * or a number below {@code minHostCount}, on which there must be a plan.
     */
    int findLastBlockedHostCount(int minHostCount, HostTable hosts) {
        int firstExecutableCount = plans.stream()
                .filter(plan -> plan.getObstacle() == Obstacle.NO_OBSTACLE)
                .mapToInt(PlanRecord::getHostCount)
                .min()
                .orElse(Integer.MAX_VALUE);
        int usefulCount = Math.max(minHostCount, Math.min(hosts.sumExistingCosts(), hosts.getMaxUsefulCount()));
        return Ints.min(firstExecutableCount - 1, goal.getExistingHostLimit(), usefulCount);
    }

    /** Returns whether this cluster or its site may prefer a plan with these counts and no obstacle to the known ones, of which there must be one. */
    boolean mayDeliver(int hostCount, int moveCount) {
        return goal.isBetterThan(hostCount, moveCount, selectPlan())
                || (goal.needsAlternatives()
                        && listAllPlans().stream().allMatch(plan -> plan.getMovesCount() > moveCount));
    }

    boolean isWithinLimit(PlanRecord plan) {
        return goal.isWithinLimits(plan);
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
