package io.roundpack.packing.count;

import java.util.Arrays;

/** Computes linear combinations of an LP's rows in few passes over its columns, which do not fit the first-level cache. */
final class RowSum {
    private static final double MIN_FACTOR = 1e-13;

    /** The ends of the unweighted rows: a column in the high half, and twice the row plus 1 for its end in the low half. */
    private long[] breakpoints = new long[0];

    private int[] weightedRows = new int[0];

    /** Sets {@code target} to {@code sign} times the sum of each row times its factor, and returns the work. */
    long combineRows(NodeLp lp, double[] factors, double sign, double[] target) {
        if (weightedRows.length < lp.rowCount) {
            weightedRows = new int[2 * lp.rowCount];
            breakpoints = new long[4 * lp.rowCount];
        }
        int columnCount = lp.columns.size();
        int breakpointCount = 0;
        int weightedCount = 0;
        for (int row = 0; row < lp.rowCount; row++) {
            if (Math.abs(factors[row]) <= MIN_FACTOR) {
                continue;
            }
            if (lp.rows[row].isWeighted()) {
                weightedRows[weightedCount++] = row;
            } else {
                breakpoints[breakpointCount++] = (long) lp.rows[row].start << 32 | 2L * row;
                breakpoints[breakpointCount++] = (long) lp.rows[row].end << 32 | (2L * row + 1);
            }
        }
        // The unweighted rows add up to a step function.
        Arrays.sort(breakpoints, 0, breakpointCount);
        double value = 0;
        int start = 0;
        for (int index = 0; index < breakpointCount; index++) {
            int end = (int) (breakpoints[index] >>> 32);
            int rowAndSide = (int) breakpoints[index];
            Arrays.fill(target, start, end, value);
            value += (rowAndSide % 2 == 0 ? sign : -sign) * factors[rowAndSide / 2];
            start = end;
        }
        Arrays.fill(target, start, columnCount, 0);
        for (int index = 0; index < weightedCount; index += 3) {
            int first = weightedRows[index];
            int second = weightedRows[Math.min(index + 1, weightedCount - 1)];
            int third = weightedRows[Math.min(index + 2, weightedCount - 1)];
            addThreeRows(
                    target,
                    columnCount,
                    lp.rows[first].coefficients,
                    sign * factors[first],
                    lp.rows[second].coefficients,
                    second == first ? 0 : sign * factors[second],
                    lp.rows[third].coefficients,
                    third == second ? 0 : sign * factors[third]);
        }
        return 30 + 10L * breakpointCount + columnCount / 10 + (weightedCount + 2) / 3 * (20L + columnCount / 5);
    }

    private static void addThreeRows(
            double[] target,
            int length,
            double[] first,
            double firstFactor,
            double[] second,
            double secondFactor,
            double[] third,
            double thirdFactor) {
        for (int index = 0; index < length; index++) {
            target[index] += firstFactor * first[index] + secondFactor * second[index] + thirdFactor * third[index];
        }
    }
}
