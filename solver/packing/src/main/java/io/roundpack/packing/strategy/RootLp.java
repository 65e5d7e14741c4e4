package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.Findings;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.WarmStartRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * Column generation at the root, spread over tasks and rounds. Each task continues from the shared warm start with its
 * own seed, and the merge averages the solutions and unites the columns.
 */
final class RootLp {

    private static final double FINAL_STEP_SIZE = 0.001;

    private static final double RESTART_STEP_SIZE = 0.12;
    private static final int MIN_USABLE_ITERATION_COUNT = 30;
    private static final int MAX_MOVE_COUNT = 10;
    private static final int MAX_UPDATE_COUNT = 12;
    private static final int REPORTED_COLUMNS_PER_TYPE = 2;
    private static final int SHARED_COLUMNS_PER_TYPE = 6;

    private RootLp() {}

    /** Returns whether the prices have settled enough to guide dives and to estimate the bound. */
    static boolean isUsable(RootLpRecord lp) {
        return lp.getIterationCount() >= MIN_USABLE_ITERATION_COUNT;
    }

    static RootLpRecord improveSolution(
            PackingNode root, WarmStart start, int priorIterationCount, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(root, start, random);
        int iterationCount = priorIterationCount;
        int maxIterationCount = 100 + root.getTypeCount();
        double totalWork = Math.max(1, budget.getRemaining());
        do {
            // Shifting dual value between resources needs large steps, and precise prices need small ones.
            double progress = Math.max(
                    1 - budget.getRemaining() / totalWork,
                    (double) (iterationCount - priorIterationCount) / maxIterationCount);
            double stepSize =
                    RESTART_STEP_SIZE * StrictMath.pow(FINAL_STEP_SIZE / RESTART_STEP_SIZE, progress * progress);
            // While the pool is poor, long walks are wasted and many updates make the prices overshoot.
            lp.generateColumns(Math.min(MAX_MOVE_COUNT, 1 + iterationCount / 10), budget);
            lp.solveMaster(stepSize, Math.min(MAX_UPDATE_COUNT, 3 + iterationCount / 10), budget);
            iterationCount++;
        } while (!budget.isExhausted() && iterationCount - priorIterationCount < maxIterationCount);
        return RootLpRecord.newBuilder()
                .setWarmStart(WarmStartRecords.toRecord(lp.createSnapshot(REPORTED_COLUMNS_PER_TYPE)))
                .setIterationCount(iterationCount)
                .setObjective(lp.getObjective())
                .build();
    }

    /** Returns the weighted mean of the root LPs in {@code findings}, which must not be empty. */
    static RootLpRecord averageSolutions(PackingNode root, List<Findings> findings) {
        List<RootLpRecord> lps = findings.stream().map(Findings::getRootLp).toList();
        WarmStartRecord mean = WarmStartRecords.averageRecords(
                lps.stream().map(RootLpRecord::getWarmStart).toList(),
                findings.stream().map(Findings::getRootLpWeight).toList(),
                SHARED_COLUMNS_PER_TYPE * root.getTypeCount());
        return RootLpRecord.newBuilder()
                .setWarmStart(mean)
                .setIterationCount(lps.stream()
                        .mapToInt(RootLpRecord::getIterationCount)
                        .max()
                        .orElseThrow())
                .setObjective(WarmStartRecords.toWarmStart(mean).computeObjective(root))
                .build();
    }

    /** Returns the shared LP after a round with {@code findings}. */
    static RootLpRecord applyFindings(RootLpRecord previous, Findings findings) {
        RootLpRecord.Builder next = (findings.hasRootLp() ? findings.getRootLp() : previous).toBuilder();
        if (findings.getColumns().getSizesCount() > 0 && next.hasWarmStart()) {
            WarmStart start = WarmStartRecords.toWarmStart(next.getWarmStart())
                    .limitColumns(SHARED_COLUMNS_PER_TYPE * next.getWarmStart().getPricesCount());
            next.setWarmStart(WarmStartRecords.toRecord(start).toBuilder().mergeColumns(findings.getColumns()));
        }
        return next.build();
    }
}
