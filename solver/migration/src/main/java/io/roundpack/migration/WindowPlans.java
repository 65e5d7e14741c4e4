package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.order.PartialPlacements;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Shortens a plan that exceeds the window to the hosts that it empties first. */
final class WindowPlans {
    private WindowPlans() {}

    /**
     * Returns the plan that leads to the feasible {@code placement}. If that exceeds the window, the plan of the longest part that was
     * found to fit follows it, or else that of the shortest part.
     */
    static List<PlanRecord> createPlans(
            MigrationInstance migrationInstance, int[] placement, SeededRandom random, WorkBudget budget) {
        PlanGoal goal = new PlanGoal(migrationInstance.getRecord());
        PlanRecord plan = MoveOrder.createPlan(migrationInstance, placement, random, budget);
        if (goal.computeExcessSeconds(plan) == 0) {
            return List.of(plan);
        }
        PartialPlacements parts = new PartialPlacements(migrationInstance, placement, random, budget);
        PlanRecord best = null;
        boolean isWithinWindow = false;
        for (int low = 0, high = parts.getCount() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int[] part = parts.createPlacement(middle);
            PlanRecord partPlan = migrationInstance.isFeasible(part)
                    ? MoveOrder.createPlan(migrationInstance, part, random, budget)
                    : null;
            if (partPlan != null && goal.computeExcessSeconds(partPlan) == 0) {
                best = partPlan;
                isWithinWindow = true;
                low = middle + 1;
            } else {
                best = isWithinWindow || partPlan == null ? best : partPlan;
                high = middle - 1;
            }
        }
        return best == null ? List.of(plan) : List.of(plan, best);
    }
}
