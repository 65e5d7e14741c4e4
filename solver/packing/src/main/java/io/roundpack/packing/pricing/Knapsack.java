package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The types of a node in branching order, with their prices. All arrays are indexed by position in that order.
 * Quantities are shifted right until they fit an int lane, which keeps every feasible pattern feasible.
 */
public final class Knapsack {
    /** The upper limit of every capacity, real or surrogate. Sums of three such values do not overflow an int. */
    static final int MAX_LANE_VALUE = (1 << 29) - 1;

    public final PackingNode node;
    public final int[] types;
    public final PriceVector priceVector;
    /** At least the prices in {@link #priceVector}. */
    final long[] prices;
    /** The most copies that one feasible pattern can hold. */
    public final int[] copyLimits;

    public final int[] capacities;
    /** Indexed by dimension, then position. */
    public final int[][] demands;
    /** Whether any quantity was shifted, so that a pattern that fits {@link #capacities} may still be infeasible. */
    final boolean isRelaxed;

    public Knapsack(PriceVector priceVector, int[] order) {
        this.priceVector = priceVector;
        node = priceVector.node;
        types = order;
        prices = new long[order.length];
        copyLimits = new int[order.length];
        for (int position = 0; position < order.length; position++) {
            int type = order[position];
            prices[position] = priceVector.getPrice(type);
            copyLimits[position] = node.hasConflict(type, type) ? 1 : node.getCount(type);
        }
        capacities = new int[node.getDimensionCount()];
        demands = new int[capacities.length][order.length];
        boolean isShifted = false;
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            long capacity = node.getCapacity(dimension);
            int shift = computeShift(capacity, MAX_LANE_VALUE);
            isShifted |= shift > 0;
            capacities[dimension] = (int) (capacity >> shift);
            for (int position = 0; position < order.length; position++) {
                long demand = node.getDemand(order[position], dimension);
                demands[dimension][position] = (int) (demand >> shift);
                if (demand > 0 && copyLimits[position] > 1) {
                    copyLimits[position] = (int) Math.min(copyLimits[position], capacity / demand);
                }
            }
        }
        isRelaxed = isShifted;
    }

    /** Returns the knapsack of the types with a price of at least {@code minPrice}, highest price first. */
    static Knapsack sortByPrice(PriceVector prices, long minPrice) {
        return sortDescending(prices, minPrice, type -> (double) prices.getPrice(type));
    }

    /**
     * Returns the knapsack of the priced types, highest relative demand first. Linear bounds overrate the types that
     * rarely fit, and this order removes them from the suffix soonest.
     */
    static Knapsack sortByDemand(PriceVector prices) {
        return sortDescending(
                prices,
                1,
                type -> IntStream.range(0, prices.node.getDimensionCount())
                        .mapToDouble(dimension -> prices.node.getRelativeDemand(type, dimension))
                        .max()
                        .orElseThrow());
    }

    private static Knapsack sortDescending(PriceVector prices, long minPrice, IntToDoubleFunction keyByType) {
        double[] keys = new double[prices.node.getTypeCount()];
        Arrays.setAll(keys, keyByType);
        int[] order = IntStream.range(0, keys.length)
                .filter(type -> prices.node.getCount(type) > 0 && prices.getPrice(type) >= minPrice)
                .boxed()
                .sorted(Comparator.comparingDouble(type -> -keys[type]))
                .mapToInt(Integer::intValue)
                .toArray();
        return new Knapsack(prices, order);
    }

    /** Returns the lowest shift with {@code value >> shift <= limit}. */
    static int computeShift(long value, long limit) {
        int shift = 0;
        while (value >> shift > limit) {
            shift++;
        }
        return shift;
    }

    /** Returns the lowest position that may follow the non-empty {@code path}. */
    int findFirstChild(int[] path) {
        int last = path[path.length - 1];
        return copyLimits[last] > 1 ? last : last + 1;
    }

    public int size() {
        return types.length;
    }
}
