package io.roundpack.migration.columns;

import com.google.common.primitives.Doubles;
import java.util.Arrays;

/**
 * The subgradient step of an {@link Auction}. An item's price rises while no host holds it, and falls while several do. Three
 * common terms do what would take such steps thousands of sweeps: one scales all prices with the value that is left out, one
 * shifts them toward the resources that those items need, and one toward the {@link ItemClasses} of those items.
 */
final class PriceUpdate {
    /** The most by which the scale changes in one step. */
    private static final double MAX_GROWTH = 0.03;
    /** The step toward the resources, in steps of one item. */
    private static final double RESOURCE_GAIN = 8;

    /** The sum of the steps of a class for each of its missing items, in steps of one item. */
    private static final double CLASS_GAIN = 0.43;
    /** The surplus that the step toward the resources aims at, relative to that of the scale. */
    private static final double RESOURCE_SURPLUS_RATIO = 1.9;

    private static final int REGRESSION_PASS_COUNT = 10;
    /** An item's step grows by this fraction for each consecutive one in the same direction. */
    private static final double ACCELERATION = 0.04;
    /** The first prices are those of the resources, each by its load to this power. */
    private static final double LOAD_EXPONENT = 20;

    private static final double MAX_PRICE = 1e5;

    private final Relaxation relaxation;
    private final HostModel model;
    private final int dimensionCount;
    /** The sums of the products of the items' shares in two dimensions. */
    private final double[][] products;
    /** By dimension, the sum of the items' shares. */
    private final double[] loads;
    /** By class of {@link HostModel#classes}. */
    private final double[] classSteps;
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
        loads = new double[dimensionCount];
        classSteps = new double[model.classes.sizes.length];
        for (int item : relaxation.items) {
            for (int first = 0; first < dimensionCount; first++) {
                loads[first] += getShare(item, first);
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
        double maxLoad = Math.max(Double.MIN_NORMAL, Doubles.max(loads));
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
        Arrays.setAll(errors, dimension -> RESOURCE_SURPLUS_RATIO * surplusShare * loads[dimension]);
        double missingPrice = 0;
        for (int item : relaxation.items) {
            int missingCount = 1 - coverCounts[item];
            missingPrice += missingCount * prices[item];
            for (int dimension = 0; missingCount != 0 && dimension < dimensionCount; dimension++) {
                errors[dimension] += missingCount * getShare(item, dimension);
            }
        }
        double[] weights = fitWeights(errors);
        computeClassSteps(coverCounts, surplusShare);
        double meanPrice = computeMeanPrice();
        double growth = scaleGain * (missingPrice / meanPrice / relaxation.items.length + surplusShare);
        double scale = 1 + Math.max(-MAX_GROWTH, Math.min(Math.min(MAX_GROWTH, maxMeanPrice / meanPrice - 1), growth));
        for (int item : relaxation.items) {
            int direction = Math.max(-2, 1 - coverCounts[item]);
            streaks[item] = (direction * streaks[item] > 0 ? streaks[item] : 0) + Integer.signum(direction);
            double step = stepFactors[item]
                            * (direction * (1 + ACCELERATION * Math.abs(streaks[item]))
                                    + classSteps[model.classes.leaves[item]])
                    + RESOURCE_GAIN * sumWeightedShares(item, weights);
            prices[item] = Math.max(model.minPrices[item], Math.min(MAX_PRICE, scale * prices[item] + stepSize * step));
        }
        return (22L + dimensionCount) * relaxation.items.length
                + (10L + dimensionCount) * REGRESSION_PASS_COUNT * dimensionCount;
    }

    /** Gives each leaf the sum of the steps of its classes. The root has none, since the scale does its work. */
    private void computeClassSteps(int[] coverCounts, double surplusShare) {
        Arrays.fill(classSteps, 0);
        for (int item : relaxation.items) {
            classSteps[model.classes.leaves[item]] += 1 - coverCounts[item] + surplusShare;
        }
        for (int parent = classSteps.length / 2 - 1; parent > ItemClasses.ROOT; parent--) {
            classSteps[parent] = classSteps[2 * parent] + classSteps[2 * parent + 1];
        }
        classSteps[ItemClasses.ROOT] = 0;
        for (int child = ItemClasses.ROOT + 1; child < classSteps.length; child++) {
            classSteps[child] = classSteps[child / 2] + CLASS_GAIN * classSteps[child] / model.classes.sizes[child];
        }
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
