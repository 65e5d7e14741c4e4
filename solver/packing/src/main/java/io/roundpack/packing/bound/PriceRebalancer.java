package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.PenaltyColumns;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;

/**
 * Moves the prices of the root LP to where their pricing tree is small. The LP solutions of sampled nodes become penalty
 * columns, so the master lowers the prices that keep those nodes open, and raises others in return. Near the optimum its objective is
 * flat, so this costs far less of the price total than a discount. See journal/price-rebalancing.md.
 */
final class PriceRebalancer {
    private static final double STEP_SIZE = 0.003;
    private static final int MOVE_COUNT = 1;

    /** The last solves have a short step, which leaves few known patterns above a dual value of 1. */
    private static final double FINAL_STEP_SIZE = 0.0003;

    private static final int FINAL_UPDATE_COUNT = 24;

    private static final int MIN_BATCH_SIZE = 100;
    private static final double SAMPLES_PER_TYPE = 0.3;
    private static final int KEPT_BATCH_COUNT = 20;

    /** A node is penalized from this many times the loss per host below the threshold, so that similar nodes close too. */
    private static final double MARGIN_RATIO = 3.5;

    /** The limits on the total value of the penalty columns, as multiples of the host count. */
    private static final double INITIAL_WEIGHT = 0.5;

    private static final double MAX_WEIGHT = 10;

    /** The change of the weight's logarithm in one iteration: per relative error of the loss, and at most. */
    private static final double WEIGHT_GAIN = 0.36;

    private static final double MAX_WEIGHT_CHANGE = 0.2;

    private PriceRebalancer() {}

    /**
     * Lowers the objective of {@code lp} by about {@code loss}, in favor of a small tree.
     *
     * @param loss positive, in hosts
     * @param threshold the dual value of a host at which the tree will be searched; about 1
     */
    static void rebalancePrices(
            PackingNode root,
            ColumnGeneration lp,
            double loss,
            double threshold,
            SeededRandom random,
            WorkBudget budget) {
        double objective = lp.getObjective();
        int batchSize = (int) Math.max(MIN_BATCH_SIZE, SAMPLES_PER_TYPE * root.getTypeCount());
        PenaltyColumns penalties =
                new PenaltyColumns(threshold - MARGIN_RATIO * loss / objective, KEPT_BATCH_COUNT * batchSize);
        lp.addPenalties(penalties);
        CertificateDraft draft = new CertificateDraft(PriceVector.roundPrices(root, lp.copyPrices()), random);
        long treeThreshold = (long) (threshold * HOST_DUAL_VALUE);
        draft.selectMultipliers(treeThreshold, budget);
        double weight = INITIAL_WEIGHT;
        while (!budget.isExhausted()) {
            penalties.addColumns(draft.sampleSolutions(treeThreshold, batchSize, budget));
            double error = 1 - (objective - lp.getObjective()) / loss;
            double change = Doubles.constrainToRange(WEIGHT_GAIN * error, -MAX_WEIGHT_CHANGE, MAX_WEIGHT_CHANGE);
            weight = Math.min(MAX_WEIGHT, weight * StrictMath.exp(change));
            penalties.limitValues(weight * objective);
            lp.runIteration(STEP_SIZE, MOVE_COUNT, budget);
            draft.replacePrices(PriceVector.roundPrices(root, lp.copyPrices()), budget);
        }
        lp.solveMaster(FINAL_STEP_SIZE, FINAL_UPDATE_COUNT, budget);
    }
}
