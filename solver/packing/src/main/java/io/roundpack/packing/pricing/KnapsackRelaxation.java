package io.roundpack.packing.pricing;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.packing.node.FractionalPattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The LP relaxation of a knapsack's suffix, by the bounded-variable primal simplex method with an explicit inverse. A
 * capacity and a host's dual value are both 1. Its duals only propose multipliers, so rounding errors cost pruning power and
 * nothing else.
 */
final class KnapsackRelaxation {
    private static final double TOLERANCE = 1e-9;
    private static final int MAX_PIVOT_COUNT = 200;

    private final Knapsack knapsack;
    private final int size;
    private final int rowCount;
    /** Indexed by dimension, then variable. The variables are the positions, then one slack per dimension. */
    private final double[][] matrix;

    private final double[] objective;
    private final double[] upperLimits;
    private final double[] reducedProfits;
    /** 1 for a variable at zero, -1 for one at its upper limit, 0 for a basic one. */
    private final double[] directions;

    private final double[][] inverse;
    private final int[] basis;
    private final double[] basicValues;
    private final double[] column;
    private final double[] duals;

    KnapsackRelaxation(Knapsack knapsack) {
        this.knapsack = knapsack;
        size = knapsack.size();
        rowCount = knapsack.capacities.length;
        int variableCount = size + rowCount;
        matrix = new double[rowCount][variableCount];
        objective = new double[variableCount];
        upperLimits = new double[variableCount];
        for (int position = 0; position < size; position++) {
            objective[position] = (double) knapsack.prices[position] / PriceVector.HOST_DUAL_VALUE;
            upperLimits[position] = knapsack.copyLimits[position];
        }
        for (int row = 0; row < rowCount; row++) {
            for (int position = 0; position < size; position++) {
                matrix[row][position] =
                        (double) knapsack.demands[row][position] / Math.max(1, knapsack.capacities[row]);
            }
            matrix[row][size + row] = 1;
            upperLimits[size + row] = Double.POSITIVE_INFINITY;
        }
        reducedProfits = new double[variableCount];
        directions = new double[variableCount];
        inverse = new double[rowCount][rowCount];
        basis = new int[rowCount];
        basicValues = new double[rowCount];
        column = new double[rowCount];
        duals = new double[rowCount];
    }

    /** Returns the tightest Lagrangian bound on extending the pattern {@code path} with positions from {@code start} on. */
    LagrangianBound computeBound(int[] path, int start, WorkBudget budget) {
        solveLp(path, start, budget);
        double total = 0;
        for (double dual : duals) {
            total += Math.max(0, dual);
        }
        double scale = Math.min(PriceVector.HOST_DUAL_VALUE, (Knapsack.MAX_LANE_VALUE - 1.0 - rowCount) / total);
        long[] multipliers = new long[rowCount];
        Arrays.setAll(multipliers, row -> (long) Math.ceil(Math.max(0, duals[row]) * scale));
        budget.charge(100 + (long) size * (2 + rowCount / 2));
        return new LagrangianBound(knapsack, multipliers);
    }

    /** Returns the non-empty pattern {@code path} with its best fractional extension. */
    FractionalPattern computeSolution(int[] path, WorkBudget budget) {
        int start = knapsack.findFirstChild(path);
        solveLp(path, start, budget);
        SortedMap<Integer, Double> copyCounts = new TreeMap<>();
        for (int position : path) {
            copyCounts.merge(knapsack.types[position], 1.0, Double::sum);
        }
        for (int position = start; position < size; position++) {
            if (directions[position] < 0) {
                copyCounts.merge(knapsack.types[position], upperLimits[position], Double::sum);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if (basis[row] < size && basicValues[row] > TOLERANCE) {
                copyCounts.merge(knapsack.types[basis[row]], basicValues[row], Double::sum);
            }
        }
        budget.charge(500L + size - start);
        return new FractionalPattern(Ints.toArray(copyCounts.keySet()), Doubles.toArray(copyCounts.values()));
    }

    /** Solves the LP of extending the pattern {@code path} with positions from {@code start} on. */
    private void solveLp(int[] path, int start, WorkBudget budget) {
        Arrays.fill(directions, start, size, 1);
        for (int row = 0; row < rowCount; row++) {
            Arrays.fill(inverse[row], 0);
            inverse[row][row] = 1;
            basis[row] = size + row;
            directions[size + row] = 0;
            duals[row] = 0;
            basicValues[row] = 1;
            for (int position : path) {
                basicValues[row] = Math.max(0, basicValues[row] - matrix[row][position]);
            }
        }
        updateReducedProfits(start);
        int pivotCount = 0;
        for (int entering = selectEntering(start);
                entering >= 0 && pivotCount < MAX_PIVOT_COUNT;
                entering = selectEntering(start)) {
            budget.charge(20 + (size - start) / 2 + 2L * rowCount * rowCount);
            if (moveVariable(entering)) {
                pivotCount++;
                updateReducedProfits(start);
                budget.charge((long) rowCount * (40 + size - start) / 6);
            }
        }
    }

    private void updateReducedProfits(int start) {
        System.arraycopy(objective, start, reducedProfits, start, objective.length - start);
        for (int row = 0; row < rowCount; row++) {
            subtractMultiple(reducedProfits, matrix[row], duals[row], start);
        }
    }

    private int selectEntering(int start) {
        int entering = -1;
        double highestGain = TOLERANCE;
        for (int variable = start; variable < directions.length; variable++) {
            double gain = directions[variable] * reducedProfits[variable];
            if (gain > highestGain) {
                highestGain = gain;
                entering = variable;
            }
        }
        return entering;
    }

    /** Moves {@code entering} as far as the limits allow, and returns whether the basis changed. */
    private boolean moveVariable(int entering) {
        double direction = directions[entering];
        double step = upperLimits[entering];
        int leavingRow = -1;
        for (int row = 0; row < rowCount; row++) {
            column[row] = 0;
            for (int other = 0; other < rowCount; other++) {
                column[row] += inverse[row][other] * matrix[other][entering];
            }
            double rate = Math.abs(column[row]);
            double distance =
                    direction * column[row] > 0 ? basicValues[row] : upperLimits[basis[row]] - basicValues[row];
            if (rate > TOLERANCE && distance < step * rate) {
                step = Math.max(0, distance / rate);
                leavingRow = row;
            }
        }
        for (int row = 0; row < rowCount; row++) {
            basicValues[row] -= direction * step * column[row];
        }
        if (leavingRow < 0) {
            directions[entering] = -direction;
            return false;
        }
        directions[basis[leavingRow]] = direction * column[leavingRow] > 0 ? 1 : -1;
        directions[entering] = 0;
        basis[leavingRow] = entering;
        basicValues[leavingRow] = direction > 0 ? step : upperLimits[entering] - step;
        double[] pivotRow = inverse[leavingRow];
        for (int row = 0; row < rowCount; row++) {
            pivotRow[row] /= column[leavingRow];
            duals[row] += reducedProfits[entering] * pivotRow[row];
        }
        for (int row = 0; row < rowCount; row++) {
            if (row != leavingRow) {
                subtractMultiple(inverse[row], pivotRow, column[row], 0);
            }
        }
        return true;
    }

    private static void subtractMultiple(double[] target, double[] source, double factor, int start) {
        for (int index = start; index < target.length; index++) {
            target[index] -= factor * source[index];
        }
    }
}
