package io.roundpack.packing.dive;

import com.google.common.primitives.Doubles;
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

    private static final double MAX_FIXED_SHARE = 0.4;
    /** A step's share of the budget, relative to its share of the hosts. Below 1, so that the late steps, which lose the most, get more work per item. */
    private static final double STEP_BUDGET_RATIO = 0.85;
    /** One iteration with short walks, the copies of the node, and a margin. */
    private static final double MIN_STEP_WORK_PER_TYPE = 20_000;

    private static final double FIRST_STEP_SIZE = 0.05;
    private static final int FIRST_UPDATE_COUNT = 24;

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
        DiveNode node = DiveNode.createRoot(root, solution)
                .withStays(stays)
                .solveMaster(FIRST_STEP_SIZE, FIRST_UPDATE_COUNT, random, budget);
        int backtrackingCount = stays == null ? BACKTRACKING_ITEM_COUNT : STAYING_BACKTRACKING_ITEM_COUNT;
        while (node.residual.countItems() > backtrackingCount && !budget.isExhausted()) {
            double share = selectFixedShare(node, budget);
            node = solveLp(node.fixBestColumns(share, true, random), share, random, budget);
        }
        if (stays != null) {
            node = solveLp(node.withStays(null), FIXED_SHARE, random, budget);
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

    /** Returns a share with which every remaining step can afford one iteration. The items that a dive does not reach lose the most. */
    private static double selectFixedShare(DiveNode node, WorkBudget budget) {
        double stepWork = MIN_STEP_WORK_PER_TYPE * node.residual.getTypeCount();
        return Doubles.constrainToRange(stepWork / (1 + budget.getRemaining()), FIXED_SHARE, MAX_FIXED_SHARE);
    }

    private static DiveNode solveLp(DiveNode node, double fixedShare, SeededRandom random, WorkBudget budget) {
        WorkBudget slice = budget.createSlice((long) (STEP_BUDGET_RATIO * fixedShare * budget.getRemaining()));
        return node.solveCoarseLp(MAX_STEP_SIZE, MAX_ITERATION_COUNT, random, slice);
    }
}
