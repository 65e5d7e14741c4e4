package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/**
 * The copies of a node's types as items, numbered by decreasing size. Scaled demands are in units of which a host has
 * about {@link #CAPACITY} in every dimension. They guide the search and never decide feasibility.
 */
final class ScaledItems {
    static final int CAPACITY = 1 << 15;

    final PackingNode node;
    final int itemCount;
    final int dimensionCount;
    final int[] types;
    /** The items of a type are consecutive from here. */
    final int[] firstItemByType;
    /** Scaled units per exact unit. An integer where the capacity allows it, so that scaling is lossless. */
    final double[] scales;
    /** Indexed by dimension, then item. Index {@code itemCount} stands for no item and has zero demands. */
    final int[][] demands;

    ScaledItems(PackingNode node) {
        this.node = node;
        itemCount = node.countItems();
        dimensionCount = node.getDimensionCount();
        types = new int[itemCount];
        firstItemByType = new int[node.getTypeCount()];
        int nextItem = 0;
        for (int type : FirstFitDecreasing.sortTypesByDecreasingSize(node)) {
            firstItemByType[type] = nextItem;
            nextItem += node.getCount(type);
            Arrays.fill(types, firstItemByType[type], nextItem, type);
        }
        scales = new double[dimensionCount];
        demands = new int[dimensionCount][itemCount + 1];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double scale = (double) CAPACITY / node.getCapacity(dimension);
            scales[dimension] = scale >= 1 ? Math.floor(scale) : scale;
            for (int item = 0; item < itemCount; item++) {
                demands[dimension][item] = (int) Math.round(node.getDemand(types[item], dimension) * scales[dimension]);
            }
        }
    }
}
