package io.roundpack.migration.columns;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A binary tree of classes of similar items. Similar items replace each other, so a shortage of one is a shortage of its
 * classes, and only a step of all their prices removes it. Classes are numbered as in a heap, from 1.
 */
final class ItemClasses {
    private final int MIN_LEAF_SIZE = (int) Tune.get("leaf", 6);

    /** By item. */
    final int[] leaves;
    /** By class, its items. */
    final int[] sizes;

    private final HostModel model;

    ItemClasses(HostModel model) {
        this.model = model;
        leaves = new int[model.fleet.getItemCount()];
        sizes = new int[2 * Integer.highestOneBit(Math.max(1, leaves.length / MIN_LEAF_SIZE))];
        splitClass(1, IntStream.range(0, leaves.length).toArray());
    }

    /** Splits at the median of the dimension in which the demands vary the most. */
    private void splitClass(int itemClass, int[] items) {
        sizes[itemClass] = items.length;
        if (2 * itemClass >= sizes.length) {
            Arrays.stream(items).forEach(item -> leaves[item] = itemClass);
            return;
        }
        int bestDimension = 0;
        double maxVariance = 0;
        for (int dimension = 0; dimension < model.dimensionCount; dimension++) {
            double sum = 0;
            double squareSum = 0;
            double total = 0;
            for (int item : items) {
                double share = model.shares[item * model.dimensionCount + dimension];
                sum += share;
                squareSum += share * share;
            }
            for (int item = 0; item < leaves.length; item++)
                total += model.shares[item * model.dimensionCount + dimension];
            double variance = (squareSum - sum * sum / items.length) * Math.pow(total, Tune.get("lw", 6));
            if (variance > maxVariance) {
                maxVariance = variance;
                bestDimension = dimension;
            }
        }
        int dimension = bestDimension;
        int[] sorted = Arrays.stream(items)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> model.shares[item * model.dimensionCount + dimension]))
                .mapToInt(Integer::intValue)
                .toArray();
        splitClass(2 * itemClass, Arrays.copyOf(sorted, sorted.length / 2));
        splitClass(2 * itemClass + 1, Arrays.copyOfRange(sorted, sorted.length / 2, sorted.length));
    }
}
