package io.roundpack.packing.dive;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Randomized LP dives within one task. After a dead end it backtracks and tries local search on the remainder. */
public final class BacktrackingDive {
    private static final double FIXED_SHARE = 0.07;
    private static final double MAX_STEP_SIZE = 0.05;
    private static final int ITERATION_COUNT = 4;

    private static final double ESTIMATE_ERROR = 0.01;

    private static final int STEP_WORK = 20_000;

    private BacktrackingDive() {}

    public static void searchPlacement(
            PackingNode root, WarmStart start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        searchPlacement(DiveNode.createRoot(root, start), incumbent, random, budget);
    }

    static void searchPlacement(DiveNode start, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        Deque<DiveNode> path = new ArrayDeque<>(List.of(start));
        double localSearchRatio = start.estimatePatternSize() < 4 ? 0.05 : 0.3;
        long diveStart = budget.getUsed();
        while (!budget.isExhausted() && start.mayImprove(incumbent)) {
            budget.charge(STEP_WORK);
            DiveNode node = path.getFirst()
                    .fixBestColumns(FIXED_SHARE, random)
                    .solveLp(MAX_STEP_SIZE, ITERATION_COUNT, random, budget);
            if (node.residual.getTypeCount() == 0) {
                incumbent.offer(node.fixedHosts);
            } else if (node.estimateHostCount() < incumbent.getHostCount() - 1 + ESTIMATE_ERROR) {
                path.push(node);
                continue;
            }
            // The depth of the backtrack is heavy-tailed, so that every depth gets a share of the work.
            double restoredCount = (node.residual.countItems() + 20) / StrictMath.pow(1 - random.nextDouble(), 0.7);
            while (path.size() > 1
                    && (path.getFirst().residual.countItems() < restoredCount
                            || path.getFirst().estimateHostCount() > incumbent.getHostCount() - 1)) {
                path.pop();
            }
            if (start.mayImprove(incumbent)) {
                WorkBudget slice = budget.createSlice((long) (localSearchRatio * (budget.getUsed() - diveStart)));
                path.getFirst()
                        .completeByLocalSearch(path.getFirst().solution.roundColumns(), incumbent, random, slice);
            }
            diveStart = budget.getUsed();
        }
        path.getFirst().completeByFirstFit(path.getFirst().solution.roundColumns(), incumbent);
    }
}
