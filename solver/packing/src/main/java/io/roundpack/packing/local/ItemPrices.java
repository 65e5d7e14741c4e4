package io.roundpack.packing.local;

import java.util.Arrays;

/**
 * What the ejection search gains by assigning each item, as a fraction of a host: a weighted sum of its demands, plus a
 * surcharge that grows while the item finds no host and so estimates how much waste its assignment justifies.
 */
final class ItemPrices {
    private static final double RATE_EXPONENT = 2.9;
    private static final double MIN_RATE = 0.3;
    private static final double MAX_RATE = 60;
    private static final double INITIAL_CONVEXITY = 0.007;
    private static final double SLACK_EXPONENT = 0.75;
    private static final double MIN_SLACK = 0.005;
    private static final double PROPORTIONAL_GAIN = 0.5;

    private static final double INTEGRAL_GAIN = 6;
    private static final double MAX_IMBALANCE = 2;
    /** Keeps the sum of a subset's scaled prices within an {@code int}. */
    private static final double MAX_PRICE = 4;

    private final ScaledItems items;
    private final int lowerBound;
    private final double[] basePrices;
    private final double[] surcharges;
    /** How fast each surcharge grows. Large items are the hardest to assign last, so they must be assigned first. */
    private final double[] rates;
    /** By dimension. They sum to 1. */
    private final double[] weights;

    private final double[] imbalanceIntegrals;

    ItemPrices(ScaledItems items, int lowerBound) {
        this.items = items;
        this.lowerBound = lowerBound;
        basePrices = new double[items.itemCount];
        surcharges = new double[items.itemCount];
        rates = new double[items.itemCount];
        weights = new double[items.dimensionCount];
        Arrays.fill(weights, 1.0 / weights.length);
        imbalanceIntegrals = new double[items.dimensionCount];
        double meanNorm = Double.MIN_NORMAL;
        for (double squaredNorm : items.squaredNorms) {
            meanNorm += Math.sqrt(squaredNorm) / items.itemCount;
        }

        for (int item = 0; item < items.itemCount; item++) {
            surcharges[item] = INITIAL_CONVEXITY * items.squaredNorms[item];
            double relativeNorm = Math.sqrt(items.squaredNorms[item]) / meanNorm;
            rates[item] = Math.min(MAX_RATE, MIN_RATE + StrictMath.pow(relativeNorm, RATE_EXPONENT));
        }
    }

    double getPrice(int item) {
        return Math.min(MAX_PRICE, basePrices[item] + surcharges[item]);
    }

    double[] copyWeights() {
        return weights.clone();
    }

    void raisePrice(int item, double increment) {
        surcharges[item] += increment * rates[item];
    }

    /**
     * Derives the base prices from the state of the search.
     *
     * @param elapsedProgress the part of the pass that has gone by since the previous call
     */
    void updateBasePrices(int hostCount, double[] unassignedVolumes, double elapsedProgress) {
        updateWeights(hostCount, unassignedVolumes, elapsedProgress);

        for (int item = 0; item < items.itemCount; item++) {
            basePrices[item] = 0;
            for (int dimension = 0; dimension < weights.length; dimension++) {
                basePrices[item] += weights[dimension] * items.getRelativeDemand(item, dimension);
            }
        }
    }

    /**
     * Hosts waste a dimension in inverse proportion to its weight, so the weight falls with the slack that the dimension
     * has at the host count in reach. A proportional-integral controller then keeps the unassigned volumes level.
     */
    private void updateWeights(int hostCount, double[] unassignedVolumes, double elapsedProgress) {
        double projectedHostCount = hostCount;
        double maximumVolume = 0;
        for (int dimension = 0; dimension < weights.length; dimension++) {
            projectedHostCount += weights[dimension] * unassignedVolumes[dimension];
            maximumVolume = Math.max(maximumVolume, unassignedVolumes[dimension]);
        }
        double targetHostCount = Math.max(lowerBound, Math.rint(projectedHostCount));
        double totalWeight = 0;
        for (int dimension = 0; dimension < weights.length; dimension++) {
            double slack = Math.max(0, targetHostCount - items.volumes[dimension]) + MIN_SLACK;
            double imbalance = Math.max(-MAX_IMBALANCE, unassignedVolumes[dimension] - maximumVolume);
            imbalanceIntegrals[dimension] += elapsedProgress * imbalance;
            double correction = PROPORTIONAL_GAIN * imbalance + INTEGRAL_GAIN * imbalanceIntegrals[dimension];
            weights[dimension] = StrictMath.pow(slack, -SLACK_EXPONENT) * StrictMath.exp(correction);
            totalWeight += weights[dimension];
        }
        for (int dimension = 0; dimension < weights.length; dimension++) {
            weights[dimension] /= totalWeight;
        }
    }
}
