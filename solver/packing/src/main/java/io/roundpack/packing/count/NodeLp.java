package io.roundpack.packing.count;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The bounds of one node of a count tree, and its LP relaxation under the dual simplex method. A variable is a column, or
 * the complement of a row's index for that row's activity. All variables are boxed, so any basis can be made dual
 * feasible. The bounds are exact; everything in floating point only proposes.
 */
final class NodeLp {
    private static final double PRIMAL_TOLERANCE = 1e-7;
    private static final int INITIAL_ROW_CAPACITY = 16;
    private static final double COMPACTION_SHARE = 0.3;

    enum Status {
        OPTIMAL,
        /** The objective has fallen to the cutoff. */
        CUT_OFF,
        /** {@link #duals} holds a ray until {@link #resetBasis}. */
        INFEASIBLE,
        ITERATION_LIMIT
    }

    private final CountModel model;
    private final RatioTest ratioTest;
    ColumnSet columns;
    final int[] lowerBounds;
    final int[] upperBounds;

    /** The value of each nonbasic column; 0 for a basic one. */
    final int[] nonbasicValues;

    /** 1 if a nonbasic column can rise, -1 if it can fall, and 0 if it is basic or fixed. */
    final double[] directions;

    final double[] reducedCosts;

    int rowCount;
    int[] rowIds = new int[INITIAL_ROW_CAPACITY];
    Row[] rows = new Row[INITIAL_ROW_CAPACITY];
    long[] rowLowerBounds = new long[INITIAL_ROW_CAPACITY];
    long[] rowUpperBounds = new long[INITIAL_ROW_CAPACITY];

    /** 1 if a row is nonbasic at its lower bound, -1 if at its upper bound, and 0 if it is basic. */
    int[] rowSides = new int[INITIAL_ROW_CAPACITY];

    double[] duals = new double[INITIAL_ROW_CAPACITY];
    int[] basis = new int[INITIAL_ROW_CAPACITY];
    double[] basicValues = new double[INITIAL_ROW_CAPACITY];

    /** For each row, the activity of the nonbasic columns minus that of the row's variable if it is nonbasic. */
    private double[] nonbasicSums = new double[INITIAL_ROW_CAPACITY];

    private double[][] inverse = new double[INITIAL_ROW_CAPACITY][INITIAL_ROW_CAPACITY];
    private double[] enteringColumn = new double[INITIAL_ROW_CAPACITY];

    /** The objective of the current dual solution, which never rises during a solve. */
    double objective;

    private int priceVersion = -1;

    /** Creates the LP of the root. */
    NodeLp(CountModel model, ColumnSet allColumns, RatioTest ratioTest) {
        this.model = model;
        this.ratioTest = ratioTest;
        columns = allColumns;
        lowerBounds = new int[model.size()];
        upperBounds = model.knapsack.copyLimits.clone();
        nonbasicValues = new int[model.size()];
        directions = new double[model.size()];
        reducedCosts = new double[model.size()];
        Arrays.fill(directions, 1);
        for (int dimension = 0; dimension < model.dimensionCount; dimension++) {
            addRow(dimension, 0, model.knapsack.capacities[dimension]);
        }
    }

    void copyFrom(NodeLp source) {
        columns = source.columns;
        int columnCount = columns.size();
        System.arraycopy(source.lowerBounds, 0, lowerBounds, 0, columnCount);
        System.arraycopy(source.upperBounds, 0, upperBounds, 0, columnCount);
        System.arraycopy(source.nonbasicValues, 0, nonbasicValues, 0, columnCount);
        System.arraycopy(source.directions, 0, directions, 0, columnCount);
        System.arraycopy(source.reducedCosts, 0, reducedCosts, 0, columnCount);
        rowCount = source.rowCount;
        ensureRowCapacity(rowCount);
        System.arraycopy(source.rowIds, 0, rowIds, 0, rowCount);
        System.arraycopy(source.rows, 0, rows, 0, rowCount);
        System.arraycopy(source.rowLowerBounds, 0, rowLowerBounds, 0, rowCount);
        System.arraycopy(source.rowUpperBounds, 0, rowUpperBounds, 0, rowCount);
        System.arraycopy(source.rowSides, 0, rowSides, 0, rowCount);
        System.arraycopy(source.duals, 0, duals, 0, rowCount);
        System.arraycopy(source.basis, 0, basis, 0, rowCount);
        System.arraycopy(source.basicValues, 0, basicValues, 0, rowCount);
        System.arraycopy(source.nonbasicSums, 0, nonbasicSums, 0, rowCount);
        for (int index = 0; index < rowCount; index++) {
            System.arraycopy(source.inverse[index], 0, inverse[index], 0, rowCount);
        }
        objective = source.objective;
        priceVersion = source.priceVersion;
        ratioTest.work += 150 + columnCount / 2 + 10L * rowCount;
    }

    private void ensureRowCapacity(int count) {
        if (count <= rows.length) {
            return;
        }
        int capacity = 2 * count;
        rowIds = Arrays.copyOf(rowIds, capacity);
        rows = Arrays.copyOf(rows, capacity);
        rowLowerBounds = Arrays.copyOf(rowLowerBounds, capacity);
        rowUpperBounds = Arrays.copyOf(rowUpperBounds, capacity);
        rowSides = Arrays.copyOf(rowSides, capacity);
        duals = Arrays.copyOf(duals, capacity);
        basis = Arrays.copyOf(basis, capacity);
        basicValues = Arrays.copyOf(basicValues, capacity);
        nonbasicSums = Arrays.copyOf(nonbasicSums, capacity);
        enteringColumn = new double[capacity];
        double[][] previous = inverse;
        inverse = new double[capacity][];
        Arrays.setAll(
                inverse,
                index -> index < previous.length ? Arrays.copyOf(previous[index], capacity) : new double[capacity]);
    }

    /**
     * Intersects the bounds of a row with [{@code lowerBound}, {@code upperBound}], and returns whether a value is left.
     * {@link Long#MAX_VALUE} stands for no upper bound.
     */
    boolean restrictRow(int rowId, long lowerBound, long upperBound) {
        int row = findRow(rowId);
        if (row == rowCount) {
            addRow(rowId, lowerBound, upperBound);
            return true;
        }
        double previousValue = getRowValue(row);
        rowLowerBounds[row] = Math.max(rowLowerBounds[row], lowerBound);
        rowUpperBounds[row] = Math.min(rowUpperBounds[row], upperBound);
        double change = getRowValue(row) - previousValue;
        nonbasicSums[row] -= change;
        objective += duals[row] * change;
        return rowLowerBounds[row] <= rowUpperBounds[row];
    }

    /** Returns the index of the row {@code rowId}, or {@link #rowCount} if the node does not bound it. */
    int findRow(int rowId) {
        int row = 0;
        while (row < rowCount && rowIds[row] != rowId) {
            row++;
        }
        return row;
    }

    int countGroupRows() {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            count += rowIds[row] >= model.toGroupRowId(0) ? 1 : 0;
        }
        return count;
    }

    private void addRow(int rowId, long lowerBound, long upperBound) {
        ensureRowCapacity(rowCount + 1);
        int added = rowCount++;
        Row row = columns.getRow(rowId);
        rowIds[added] = rowId;
        rows[added] = row;
        rowLowerBounds[added] = lowerBound;
        rowUpperBounds[added] = upperBound;
        rowSides[added] = 0;
        duals[added] = 0;
        basis[added] = ~added;
        double sum = 0;
        for (int column = row.start; column < row.end; column++) {
            if (nonbasicValues[column] != 0) {
                sum += nonbasicValues[column] * row.getCoefficient(column);
            }
        }
        nonbasicSums[added] = sum;
        Arrays.fill(inverse[added], 0, added, 0);
        for (int index = 0; index < added; index++) {
            inverse[index][added] = 0;
            double coefficient = basis[index] < 0 ? 0 : row.getCoefficient(basis[index]);
            if (coefficient != 0) {
                addMultiple(inverse[added], inverse[index], coefficient, added);
            }
        }
        inverse[added][added] = -1;
        ratioTest.work += 150 + (row.end - row.start) / 2 + 10L * rowCount;
    }

    /** Intersects the bounds of a column with [{@code lowerBound}, {@code upperBound}], which must overlap them. */
    void restrictColumn(int column, int lowerBound, int upperBound) {
        lowerBounds[column] = Math.max(lowerBounds[column], lowerBound);
        upperBounds[column] = Math.min(upperBounds[column], upperBound);
        if (directions[column] != 0) {
            moveColumn(column, directions[column] < 0);
        }
    }

    /** Fixes each column with a positive weight in the row {@code rowId} at 0, and returns false if one is forced. */
    boolean excludeRow(int rowId) {
        Row row = columns.getRow(rowId);
        for (int column = row.start; column < row.end; column++) {
            if (row.getWeight(column) > 0) {
                if (lowerBounds[column] > 0) {
                    return false;
                }
                restrictColumn(column, 0, 0);
            }
        }
        ratioTest.work += 3L * (row.end - row.start);
        return findRow(rowId) == rowCount || restrictRow(rowId, 0, 0);
    }

    /** Returns the columns with a positive lower bound. */
    int[] listForcedColumns() {
        IntStream.Builder forced = IntStream.builder();
        for (int column = 0; column < columns.size(); column++) {
            if (lowerBounds[column] > 0) {
                forced.add(column);
            }
        }
        return forced.build().toArray();
    }

    /** Makes a column nonbasic at one of its bounds. */
    private void moveColumn(int column, boolean isAtUpperBound) {
        setNonbasicValue(column, isAtUpperBound ? upperBounds[column] : lowerBounds[column]);
        double direction = isAtUpperBound ? -1 : 1;
        directions[column] = lowerBounds[column] == upperBounds[column] ? 0 : direction;
    }

    private void setNonbasicValue(int column, int value) {
        int change = value - nonbasicValues[column];
        if (change != 0) {
            nonbasicValues[column] = value;
            objective += reducedCosts[column] * change;
            for (int row = 0; row < rowCount; row++) {
                nonbasicSums[row] += change * rows[row].getCoefficient(column);
            }
            ratioTest.work += 3L * rowCount;
        }
    }

    private void setRowSide(int row, int side) {
        double previousValue = getRowValue(row);
        rowSides[row] = side;
        double change = getRowValue(row) - previousValue;
        nonbasicSums[row] -= change;
        objective += duals[row] * change;
    }

    /** Returns the value of a nonbasic row's variable, or 0 for a basic one. */
    private double getRowValue(int row) {
        if (rowSides[row] == 0) {
            return 0;
        }
        return rows[row].scale * (double) (rowSides[row] > 0 ? rowLowerBounds[row] : rowUpperBounds[row]);
    }

    /** Returns the live row of the basis inverse that belongs to the basic variable at {@code index}. */
    double[] getInverseRow(int index) {
        return inverse[index];
    }

    /** Returns the distance between the bounds of {@code variable}. */
    double getRange(int variable) {
        return variable >= 0
                ? upperBounds[variable] - lowerBounds[variable]
                : rows[~variable].scale * (double) (rowUpperBounds[~variable] - rowLowerBounds[~variable]);
    }

    /** Compacts the columns if enough of them have an upper bound of 0. */
    void dropExcludedColumns() {
        int excludedCount = 0;
        for (int column = 0; column < columns.size(); column++) {
            // The sign bit, which needs no branch.
            excludedCount += (upperBounds[column] - 1) >>> 31;
        }
        ratioTest.work += columns.size() / 4;
        if (excludedCount > 8 + COMPACTION_SHARE * columns.size()) {
            compactColumns();
        }
    }

    /** Drops the nonbasic columns at 0 but the best one in each of {@code blockCount} ranges. The LP then bounds nothing. */
    void reduceToCore(int blockCount) {
        int blockSize = (columns.size() + blockCount - 1) / blockCount;
        for (int start = 0; start < columns.size(); start += blockSize) {
            int best = -1;
            int bestUpperBound = 0;
            for (int column = start; column < Math.min(columns.size(), start + blockSize); column++) {
                if (directions[column] > 0 && nonbasicValues[column] == 0) {
                    if (best < 0 || reducedCosts[column] > reducedCosts[best]) {
                        best = column;
                        bestUpperBound = upperBounds[column];
                    }
                    upperBounds[column] = 0;
                }
            }
            if (best >= 0) {
                upperBounds[best] = bestUpperBound;
            }
        }
        ratioTest.work += 2L * columns.size();
        compactColumns();
    }

    /** Drops the nonbasic columns whose upper bound is 0. */
    void compactColumns() {
        for (int index = 0; index < rowCount; index++) {
            if (basis[index] >= 0) {
                // The marker survives the move, and names the column's index in the basis.
                nonbasicValues[basis[index]] = ~index;
            }
        }
        int[] positions = new int[columns.size()];
        int count = 0;
        for (int column = 0; column < positions.length; column++) {
            int value = nonbasicValues[column];
            if (upperBounds[column] > 0 || value < 0) {
                if (value < 0) {
                    basis[~value] = count;
                }
                positions[count] = columns.positions[column];
                lowerBounds[count] = lowerBounds[column];
                upperBounds[count] = upperBounds[column];
                nonbasicValues[count] = Math.max(0, value);
                directions[count] = directions[column];
                reducedCosts[count++] = reducedCosts[column];
            }
        }
        columns = new ColumnSet(model, Arrays.copyOf(positions, count));
        for (int row = 0; row < rowCount; row++) {
            rows[row] = columns.getRow(rowIds[row]);
        }
        ratioTest.work += 5L * positions.length + 3L * model.dimensionCount * count + 120L * rowCount;
    }

    /** Returns to the basis of the rows' own variables, which removes all rounding errors. */
    void resetBasis() {
        for (int row = 0; row < rowCount; row++) {
            if (basis[row] >= 0) {
                moveColumn(basis[row], false);
            }
            basis[row] = ~row;
            setRowSide(row, 0);
            Arrays.fill(inverse[row], 0);
            inverse[row][row] = -1;
        }
        priceVersion = -1;
    }

    /** Makes the basis dual feasible again if the model's prices have changed. */
    void updatePrices() {
        if (priceVersion == model.priceVersion) {
            return;
        }
        priceVersion = model.priceVersion;
        Arrays.fill(duals, 0);
        for (int index = 0; index < rowCount; index++) {
            if (basis[index] >= 0) {
                addMultiple(duals, inverse[index], model.getCost(columns.positions[basis[index]]), rowCount);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if (rowSides[row] == 0) {
                duals[row] = 0;
            } else if (duals[row] > 0 && rowUpperBounds[row] == Long.MAX_VALUE) {
                rowUpperBounds[row] = computeMaxActivity(row);
            }
        }
        ratioTest.work += ratioTest.rowSum.combineRows(this, duals, -1, reducedCosts);
        for (int column = 0; column < columns.size(); column++) {
            reducedCosts[column] += model.getCost(columns.positions[column]);
        }
        for (int row = 0; row < rowCount; row++) {
            if (rowSides[row] != 0) {
                setRowSide(row, duals[row] > 0 ? -1 : 1);
            }
        }
        double sum = 0;
        for (int column = 0; column < columns.size(); column++) {
            if (directions[column] * reducedCosts[column] > 0) {
                moveColumn(column, reducedCosts[column] > 0);
            }
            sum += reducedCosts[column] * nonbasicValues[column];
        }
        for (int row = 0; row < rowCount; row++) {
            sum += duals[row] * getRowValue(row);
        }
        objective = sum;
        ratioTest.work += 5L * columns.size() + (long) rowCount * rowCount;
    }

    /** Returns an upper bound of a row that the bounds of the columns imply. */
    private long computeMaxActivity(int row) {
        long activity = 0;
        for (int column = rows[row].start; column < rows[row].end; column++) {
            activity += (long) rows[row].getWeight(column) * upperBounds[column];
        }
        return Math.max(activity, rowLowerBounds[row]);
    }

    Status solve(double cutoff, int maxIterationCount) {
        updatePrices();
        for (int iteration = 0; objective > cutoff; iteration++) {
            int leavingIndex = -1;
            double violation = 0;
            double bestScore = 0;
            for (int index = 0; index < rowCount; index++) {
                basicValues[index] = -computeDotProduct(inverse[index], nonbasicSums);
                double excess = computeViolation(basis[index], basicValues[index]);
                if (Math.abs(excess) > PRIMAL_TOLERANCE) {
                    double score = excess * excess / computeDotProduct(inverse[index], inverse[index]);
                    if (score > bestScore) {
                        bestScore = score;
                        leavingIndex = index;
                        violation = excess;
                    }
                }
            }
            ratioTest.work += rowCount * (12L + rowCount);
            if (leavingIndex < 0) {
                return Status.OPTIMAL;
            }
            if (iteration == maxIterationCount) {
                return Status.ITERATION_LIMIT;
            }
            if (!runIteration(leavingIndex, violation)) {
                return Status.INFEASIBLE;
            }
        }
        return Status.CUT_OFF;
    }

    /** Returns how far {@code value} is above the upper bound of {@code variable}, or, negated, below its lower bound. */
    private double computeViolation(int variable, double value) {
        double lowerBound =
                variable >= 0 ? lowerBounds[variable] : rows[~variable].scale * (double) rowLowerBounds[~variable];
        double upperBound =
                variable >= 0 ? upperBounds[variable] : rows[~variable].scale * (double) rowUpperBounds[~variable];
        if (value > upperBound) {
            return value - upperBound;
        }
        return value < lowerBound ? value - lowerBound : 0;
    }

    /** Moves the basic variable at {@code leavingIndex} to the bound that it violates. Returns false if nothing can. */
    private boolean runIteration(int leavingIndex, double violation) {
        double sign = Math.signum(violation);
        double[] pivotRow = getInverseRow(leavingIndex);
        if (!ratioTest.selectEntering(this, pivotRow, violation)) {
            for (int row = 0; row < rowCount; row++) {
                duals[row] = -sign * pivotRow[row];
            }
            return false;
        }
        double step = sign * ratioTest.step;
        objective -= step * violation;
        addMultiple(reducedCosts, ratioTest.coefficients, ratioTest.step, columns.size());
        addMultiple(duals, pivotRow, -step, rowCount);
        for (int flip = 0; flip < ratioTest.flipCount; flip++) {
            int variable = ratioTest.getFlipped(flip);
            if (variable >= 0) {
                moveColumn(variable, directions[variable] > 0);
            } else {
                setRowSide(~variable, -rowSides[~variable]);
            }
        }
        double dualObjective = objective;
        exchangeVariables(leavingIndex, ratioTest.entering, sign > 0);
        objective = dualObjective;
        return true;
    }

    private void exchangeVariables(int leavingIndex, int entering, boolean leavesAtUpperBound) {
        int leaving = basis[leavingIndex];
        if (leaving >= 0) {
            moveColumn(leaving, leavesAtUpperBound);
        } else {
            setRowSide(~leaving, leavesAtUpperBound ? -1 : 1);
        }
        if (entering >= 0) {
            setNonbasicValue(entering, 0);
            directions[entering] = 0;
            reducedCosts[entering] = 0;
        } else {
            setRowSide(~entering, 0);
            duals[~entering] = 0;
        }
        basis[leavingIndex] = entering;
        Arrays.fill(enteringColumn, 0, rowCount, 0);
        for (int row = 0; row < rowCount; row++) {
            double unit = row == ~entering ? -1 : 0;
            double coefficient = entering >= 0 ? rows[row].getCoefficient(entering) : unit;
            for (int index = 0; coefficient != 0 && index < rowCount; index++) {
                enteringColumn[index] += coefficient * inverse[index][row];
            }
        }
        double[] pivotRow = inverse[leavingIndex];
        double pivotScale = 1 / enteringColumn[leavingIndex];
        for (int row = 0; row < rowCount; row++) {
            pivotRow[row] *= pivotScale;
        }
        for (int index = 0; index < rowCount; index++) {
            if (index != leavingIndex && Math.abs(enteringColumn[index]) > 1e-14) {
                addMultiple(inverse[index], pivotRow, -enteringColumn[index], rowCount);
            }
        }
        ratioTest.work += columns.size() / 5 + rowCount * (20L + rowCount / 2);
    }

    private double computeDotProduct(double[] first, double[] second) {
        double sum = 0;
        for (int index = 0; index < rowCount; index++) {
            sum += first[index] * second[index];
        }
        return sum;
    }

    private static void addMultiple(double[] target, double[] source, double factor, int length) {
        for (int index = 0; index < length; index++) {
            target[index] += factor * source[index];
        }
    }
}
