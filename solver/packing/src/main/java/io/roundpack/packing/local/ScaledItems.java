package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/**
 * The copies of a node's types as items, numbered by decreasing size. Scaled demands are in units of which a host has
 * about {@link #CAPACITY} in every dimension. They guide the search and never decide feasibility.
 */
final class ScaledItems {
    static final int CAPACITY = 1 << 24;
    /** Bounds the rounding error of the scaled demands in one exchange. */
    static final int MAX_ROUNDING_ERROR = 8;

    final PackingNode node;
    final int itemCount;
    /** An additional index with zero demands, which stands for the empty side of a move. */
    final int noItem;

    final int dimensionCount;
    final boolean hasConflicts;
    final int[] types;
    /** The items of a type are consecutive from here. */
    final int[] firstItemByType;
    /** Scaled units per exact unit. An integer where the capacity allows it, so that scaling is lossless. */
    final double[] scales;

    final int[] capacities;
    /** Zero in a dimension with lossless scaling, otherwise {@link #MAX_ROUNDING_ERROR}. */
    final int[] roundingErrors;
    /** Indexed by {@code item * dimensionCount + dimension}. */
    final int[] demands;
    /** The total demand in each dimension, in hosts. */
    final double[] volumes;

    final double maximumVolume;
    /** The sum of each item's squared relative demands, a measure of how hard it is to assign. */
    final double[] squaredNorms;

    ScaledItems(PackingNode node) {
        this.node = node;
        itemCount = node.countItems();
        noItem = itemCount;
        dimensionCount = node.getDimensionCount();
        types = new int[itemCount];
        firstItemByType = new int[node.getTypeCount()];
        int nextItem = 0;
        boolean conflictFound = false;
        for (int type : FirstFitDecreasing.sortTypesByDecreasingSize(node)) {
            firstItemByType[type] = nextItem;
            nextItem += node.getCount(type);
            Arrays.fill(types, firstItemByType[type], nextItem, type);
            conflictFound |= node.hasAnyConflict(type);
        }
        hasConflicts = conflictFound;
        scales = new double[dimensionCount];
        capacities = new int[dimensionCount];
        roundingErrors = new int[dimensionCount];
        demands = new int[(itemCount + 1) * dimensionCount];
        volumes = new double[dimensionCount];
        squaredNorms = new double[itemCount];
        double maximum = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            scaleDimension(dimension);
            maximum = Math.max(maximum, volumes[dimension]);
        }
        maximumVolume = maximum;
    }

    private void scaleDimension(int dimension) {
        double scale = (double) CAPACITY / node.getCapacity(dimension);
        scales[dimension] = scale >= 1 ? Math.floor(scale) : scale;
        capacities[dimension] = (int) Math.round(node.getCapacity(dimension) * scales[dimension]);
        roundingErrors[dimension] = scale >= 1 ? 0 : MAX_ROUNDING_ERROR;
        for (int item = 0; item < itemCount; item++) {
            long exactDemand = node.getDemand(types[item], dimension);
            // A positive demand stays positive, so that removing it from an overloaded host counts as a gain.
            demands[item * dimensionCount + dimension] =
                    (int) Math.max(Long.signum(exactDemand), Math.round(exactDemand * scales[dimension]));
            double demand = getRelativeDemand(item, dimension);
            volumes[dimension] += demand;
            squaredNorms[item] += demand * demand;
        }
    }

    double getRelativeDemand(int item, int dimension) {
        return (double) demands[item * dimensionCount + dimension] / capacities[dimension];
    }

    /** Returns how many of {@code others}, apart from {@code item} itself, conflict with {@code item}. */
    int countConflicts(int item, IntList others) {
        if (!hasConflicts || !node.hasAnyConflict(types[item])) {
            return 0;
        }
        int count = 0;
        for (int index = 0; index < others.size(); index++) {
            int other = others.get(index);
            count += other != item && node.hasConflict(types[item], types[other]) ? 1 : 0;
        }
        return count;
    }

    /** Returns the number of ordered conflicting pairs with one item from each list. */
    int countConflicts(IntList first, IntList second) {
        int count = 0;
        for (int index = 0; index < first.size(); index++) {
            count += countConflicts(first.get(index), second);
        }
        return count;
    }
}
