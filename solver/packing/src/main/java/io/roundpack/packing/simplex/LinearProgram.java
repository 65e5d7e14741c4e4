package io.roundpack.packing.simplex;

/**
 * Minimize costs x subject to columns x = demands and 0 <= x <= upperBounds. Every bound is finite, so every basis is
 * dual feasible. The first columns are the unit vectors of the rows.
 */
@SuppressWarnings("ArrayRecordComponent")
public record LinearProgram(SparseVectors columns, double[] costs, double[] upperBounds, double[] demands) {}
