package io.roundpack.packing.node;

import java.util.BitSet;
import java.util.List;

/**
 * Drops the dimensions that another one implies, such as a quiet hour of a time series. Dimension b dominates a if some
 * ratio r has demand[a] ≤ r × demand[b] for every item, and r × capacity[b] ≤ capacity[a] for every host. Any items that fit a
 * host in b then fit it in a. The comparisons are exact.
 */
public final class DimensionSelector {
    /** Fewer dimensions are distinct resources, among which the test would find nothing. */
    public static final int MIN_DIMENSION_COUNT = 21;

    private DimensionSelector() {}

    /**
     * Returns ascending dimensions such that items fit a host in them if and only if they fit it in all.
     *
     * @param capacities not empty
     */
    public static int[] selectDimensions(List<long[]> demands, List<long[]> capacities) {
        int dimensionCount = capacities.get(0).length;
        BitSet selected = new BitSet();
        selected.set(0, dimensionCount);
        for (int dimension = dimensionCount - 1; dimensionCount >= MIN_DIMENSION_COUNT && dimension >= 0; dimension--) {
            int candidate = dimension;
            if (selected.stream()
                    .anyMatch(other -> other != candidate && isDominated(candidate, other, demands, capacities))) {
                selected.clear(dimension);
            }
        }
        return selected.stream().toArray();
    }

    private static boolean isDominated(int dimension, int other, List<long[]> demands, List<long[]> capacities) {
        // The first host's ratio rejects nearly every pair after a few items.
        long[] lowest = capacities.get(0);
        if (lowest[other] == 0 || !isWithinRatio(dimension, other, demands, lowest)) {
            return false;
        }
        for (long[] host : capacities) {
            if (exceedsRatio(dimension, other, lowest, host)) {
                lowest = host;
            }
        }
        return isWithinRatio(dimension, other, demands, lowest);
    }

    private static boolean isWithinRatio(int dimension, int other, List<long[]> demands, long[] limit) {
        for (long[] item : demands) {
            if (exceedsRatio(dimension, other, item, limit)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether first[dimension] × second[other] > second[dimension] × first[other], in 128 bits. */
    private static boolean exceedsRatio(int dimension, int other, long[] first, long[] second) {
        long highDifference =
                Math.multiplyHigh(first[dimension], second[other]) - Math.multiplyHigh(second[dimension], first[other]);
        return highDifference == 0
                ? Long.compareUnsigned(first[dimension] * second[other], second[dimension] * first[other]) > 0
                : highDifference > 0;
    }
}
