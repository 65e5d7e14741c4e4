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

    /** The tasks in a row that reach those types. All steps get the same work for each type, so later stages go deeper. */
    private static final double STAGE_COUNT = 2;

    private static final double FIXED_SHARE = 0.06;
    /** A task that reaches them with less of its budget leaves the backtracking to the next round. */
    private static final double MIN_FINAL_WORK_SHARE = 0.5;

    private static final int CHECKPOINT_COLUMNS_PER_TYPE = 3;
    private static final int MAX_ITERATION_COUNT = 1000;
    private static final double MAX_STEP_SIZE = 0.1;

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
        boolean isFinalStage = node.residual.getTypeCount() <= MAX_FINAL_TYPE_COUNT;
        long stageWork = budget.getRemaining();
        double stepWorkPerType = FIXED_SHARE * STAGE_COUNT * stageWork / root.getTypeCount();
        while (node.residual.getTypeCount() > MAX_FINAL_TYPE_COUNT
                && budget.getRemaining() > stepWorkPerType * node.residual.getTypeCount() / 2) {
            node = node.fixBestColumns(FIXED_SHARE, true, random);
            WorkBudget slice = budget.createSlice((long) (stepWorkPerType * node.residual.getTypeCount()));
            node = node.solveCoarseLp(MAX_STEP_SIZE, MAX_ITERATION_COUNT, random, slice);
        }
        if (!isFinalStage) {
            node.completeByFirstFit(node.solution.roundColumns(), incumbent);
        }
        if (!isFinalStage && node.residual.getTypeCount() == 0) {
            return DiveCheckpoint.getDefaultInstance();
        }
        if (node.residual.getTypeCount() <= MAX_FINAL_TYPE_COUNT
                && budget.getRemaining() >= MIN_FINAL_WORK_SHARE * stageWork) {
            BacktrackingDive.searchPlacement(node, incumbent, random, budget);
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
