package io.roundpack.packing.dive;

import io.roundpack.packing.beam.BeamSearch;
import io.roundpack.packing.beam.SmoothedLp;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Dives in stages: sample the good patterns of the remaining items, fix some of them by beam search, and repeat. */
final class BeamDive {
    private static final double INITIAL_TEMPERATURE = 0.0025;
    private static final double MAX_INITIAL_TEMPERATURE = 0.02;
    private static final int STAGE_ITERATION_COUNT = 4;
    /** The share of an item's sampled patterns that survive one stage. */
    private static final double SURVIVING_SHARE = 0.38;

    private static final double BEAM_WORK_SHARE = 0.2;
    /** Multiplied by the square of the stages per checkpoint, since larger patterns need more sampling. */
    private static final long MAX_WORK_PER_ITEM = 700_000;

    private static final int MAX_FINAL_ITEM_COUNT = 125;
    private static final int MIN_STAGE_HOST_COUNT = 14;
    /** Placements are found up to this many temperatures below the free energy, which ignores their integrality. */
    private static final double ESTIMATE_TOLERANCE = 10;

    /** A node with one type per item, and its sampled patterns. */
    record Stage(DiveNode node, SmoothedLp lp) {
        double estimateHostCount() {
            return node.fixedHosts.size() + lp.getFreeEnergy();
        }

        int countItems() {
            return node.residual.getTypeCount();
        }
    }

    private final Incumbent incumbent;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final int stagesPerCheckpoint;
    private final double stageRatio;
    private final long workPerItem;
    private final Stage base;

    /**
     * Prepares dives from {@code start}.
     *
     * @param temperature that of {@code start}'s prices, or 0 for LP prices
     * @param checkpointRatio the share of the items that remain at the next checkpoint
     */
    BeamDive(
            DiveNode start,
            double temperature,
            double checkpointRatio,
            Incumbent incumbent,
            SeededRandom random,
            WorkBudget budget) {
        this.incumbent = incumbent;
        this.random = random;
        this.budget = budget;
        double stageCount =
                (start.estimatePatternSize() - 1) * StrictMath.log(checkpointRatio) / StrictMath.log(SURVIVING_SHARE);
        stagesPerCheckpoint = Math.max(1, (int) Math.round(stageCount));
        stageRatio = StrictMath.pow(checkpointRatio, 1.0 / stagesPerCheckpoint);
        double stageItemCount = start.residual.countItems() * (1 - checkpointRatio * stageRatio) / (1 - stageRatio);
        workPerItem = Math.min(MAX_WORK_PER_ITEM * stagesPerCheckpoint * stagesPerCheckpoint, (long)
                (0.9 * budget.getRemaining() / stageItemCount));
        base = solveStage(start, temperature);
    }

    /** Dives until the budget is exhausted, and returns the best stage at the next checkpoint. */
    Optional<Stage> searchNextCheckpoint() {
        Stage best = null;
        do {
            Stage stage = base;
            for (int depth = 1; stage != null && !incumbent.isOptimal(); depth++) {
                stage = advanceStage(stage);
                if (stage != null && depth >= stagesPerCheckpoint) {
                    if (depth == stagesPerCheckpoint
                            && (best == null || stage.estimateHostCount() < best.estimateHostCount())) {
                        best = stage;
                    }
                    if (!isPromising(stage) || budget.getRemaining() < workPerItem * stage.countItems()) {
                        break;
                    }
                }
            }
        } while (!incumbent.isOptimal()
                && budget.getRemaining() > workPerItem * stagesPerCheckpoint * base.countItems());
        return Optional.ofNullable(best);
    }

    private boolean isPromising(Stage stage) {
        return stage.estimateHostCount()
                < incumbent.getHostCount() - 1 + ESTIMATE_TOLERANCE * stage.lp().getTemperature();
    }

    private Stage solveStage(DiveNode node, double temperature) {
        long samplingWork = (long) ((1 - BEAM_WORK_SHARE) * workPerItem * node.residual.getTypeCount());
        return samplePatterns(node, temperature, samplingWork, random, budget);
    }

    /** Solves the smoothed LP of {@code node}; {@code temperature} is that of its prices, or 0 for LP prices. */
    static Stage samplePatterns(DiveNode node, double temperature, long work, SeededRandom random, WorkBudget budget) {
        boolean isCold = temperature == 0;
        SmoothedLp lp =
                new SmoothedLp(node.residual, node.solution, isCold ? INITIAL_TEMPERATURE : temperature, random);
        int iterationCount = isCold ? 2 * STAGE_ITERATION_COUNT : STAGE_ITERATION_COUNT;
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            lp.runIteration(work / iterationCount, isCold ? MAX_INITIAL_TEMPERATURE : 1.5 * temperature, budget);
        }
        return new Stage(node.withSolution(lp.createSnapshot()), lp);
    }

    private void advanceBeam(BeamSearch beam, int uncoveredCount, long levelWork) {
        boolean hasAdvanced = true;
        while (hasAdvanced && beam.getUncoveredCount() > uncoveredCount) {
            hasAdvanced = beam.advanceLevel(budget.createSlice(levelWork));
        }
    }

    /** Returns the next stage, or null at the end of the dive. */
    private @Nullable Stage advanceStage(Stage stage) {
        DiveNode node = stage.node();
        int itemCount = stage.countItems();
        long beamWork = (long) (BEAM_WORK_SHARE * workPerItem * itemCount);
        long levelWork = (long) (beamWork / Math.max(4, (1 - stageRatio) * itemCount / node.estimatePatternSize()));
        BeamSearch beam = new BeamSearch(stage.lp(), random, budget);
        advanceBeam(beam, (int) (stageRatio * itemCount), levelWork);
        List<Pattern> fixedPatterns = beam.getFixedPatterns();
        int remainingCount = beam.getUncoveredCount();
        boolean isLast = fixedPatterns.isEmpty() || remainingCount < MIN_STAGE_HOST_COUNT * node.estimatePatternSize();
        if (isLast || itemCount <= MAX_FINAL_ITEM_COUNT) {
            advanceBeam(beam, 0, levelWork);
            node.completeByFirstFit(beam.getFixedPatterns(), incumbent);
            if (isPromising(stage) && !incumbent.isOptimal()) {
                node.completeByLocalSearch(beam.getFixedPatterns(), incumbent, random, budget.createSlice(beamWork));
            }
        }
        if (isLast) {
            return null;
        }
        double temperature = stage.lp().getTemperature() * Math.sqrt((double) itemCount / remainingCount);
        return solveStage(node.fixHosts(fixedPatterns), temperature);
    }
}
