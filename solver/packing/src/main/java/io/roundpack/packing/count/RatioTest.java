package io.roundpack.packing.count;

import java.util.Arrays;

/** The bound-flipping ratio test of the dual simplex method. The LPs of one search share it, and its work counter. */
final class RatioTest {
    private static final double MIN_PIVOT = 1e-7;
    private static final double MIN_INVERSE_RATIO = 1e-9;

    /** Among equal ratios, this prefers the largest pivot. */
    private static final double MIN_REDUCED_COST = 1e-11;

    /** Two thirds of all tests pass no candidate, so the first scan keeps one, and each further scan this many times more. */
    private static final int CANDIDATE_GROWTH = 4;

    /** The columns' entries of the pivot row, signed so that the step adds them to the reduced costs. */
    final double[] coefficients;

    int entering;
    double step;
    int flipCount;
    long work;

    /** By column. Unlike a ratio, its inverse is negative or 0 for a column that cannot enter, so it needs no branch. */
    private final double[] columnInverseRatios;

    /** The candidates with the highest inverse ratios, descending. The first {@link #flipCount} are passed. */
    private int[] variables = new int[1];

    private double[] inverseRatios = new double[1];
    private int candidateCount;
    private int maxCandidateCount;

    RatioTest(int maxColumnCount) {
        coefficients = new double[maxColumnCount];
        columnInverseRatios = new double[maxColumnCount];
    }

    int getFlipped(int index) {
        return variables[index];
    }

    /** Selects the entering variable for a basic one with {@code violation}, and returns whether there is one. */
    boolean selectEntering(NodeLp lp, double[] pivotRow, double violation) {
        double sign = Math.signum(violation);
        Arrays.fill(coefficients, 0, lp.columns.size(), 0);
        for (int row = 0; row < lp.rowCount; row++) {
            if (Math.abs(pivotRow[row]) > 1e-13) {
                lp.rows[row].addCoefficients(coefficients, sign * pivotRow[row]);
                work += 15 + (lp.rows[row].end - lp.rows[row].start) / 7;
            }
        }
        computeInverseRatios(lp.directions, lp.reducedCosts, lp.columns.size());
        for (maxCandidateCount = 1; ; maxCandidateCount *= CANDIDATE_GROWTH) {
            collectCandidates(lp, pivotRow, sign);
            double remaining = Math.abs(violation);
            for (flipCount = 0; flipCount < candidateCount; flipCount++) {
                entering = variables[flipCount];
                remaining -=
                        Math.abs(entering >= 0 ? coefficients[entering] : pivotRow[~entering]) * lp.getRange(entering);
                if (remaining <= MIN_PIVOT) {
                    step = 1 / inverseRatios[flipCount];
                    return true;
                }
            }
            if (candidateCount < maxCandidateCount) {
                return false;
            }
        }
    }

    private void computeInverseRatios(double[] directions, double[] reducedCosts, int columnCount) {
        for (int column = 0; column < columnCount; column++) {
            columnInverseRatios[column] =
                    coefficients[column] * directions[column] / (Math.abs(reducedCosts[column]) + MIN_REDUCED_COST);
        }
        work += 20 + columnCount / 4;
    }

    private void collectCandidates(NodeLp lp, double[] pivotRow, double sign) {
        if (variables.length < maxCandidateCount) {
            variables = new int[maxCandidateCount];
            inverseRatios = new double[maxCandidateCount];
        }
        candidateCount = 0;
        double limit = MIN_INVERSE_RATIO;
        for (int row = 0; row < lp.rowCount; row++) {
            double pivot = -sign * pivotRow[row] * lp.rowSides[row];
            double cost = Math.abs(lp.duals[row]) + MIN_REDUCED_COST;
            if (pivot > limit * cost && pivot > MIN_PIVOT && lp.getRange(~row) > 0) {
                limit = insertCandidate(~row, pivot / cost);
            }
        }
        int columnCount = lp.columns.size();
        for (int column = 0; column < columnCount; column++) {
            if (columnInverseRatios[column] > limit && Math.abs(coefficients[column]) > MIN_PIVOT) {
                limit = insertCandidate(column, columnInverseRatios[column]);
            }
        }
        work += 60 + columnCount / 3;
    }

    /** Returns the inverse ratio that the next candidate must exceed. */
    private double insertCandidate(int variable, double inverseRatio) {
        candidateCount = Math.min(maxCandidateCount, candidateCount + 1);
        int index = candidateCount - 1;
        for (; index > 0 && inverseRatios[index - 1] < inverseRatio; index--) {
            inverseRatios[index] = inverseRatios[index - 1];
            variables[index] = variables[index - 1];
        }
        inverseRatios[index] = inverseRatio;
        variables[index] = variable;
        work += 15 + candidateCount - index;
        return candidateCount == maxCandidateCount ? inverseRatios[candidateCount - 1] : MIN_INVERSE_RATIO;
    }
}
