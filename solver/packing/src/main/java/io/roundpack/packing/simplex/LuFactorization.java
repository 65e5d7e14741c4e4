package io.roundpack.packing.simplex;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The LU factors of a basis. Markowitz elimination runs while pivots are cheap, and the rest is a dense kernel.
 * That is inverted, because a product with the inverse has none of the dependencies of a substitution. Not thread-safe.
 */
final class LuFactorization {
    /** A sparse update costs this many dense ones, counting the solves that follow. */
    private static final int SPARSE_COST_FACTOR = 150;

    private static final double MIN_PIVOT = 1e-9;

    private final SparseSteps lower = new SparseSteps();
    private final SparseSteps upper = new SparseSteps();
    private final int[] pivotRows;
    private final int[] pivotColumns;
    private final double[] inversePivots;
    private final int sparseCount;

    private final int[] kernelRows;
    private final int[] kernelColumns;
    /** For each kernel row, the solution for its unit vector. */
    private final double[][] kernelInverse;

    private final double[][] kernelInputs;
    private final double[][] kernelOutputs;
    private final DenseVectors dense = new DenseVectors();
    private boolean isSingular;

    LuFactorization(SparseVectors columns, int[] basis, WorkBudget budget) {
        int size = basis.length;
        pivotRows = new int[size];
        pivotColumns = new int[size];
        inversePivots = new double[size];
        ActiveSubmatrix matrix = new ActiveSubmatrix(columns, basis);
        int count = 0;
        for (; count < size; count++) {
            ActiveSubmatrix.Pivot pivot =
                    matrix.selectPivot((long) (size - count) * (size - count) / SPARSE_COST_FACTOR);
            if (pivot.row() < 0) {
                break;
            }
            pivotRows[count] = pivot.row();
            pivotColumns[count] = pivot.column();
            inversePivots[count] = 1 / pivot.value();
            matrix.eliminatePivot(pivot, lower, upper);
        }
        sparseCount = count;
        upper.reverseOrder();
        kernelRows = IntStream.range(0, size).filter(matrix::hasRow).toArray();
        kernelColumns = IntStream.range(0, size).filter(matrix::hasColumn).toArray();
        int[] indexByColumn = new int[size];
        for (int index = 0; index < kernelColumns.length; index++) {
            indexByColumn[kernelColumns[index]] = index;
        }
        int vectorLength = DenseVectors.createVector(kernelRows.length).length;
        kernelInputs = new double[2][vectorLength];
        kernelOutputs = new double[2][vectorLength];
        kernelInverse = new double[kernelRows.length][vectorLength];
        for (int index = 0; index < kernelRows.length; index++) {
            matrix.copyRow(kernelRows[index], indexByColumn, kernelInverse, index);
        }
        long eliminationCount = invertKernel();
        budget.charge(
                matrix.work + 150L * size + (eliminationCount + 10L * kernelRows.length) * (40 + vectorLength) / 12);
    }

    /** Returns whether the basis is numerically singular, so that no system may be solved. */
    boolean isSingular() {
        return isSingular;
    }

    /** Returns the work units of a pair of solves and a transposed one. */
    long getSolveWork() {
        return 8L * pivotRows.length
                + 3L * (lower.size() + upper.size())
                + (long) kernelRows.length * kernelRows.length / 5;
    }

    /** Solves B x = b for each of two {@code rowValues}, which it overwrites. Solutions are indexed by basis position. */
    void solveSystems(double[][] rowValues, double[][] solutions) {
        lower.applySteps(rowValues[0], rowValues[1]);
        for (int side = 0; side < 2; side++) {
            for (int index = 0; index < kernelRows.length; index++) {
                kernelInputs[side][index] = rowValues[side][kernelRows[index]];
            }
            Arrays.fill(kernelOutputs[side], 0);
        }
        DenseVectors.addCombinations(
                kernelInverse, kernelRows.length, kernelInputs[0], kernelOutputs[0], kernelInputs[1], kernelOutputs[1]);
        for (int side = 0; side < 2; side++) {
            double[] values = rowValues[side];
            double[] solution = solutions[side];
            for (int index = 0; index < kernelRows.length; index++) {
                solution[kernelColumns[index]] = kernelOutputs[side][index];
            }
            for (int pivot = 0; pivot < sparseCount; pivot++) {
                solution[pivotColumns[pivot]] = values[pivotRows[pivot]] * inversePivots[pivot];
            }
        }
        upper.applySteps(solutions[0], solutions[1]);
    }

    /** Solves y B = {@code positionValues}, which it overwrites. {@code solution} is indexed by row. */
    void solveTransposedSystem(double[] positionValues, double[] solution) {
        upper.applyTransposedSteps(positionValues);
        for (int pivot = 0; pivot < sparseCount; pivot++) {
            solution[pivotRows[pivot]] = positionValues[pivotColumns[pivot]] * inversePivots[pivot];
        }
        for (int index = 0; index < kernelRows.length; index++) {
            kernelInputs[0][index] = positionValues[kernelColumns[index]];
        }
        for (int index = 0; index < kernelRows.length; index++) {
            solution[kernelRows[index]] = dense.computeDotProduct(kernelInverse[index], kernelInputs[0]);
        }
        lower.applyTransposedSteps(solution);
    }

    /**
     * Inverts the transposed kernel in place by Gauss-Jordan elimination with partial pivoting, and returns the number of
     * row operations. Exchanging two of its rows renames two kernel columns.
     */
    private long invertKernel() {
        long eliminationCount = 0;
        for (int index = 0; index < kernelRows.length && !isSingular; index++) {
            int best = index;
            for (int other = index + 1; other < kernelRows.length; other++) {
                best = Math.abs(kernelInverse[other][index]) > Math.abs(kernelInverse[best][index]) ? other : best;
            }
            double[] pivotRow = kernelInverse[best];
            kernelInverse[best] = kernelInverse[index];
            kernelInverse[index] = pivotRow;
            int column = kernelColumns[best];
            kernelColumns[best] = kernelColumns[index];
            kernelColumns[index] = column;
            isSingular = !(Math.abs(pivotRow[index]) >= MIN_PIVOT);
            double inversePivot = 1 / pivotRow[index];
            pivotRow[index] = 1;
            for (int entry = 0; entry < pivotRow.length; entry++) {
                pivotRow[entry] *= inversePivot;
            }
            for (double[] row : kernelInverse) {
                double multiplier = row[index];
                if (row != pivotRow && multiplier != 0) {
                    row[index] = 0;
                    DenseVectors.addMultiple(row, pivotRow, -multiplier);
                    eliminationCount++;
                }
            }
        }
        return eliminationCount;
    }
}
