package io.roundpack.migration.columns;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A binary tree of classes of similar items. Similar items replace each other, so a shortage of one is a shortage of its
 * classes, and only a step of all their prices removes it. The children of class c are 2c and 2c + 1. Immutable.
 */
final class ItemClasses {
    static final int ROOT = 1;

    private static final int MIN_LEAF_SIZE = 5;
    /** The variance of a dimension counts with its load to this power, since only the full resources have a price. */
    private static final double LOAD_EXPONENT = 6;

    /** By item, its smallest class. */
    final int[] leaves;
    /** By class, the number of its items. */
    final int[] sizes;

    private final double[] shares;
    /** By dimension. */
    private final double[] weights;

    /** @param shares as in {@link HostModel} */
    ItemClasses(double[] shares, int dimensionCount) {
        this.shares = shares;
        leaves = new int[shares.length / dimensionCount];
        sizes = new int[2 * Integer.highestOneBit(Math.max(1, leaves.length / MIN_LEAF_SIZE))];
        weights = new double[dimensionCount];
        for (int index = 0; index < shares.length; index++) {
            weights[index % dimensionCount] += shares[index];
        }
        Arrays.setAll(weights, dimension -> StrictMath.pow(weights[dimension], LOAD_EXPONENT));
        splitClass(ROOT, IntStream.range(0, leaves.length).toArray());
    }

    /** Splits at the median of the dimension in which the demands vary the most. */
    private void splitClass(int itemClass, int[] items) {
        sizes[itemClass] = items.length;
        if (2 * itemClass >= sizes.length) {
            Arrays.stream(items).forEach(item -> leaves[item] = itemClass);
            return;
        }
        int dimension = selectDimension(items);
        int[] sorted = Arrays.stream(items)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> shares[item * weights.length + dimension]))
                .mapToInt(Integer::intValue)
                .toArray();
        splitClass(2 * itemClass, Arrays.copyOf(sorted, sorted.length / 2));
        splitClass(2 * itemClass + 1, Arrays.copyOfRange(sorted, sorted.length / 2, sorted.length));
    }

    private int selectDimension(int[] items) {
        int bestDimension = 0;
        double maxVariance = 0;
        for (int dimension = 0; dimension < weights.length; dimension++) {
            double sum = 0;
            double squareSum = 0;
            for (int item : items) {
                double share = shares[item * weights.length + dimension];
                sum += share;
                squareSum += share * share;
            }
            double variance = weights[dimension] * (squareSum - sum * sum / items.length);
            if (variance > maxVariance) {
                maxVariance = variance;
                bestDimension = dimension;
            }
        }
        return bestDimension;
    }
}
