package io.roundpack.packing.dive;

import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One dive that spreads its budget over its steps, and backtracks only near its end. Its result need not beat any incumbent. */
public final class PacedDive {
    private static final double FIXED_SHARE = 0.12;
    private static final double MAX_STEP_SIZE = 0.2;

    /** Below {@link #FIXED_SHARE}, so that the late steps, which lose the most, get more work per item. */
    private static final double STEP_BUDGET_SHARE = FIXED_SHARE * 0.85;

    private static final int MAX_ITERATION_COUNT = 100;
    private static final int BACKTRACKING_ITEM_COUNT = 150;

    /** Backtracking ignores the bonus for staying, and so moves nearly all of its items. */
    private static final int STAYING_BACKTRACKING_ITEM_COUNT = 30;

    private PacedDive() {}

    /**
     * Returns a feasible placement of {@code root}, in the order in which its hosts were fixed.
     *
     * @param stays those of {@code solution}, or null if moves are free
     */
    public static List<Pattern> findPlacement(
            PackingNode root, WarmStart solution, @Nullable StayRows stays, SeededRandom random, WorkBudget budget) {
        DiveNode node = DiveNode.createRoot(root, solution).withStays(stays);
        int backtrackingCount = stays == null ? BACKTRACKING_ITEM_COUNT : STAYING_BACKTRACKING_ITEM_COUNT;
        while (node.residual.countItems() > backtrackingCount && !budget.isExhausted()) {
            node = solveLp(node.fixBestColumns(FIXED_SHARE, true, random), random, budget);
        }
        if (stays != null) {
            node = solveLp(node.withStays(null), random, budget);
        }
        Incumbent best = new Incumbent(
                root.getHosts().getSupply(),
                node.appendHosts(FirstFitDecreasing.repairPatterns(node.residual, node.solution.roundColumns())),
                0);
        if (node.residual.countItems() > 0) {
            BacktrackingDive.searchPlacement(node, best, random, budget);
        }
        return best.getHosts();
    }

    private static DiveNode solveLp(DiveNode node, SeededRandom random, WorkBudget budget) {
        return node.solveLp(MAX_STEP_SIZE, MAX_ITERATION_COUNT, 1, random, budget.createSlice((long)
                (STEP_BUDGET_SHARE * budget.getRemaining())));
    }
}
