package io.roundpack.migration;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.PartialPlacements;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Shortens a plan that exceeds the window to the hosts that it empties first. */
final class WindowPlans {
    private WindowPlans() {}

    /**
     * As {@link StoppedStorage#createPlans}. If the first plan exceeds the window, those of the longest part that was found
     * to fit follow it, or else those of the shortest part.
     */
    static List<PlanRecord> createPlans(
            MigrationInstance migrationInstance, int[] placement, SeededRandom random, WorkBudget budget) {
        PlanGoal goal = new PlanGoal(migrationInstance.getRecord());
        List<PlanRecord> plans = StoppedStorage.createPlans(migrationInstance, placement, random, budget);
        if (goal.computeExcessSeconds(plans.get(0)) == 0) {
            return plans;
        }
        PartialPlacements parts = new PartialPlacements(migrationInstance, placement, random, budget);
        List<PlanRecord> best = List.of();
        boolean isWithinWindow = false;
        for (int low = 0, high = parts.getCount() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int[] part = parts.createPlacement(middle);
            List<PlanRecord> partPlans = migrationInstance.isFeasible(part)
                    ? StoppedStorage.createPlans(migrationInstance, part, random, budget)
                    : List.of();
            if (!partPlans.isEmpty() && goal.computeExcessSeconds(partPlans.get(0)) == 0) {
                best = partPlans;
                isWithinWindow = true;
                low = middle + 1;
            } else {
                best = isWithinWindow || partPlans.isEmpty() ? best : partPlans;
                high = middle - 1;
            }
        }
        return ImmutableList.copyOf(Iterables.concat(plans, best));
    }
}
