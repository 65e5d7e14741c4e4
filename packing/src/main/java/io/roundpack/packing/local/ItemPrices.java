package io.roundpack.packing.local;

/**
 * What the pool search gains by assigning each item, as a fraction of a host: a weighted sum of its demands plus a
 * surcharge that grows while the item finds no host. Surcharges approach the non-linear part of the LP's duals.
 */
final class ItemPrices {
    private static final double SIZE_EXPONENT = 3.2;
    private static final double MAXIMUM_RATE = 60;
    private static final double MINIMUM_RATE = 0.03;
    private static final double INITIAL_CONVEXITY = 0.007;
    private static final double SLACK_EXPONENT = 0.75;
    private static final double MINIMUM_SLACK = 0.02;
    private static final double BALANCE_GAIN = 0.5;
    private static final double TRANSIENT_RATE = 0.3;
    private static final double TRANSIENT_DECAY = 100;
    private static final double DECAY = 0;
    /** Keeps the sum of a subset's scaled prices within an {@code int}. */
    private static final double MAXIMUM_PRICE = 4;

    private final ScaledItems items;
    private final double[] basePrices;
    private final double[] surcharges;
    private final double[] transientSurcharges;
    /** How fast each surcharge grows. Large items are the hardest to assign last, so they must leave the pool first. */
    private final double[] rates;

    private final double[] lpPrices;
private static final double LINEAR_SHARE = 0.1;
private static final double LP_RATE = 0.3;
private static final double LP_SIZE_EXPONENT = 2;

ItemPrices(ScaledItems items, double[] lpPrices) { this.lpPrices = lpPrices;
        this.items = items;
        basePrices = new double[items.itemCount];
        surcharges = new double[items.itemCount];
        transientSurcharges = new double[items.itemCount];
        rates = new double[items.itemCount];
        double meanNorm = 0;
        for (int item = 0; item < items.itemCount; item++) {
            surcharges[item] = INITIAL_CONVEXITY * items.squaredNorms[item];
            rates[item] = Math.sqrt(items.squaredNorms[item]);
            meanNorm += rates[item] / items.itemCount;
        }
        for (int item = 0; item < items.itemCount; item++) {
            rates[item] = (lpPrices.length > 0 ? LP_RATE : 1) * Math.min(
                    MAXIMUM_RATE, MINIMUM_RATE + StrictMath.pow(rates[item] / (meanNorm + 1e-9), lpPrices.length > 0 ? LP_SIZE_EXPONENT : SIZE_EXPONENT));
        }
    }

    double getPrice(int item) {
        return Math.min(MAXIMUM_PRICE, basePrices[item] + surcharges[item] + transientSurcharges[item]);
    }

    void raisePrice(int item, double increment) {
        surcharges[item] += increment * rates[item];
        transientSurcharges[item] += TRANSIENT_RATE * increment * rates[item];
    }

    void decaySurcharges(double progress) {
        for (int item = 0; item < items.itemCount; item++) {
            surcharges[item] /= 1 + DECAY * progress;
            transientSurcharges[item] /= 1 + TRANSIENT_DECAY * progress;
        }
    }

    /**
     * Weighs each dimension by the inverse of the slack that it has on {@code hostCount} hosts, which makes hosts waste
     * the dimensions in proportion to their slack. A dimension that accumulates in the pool gets more weight.
     */
    void updateBasePrices(double hostCount, double[] poolVolumes, double maximumPoolVolume) {
        double[] weights = new double[items.dimensionCount];
        double totalWeight = 0;
        for (int dimension = 0; dimension < weights.length; dimension++) {
            double slack = Math.max(0, hostCount - items.volumes[dimension]) + MINIMUM_SLACK;
            double imbalance = Math.max(-2, poolVolumes[dimension] - maximumPoolVolume);
            weights[dimension] = StrictMath.pow(slack, -SLACK_EXPONENT) * StrictMath.exp(BALANCE_GAIN * imbalance);
            totalWeight += weights[dimension];
        }
        for (int item = 0; item < items.itemCount; item++) {
            double price = 0;
            for (int dimension = 0; dimension < weights.length; dimension++) {
                price += weights[dimension] * items.getRelativeDemand(item, dimension);
            }
            basePrices[item] = price / totalWeight;
if (lpPrices.length > 0) basePrices[item] = LINEAR_SHARE * basePrices[item] + (1 - LINEAR_SHARE) * Math.max(0, lpPrices[items.types[item]]);
        }
    }
}
