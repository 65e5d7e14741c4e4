package io.roundpack.packing.simplex;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/** The dual simplex method with steepest-edge pricing, Harris's ratio test and product-form updates. */
public final class DualSimplex {
    private static final double PRIMAL_TOLERANCE = 1e-6;
    private static final double DUAL_TOLERANCE = 2e-9;
    private static final double MIN_PIVOT = 1e-6;
    private static final double MIN_WEIGHT = 1e-4;

    public enum Status {
        OPTIMAL,
        /** The duals reached the objective limit. They need not be those of the basis. */
        ABOVE_LIMIT,
        /** The iteration limit was reached, or the basis became singular. */
        UNFINISHED
    }

    private final LinearProgram program;
    private final ColumnProducts dotProducts;
    private final int rowCount;
    private final double[] upperBounds;
    /** The program's costs, shifted within the tolerance so that no step of the duals is negative. */
    private final double[] costs;

    private final int[] basis;
    /** The squared norms of the rows of the basis inverse, by position. */
    private final double[] weights;

    private final double[] basicValues;
    private final double[] duals;
    private final double[] reducedCosts;
    /** 1 at the lower bound, -1 at the upper bound, and 0 for a basic or fixed column. */
    private final byte[] directions;

    private final BasisUpdates updates;
    private LuFactorization factors;
    private double objective;

    private final DenseVectors dense = new DenseVectors();
    /** The right-hand sides of two systems. */
    private final double[][] inputs;

    private final double[] inverseRow;
    private final double[] weightTerms;
    private final double[] pivotRow;
    private final int[] candidates;

    /** Starts from {@code basis}, or from the unit columns if that is singular. Takes ownership of the arrays. */
    public DualSimplex(LinearProgram program, int[] basis, double[] weights, WorkBudget budget) {
        this.program = program;
        dotProducts = new ColumnProducts(program);
        this.basis = basis;
        this.weights = weights;
        rowCount = basis.length;
        upperBounds = program.upperBounds().clone();
        costs = program.costs().clone();
        basicValues = createRowVector();
        duals = createRowVector();
        reducedCosts = new double[upperBounds.length];
        directions = new byte[upperBounds.length];
        updates = new BasisUpdates();
        inputs = new double[][] {createRowVector(), createRowVector()};
        inverseRow = createRowVector();
        weightTerms = createRowVector();
        pivotRow = new double[upperBounds.length];
        candidates = new int[upperBounds.length + 1];
        factors = factorizeBasis(budget);
        computeSolution(budget);
    }

    /** Copies {@code source}. The two share work arrays, so only one thread may use them. */
    public DualSimplex(DualSimplex source) {
        program = source.program;
        dotProducts = source.dotProducts;
        rowCount = source.rowCount;
        upperBounds = source.upperBounds.clone();
        costs = source.costs.clone();
        basis = source.basis.clone();
        weights = source.weights.clone();
        basicValues = source.basicValues.clone();
        duals = source.duals.clone();
        reducedCosts = source.reducedCosts.clone();
        directions = source.directions.clone();
        updates = new BasisUpdates(source.updates);
        factors = source.factors;
        objective = source.objective;
        inputs = source.inputs;
        inverseRow = source.inverseRow;
        weightTerms = source.weightTerms;
        pivotRow = source.pivotRow;
        candidates = source.candidates;
    }

    /** Returns the objective of the duals, which no feasible solution is below. */
    public double getObjective() {
        return objective;
    }

    public double getDual(int row) {
        return duals[row];
    }

    public int getBasicColumn(int position) {
        return basis[position];
    }

    public double getWeight(int position) {
        return weights[position];
    }

    /** Returns the value of every column. They are feasible only after {@link Status#OPTIMAL}. */
    public double[] computeValues() {
        double[] values = new double[upperBounds.length];
        Arrays.setAll(values, column -> directions[column] < 0 ? upperBounds[column] : 0);
        for (int position = 0; position < rowCount; position++) {
            values[basis[position]] = basicValues[position];
        }
        return values;
    }

    /** Lowers the upper bound of {@code column} to 0. */
    public void fixColumn(int column) {
        if (directions[column] < 0) {
            DenseVectors.addMultiple(basicValues, solveColumn(column), upperBounds[column]);
            objective -= reducedCosts[column] * upperBounds[column];
        }
        upperBounds[column] = 0;
        directions[column] = 0;
    }

    /** Factorizes the basis anew, which makes the next iterations of this solver and its copies cheaper. */
    public void refactorizeBasis(WorkBudget budget) {
        factors = factorizeBasis(budget);
        computeSolution(budget);
    }

    /** Iterates until the basis is optimal or a limit is reached. After {@link Status#ABOVE_LIMIT} it cannot continue. */
    public Status solveLp(double objectiveLimit, int iterationLimit, WorkBudget budget) {
        for (int iteration = 0; objective < objectiveLimit; iteration++) {
            int position = selectLeavingPosition();
            if (position < 0) {
                return Status.OPTIMAL;
            }
            if (iteration >= iterationLimit) {
                return Status.UNFINISHED;
            }
            if (updates.isFull()) {
                // This only lets a cancelled attempt end; the caller limits the work.
                budget.isExhausted();
                refactorizeBasis(budget);
                continue;
            }
            budget.charge(factors.getSolveWork()
                    + (long) rowCount * (16 + updates.size() / 6)
                    + 3L * pivotRow.length
                    + program.columns().getEntryCount() / 2);
            if (!runIteration(position, objectiveLimit)) {
                break;
            }
        }
        return Status.ABOVE_LIMIT;
    }

    /** Returns false if the duals reached {@code objectiveLimit} before any column could enter. */
    private boolean runIteration(int position, double objectiveLimit) {
        int leaving = basis[position];
        double infeasibility = basicValues[position] - (basicValues[position] < 0 ? 0 : upperBounds[leaving]);
        double sign = Math.signum(infeasibility);
        updates.transformUnitRow(position, sign, inputs[0]);
        factors.solveTransposedSystem(inputs[0], inverseRow);
        int entering = selectEnteringColumn();
        double maxStep = Math.max(0, objectiveLimit - objective) / Math.abs(infeasibility);
        double step =
                entering < 0 ? maxStep : Math.min(maxStep, Math.max(0, reducedCosts[entering] / pivotRow[entering]));
        DenseVectors.addMultiple(duals, inverseRow, step);
        objective += step * Math.abs(infeasibility);
        if (step == maxStep) {
            return false;
        }
        for (int column = 0; column < pivotRow.length; column++) {
            reducedCosts[column] -= step * pivotRow[column];
        }
        double[] column = solveColumn(entering);
        double pivot = column[position];
        updateWeights(position, column, sign);
        double change = infeasibility / pivot;
        DenseVectors.addMultiple(basicValues, column, -change);
        basicValues[position] = change + (directions[entering] < 0 ? upperBounds[entering] : 0);
        costs[entering] -= reducedCosts[entering];
        reducedCosts[entering] = 0;
        directions[entering] = 0;
        reducedCosts[leaving] = -sign * step;
        directions[leaving] = (byte) (upperBounds[leaving] == 0 ? 0 : -sign);
        basis[position] = entering;
        updates.addUpdate(position, column);
        return true;
    }

    private double[] createRowVector() {
        return DenseVectors.createVector(rowCount + 1);
    }

    private int selectLeavingPosition() {
        int best = -1;
        double bestScore = 0;
        for (int position = 0; position < rowCount; position++) {
            double value = basicValues[position];
            double halfRange = upperBounds[basis[position]] / 2;
            double infeasibility = Math.abs(value - halfRange) - halfRange;
            if (infeasibility * Math.abs(infeasibility) > bestScore * weights[position]
                    && infeasibility > PRIMAL_TOLERANCE) {
                best = position;
                bestScore = infeasibility * infeasibility / weights[position];
            }
        }
        return best;
    }

    /** Fills {@link #pivotRow}, and returns the largest pivot among the columns that block the step first, or -1. */
    private int selectEnteringColumn() {
        dotProducts.computeProducts(inverseRow, pivotRow);
        int candidateCount = 0;
        double maxStep = Double.MAX_VALUE;
        for (int column = 0; column < pivotRow.length; column++) {
            int direction = directions[column];
            double rate = pivotRow[column] * direction;
            double slack = Math.abs(reducedCosts[column]);
            if (slack < maxStep * rate && rate > MIN_PIVOT) {
                candidates[candidateCount++] = column;
                maxStep = Math.min(maxStep, (Math.max(0, reducedCosts[column] * direction) + DUAL_TOLERANCE) / rate);
            }
        }
        int best = -1;
        for (int index = 0; index < candidateCount; index++) {
            int column = candidates[index];
            if (reducedCosts[column] / pivotRow[column] <= maxStep
                    && (best < 0 || Math.abs(pivotRow[column]) > Math.abs(pivotRow[best]))) {
                best = column;
            }
        }
        return best;
    }

    private void updateWeights(int position, double[] column, double sign) {
        double weight = dense.computeDotProduct(inverseRow, inverseRow);
        double inversePivot = 1 / column[position];
        for (int other = 0; other < rowCount; other++) {
            double ratio = column[other] * inversePivot;
            double updated = weights[other] + ratio * (ratio * weight - 2 * sign * weightTerms[other]);
            weights[other] = updated > MIN_WEIGHT ? updated : MIN_WEIGHT + ratio * ratio;
        }
        weights[position] = Math.max(MIN_WEIGHT, weight * inversePivot * inversePivot);
    }

    private LuFactorization factorizeBasis(WorkBudget budget) {
        updates.clear();
        LuFactorization factorization = new LuFactorization(program.columns(), basis, budget);
        if (!factorization.isSingular()) {
            return factorization;
        }
        Arrays.setAll(basis, position -> position);
        Arrays.fill(weights, 1);
        return new LuFactorization(program.columns(), basis, budget);
    }

    /** Computes the duals of a basis without updates, moves each other column to the bound that they call for, and solves for the rest. */
    private void computeSolution(WorkBudget budget) {
        for (int position = 0; position < rowCount; position++) {
            inputs[0][position] = costs[basis[position]];
        }
        factors.solveTransposedSystem(inputs[0], duals);
        dotProducts.computeProducts(duals, pivotRow);
        for (int column = 0; column < directions.length; column++) {
            reducedCosts[column] = costs[column] - pivotRow[column];
            double threshold = (directions[column] < 0 ? 10 : -10) * DUAL_TOLERANCE;
            directions[column] = (byte) (upperBounds[column] == 0 ? 0 : reducedCosts[column] < threshold ? -1 : 1);
        }
        for (int column : basis) {
            directions[column] = 0;
        }
        System.arraycopy(program.demands(), 0, inputs[0], 0, rowCount);
        objective = dense.computeDotProduct(inputs[0], duals);
        for (int column = 0; column < directions.length; column++) {
            if (directions[column] < 0) {
                program.columns().addMultipleTo(inputs[0], column, -upperBounds[column]);
                objective += reducedCosts[column] * upperBounds[column];
            }
        }
        solveSystems(basicValues);
        budget.charge(factors.getSolveWork() + 4L * program.columns().getEntryCount());
    }

    /** Returns {@code column} in terms of the basis, and solves for {@link #weightTerms} too. */
    private double[] solveColumn(int column) {
        Arrays.fill(inputs[0], 0);
        program.columns().addMultipleTo(inputs[0], column, 1);
        double[] solution = createRowVector();
        solveSystems(solution);
        return solution;
    }

    /** Solves B {@code solution} = the first of {@link #inputs}, and B {@link #weightTerms} = {@link #inverseRow}. */
    private void solveSystems(double[] solution) {
        System.arraycopy(inverseRow, 0, inputs[1], 0, rowCount);
        factors.solveSystems(inputs, new double[][] {solution, weightTerms});
        updates.transformColumns(solution, weightTerms);
    }
}
