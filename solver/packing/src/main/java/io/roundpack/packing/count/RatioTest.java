package io.roundpack.packing.count;

import java.util.Arrays;

/** The bound-flipping ratio test of the dual simplex method. The LPs of one search share it, and its work counter. */
final class RatioTest {
    private static final double MIN_PIVOT = 1e-7;
    private static final double MAX_RATIO = 1e9;

    /** Among equal ratios, this prefers the largest pivot. */
    private static final double MIN_REDUCED_COST = 1e-11;

    private static final int INITIAL_CANDIDATE_COUNT = 4;
    private static final int MAX_INSERTED_CANDIDATE_COUNT = 32;

    /** The columns' entries of the pivot row, signed so that the step adds them to the reduced costs. */
    final double[] coefficients;

    int entering;
    double step;
    int flipCount;
    long work;

    /** The candidates with the lowest ratios, ascending. The first {@link #flipCount} are passed. */
    private int[] variables = new int[MAX_INSERTED_CANDIDATE_COUNT];

    private double[] ratios = new double[MAX_INSERTED_CANDIDATE_COUNT];
    private int candidateCount;
    private int maxCandidateCount;

    RatioTest(int maxColumnCount) {
        coefficients = new double[maxColumnCount];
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
        for (maxCandidateCount = INITIAL_CANDIDATE_COUNT; ; maxCandidateCount *= 8) {
            collectCandidates(lp, pivotRow, sign);
            double remaining = Math.abs(violation);
            for (flipCount = 0; flipCount < candidateCount; flipCount++) {
                entering = variables[flipCount];
                remaining -=
                        Math.abs(entering >= 0 ? coefficients[entering] : pivotRow[~entering]) * lp.getRange(entering);
                if (remaining <= MIN_PIVOT) {
                    step = ratios[flipCount];
                    return true;
                }
            }
            if (candidateCount < maxCandidateCount) {
                return false;
            }
        }
    }

    private void collectCandidates(NodeLp lp, double[] pivotRow, double sign) {
        if (variables.length < maxCandidateCount) {
            variables = new int[maxCandidateCount];
            ratios = new double[maxCandidateCount];
        }
        candidateCount = 0;
        double limit = MAX_RATIO;
        for (int row = 0; row < lp.rowCount; row++) {
            double pivot = -sign * pivotRow[row] * lp.rowSides[row];
            double cost = Math.abs(lp.duals[row]) + MIN_REDUCED_COST;
            if (cost < limit * pivot && pivot > MIN_PIVOT && lp.getRange(~row) > 0) {
                limit = insertCandidate(~row, cost / pivot);
            }
        }
        double[] directions = lp.directions;
        double[] reducedCosts = lp.reducedCosts;
        int columnCount = lp.columns.size();
        for (int column = 0; column < columnCount; column++) {
            double pivot = coefficients[column] * directions[column];
            double cost = Math.abs(reducedCosts[column]) + MIN_REDUCED_COST;
            if (cost < limit * pivot && pivot > MIN_PIVOT) {
                limit = insertCandidate(column, cost / pivot);
            }
        }
        work += 100 + columnCount;
    }

    /** Returns the ratio that the next candidate must be below. */
    private double insertCandidate(int variable, double ratio) {
        candidateCount = Math.min(maxCandidateCount, candidateCount + 1);
        int index = candidateCount - 1;
        for (; index > 0 && ratios[index - 1] > ratio; index--) {
            ratios[index] = ratios[index - 1];
            variables[index] = variables[index - 1];
        }
        ratios[index] = ratio;
        variables[index] = variable;
        work += 25 + candidateCount - index;
        return candidateCount == maxCandidateCount ? ratios[candidateCount - 1] : MAX_RATIO;
    }
}
