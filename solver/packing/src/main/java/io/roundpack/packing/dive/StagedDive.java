package io.roundpack.packing.dive;

import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/**
 * One dive that all tasks share. In each round every task continues from the same checkpoint with its own seed, and the
 * merge keeps the next checkpoint with the lowest estimate.
 */
public final class StagedDive {
    private static final double CHECKPOINT_RATIO = 0.62;
    private static final int MIN_CHECKPOINT_ITEM_COUNT = 75;
    private static final int CHECKPOINT_PATTERNS_PER_ITEM = 15;
    private static final int CHECKPOINT_COLUMNS_PER_TYPE = 3;
    private static final int MAX_BEAM_ITEM_COUNT = 1600;
    private static final int MAX_BEAM_COPIES_PER_TYPE = 3;
    private static final double MAX_BEAM_PATTERN_SIZE = 7.5;
    /** One task cannot sample the patterns of a node whose item count to the power (pattern size - 2) exceeds this. */
    private static final double MAX_SAMPLED_PREFIX_COUNT = 1e6;

    private static final int MAX_BACKTRACKING_TYPE_COUNT = 500;
    private static final int LP_STEP_COUNT = 8;
    private static final double MAX_STEP_SIZE = 0.015;

    /**
     * How thorough a dive is.
     *
     * @param samplingRoundCount the rounds at each checkpoint in which the tasks only sample patterns, for the merge to pool
     */
    public record Options(boolean allowsBeam, int samplingRoundCount) {}

    private StagedDive() {}

    /**
     * Continues from {@code checkpoint}, or from the root if it has no fixed host.
     *
     * @return the next checkpoint; empty if the dive has reached its end
     */
    public static Optional<DiveCheckpoint> advanceCheckpoint(
            PackingNode root,
            WarmStart rootStart,
            DiveCheckpoint checkpoint,
            Options options,
            Incumbent incumbent,
            SeededRandom random,
            WorkBudget budget) {
        DiveNode node = DiveNode.createRoot(root, rootStart);
        if (!node.mayImprove(incumbent)) {
            return Optional.empty();
        }
        if (checkpoint.hasFixedHosts()) {
            node = node.fixHosts(WarmStartRecords.toPatterns(checkpoint.getFixedHosts()));
            node = (checkpoint.getTemperature() > 0 ? node.splitTypes(random) : node)
                    .withSolution(WarmStartRecords.toWarmStart(checkpoint.getWarmStart()));
        }
        if (checkpoint.getTemperature() > 0 || (options.allowsBeam() && suitsBeam(node))) {
            if (checkpoint.getSamplingRoundCount() < options.samplingRoundCount() && hasManyPatterns(node)) {
                BeamDive.Stage stage = BeamDive.samplePatterns(
                        node.splitTypes(random), checkpoint.getTemperature(), budget.getRemaining(), random, budget);
                WarmStart newPatterns = stage.node()
                        .solution
                        .removeColumns(WarmStartRecords.toPatterns(
                                checkpoint.getWarmStart().getColumns()));
                return toCheckpoint(
                                stage.node().withSolution(newPatterns),
                                stage.lp().getTemperature(),
                                stage.estimateHostCount())
                        .map(sampled -> sampled.toBuilder()
                                .setSamplingRoundCount(checkpoint.getSamplingRoundCount() + 1)
                                .build());
            }
            return new BeamDive(
                            node.splitTypes(random),
                            checkpoint.getTemperature(),
                            CHECKPOINT_RATIO,
                            incumbent,
                            random,
                            budget)
                    .searchNextCheckpoint()
                    .flatMap(stage ->
                            toCheckpoint(stage.node(), stage.lp().getTemperature(), stage.estimateHostCount()));
        }
        if (node.residual.getTypeCount() <= MAX_BACKTRACKING_TYPE_COUNT) {
            BacktrackingDive.searchPlacement(node, incumbent, random, budget);
            return Optional.empty();
        }
        DiveNode next = advanceByLp(node, random, budget);
        next.completeByFirstFit(next.solution.roundColumns(), incumbent);
        return toCheckpoint(next, 0, next.estimateHostCount());
    }

    private static boolean hasManyPatterns(DiveNode node) {
        int itemCount = node.residual.countItems();
        return itemCount > 3 * MIN_CHECKPOINT_ITEM_COUNT
                && StrictMath.pow(itemCount, node.estimatePatternSize() - 2) > MAX_SAMPLED_PREFIX_COUNT;
    }

    /** Equal copies fill the pattern sample with symmetric patterns, and large patterns are too many to sample. */
    private static boolean suitsBeam(DiveNode node) {
        int maxItemCount = Math.min(MAX_BEAM_ITEM_COUNT, MAX_BEAM_COPIES_PER_TYPE * node.residual.getTypeCount());
        return node.residual.countItems() <= maxItemCount && node.estimatePatternSize() <= MAX_BEAM_PATTERN_SIZE;
    }

    private static DiveNode advanceByLp(DiveNode start, SeededRandom random, WorkBudget budget) {
        DiveNode node = start;
        for (int step = 0; step < LP_STEP_COUNT && node.residual.getTypeCount() > 0; step++) {
            node = node.fixBestColumns(1 - StrictMath.pow(CHECKPOINT_RATIO, 1.0 / LP_STEP_COUNT), random);
            WorkBudget stepBudget = budget.createSlice(budget.getRemaining() / (LP_STEP_COUNT - step));
            node = node.solveLp(MAX_STEP_SIZE, Integer.MAX_VALUE, random, stepBudget);
        }
        return node;
    }

    private static Optional<DiveCheckpoint> toCheckpoint(DiveNode node, double temperature, double estimate) {
        if (node.residual.countItems() < MIN_CHECKPOINT_ITEM_COUNT) {
            return Optional.empty();
        }
        int columnCount = (temperature > 0 ? CHECKPOINT_PATTERNS_PER_ITEM : CHECKPOINT_COLUMNS_PER_TYPE)
                * node.residual.getTypeCount();
        return Optional.of(DiveCheckpoint.newBuilder()
                .setFixedHosts(WarmStartRecords.toPatternList(node.fixedHosts))
                .setWarmStart(WarmStartRecords.toRecord(node.solution.limitColumns(columnCount)))
                .setTemperature(temperature)
                .setEstimate(estimate)
                .build());
    }
}
