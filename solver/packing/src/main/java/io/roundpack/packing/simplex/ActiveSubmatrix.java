package io.roundpack.packing.simplex;

import java.util.Arrays;
import java.util.BitSet;

/** The part of a square sparse matrix that Gaussian elimination has not reached yet. */
final class ActiveSubmatrix {
    private static final double MIN_RELATIVE_PIVOT = 0.1;
    private static final double MIN_PIVOT = 1e-7;
    private static final int ELIMINATED = Integer.MAX_VALUE;
    private static final int CANDIDATE_COLUMN_COUNT = 3;
    private static final int LENGTH_CLASS_COUNT = 24;

    record Pivot(int row, int column, double value) {}

    private final int[][] columnsByRow;
    private final double[][] valuesByRow;
    private final int[] rowLengths;
    /** May hold eliminated rows. */
    private final int[][] rowsByColumn;

    private final int[] columnListLengths;
    private final int[] columnLengths;
    /** For each column, 1 + its index in the row that is being updated, or 0. */
    private final int[] entryByColumn;
    /** The columns that are left, by their length; the last set also holds the longer ones. */
    private final BitSet[] columnsByLength = new BitSet[LENGTH_CLASS_COUNT];

    private final BitSet singletonRows = new BitSet();

    long work;

    ActiveSubmatrix(SparseVectors columns, int[] basis) {
        int size = basis.length;
        columnsByRow = new int[size][8];
        valuesByRow = new double[size][8];
        rowsByColumn = new int[size][8];
        rowLengths = new int[size];
        columnListLengths = new int[size];
        columnLengths = new int[size];
        entryByColumn = new int[size];
        for (int column = 0; column < size; column++) {
            for (int entry = columns.starts[basis[column]]; entry < columns.starts[basis[column] + 1]; entry++) {
                addEntry(columns.indexes[entry], column, columns.values[entry]);
            }
        }
        Arrays.setAll(columnsByLength, length -> new BitSet(size));
        for (int index = 0; index < size; index++) {
            getLengthClass(index).set(index);
            singletonRows.set(index, rowLengths[index] == 1);
        }
    }

    /** Returns a stable pivot of low Markowitz cost, or one with row -1 if none costs at most {@code maxCost}. */
    Pivot selectPivot(long maxCost) {
        int singletonRow = singletonRows.nextSetBit(0);
        Pivot best = singletonRow < 0 ? new Pivot(-1, -1, 0) : selectInColumn(columnsByRow[singletonRow][0]);
        long bestCost = best.row() < 0 ? ELIMINATED : computeCost(best);
        int count = 0;
        for (int length = 0; length < LENGTH_CLASS_COUNT && count == 0; length++) {
            BitSet columns = columnsByLength[length];
            for (int column = columns.nextSetBit(0);
                    column >= 0 && count++ < CANDIDATE_COLUMN_COUNT && bestCost > 0;
                    column = columns.nextSetBit(column + 1)) {
                Pivot candidate = selectInColumn(column);
                if (candidate.row() >= 0 && computeCost(candidate) < bestCost) {
                    best = candidate;
                    bestCost = computeCost(candidate);
                }
            }
        }
        return bestCost <= maxCost ? best : new Pivot(-1, -1, 0);
    }

    /** Eliminates the pivot's column. Appends the row operations to {@code lower} and its row, over the pivot, to {@code upper}. */
    void eliminatePivot(Pivot pivot, SparseSteps lower, SparseSteps upper) {
        removeEntry(pivot.row(), pivot.column());
        int[] pivotColumns = columnsByRow[pivot.row()];
        double[] pivotValues = valuesByRow[pivot.row()];
        int pivotLength = rowLengths[pivot.row()];
        rowLengths[pivot.row()] = ELIMINATED;
        singletonRows.clear(pivot.row());
        getLengthClass(pivot.column()).clear(pivot.column());
        columnLengths[pivot.column()] = ELIMINATED;
        for (int entry = 0; entry < pivotLength; entry++) {
            upper.addStep(pivot.column(), pivotColumns[entry], -pivotValues[entry] / pivot.value());
            // Only the columns of the pivot's row change their length.
            getLengthClass(pivotColumns[entry]).clear(pivotColumns[entry]);
            columnLengths[pivotColumns[entry]]--;
        }
        for (int index = 0; index < columnListLengths[pivot.column()]; index++) {
            int row = rowsByColumn[pivot.column()][index];
            if (rowLengths[row] == ELIMINATED) {
                continue;
            }
            double multiplier = removeEntry(row, pivot.column()) / pivot.value();
            if (multiplier == 0) {
                singletonRows.set(row, rowLengths[row] == 1);
                continue;
            }
            lower.addStep(row, pivot.row(), -multiplier);
            int length = pivotLength == 0 ? 0 : rowLengths[row];
            for (int entry = 0; entry < length; entry++) {
                entryByColumn[columnsByRow[row][entry]] = entry + 1;
            }
            for (int entry = 0; entry < pivotLength; entry++) {
                int target = entryByColumn[pivotColumns[entry]] - 1;
                if (target < 0) {
                    addEntry(row, pivotColumns[entry], -multiplier * pivotValues[entry]);
                } else {
                    valuesByRow[row][target] -= multiplier * pivotValues[entry];
                }
            }
            for (int entry = 0; entry < length; entry++) {
                entryByColumn[columnsByRow[row][entry]] = 0;
            }
            singletonRows.set(row, rowLengths[row] == 1);
            work += 40 + 3L * length + 10L * pivotLength;
        }
        for (int entry = 0; entry < pivotLength; entry++) {
            getLengthClass(pivotColumns[entry]).set(pivotColumns[entry]);
        }
    }

    boolean hasRow(int row) {
        return rowLengths[row] != ELIMINATED;
    }

    boolean hasColumn(int column) {
        return columnLengths[column] != ELIMINATED;
    }

    /** Writes each entry of {@code row} to {@code targets[indexByColumn[its column]][targetIndex]}. */
    void copyRow(int row, int[] indexByColumn, double[][] targets, int targetIndex) {
        for (int entry = 0; entry < rowLengths[row]; entry++) {
            targets[indexByColumn[columnsByRow[row][entry]]][targetIndex] = valuesByRow[row][entry];
        }
    }

    private BitSet getLengthClass(int column) {
        return columnsByLength[Math.min(LENGTH_CLASS_COUNT - 1, columnLengths[column])];
    }

    private long computeCost(Pivot pivot) {
        return (rowLengths[pivot.row()] - 1L) * (columnLengths[pivot.column()] - 1);
    }

    private Pivot selectInColumn(int column) {
        double[] values = new double[columnListLengths[column]];
        double minMagnitude = MIN_PIVOT;
        for (int index = 0; index < values.length; index++) {
            int row = rowsByColumn[column][index];
            values[index] = hasRow(row) ? valuesByRow[row][findEntry(row, column)] : 0;
            minMagnitude = Math.max(minMagnitude, MIN_RELATIVE_PIVOT * Math.abs(values[index]));
        }
        Pivot best = new Pivot(-1, -1, 0);
        for (int index = 0; index < values.length; index++) {
            int row = rowsByColumn[column][index];
            if (Math.abs(values[index]) >= minMagnitude
                    && (best.row() < 0 || rowLengths[row] < rowLengths[best.row()])) {
                best = new Pivot(row, column, values[index]);
            }
        }
        work += 20L * values.length;
        return best;
    }

    private int findEntry(int row, int column) {
        int entry = 0;
        while (columnsByRow[row][entry] != column) {
            entry++;
        }
        return entry;
    }

    private double removeEntry(int row, int column) {
        int entry = findEntry(row, column);
        double value = valuesByRow[row][entry];
        int last = --rowLengths[row];
        columnsByRow[row][entry] = columnsByRow[row][last];
        valuesByRow[row][entry] = valuesByRow[row][last];
        return value;
    }

    private void addEntry(int row, int column, double value) {
        int entry = rowLengths[row]++;
        if (entry == columnsByRow[row].length) {
            columnsByRow[row] = Arrays.copyOf(columnsByRow[row], 2 * entry);
            valuesByRow[row] = Arrays.copyOf(valuesByRow[row], 2 * entry);
        }
        columnsByRow[row][entry] = column;
        valuesByRow[row][entry] = value;
        if (columnListLengths[column] == rowsByColumn[column].length) {
            rowsByColumn[column] = Arrays.copyOf(rowsByColumn[column], 2 * columnListLengths[column]);
        }
        rowsByColumn[column][columnListLengths[column]++] = row;
        columnLengths[column]++;
    }
}
