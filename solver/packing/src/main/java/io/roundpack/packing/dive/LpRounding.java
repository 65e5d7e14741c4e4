package io.roundpack.packing.dive;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/**
 * Rounds a pattern LP and repairs the result with the overload search, which the LP's prices guide. The LP need not have
 * converged (journal/lp-rounding.md).
 */
public final class LpRounding {
    /** An attempt aims this share of the way from the lowest host count that has not failed to the incumbent's. */
    private static final double TARGET_POSITION = 0.25;

    private LpRounding() {}

    /** Returns once {@code incumbent} has reached the rounded-up LP estimate or its lower bound, if not earlier. */
    public static void searchPlacement(
            PackingNode root, WarmStart solution, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        DiveNode node = DiveNode.createRoot(root, solution);
        int minHostCount = node.computeTarget(incumbent);
        while (minHostCount < incumbent.getHostCount() && !budget.isExhausted()) {
            int maxHostCount = incumbent.getHostCount() - 1;
            int hostCount = minHostCount + (int) (TARGET_POSITION * (maxHostCount - minHostCount));
            long work = hostCount == maxHostCount ? budget.getRemaining() : budget.getRemaining() / 2;
            node.completeByRounding(hostCount, incumbent, random, budget.createSlice(work));
            if (incumbent.getHostCount() > hostCount) {
                minHostCount = hostCount + 1;
            }
        }
    }
}
