package io.roundpack.migration.columns;

/**
 * The subgradient step of an {@link Auction}. An item's price rises while no host holds it, and falls while several do. Two
 * common terms do what would take such steps thousands of sweeps: one scales all prices with the value that is left out, and
 * one shifts them toward the resources that those items need.
 */
final class PriceUpdate {
    /** The most by which the scale changes in one step. */
    private static final double MAX_GROWTH = 0.03;
    /** The step toward the resources, in steps of one item. */
    private final double RESOURCE_GAIN = (double) Tune.get("rg", 7.81);

    private static final int REGRESSION_PASS_COUNT = 10;
    /** An item's step grows by this fraction for each consecutive one in the same direction. */
    private final double ACCELERATION = (double) Tune.get("acc", 0.0550);
    /** The first prices are those of the resources, each by its load to this power. */
    private static final double LOAD_EXPONENT = 20;

    private static final double MAX_PRICE = 1e5;

    private final Relaxation relaxation;
    private final HostModel model;
    private final int dimensionCount;
    final double[] totals;
    ItemClasses classes;
    double[] cs;
    final double KG = Tune.get("kg", 0), KR = Tune.get("kr", 1), KE = Tune.get("ke", 1);
    final double RD = Tune.get("rd", 1.91);
    /** The sums of the products of the items' shares in two dimensions. */
    private final double[][] products;
    /** By item: the number of consecutive steps up, or the negated one of those down. */
    private final int[] streaks;

    private final double[] stepFactors;

    /** @param stepFactors by item, the relative size of its steps */
    PriceUpdate(Relaxation relaxation, double[] stepFactors) {
        this.relaxation = relaxation;
        this.stepFactors = stepFactors;
        model = relaxation.model;
        dimensionCount = model.dimensionCount;
        streaks = new int[stepFactors.length];
        products = new double[dimensionCount][dimensionCount];
        classes = new ItemClasses(model);
        cs = new double[classes.sizes.length];
        totals = new double[dimensionCount];
        for (int item : relaxation.items) for (int d = 0; d < dimensionCount; d++) totals[d] += getShare(item, d);
        for (int item : relaxation.items) {
            for (int first = 0; first < dimensionCount; first++) {
                for (int second = 0; second < dimensionCount; second++) {
                    products[first][second] += getShare(item, first) * getShare(item, second);
                }
            }
        }
    }

    private double getShare(int item, int dimension) {
        return model.shares[item * dimensionCount + dimension];
    }

    /** Sets prices that are linear in the demands of the fullest resources. */
    void initializePrices(double meanPrice) {
        double[] loads = new double[dimensionCount];
        double maxLoad = Double.MIN_NORMAL;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            for (int item : relaxation.items) {
                loads[dimension] += getShare(item, dimension);
            }
            maxLoad = Math.max(maxLoad, loads[dimension]);
        }
        double[] weights = new double[dimensionCount];
        double total = Double.MIN_NORMAL;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            weights[dimension] = StrictMath.pow(loads[dimension] / maxLoad, LOAD_EXPONENT);
            total += weights[dimension] * loads[dimension];
        }
        for (int item : relaxation.items) {
            relaxation.prices[item] = sumWeightedShares(item, weights) / total * meanPrice * relaxation.items.length;
        }
    }

    private double sumWeightedShares(int item, double[] weights) {
        double sum = 0;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            sum += weights[dimension] * getShare(item, dimension);
        }
        return sum;
    }

    double computeMeanPrice() {
        double total = Double.MIN_NORMAL;
        for (int item : relaxation.items) {
            total += relaxation.prices[item];
        }
        return total / relaxation.items.length;
    }

    /**
     * Takes one step, and returns its work.
     *
     * @param coverCounts by item, the hosts that hold it
     * @param scaleGain the growth of all prices for each share of the total price that is left out
     * @param surplusShare the share of the total price that the scale aims to have covered twice
     * @param maxMeanPrice the scale does not raise the prices above that
     */
    long updatePrices(int[] coverCounts, double stepSize, double scaleGain, double surplusShare, double maxMeanPrice) {
        double[] prices = relaxation.prices;
        double[] errors = new double[dimensionCount];
        double missingPrice = 0;
        for (int item : relaxation.items) {
            int missingCount = 1 - coverCounts[item];
            missingPrice += missingCount * prices[item];
            for (int dimension = 0; missingCount != 0 && dimension < dimensionCount; dimension++) {
                errors[dimension] += missingCount * getShare(item, dimension);
            }
        }
        for (int d = 0; d < dimensionCount; d++) errors[d] += RD * surplusShare * totals[d];
        double[] weights = fitWeights(errors);
        java.util.Arrays.fill(cs, 0);
        for (int item : relaxation.items) cs[classes.leaves[item]] += 1 - coverCounts[item] + KR * surplusShare;
        for (int c = cs.length / 2 - 1; c >= 1; c--) cs[c] = cs[2 * c] + cs[2 * c + 1];
        cs[1] = 0;
        for (int c = 2; c < cs.length; c++) cs[c] = KE * cs[c / 2] + KG * cs[c] / classes.sizes[c];
        double meanPrice = computeMeanPrice();
        double growth = scaleGain * (missingPrice / meanPrice / relaxation.items.length + surplusShare);
        double scale = 1 + Math.max(-MAX_GROWTH, Math.min(Math.min(MAX_GROWTH, maxMeanPrice / meanPrice - 1), growth));
        for (int item : relaxation.items) {
            int direction = Math.max(-2, 1 - coverCounts[item]);
            streaks[item] = (direction * streaks[item] > 0 ? streaks[item] : 0) + Integer.signum(direction);
            double step = direction * stepFactors[item] * (1 + ACCELERATION * Math.abs(streaks[item]))
                    + cs[classes.leaves[item]] * stepFactors[item]
                    + RESOURCE_GAIN * sumWeightedShares(item, weights);
            prices[item] = Math.max(model.minPrices[item], Math.min(MAX_PRICE, scale * prices[item] + stepSize * step));
        }
        return (20L + dimensionCount) * relaxation.items.length
                + (10L + dimensionCount) * REGRESSION_PASS_COUNT * dimensionCount;
    }

    /** Solves the normal equations of least squares, whose right side is {@code errors}, by coordinate descent. */
    private double[] fitWeights(double[] errors) {
        double[] weights = new double[dimensionCount];
        for (int step = 0; step < REGRESSION_PASS_COUNT * dimensionCount; step++) {
            int dimension = step % dimensionCount;
            double change = errors[dimension] / (products[dimension][dimension] + 1e-9);
            weights[dimension] += change;
            for (int other = 0; other < dimensionCount; other++) {
                errors[other] -= change * products[dimension][other];
            }
        }
        return weights;
    }
}
