package io.roundpack.packing.count;

import java.util.Arrays;

/** The bound-flipping ratio test of the dual simplex method. The LPs of one search share it, and its work counter. */
final class RatioTest {
    private static final double MIN_PIVOT = 1e-7;
    private static final double MIN_INVERSE_RATIO = 1e-9;

    /** Among equal ratios, this prefers the largest pivot. */
    private static final double MIN_REDUCED_COST = 1e-11;

    /** Two in five tests pass a candidate. The next one then costs a scan of one block and of the block maxima. */
    private static final int BLOCK_SIZE = 64;

    /** The columns' entries of the pivot row, signed so that the step adds them to the reduced costs. */
    final double[] coefficients;

    int entering;
    double step;
    int flipCount;
    long work;

    final RowSum rowSum = new RowSum();

    /**
     * By column, and then by row. Unlike a ratio, its inverse is negative or 0 for a variable that cannot enter, so it needs
     * no branch.
     */
    private double[] inverseRatios = new double[0];

    /** The highest {@link #getKey} of each block. */
    private int[] blockMaxima = new int[0];

    private int[] flippedVariables = new int[0];

    RatioTest(int maxColumnCount) {
        coefficients = new double[maxColumnCount];
    }

    int getFlipped(int index) {
        return flippedVariables[index];
    }

    /** Selects the entering variable for a basic one with {@code violation}, and returns whether there is one. */
    boolean selectEntering(NodeLp lp, double[] pivotRow, double violation) {
        double sign = Math.signum(violation);
        int columnCount = lp.columns.size();
        work += rowSum.combineRows(lp, pivotRow, sign, coefficients);
        int blockCount = computeInverseRatios(lp, pivotRow, sign);
        double remaining = Math.abs(violation);
        flipCount = 0;
        for (int index = findMaximum(blockCount); inverseRatios[index] > MIN_INVERSE_RATIO; ) {
            entering = index < columnCount ? index : ~(index - columnCount);
            double pivot = Math.abs(entering >= 0 ? coefficients[entering] : pivotRow[~entering]);
            if (pivot > MIN_PIVOT) {
                remaining -= pivot * lp.getRange(entering);
                if (remaining <= MIN_PIVOT) {
                    step = 1 / inverseRatios[index];
                    return true;
                }
                flippedVariables[flipCount++] = entering;
            }
            inverseRatios[index] = 0;
            updateBlockMaximum(index / BLOCK_SIZE);
            index = findMaximum(blockCount);
        }
        return false;
    }

    /** Returns the number of blocks. */
    private int computeInverseRatios(NodeLp lp, double[] pivotRow, double sign) {
        int columnCount = lp.columns.size();
        int blockCount = (columnCount + lp.rowCount) / BLOCK_SIZE + 1;
        if (blockMaxima.length < blockCount) {
            blockMaxima = new int[blockCount];
            inverseRatios = new double[blockCount * BLOCK_SIZE];
            flippedVariables = new int[inverseRatios.length];
        }
        computeColumnRatios(lp.directions, lp.reducedCosts, inverseRatios, columnCount);
        Arrays.fill(inverseRatios, columnCount, blockCount * BLOCK_SIZE, 0);
        for (int row = 0; row < lp.rowCount; row++) {
            double pivot = -sign * pivotRow[row] * lp.rowSides[row];
            if (pivot > MIN_PIVOT && lp.getRange(~row) > 0) {
                inverseRatios[columnCount + row] = pivot / (Math.abs(lp.duals[row]) + MIN_REDUCED_COST);
            }
        }
        for (int block = 0; block < blockCount; block++) {
            updateBlockMaximum(block);
        }
        work += 60 + columnCount / 4;
        return blockCount;
    }

    private void computeColumnRatios(double[] directions, double[] reducedCosts, double[] target, int columnCount) {
        for (int column = 0; column < columnCount; column++) {
            target[column] =
                    coefficients[column] * directions[column] / (Math.abs(reducedCosts[column]) + MIN_REDUCED_COST);
        }
    }

    /** Orders the positive inverse ratios to six digits. Unlike that of doubles, the maximum of ints needs no branch. */
    private int getKey(int index) {
        return (int) (Double.doubleToLongBits(inverseRatios[index]) >> Integer.SIZE);
    }

    private void updateBlockMaximum(int block) {
        int evenMaximum = Integer.MIN_VALUE;
        int oddMaximum = Integer.MIN_VALUE;
        for (int index = block * BLOCK_SIZE; index < (block + 1) * BLOCK_SIZE; index += 2) {
            evenMaximum = Math.max(evenMaximum, getKey(index));
            oddMaximum = Math.max(oddMaximum, getKey(index + 1));
        }
        blockMaxima[block] = Math.max(evenMaximum, oddMaximum);
        work += BLOCK_SIZE / 3;
    }

    /** Returns the index of the highest inverse ratio, if one is positive. */
    private int findMaximum(int blockCount) {
        int best = 0;
        for (int block = 1; block < blockCount; block++) {
            best = blockMaxima[block] > blockMaxima[best] ? block : best;
        }
        int index = best * BLOCK_SIZE;
        while (getKey(index) != blockMaxima[best]) {
            index++;
        }
        work += 30 + blockCount;
        return index;
    }
}
