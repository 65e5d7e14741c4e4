package io.roundpack.packing.simplex;

import java.util.Arrays;

/** Multiplies a row vector with the columns of a program. Most columns are at most four ones, which take no loop. */
final class ColumnProducts {
    private static final int WIDTH = 4;

    /** For each column, the rows of some of its ones. The others are the row count, where every vector is 0. */
    private final int[] rows;

    private final SparseSteps otherEntries = new SparseSteps();
    private final int firstColumn;

    /** Skips the columns before the first that is not fixed. */
    ColumnProducts(LinearProgram program) {
        SparseVectors columns = program.columns();
        rows = new int[WIDTH * program.costs().length];
        Arrays.fill(rows, program.demands().length);
        firstColumn = (int) Arrays.stream(program.upperBounds())
                .takeWhile(bound -> bound == 0)
                .count();
        for (int column = firstColumn; column < program.costs().length; column++) {
            for (int entry = columns.starts[column], count = 0; entry < columns.starts[column + 1]; entry++) {
                if (count < WIDTH && columns.values[entry] == 1) {
                    rows[WIDTH * column + count++] = columns.indexes[entry];
                } else {
                    otherEntries.addStep(column, columns.indexes[entry], columns.values[entry]);
                }
            }
        }
    }

    void computeProducts(double[] vector, double[] products) {
        for (int column = firstColumn; column < products.length; column++) {
            int start = WIDTH * column;
            products[column] = (vector[rows[start]] + vector[rows[start + 1]])
                    + (vector[rows[start + 2]] + vector[rows[start + 3]]);
        }
        otherEntries.addProduct(vector, products);
    }
}
