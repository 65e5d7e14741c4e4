package io.roundpack.packing.bound;

import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Minimizes cost x subject to A x >= demands and x >= 0, by Mehrotra's predictor-corrector method. The dual objective
 * loses (dual - center)^2 / (2 stepSize) per row, which keeps the duals near the center where the columns leave them
 * free.
 */
final class InteriorPointSolver {
    private static final double MIN_INITIAL_REDUCED_COST = 0.003;
    private static final double MAX_INITIAL_VALUE = 0.3;
    private static final int MAX_ITERATION_COUNT = 60;
    private static final double STEP_FRACTION = 0.995;

    final double[] values;
    final double[] duals;

    /** The given columns, then one surplus column per row. */
    private final List<SparseColumn> columns;

    private final double[] demands;
    private final double[] center;
    private final double[] stepSizes;
    private final double[] reducedCosts;
    private final double[] valueChanges;
    private final double[] dualChanges;
    private final double[] reducedCostChanges;
    private final double[] rowResiduals;
    private final double[] columnResiduals;
    private final CholeskySolver normalMatrix;

    InteriorPointSolver(List<SparseColumn> structuralColumns, double[] demands, double[] center, double[] stepSizes) {
        this.demands = demands;
        this.center = center;
        this.stepSizes = stepSizes;
        columns = new ArrayList<>(structuralColumns);
        for (int row = 0; row < demands.length; row++) {
            columns.add(new SparseColumn(0, new int[] {row}, new int[] {-1}));
        }
        duals = center.clone();
        values = new double[columns.size()];
        reducedCosts = new double[values.length];
        for (int column = 0; column < values.length; column++) {
            reducedCosts[column] =
                    Math.abs(columns.get(column).cost - columns.get(column).computeDotProduct(duals))
                            + MIN_INITIAL_REDUCED_COST;
            values[column] = MAX_INITIAL_VALUE * MIN_INITIAL_REDUCED_COST / reducedCosts[column];
        }
        valueChanges = new double[values.length];
        reducedCostChanges = new double[values.length];
        columnResiduals = new double[values.length];
        dualChanges = new double[duals.length];
        rowResiduals = new double[duals.length];
        normalMatrix = new CholeskySolver(duals.length);
    }

    /** Iterates until the duality gap is below {@code tolerance}, and returns false if {@code budget} ran out first. */
    boolean solveLp(double tolerance, WorkBudget budget) {
        double residualShare = 1;
        for (int iteration = 0;
                iteration < MAX_ITERATION_COUNT && Math.max(residualShare, computeGap(0)) > tolerance;
                iteration++) {
            if (budget.isExhausted()) {
                return false;
            }
            factorizeNormalMatrix(budget);
            Arrays.fill(valueChanges, 0);
            computeDirection(0, budget);
            double gap = computeGap(0);
            double ratio = computeGap(findStepLength()) / gap;
            computeDirection(ratio * ratio * ratio * gap / values.length, budget);
            double stepLength = findStepLength();
            residualShare *= 1 - stepLength;
            addMultiple(values, valueChanges, stepLength);
            addMultiple(duals, dualChanges, stepLength);
            addMultiple(reducedCosts, reducedCostChanges, stepLength);
        }
        return true;
    }

    private void factorizeNormalMatrix(WorkBudget budget) {
        normalMatrix.clear();
        for (int row = 0; row < duals.length; row++) {
            normalMatrix.add(row, row, 1 / stepSizes[row]);
            rowResiduals[row] = demands[row] - (duals[row] - center[row]) / stepSizes[row];
        }
        for (int index = 0; index < values.length; index++) {
            SparseColumn column = columns.get(index);
            column.addOuterProduct(normalMatrix, values[index] / reducedCosts[index]);
            column.addTo(rowResiduals, -values[index]);
            columnResiduals[index] = column.cost - column.computeDotProduct(duals) - reducedCosts[index];
            budget.charge(60 + (8L + column.rows.length) * column.rows.length);
        }
        normalMatrix.factorizeMatrix(budget);
    }

    /** Computes the Newton step toward value * reducedCost = {@code product}, corrected by the previous direction. */
    private void computeDirection(double product, WorkBudget budget) {
        System.arraycopy(rowResiduals, 0, dualChanges, 0, duals.length);
        for (int index = 0; index < values.length; index++) {
            valueChanges[index] =
                    (product - valueChanges[index] * reducedCostChanges[index]) / reducedCosts[index] - values[index];
            columns.get(index)
                    .addTo(
                            dualChanges,
                            values[index] / reducedCosts[index] * columnResiduals[index] - valueChanges[index]);
        }
        normalMatrix.solveSystem(dualChanges, budget);
        for (int index = 0; index < values.length; index++) {
            reducedCostChanges[index] =
                    columnResiduals[index] - columns.get(index).computeDotProduct(dualChanges);
            valueChanges[index] -= values[index] / reducedCosts[index] * reducedCostChanges[index];
        }
    }

    private double findStepLength() {
        double length = 1 / STEP_FRACTION;
        for (int index = 0; index < values.length; index++) {
            if (values[index] + length * valueChanges[index] < 0) {
                length = -values[index] / valueChanges[index];
            }
            if (reducedCosts[index] + length * reducedCostChanges[index] < 0) {
                length = -reducedCosts[index] / reducedCostChanges[index];
            }
        }
        return STEP_FRACTION * length;
    }

    private double computeGap(double stepLength) {
        double gap = 0;
        for (int index = 0; index < values.length; index++) {
            gap += (values[index] + stepLength * valueChanges[index])
                    * (reducedCosts[index] + stepLength * reducedCostChanges[index]);
        }
        return gap;
    }

    private static void addMultiple(double[] target, double[] changes, double stepLength) {
        Arrays.setAll(target, index -> target[index] + stepLength * changes[index]);
    }
}
