package io.roundpack.packing.simplex;

import java.util.Arrays;

/** A growing list of sparse vectors in compressed form. */
public final class SparseVectors {
    /** Vector {@code v} has the entries from {@code starts[v]} to {@code starts[v + 1] - 1}. */
    int[] starts = new int[64];

    int[] indexes = new int[256];
    double[] values = new double[256];
    private int vectorCount;
    private int entryCount;

    /** Appends an entry to the unfinished vector. */
    public void addEntry(int index, double value) {
        if (entryCount == indexes.length) {
            indexes = Arrays.copyOf(indexes, 2 * entryCount);
            values = Arrays.copyOf(values, 2 * entryCount);
        }
        indexes[entryCount] = index;
        values[entryCount++] = value;
    }

    public void finishVector() {
        if (++vectorCount == starts.length) {
            starts = Arrays.copyOf(starts, 2 * vectorCount);
        }
        starts[vectorCount] = entryCount;
    }

    int getEntryCount() {
        return entryCount;
    }

    void addMultipleTo(double[] dense, int vector, double factor) {
        for (int entry = starts[vector], end = starts[vector + 1]; entry < end; entry++) {
            dense[indexes[entry]] += factor * values[entry];
        }
    }
}
