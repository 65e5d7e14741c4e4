package io.roundpack.packing.count;

import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountProofStep;
import org.jspecify.annotations.Nullable;

/** Decides a node in integers, by the Lagrangian bound of its LP's rounded duals. See docs/design/count-tree.md. */
final class ExactBound {
    private static final double MAX_TERM = 0x1.0p50;

    private final long[] reducedProfits;
    private long roundedPriceMultiplier;
    private long[] roundedMultipliers = new long[0];
    long work;

    /** If present, it receives the multipliers that are applied. */
    CountProofStep.@Nullable Builder step;

    /** If present, it receives the multipliers that have an effect, and they are rounded to few bits where that suffices. */
    @Nullable
    StepRecorder recorder;

    ExactBound(int maxColumnCount) {
        reducedProfits = new long[maxColumnCount];
    }

    /**
     * Returns whether no pattern of the node has a dual value above {@code threshold}. If that is not shown, narrows the
     * bounds of the columns to the values that such a pattern can have.
     *
     * @param duals one for each row of {@code lp}; any values are sound
     * @param isRay whether the duals claim that the node is infeasible, whatever the prices
     */
    boolean closeOrTighten(NodeLp lp, double[] duals, boolean isRay, long threshold) {
        roundMultipliers(lp, duals, isRay, threshold, /* isShort= */ false);
        if (step != null) {
            writeMultipliers(lp, roundedMultipliers, step.setPriceMultiplier(roundedPriceMultiplier));
        }
        return applyMultipliers(lp, roundedPriceMultiplier, roundedMultipliers, threshold);
    }

    /** Likewise with the duals of {@code lp}, whose solve has ended with {@code status}. */
    boolean closeOrTighten(NodeLp lp, NodeLp.Status status, long threshold) {
        boolean isRay = status == NodeLp.Status.INFEASIBLE;
        if (recorder != null) {
            roundMultipliers(lp, lp.duals, isRay, threshold, /* isShort= */ true);
            boolean isClosed = applyMultipliers(lp, roundedPriceMultiplier, roundedMultipliers, threshold);
            if (isClosed || status == NodeLp.Status.OPTIMAL) {
                return isClosed;
            }
        }
        return closeOrTighten(lp, lp.duals, isRay, threshold);
    }

    /** Likewise for all patterns, whatever their prices. A row with a positive multiplier must have an upper bound. */
    boolean closeOrTighten(NodeLp lp, long[] multipliers) {
        if (step != null) {
            writeMultipliers(lp, multipliers, step.addTighteningsBuilder());
        }
        return applyMultipliers(lp, 0, multipliers, 0);
    }

    /** Writes the multiplier that removes the columns of the row {@code rowId}, whose upper bound is 0. */
    void writeExclusion(int rowId) {
        if (step != null) {
            step.addTighteningsBuilder().addRows(rowId).addMultipliers(1);
        }
        if (recorder != null) {
            recorder.addMultipliers(0, new int[] {rowId}, new long[] {1}, 1);
        }
    }

    private boolean applyMultipliers(NodeLp lp, long priceMultiplier, long[] multipliers, long threshold) {
        long[] prices = lp.columns.getPrices();
        int columnCount = prices.length;
        // No price is above the threshold, so this sum limits every partial sum of the loops below.
        long magnitude = Math.multiplyExact(priceMultiplier, threshold + 1);
        long slack = -magnitude;
        for (int column = 0; column < columnCount; column++) {
            reducedProfits[column] = priceMultiplier * Math.min(prices[column], threshold + 1);
        }
        for (int row = 0; row < lp.rowCount; row++) {
            long multiplier = multipliers[row];
            if (multiplier != 0) {
                magnitude = Math.addExact(magnitude, Math.multiplyExact(Math.abs(multiplier), lp.rows[row].maxWeight));
                lp.rows[row].subtractWeights(reducedProfits, multiplier);
                slack = Math.addExact(slack, Math.multiplyExact(multiplier, getRowBound(lp, row, (double) multiplier)));
                work += 20 + (lp.rows[row].end - lp.rows[row].start) / 3;
            }
        }
        for (int column = 0; column < columnCount; column++) {
            long profit = reducedProfits[column];
            if (profit > 0 || lp.lowerBounds[column] > 0) {
                int value = profit > 0 ? lp.upperBounds[column] : lp.lowerBounds[column];
                slack = Math.addExact(slack, Math.multiplyExact(profit, value));
            }
        }
        work += 100 + 3L * columnCount / 2;
        boolean hasEffect = slack < 0 || tightenColumns(lp, slack);
        if (hasEffect && recorder != null) {
            recorder.addMultipliers(priceMultiplier, lp.rowIds, multipliers, lp.rowCount);
            work += 10L * lp.rowCount;
        }
        return slack < 0;
    }

    private static long getRowBound(NodeLp lp, int row, double multiplier) {
        return multiplier > 0 ? lp.rowUpperBounds[row] : lp.rowLowerBounds[row];
    }

    /** @param isShort whether each multiplier keeps only the bits that {@link StepRecorder} stores compactly */
    private void roundMultipliers(NodeLp lp, double[] duals, boolean isRay, long threshold, boolean isShort) {
        if (roundedMultipliers.length < lp.rowCount) {
            roundedMultipliers = new long[2 * lp.rowCount];
        }
        double maxTerm = isRay ? 1e-9 : (double) (threshold + 1) / PriceVector.HOST_DUAL_VALUE;
        for (int row = 0; row < lp.rowCount; row++) {
            long bound = getRowBound(lp, row, duals[row]);
            if (bound != Long.MAX_VALUE) {
                double term =
                        Math.abs(duals[row]) * lp.rows[row].scale * (double) Math.max(bound, lp.rows[row].maxWeight);
                maxTerm = term > maxTerm ? term : maxTerm;
            }
        }
        double unit = MAX_TERM / maxTerm;
        roundedPriceMultiplier = isRay ? 0 : (long) (unit / PriceVector.HOST_DUAL_VALUE);
        roundedPriceMultiplier = isShort ? Long.highestOneBit(roundedPriceMultiplier) : roundedPriceMultiplier;
        unit = isRay ? unit : (double) roundedPriceMultiplier * PriceVector.HOST_DUAL_VALUE;
        for (int row = 0; row < lp.rowCount; row++) {
            boolean isBounded = getRowBound(lp, row, duals[row]) != Long.MAX_VALUE;
            double multiplier = isBounded ? duals[row] * lp.rows[row].scale * unit : 0;
            int shift = isShort ? Math.max(0, Math.getExponent(multiplier) + 1 - StepRecorder.MULTIPLIER_BIT_COUNT) : 0;
            roundedMultipliers[row] = Math.round(Math.scalb(multiplier, -shift)) << shift;
        }
    }

    /** Returns whether it has narrowed a bound. */
    private boolean tightenColumns(NodeLp lp, long slack) {
        boolean isNarrowed = false;
        int columnCount = lp.columns.size();
        for (int column = 0; column < columnCount; column++) {
            long profit = reducedProfits[column];
            int lowerBound = lp.lowerBounds[column];
            int upperBound = lp.upperBounds[column];
            int range = upperBound - lowerBound;
            if (range > 0 && (range > 1 ? profit != 0 : Math.abs(profit) > slack)) {
                int newRange = range > 1 ? (int) Math.min(range, slack / Math.abs(profit)) : 0;
                if (profit > 0) {
                    lp.restrictColumn(column, upperBound - newRange, upperBound);
                } else {
                    lp.restrictColumn(column, lowerBound, lowerBound + newRange);
                }
                isNarrowed |= newRange < range;
                work += 8;
            }
        }
        work += 3L * columnCount / 2;
        return isNarrowed;
    }

    private static void writeMultipliers(NodeLp lp, long[] multipliers, CountProofStep.Builder target) {
        for (int row = 0; row < lp.rowCount; row++) {
            if (multipliers[row] != 0) {
                target.addRows(lp.rowIds[row]).addMultipliers(multipliers[row]);
            }
        }
    }
}
