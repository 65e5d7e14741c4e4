package io.roundpack.packing.simplex;

import java.util.Arrays;

/**
 * The product-form updates of a basis since its factorization. Update i adds {@code x[position i] / pivot i} times its
 * vector to a column x. Those factors depend only on the vectors' entries at the updated positions, so a small triangular
 * system gives all of them before any long vector is read.
 */
final class BasisUpdates {
    private static final int MAX_COUNT = 100;

    private final int[] positions;
    private final double[] inversePivots;
    private final double[][] vectors;
    /** For each update, the entries of the earlier vectors at its position. */
    private final double[][] crossEntries;

    private final double[] firstFactors = DenseVectors.createVector(MAX_COUNT);
    private final double[] secondFactors = DenseVectors.createVector(MAX_COUNT);
    private int count;

    BasisUpdates() {
        positions = new int[MAX_COUNT];
        inversePivots = new double[MAX_COUNT];
        vectors = new double[MAX_COUNT][];
        crossEntries = new double[MAX_COUNT][];
    }

    BasisUpdates(BasisUpdates source) {
        positions = source.positions.clone();
        inversePivots = source.inversePivots.clone();
        vectors = source.vectors.clone();
        crossEntries = source.crossEntries.clone();
        count = source.count;
    }

    int size() {
        return count;
    }

    boolean isFull() {
        return count == MAX_COUNT;
    }

    void clear() {
        count = 0;
    }

    /** Replaces the column at {@code position} with {@code column}, in terms of the present basis. Takes ownership of it. */
    void addUpdate(int position, double[] column) {
        positions[count] = position;
        // The vector is the negated column with 1 added at the position, and the sign goes into the factor.
        inversePivots[count] = -1 / column[position];
        column[position] -= 1;
        crossEntries[count] = readEntries(position);
        vectors[count++] = column;
    }

    /** Turns two solutions for the factorized basis into those for the present one. */
    void transformColumns(double[] first, double[] second) {
        for (int update = 0; update < count; update++) {
            double firstValue = first[positions[update]];
            double secondValue = second[positions[update]];
            double[] entries = crossEntries[update];
            for (int earlier = 0; earlier < update; earlier++) {
                firstValue += firstFactors[earlier] * entries[earlier];
                secondValue += secondFactors[earlier] * entries[earlier];
            }
            firstFactors[update] = firstValue * inversePivots[update];
            secondFactors[update] = secondValue * inversePivots[update];
        }
        DenseVectors.addCombinations(vectors, count, firstFactors, first, secondFactors, second);
    }

    /** Sets {@code row} so that the factorized basis solves it as the present one solves {@code sign} at {@code position}. */
    void transformUnitRow(int position, double sign, double[] row) {
        Arrays.fill(row, 0);
        row[position] = sign;
        double[] products = readEntries(position);
        for (int update = count - 1; update >= 0; update--) {
            double change = products[update] * inversePivots[update];
            row[positions[update]] += sign * change;
            DenseVectors.addMultiple(products, crossEntries[update], change);
        }
    }

    private double[] readEntries(int position) {
        double[] entries = DenseVectors.createVector(count);
        for (int update = 0; update < count; update++) {
            entries[update] = vectors[update][position];
        }
        return entries;
    }
}
