package io.roundpack.packing.lp;

import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/** The upper limits of the prices of a {@link ProximalMaster}. Each is a slack column that covers its type at the cost of that limit. */
final class PriceLimits {
    private static final int TYPE_WORK = 2;

    private final double[] maxPrices;

    /** By type, what the value of its slack column has taken from its price. */
    private final double[] reductions;

    PriceLimits(double[] maxPrices) {
        this.maxPrices = maxPrices.clone();
        reductions = new double[maxPrices.length];
    }

    boolean hasLimit(int type) {
        return maxPrices[type] < Double.POSITIVE_INFINITY;
    }

    /** As {@link #updateSlacks}, for {@code prices} that no slack column has reduced. */
    void resetSlacks(double[] prices, WorkBudget budget) {
        Arrays.fill(reductions, 0);
        updateSlacks(prices, budget);
    }

    /** Moves each slack column until its price is at the limit, or its value is 0. */
    void updateSlacks(double[] prices, WorkBudget budget) {
        for (int type = 0; type < prices.length; type++) {
            double unreduced = prices[type] + reductions[type];
            prices[type] = unreduced < maxPrices[type] ? unreduced : maxPrices[type];
            reductions[type] = unreduced - prices[type];
        }
        budget.charge((long) TYPE_WORK * prices.length);
    }
}
