package io.roundpack.packing.dive;

import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** A dive over several rounds, for instances on which a dive within one task must take coarse steps. */
public final class StagedDive {
    /** From this many remaining types down, a backtracking dive finishes. */
    public static final int MAX_FINAL_TYPE_COUNT = 500;

    /** The share of the remaining hosts that one stage leaves unfixed. */
    private static final double CHECKPOINT_RATIO = 0.62;

    private static final int CHECKPOINT_COLUMNS_PER_TYPE = 3;
    private static final int STEP_COUNT = 8;
    private static final double MAX_STEP_SIZE = 0.015;

    private StagedDive() {}

    /** Continues from {@code checkpoint} and returns the next one. One without fixed hosts stands for the root. */
    public static DiveCheckpoint advanceCheckpoint(
            PackingNode root,
            WarmStart rootStart,
            DiveCheckpoint checkpoint,
            Incumbent incumbent,
            SeededRandom random,
            WorkBudget budget) {
        DiveNode node = DiveNode.createRoot(root, rootStart);
        if (checkpoint.hasFixedHosts()) {
            node = node.fixHosts(WarmStartRecords.toPatterns(checkpoint.getFixedHosts()))
                    .withSolution(WarmStartRecords.toWarmStart(checkpoint.getWarmStart()));
        }
        if (node.residual.getTypeCount() <= MAX_FINAL_TYPE_COUNT) {
            BacktrackingDive.searchPlacement(node, incumbent, random, budget);
            return DiveCheckpoint.getDefaultInstance();
        }
        for (int step = 0; step < STEP_COUNT && node.residual.getTypeCount() > 0; step++) {
            node = node.fixBestColumns(1 - StrictMath.pow(CHECKPOINT_RATIO, 1.0 / STEP_COUNT), true, random)
                    .solveLp(
                            MAX_STEP_SIZE,
                            Integer.MAX_VALUE,
                            1,
                            random,
                            budget.createSlice(budget.getRemaining() / (STEP_COUNT - step)));
        }
        node.completeByFirstFit(node.solution.roundColumns(), incumbent);
        if (node.residual.getTypeCount() == 0) {
            return DiveCheckpoint.getDefaultInstance();
        }
        return DiveCheckpoint.newBuilder()
                .setFixedHosts(WarmStartRecords.toPatternList(node.fixedHosts))
                .setWarmStart(WarmStartRecords.toRecord(
                        node.solution.limitColumns(CHECKPOINT_COLUMNS_PER_TYPE * node.residual.getTypeCount())))
                .setEstimate(node.estimateHostCount())
                .build();
    }
}
