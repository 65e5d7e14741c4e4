package io.roundpack.packing.simplex;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The LU factors of a basis. Markowitz elimination runs while pivots are cheap, and the rest is factorized as a dense
 * kernel. Not thread-safe.
 */
final class LuFactorization {
    /** A sparse update costs this many dense ones, counting the solves that follow. */
    private static final int SPARSE_COST_FACTOR = 150;

    private static final double MIN_PIVOT = 1e-9;

    private final SparseVectors lower = new SparseVectors();
    private final SparseVectors upper = new SparseVectors();
    private final int[] pivotRows;
    private final int[] pivotColumns;
    private final double[] inversePivots;
    private final int sparseCount;

    private final int[] kernelRows;
    private final int[] kernelColumns;
    /** Row i holds the entries of L left of the diagonal. */
    private final double[][] kernelLower;
    /** Row i holds the entries of U right of the diagonal, and zeros elsewhere. */
    private final double[][] kernelUpper;

    private final double[] kernelValues;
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
        kernelRows = IntStream.range(0, size).filter(matrix::hasRow).toArray();
        kernelColumns = IntStream.range(0, size).filter(matrix::hasColumn).toArray();
        int[] indexByColumn = new int[size];
        for (int index = 0; index < kernelColumns.length; index++) {
            indexByColumn[kernelColumns[index]] = index;
        }
        kernelValues = DenseVectors.createVector(kernelRows.length);
        kernelLower = new double[kernelRows.length][];
        kernelUpper = new double[kernelRows.length][kernelValues.length];
        for (int index = 0; index < kernelRows.length; index++) {
            matrix.copyRow(kernelRows[index], indexByColumn, kernelUpper[index]);
        }
        factorizeKernel();
        long kernelSize = kernelRows.length;
        budget.charge(matrix.work + 400L * size + kernelSize * kernelSize * (kernelSize + 150) / 16);
    }

    /** Returns whether the basis is numerically singular, so that no system may be solved. */
    boolean isSingular() {
        return isSingular;
    }

    /** Returns the work units of one solve. */
    long getSolveWork() {
        return 7L * pivotRows.length
                + lower.getEntryCount()
                + upper.getEntryCount()
                + (long) kernelRows.length * kernelRows.length / 5;
    }

    /** Solves B x = {@code rowValues}, which it overwrites. {@code solution} is indexed by basis position. */
    void solveSystem(double[] rowValues, double[] solution) {
        for (int pivot = 0; pivot < sparseCount; pivot++) {
            double value = rowValues[pivotRows[pivot]];
            if (value != 0) {
                lower.addMultipleTo(rowValues, pivot, -value);
            }
        }
        for (int index = 0; index < kernelRows.length; index++) {
            kernelValues[index] =
                    rowValues[kernelRows[index]] - dense.computeDotProduct(kernelLower[index], kernelValues, 0);
        }
        for (int index = kernelRows.length - 1; index >= 0; index--) {
            kernelValues[index] =
                    (kernelValues[index] - dense.computeDotProduct(kernelUpper[index], kernelValues, index))
                            * inversePivots[sparseCount + index];
            solution[kernelColumns[index]] = kernelValues[index];
        }
        for (int pivot = sparseCount - 1; pivot >= 0; pivot--) {
            solution[pivotColumns[pivot]] =
                    (rowValues[pivotRows[pivot]] - upper.computeDotProduct(pivot, solution)) * inversePivots[pivot];
        }
    }

    /** Solves y B = {@code positionValues}, which it overwrites. {@code solution} is indexed by row. */
    void solveTransposedSystem(double[] positionValues, double[] solution) {
        for (int pivot = 0; pivot < sparseCount; pivot++) {
            double value = positionValues[pivotColumns[pivot]] * inversePivots[pivot];
            solution[pivotRows[pivot]] = value;
            if (value != 0) {
                upper.addMultipleTo(positionValues, pivot, -value);
            }
        }
        for (int index = 0; index < kernelRows.length; index++) {
            kernelValues[index] = positionValues[kernelColumns[index]];
        }
        for (int index = 0; index < kernelRows.length; index++) {
            kernelValues[index] *= inversePivots[sparseCount + index];
            DenseVectors.addMultiple(kernelValues, kernelUpper[index], -kernelValues[index], index);
        }
        for (int index = kernelRows.length - 1; index >= 0; index--) {
            solution[kernelRows[index]] = kernelValues[index];
            DenseVectors.addMultiple(kernelValues, kernelLower[index], -kernelValues[index], 0);
        }
        for (int pivot = sparseCount - 1; pivot >= 0; pivot--) {
            solution[pivotRows[pivot]] -= lower.computeDotProduct(pivot, solution);
        }
    }

    /** Eliminates row by row, each pivoting on its largest entry, so that the row under work stays in the cache. */
    private void factorizeKernel() {
        for (int index = 0; index < kernelRows.length && !isSingular; index++) {
            double[] row = kernelUpper[index];
            kernelLower[index] = DenseVectors.createVector(index);
            for (int earlier = 0; earlier < index; earlier++) {
                double multiplier = row[earlier] * inversePivots[sparseCount + earlier];
                if (multiplier != 0) {
                    kernelLower[index][earlier] = multiplier;
                    DenseVectors.addMultiple(row, kernelUpper[earlier], -multiplier, earlier);
                }
            }
            int best = index;
            for (int column = index; column < kernelRows.length; column++) {
                best = Math.abs(row[column]) > Math.abs(row[best]) ? column : best;
            }
            swapKernelColumns(index, best);
            isSingular = !(Math.abs(row[index]) >= MIN_PIVOT);
            inversePivots[sparseCount + index] = 1 / row[index];
            Arrays.fill(row, 0, index + 1, 0);
        }
    }

    private void swapKernelColumns(int first, int second) {
        int column = kernelColumns[first];
        kernelColumns[first] = kernelColumns[second];
        kernelColumns[second] = column;
        for (double[] row : kernelUpper) {
            double value = row[first];
            row[first] = row[second];
            row[second] = value;
        }
    }
}
