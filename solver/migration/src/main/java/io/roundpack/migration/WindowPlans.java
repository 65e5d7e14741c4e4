package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.migration.order.MoveTimes;
import io.roundpack.migration.order.PartialPlacements;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Shortens a plan that exceeds the window to the hosts that it empties first. */
final class WindowPlans {
    /** The search among large parts aims at this share of the window, and accepts one that takes the second. */
    private static final double AIMED_WINDOW_SHARE = 0.975;

    private static final double SUFFICIENT_WINDOW_SHARE = 0.95;
    /** It also accepts the best of this many large parts, once one has fit. */
    private static final int MAX_LARGE_PART_COUNT = 3;

    private WindowPlans() {}

    /**
     * Returns the plan that leads to the feasible {@code placement}. If that exceeds the window, the plan of the longest part that was
     * found to fit follows it, or else that of the shortest part. Each part is ordered anew, so the search bisects only small plans
     * to the end. It interpolates the durations of large ones, and stops near the window if the budget is exhausted.
     */
    static List<PlanRecord> createPlans(
            MigrationInstance migrationInstance, int[] placement, SeededRandom random, WorkBudget budget) {
        PlanGoal goal = new PlanGoal(migrationInstance.getMigration());
        PlanRecord plan = MoveOrder.createPlan(migrationInstance, placement, random, budget);
        if (goal.computeExcessSeconds(plan) == 0) {
            return List.of(plan);
        }
        PartialPlacements parts = new PartialPlacements(migrationInstance, placement, random, budget);
        MoveTimes times = new MoveTimes(migrationInstance.getMigration());
        long windowSeconds = migrationInstance.getRecord().getSchedule().getWindowSeconds();
        PlanRecord best = null;
        boolean isWithinWindow = false;
        // The nearest parts outside of the range.
        long shorterSeconds = 0;
        PlanRecord longer = plan;
        for (int low = 0, high = parts.getCount() - 1, largeCount = 0; low <= high; ) {
            int index = (low + high) >>> 1;
            boolean isNearWindow = isWithinWindow
                    && (largeCount >= MAX_LARGE_PART_COUNT
                            || shorterSeconds >= SUFFICIENT_WINDOW_SHARE * (double) windowSeconds);
            if (MoveOrder.isLarge(longer) && isNearWindow && budget.isExhausted()) {
                break;
            } else if (MoveOrder.isLarge(longer) && !isNearWindow) {
                double share = (AIMED_WINDOW_SHARE * (double) windowSeconds - (double) shorterSeconds)
                        / (double) (times.computeSeconds(longer) - shorterSeconds);
                // The first hosts may take most of the time, so each miss lowers the next aim further.
                index = low
                        + (int) ((high - low)
                                * StrictMath.pow(share, isWithinWindow ? 1 : Math.scalb(1.0, 2 * largeCount)));
            }
            int[] part = parts.createPlacement(index);
            PlanRecord partPlan = migrationInstance.isFeasible(part)
                    ? MoveOrder.createPlan(migrationInstance, part, random, budget)
                    : null;
            largeCount += partPlan == null || MoveOrder.isLarge(partPlan) ? 1 : 0;
            if (partPlan != null && goal.computeExcessSeconds(partPlan) == 0) {
                best = partPlan;
                isWithinWindow = true;
                shorterSeconds = times.computeSeconds(partPlan);
                low = index + 1;
            } else {
                best = isWithinWindow || partPlan == null ? best : partPlan;
                longer = partPlan == null ? longer : partPlan;
                high = index - 1;
            }
        }
        return best == null ? List.of(plan) : List.of(plan, best);
    }
}
