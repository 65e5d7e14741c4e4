package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Measures how far each type's price is from a linear function of its demands. Types on that function have many substitutes.
 * Those above it fit few hosts, and those below it are the scarce partners that fill such hosts.
 */
public final class PriceExcess {
    private static final int MAX_DIMENSION_COUNT = 6;
    private static final int ITERATION_COUNT = 6;
    private static final int SWEEP_COUNT = 20;
    private static final double MIN_ERROR = 1e-4;
    private static final long WORK_PER_TYPE = 400;

    private PriceExcess() {}

    /** Returns each price less the non-negative fit with the least absolute error, by iteratively reweighted least squares. */
    public static double[] computeExcesses(PackingNode node, double[] prices, WorkBudget budget) {
        double[] volumes = node.computeVolumes();
        double[][] demands = IntStream.range(0, volumes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -volumes[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .map(dimension -> IntStream.range(0, prices.length)
                        .mapToDouble(type -> node.getRelativeDemand(type, dimension))
                        .toArray())
                .toArray(double[][]::new);
        return subtractFit(demands, fitCoefficients(node, demands, prices, budget), prices);
    }

    /** Returns the non-negative coefficient of each row of {@code demands} in that fit. The rows are indexed by type. */
    public static double[] fitCoefficients(PackingNode node, double[][] demands, double[] prices, WorkBudget budget) {
        double[] excesses = prices;
        double[] coefficients = new double[demands.length];
        double[] weights = new double[prices.length];
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            for (int type = 0; type < prices.length; type++) {
                weights[type] = node.getCount(type) / Math.max(MIN_ERROR, Math.abs(excesses[type]));
            }
            improveFit(demands, prices, weights, coefficients);
            excesses = subtractFit(demands, coefficients, prices);
        }
        budget.charge(WORK_PER_TYPE * prices.length);
        return coefficients;
    }

    private static double[] subtractFit(double[][] demands, double[] coefficients, double[] prices) {
        double[] excesses = prices.clone();
        for (int type = 0; type < prices.length; type++) {
            for (int row = 0; row < demands.length; row++) {
                excesses[type] -= coefficients[row] * demands[row][type];
            }
        }
        return excesses;
    }

    /** Updates {@code coefficients} by coordinate descent on the weighted squared error. */
    private static void improveFit(double[][] demands, double[] prices, double[] weights, double[] coefficients) {
        double[][] products = new double[demands.length][demands.length];
        double[] targets = new double[demands.length];
        for (int row = 0; row < demands.length; row++) {
            targets[row] = computeProduct(demands[row], prices, weights);
            for (int column = 0; column < demands.length; column++) {
                products[row][column] = computeProduct(demands[row], demands[column], weights);
            }
        }
        for (int step = 0; step < SWEEP_COUNT * demands.length; step++) {
            int row = step % demands.length;
            double error = targets[row];
            for (int column = 0; column < demands.length; column++) {
                error -= products[row][column] * coefficients[column];
            }
            coefficients[row] =
                    products[row][row] > 0 ? Math.max(0, coefficients[row] + error / products[row][row]) : 0;
        }
    }

    private static double computeProduct(double[] first, double[] second, double[] weights) {
        double sum = 0;
        for (int index = 0; index < weights.length; index++) {
            sum += weights[index] * first[index] * second[index];
        }
        return sum;
    }
}
