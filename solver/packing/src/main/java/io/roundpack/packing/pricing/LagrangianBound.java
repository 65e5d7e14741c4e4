package io.roundpack.packing.pricing;

import java.util.Arrays;

/** The Lagrangian rule of one multiplier vector, in integers. Arrays are indexed by position. */
final class LagrangianBound {
    /** For each dimension, the price of one host's whole capacity. */
    final long[] multipliers;
    /** No feasible pattern has a higher sum of {@link #weights}. */
    final int capacity;

    final int[] weights;
    /**
     * A lower limit on weight minus dual value of any feasible pattern whose lowest position is the index, but at least {@code
     * -MAX_LANE_VALUE}, which every slack reaches.
     */
    final int[] requirements;

    LagrangianBound(Knapsack knapsack, long[] multipliers) {
        this.multipliers = multipliers;
        weights = new int[knapsack.size()];
        long total = 0;
        for (int dimension = 0; dimension < multipliers.length; dimension++) {
            long multiplier = multipliers[dimension];
            if (multiplier < 0 || multiplier > Knapsack.MAX_LANE_VALUE - total) {
                throw new IllegalArgumentException("multipliers (" + Arrays.toString(multipliers)
                        + ") must be non-negative with a sum of at most " + Knapsack.MAX_LANE_VALUE + ".");
            }
            total += multiplier;
            long unitPrice = (multiplier << 32) / Math.max(1, knapsack.capacities[dimension]);
            int[] demands = knapsack.demands[dimension];
            for (int position = 0; position < weights.length; position++) {
                weights[position] += (int) ((unitPrice * demands[position]) >> 32);
            }
        }
        capacity = (int) total;
        requirements = new int[weights.length];
        long laterProfit = 0;
        for (int position = weights.length - 1; position >= 0; position--) {
            // A price above the int range makes the requirement reach its lower limit, with or without this cap.
            long profit = Math.min(Integer.MAX_VALUE, knapsack.prices[position]) - weights[position];
            long totalProfit = laterProfit + (profit > 0 ? profit * knapsack.copyLimits[position] : profit);
            requirements[position] = (int) -Math.min(Knapsack.MAX_LANE_VALUE, totalProfit);
            laterProfit = Math.max(laterProfit, totalProfit);
        }
    }
}
