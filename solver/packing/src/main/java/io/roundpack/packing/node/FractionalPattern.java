package io.roundpack.packing.node;

/**
 * A solution of the LP relaxation of a knapsack. It need not be a mix of feasible patterns.
 *
 * @param types distinct
 * @param copyCounts positive, in the order of {@code types}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record FractionalPattern(int[] types, double[] copyCounts) {}
