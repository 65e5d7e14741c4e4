package io.roundpack.packing.count;

import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountProofStep;

/** Decides a node in integers, by the Lagrangian bound of its LP's rounded duals. See docs/count-tree.md. */
final class ExactBound {
    private static final double MAX_TERM = 0x1.0p50;

    /** Columns are dropped once this share of them has an upper bound of 0. */
    private static final double COMPACTION_SHARE = 0.3;

    private final long[] reducedProfits;
    private long priceMultiplier;
    private long[] multipliers = new long[0];
    long work;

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
        roundMultipliers(lp, duals, isRay, threshold);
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
        if (slack >= 0) {
            tightenColumns(lp, slack);
        }
        return slack < 0;
    }

    private static long getRowBound(NodeLp lp, int row, double multiplier) {
        return multiplier > 0 ? lp.rowUpperBounds[row] : lp.rowLowerBounds[row];
    }

    private void roundMultipliers(NodeLp lp, double[] duals, boolean isRay, long threshold) {
        if (multipliers.length < lp.rowCount) {
            multipliers = new long[2 * lp.rowCount];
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
        priceMultiplier = isRay ? 0 : (long) (unit / PriceVector.HOST_DUAL_VALUE);
        unit = isRay ? unit : (double) priceMultiplier * PriceVector.HOST_DUAL_VALUE;
        for (int row = 0; row < lp.rowCount; row++) {
            boolean isBounded = getRowBound(lp, row, duals[row]) != Long.MAX_VALUE;
            multipliers[row] = isBounded ? Math.round(duals[row] * lp.rows[row].scale * unit) : 0;
        }
    }

    private void tightenColumns(NodeLp lp, long slack) {
        int columnCount = lp.columns.size();
        int unusableCount = 0;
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
                work += 8;
            }
            unusableCount += lp.upperBounds[column] == 0 ? 1 : 0;
        }
        work += 2L * columnCount;
        if (unusableCount > 8 + COMPACTION_SHARE * columnCount) {
            lp.compactColumns();
        }
    }

    /** Returns the multipliers of the last call of {@link #closeOrTighten}, which was for {@code lp}. */
    CountProofStep.Builder toStep(NodeLp lp) {
        CountProofStep.Builder step = CountProofStep.newBuilder().setPriceMultiplier(priceMultiplier);
        for (int row = 0; row < lp.rowCount; row++) {
            if (multipliers[row] != 0) {
                step.addRows(lp.rowIds[row]).addMultipliers(multipliers[row]);
            }
        }
        return step;
    }
}
