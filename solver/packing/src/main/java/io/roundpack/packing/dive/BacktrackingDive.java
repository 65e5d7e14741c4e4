package io.roundpack.packing.dive;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Randomized LP dives within one task. Every step tries to complete its node by rounding, and a dead end backtracks. */
public final class BacktrackingDive {
    private static final double FIXED_SHARE = 0.1;
    private static final double MAX_STEP_SIZE = 0.1;
    private static final int ITERATION_COUNT = 3;
    private static final int BACKTRACK_ITERATION_COUNT = 2;
    /** The work of a step's rounding, relative to that of its LP. */
    private static final double ROUNDING_WORK_RATIO = 0.5;
    /** So few iterations leave the estimate of a node too high, in hosts. */
    private static final double MIN_ESTIMATE_ERROR = 0.01;

    private static final double ESTIMATE_ERROR_PER_ITEM = 0.0002;
    private static final int STEP_WORK = 20_000;
    private static final double INITIAL_STEP_WORK_PER_TYPE = 60_000;
    /** A dive plans to end within this share of the remaining budget. */
    private static final double DIVE_BUDGET_SHARE = 0.35;

    private static final double MAX_COARSENESS = 4;

    private static final double MIN_SLACK_SHARE = 0.5;

    private BacktrackingDive() {}

    /**
     * Returns once {@code incumbent} has reached the rounded-up LP estimate or its lower bound, if not earlier. An
     * incumbent that is already there is improved only if the estimate is within its error of one host fewer.
     */
    public static void searchPlacement(
            PackingNode root, WarmStart start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        searchPlacement(DiveNode.createRoot(root, start), incumbent, random, budget);
    }

    static void searchPlacement(DiveNode start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        if (!start.mayImprove(incumbent)) {
            return;
        }
        int target = Math.min(start.computeTarget(incumbent), incumbent.getHostCount() - 1);
        double stepWorkPerType = INITIAL_STEP_WORK_PER_TYPE;
        Deque<DiveNode> path = new ArrayDeque<>(List.of(start));
        while (!budget.isExhausted() && incumbent.getHostCount() > target) {
            long stepStart = budget.getUsed();
            budget.charge(STEP_WORK);
            DiveNode parent = path.getFirst();
            double coarseness = computeCoarseness(stepWorkPerType * parent.residual.getTypeCount(), budget);
            DiveNode node = parent.fixBestColumns(FIXED_SHARE * coarseness, true, random)
                    .solveCoarseLp(MAX_STEP_SIZE, (int) Math.round(ITERATION_COUNT / coarseness), random, budget);
            int itemCount = node.residual.countItems();
            double optimisticEstimate = node.estimateHostCount()
                    - MIN_ESTIMATE_ERROR * node.getMeanCost()
                    - ESTIMATE_ERROR_PER_ITEM * itemCount * node.getMeanCost();
            int hostCount = Math.max(target, (int) Math.ceil(optimisticEstimate));
            if (hostCount < incumbent.getHostCount()) {
                long work = (long) (ROUNDING_WORK_RATIO * (budget.getUsed() - stepStart));
                node.completeByRounding(
                        addSlack(node, hostCount, incumbent, random), incumbent, random, budget.createSlice(work));
            }
            stepWorkPerType = coarseness * (budget.getUsed() - stepStart) / parent.residual.getTypeCount();
            if (hostCount < incumbent.getHostCount() && itemCount > 0) {
                path.push(node);
                continue;
            }
            // The depth of the backtrack is heavy-tailed, so that every depth gets a share of the work.
            double restoredCount = (itemCount + 20) / StrictMath.pow(1 - random.nextDouble(), 0.7);
            while (path.size() > 1
                    && (path.getFirst().residual.countItems() < restoredCount
                            || path.getFirst().estimateHostCount() > incumbent.getHostCount() - 1)) {
                path.pop();
            }
            // Otherwise every dive from this node would inherit the same errors of its LP.
            path.push(path.pop().solveCoarseLp(MAX_STEP_SIZE, BACKTRACK_ITERATION_COUNT, random, budget));
        }
        path.getFirst().completeByFirstFit(path.getFirst().solution.roundColumns(), incumbent);
    }

    /** Rounding an LP up to whole hosts leaves room for a repair, but rounding it up to a whole cost leaves none. */
    private static int addSlack(DiveNode node, int objective, Incumbent incumbent, SeededRandom random) {
        if (!node.residual.getHosts().getSupply().hasCosts()) {
            return objective;
        }
        double maxSlack = Math.min(node.getMeanCost(), incumbent.getHostCount() - 1 - objective);
        return objective + (int) Math.round(maxSlack * Math.min(1, MIN_SLACK_SHARE + random.nextDouble()));
    }

    /**
     * Returns the factor by which a step fixes more hosts and runs fewer iterations, so that the dive ends within {@code
     * budget}. It is highest in the early steps, which cost the most and lose the least.
     *
     * @param stepWork the estimated work of the next step at coarseness 1
     */
    private static double computeCoarseness(double stepWork, WorkBudget budget) {
        double speedup = stepWork / FIXED_SHARE / (1 + DIVE_BUDGET_SHARE * budget.getRemaining());
        return Math.min(MAX_COARSENESS, Math.sqrt(Math.max(1, speedup)));
    }
}
