package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a node's types as items, numbered by decreasing difficulty. Scaled demands are in units of which a host has
 * about {@link #CAPACITY} in every dimension. They guide the search and never decide feasibility.
 *
 * <p>The prices of a pattern LP can be one more dimension, after the resources. No feasible pattern costs more than its host type's threshold,
 * and the total price is within one host of the optimum. So this dimension is redundant, but tighter than any resource:
 * it shows which overloads need a different combination of sizes, and not only a close substitute for one item.
 */
final class ScaledItems {
    static final int CAPACITY = 1 << 24;
    /** Slightly above 1, since heuristic pricing leaves some feasible patterns overpriced. */
    private static final double PRICE_CAPACITY = 1.005;

    /** In multiples of {@link #CAPACITY}. It keeps every excess within an {@code int}. */
    private static final double MAX_PRICE_CAPACITY = 16;

    final PackingNode node;
    final int itemCount;

    /** The dimension of the node for each resource. Dominated ones are left out. */
    final int[] resources;

    final int resourceCount;
    /** The resources, and the price dimension if there is one. */
    final int dimensionCount;

    /** Whether some item conflicts with another, or with a host type. */
    final boolean hasConflicts;

    private final boolean hasRestrictions;

    /** By host type, in the price dimension. */
    final int[] priceCapacities;
    /** Multiplies the work of conflict tests. */
    final int conflictSlowdown;

    final int[] types;
    /** The items of a type are consecutive from here. */
    final int[] firstItemByType;
    /** Scaled units per exact unit. An integer where the capacity allows it, so that scaling is lossless. */
    final double[] scales;

    /** Indexed by {@code item * dimensionCount + dimension}. */
    final int[] demands;
    /** The sum of each item's squared relative demands, a measure of how hard it is to assign. */
    final double[] squaredNorms;

    /** Null if moves are free. */
    @Nullable
    StayingItems stayingItems;

    private long conflictTestCount;

    ScaledItems(PackingNode node) {
        this(node, null, new double[0]);
    }

    /**
     * Adds the price dimension unless {@code prices}, which are by type, is null.
     *
     * @param thresholds by host type; about 1 for a large host
     */
    ScaledItems(PackingNode node, double @Nullable [] prices, double[] thresholds) {
        priceCapacities = Arrays.stream(thresholds)
                .mapToInt(threshold -> (int) (CAPACITY * Math.min(MAX_PRICE_CAPACITY, threshold)))
                .toArray();
        hasRestrictions = IntStream.range(0, node.getTypeCount()).anyMatch(node::isRestricted);
        this.node = node;
        itemCount = node.countItems();
        resources = node.selectDimensions();
        resourceCount = resources.length;
        dimensionCount = resourceCount + (prices == null ? 0 : 1);
        types = new int[itemCount];
        firstItemByType = new int[node.getTypeCount()];
        int nextItem = 0;
        boolean conflictFound = false;
        for (int type : FirstFitDecreasing.sortTypesByDifficulty(node)) {
            firstItemByType[type] = nextItem;
            nextItem += node.getCount(type);
            Arrays.fill(types, firstItemByType[type], nextItem, type);
            conflictFound |= node.hasAnyConflict(type);
        }
        hasConflicts = conflictFound || hasRestrictions;
        conflictSlowdown = node.estimateConflictSlowdown();
        scales = new double[dimensionCount];
        demands = new int[itemCount * dimensionCount];
        squaredNorms = new double[itemCount];
        for (int dimension = 0; dimension < resourceCount; dimension++) {
            scaleDimension(dimension);
        }
        for (int item = 0; prices != null && item < itemCount; item++) {
            demands[item * dimensionCount + resourceCount] =
                    (int) (CAPACITY * Math.min(1, prices[types[item]] / PRICE_CAPACITY));
        }
    }

    private void scaleDimension(int dimension) {
        double scale = (double) CAPACITY / node.getCapacity(resources[dimension]);
        scales[dimension] = scale >= 1 ? Math.floor(scale) : scale;
        for (int item = 0; item < itemCount; item++) {
            long exactDemand = node.getDemand(types[item], resources[dimension]);
            // A positive demand stays positive, so that removing it from an overloaded host counts as a gain.
            demands[item * dimensionCount + dimension] =
                    (int) Math.max(Long.signum(exactDemand), Math.round(exactDemand * scales[dimension]));
            double relativeDemand = node.getRelativeDemand(types[item], resources[dimension]);
            squaredNorms[item] += relativeDemand * relativeDemand;
        }
    }

    /** Returns how many of {@code others}, apart from {@code item} itself, conflict with {@code item}. */
    int countConflicts(int item, IntList others) {
        if (!hasConflicts || !node.hasAnyConflict(types[item])) {
            return 0;
        }
        conflictTestCount += others.size();
        int count = 0;
        for (int index = 0; index < others.size(); index++) {
            int other = others.get(index);
            count += other != item && node.hasConflict(types[item], types[other]) ? 1 : 0;
        }
        return count;
    }

    /** Returns 1 if {@code hostType} does not admit {@code item}, which counts as a conflict, and otherwise 0. */
    int countBarred(int item, int hostType) {
        return hasRestrictions && !node.admitsType(hostType, types[item]) ? 1 : 0;
    }

    int countBarred(IntList others, int hostType) {
        int count = 0;
        for (int index = 0; hasRestrictions && index < others.size(); index++) {
            count += countBarred(others.get(index), hostType);
        }
        return count;
    }

    /** Returns the work of all calls of {@link #countConflicts} so far. */
    long getConflictWork() {
        return PackingNode.CONFLICT_TEST_WORK * conflictTestCount;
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
