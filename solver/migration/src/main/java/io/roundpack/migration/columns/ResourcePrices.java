package io.roundpack.migration.columns;

import io.roundpack.search.WorkBudget;

/** Prices of the resources that explain the prices of the items: the duals of the linear knapsack of an empty host. */
final class ResourcePrices implements Lbfgs.Objective {
    /** In moves. It smooths whether an item is in the knapsack. */
    private static final double WIDTH = Tune.d("width", 0.3);
    private static final double NEGATIVE_PRICE_PENALTY = 10;
    private static final int MAX_STEP_COUNT = 12;

    private final Relaxation relaxation;
    private final double[] costs;
    private long work;

    private ResourcePrices(Relaxation relaxation) {
        this.relaxation = relaxation;
        costs = new double[relaxation.prices.length];
    }

    /** Returns for each item its price, less {@code costShare} of the price of its demands. */
    static double[] computeReducedProfits(Relaxation relaxation, double costShare, WorkBudget budget) {
        ResourcePrices objective = new ResourcePrices(relaxation);
        int dimensionCount = relaxation.model.dimensionCount;
        budget.charge(Lbfgs.minimize(objective, dimensionCount, 0.01, 0.01, MAX_STEP_COUNT) + objective.work);
        relaxation.resourcePrices = objective.last;
        double[] profits = objective.costs;
        for (int item : relaxation.items) {
            profits[item] = relaxation.prices[item] - costShare * profits[item];
        }
        return profits;
    }
    double[] last = {};

    @Override
    public double computeValue(double[] point, double[] gradient) {
        double[] shares = relaxation.model.shares;
        double[] prices = new double[point.length];
        double value = 0;
        for (int dimension = 0; dimension < prices.length; dimension++) {
            prices[dimension] = relaxation.resourcePrices[dimension] + point[dimension];
            double excess = Math.min(0, prices[dimension]);
            value += prices[dimension] + NEGATIVE_PRICE_PENALTY * excess * excess / 2;
            gradient[dimension] = 1 + NEGATIVE_PRICE_PENALTY * excess;
        }
        last = prices;
        for (int item : relaxation.items) {
            double cost = 0;
            for (int dimension = 0; dimension < prices.length; dimension++) {
                cost += prices[dimension] * shares[item * prices.length + dimension];
            }
            costs[item] = cost;
            double profit = relaxation.prices[item] - cost;
            if (profit > 0) {
                double weight = Math.min(1, profit / WIDTH);
                value += weight * (profit - weight * WIDTH / 2);
                for (int dimension = 0; dimension < prices.length; dimension++) {
                    gradient[dimension] -= weight * shares[item * prices.length + dimension];
                }
            }
        }
        work += 50 + (3L + prices.length) * relaxation.items.length;
        return value;
    }
}
