package io.roundpack.packing.waste;

import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.lp.PriceExcess;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountRow;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prices at which no pattern is worth more than a host: a convex combination of measures. A measure gives each type a share of a
 * host, by its demand in one dimension or by its units in a weighted row of a count tree.
 */
final class VolumePrices {
    private static final int MAX_DIMENSION_COUNT = 12;

    /** A measure whose total is below this share of the highest one is left out. */
    private static final double MIN_TOTAL_SHARE = 0.85;

    /** A row whose cosine with a dimension is higher counts that dimension in units. */
    private static final double MIN_COSINE = 0.999;

    /** A step whose cosine with the previous one is higher makes the next one longer by the factor. */
    private static final double MIN_STEP_COSINE = 0.5;

    private static final double STEP_GROWTH = 1.7;
    private static final double MIN_COEFFICIENT_SUM = 1e-9;
    private static final long SORT_WORK_PER_TYPE = 100;

    /** The order and the weighted rows that a count tree needs to confirm the prices. */
    final PriceArgument unitRows;

    /** By measure and type. */
    private final double[][] measures;

    /** The first measures are dimensions. */
    private final int dimensionCount;

    private final double[] coefficients;
    private final double[] lastChanges;
    private double stepFactor = 1;

    /** Starts from the combination that is closest to {@code prices}, whose total must be positive. */
    VolumePrices(PackingNode node, double[] prices, WorkBudget budget) {
        double[] volumes = node.computeVolumes();
        List<double[]> demands = IntStream.range(0, volumes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -volumes[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .map(dimension -> IntStream.range(0, prices.length)
                        .mapToDouble(type -> node.getCount(type) == 0 ? 0 : node.getRelativeDemand(type, dimension))
                        .toArray())
                .toList();
        // With a positive price, each type has a weight in the rows.
        double[] positivePrices = Arrays.stream(prices)
                .map(price -> Math.max(price, 1.0 / PriceVector.HOST_DUAL_VALUE))
                .toArray();
        PriceArgument tree = CountRepair.createCertificate(PriceVector.roundPrices(node, positivePrices), 0, budget)
                .getPrices();
        double[] counts = Arrays.stream(node.copyCounts()).asDoubleStream().toArray();
        double minTotal = MIN_TOTAL_SHARE * computeProduct(demands.get(0), counts);
        List<double[]> selected = new ArrayList<>(demands);
        selected.removeIf(measure -> computeProduct(measure, counts) < minTotal);
        dimensionCount = selected.size();
        // For each dimension, the measure that starts with its coefficient.
        int[] tightestIndexes = IntStream.range(0, dimensionCount).toArray();
        PriceArgument.Builder rows = PriceArgument.newBuilder().addAllOrder(tree.getOrderList());
        for (CountRow row : tree.getCountBranching().getRowsList()) {
            if (row.getWeightsCount() > 0) {
                double[] measure = toMeasure(node, tree.getOrderList(), row, demands, budget);
                int dimension = IntStream.range(0, dimensionCount)
                        .boxed()
                        .max(Comparator.comparingDouble(index -> computeCosine(demands.get(index), measure)))
                        .orElseThrow();
                if (computeProduct(measure, counts) > computeProduct(selected.get(tightestIndexes[dimension]), counts)) {
                    if (computeCosine(demands.get(dimension), measure) > MIN_COSINE) {
                        tightestIndexes[dimension] = selected.size();
                    }
                    selected.add(measure);
                    rows.getCountBranchingBuilder().addRows(row);
                }
            }
        }
        unitRows = rows.build();
        measures = selected.toArray(double[][]::new);
        // Gradient ascent would take long to move a coefficient between two measures that are nearly equal.
        double[] fit = PriceExcess.fitCoefficients(node, Arrays.copyOf(measures, dimensionCount), prices, budget);
        coefficients = new double[measures.length];
        lastChanges = new double[measures.length];
        double sum = Math.max(MIN_COEFFICIENT_SUM, Arrays.stream(fit).reduce(0, Double::sum));
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            coefficients[tightestIndexes[dimension]] = fit[dimension] / sum;
        }
        projectCoefficients();
    }

    private static double computeCosine(double[] first, double[] second) {
        double normProduct = Math.sqrt(computeProduct(first, first) * computeProduct(second, second));
        return normProduct > 0 ? computeProduct(first, second) / normProduct : 0;
    }

    /** Divides the weights of {@code row} by the most units that the fractional knapsack of one dimension holds, rounded down. */
    private static double[] toMeasure(
            PackingNode node, List<Integer> order, CountRow row, List<double[]> demands, WorkBudget budget) {
        double[] weights = new double[node.getTypeCount()];
        for (int index = 0; index < row.getWeightsCount(); index++) {
            weights[order.get(row.getStart() + index)] = row.getWeights(index);
        }
        double maxUnitCount = Double.POSITIVE_INFINITY;
        for (double[] demand : demands) {
            double unitCount = 0;
            double room = 1;
            for (int type : order.stream()
                    .filter(type -> weights[type] > 0)
                    .sorted(Comparator.comparingDouble(type -> demand[type] / weights[type]))
                    .toList()) {
                double copyCount =
                        demand[type] == 0 ? node.getCount(type) : Math.min(node.getCount(type), room / demand[type]);
                unitCount += copyCount * weights[type];
                room -= copyCount * demand[type];
            }
            maxUnitCount = Math.min(maxUnitCount, Math.floor(unitCount + 1e-6));
            budget.charge(SORT_WORK_PER_TYPE * weights.length);
        }
        double divisor = Math.max(1, maxUnitCount);
        return Arrays.stream(weights).map(weight -> weight / divisor).toArray();
    }

    /** Returns whether most of the price of a host is for units. */
    boolean countsUnits() {
        return Arrays.stream(coefficients, dimensionCount, coefficients.length).reduce(0, Double::sum) > 0.5;
    }

    /** Returns the price of each type. */
    double[] computePrices() {
        double[] prices = new double[measures[0].length];
        for (int index = 0; index < measures.length; index++) {
            for (int type = 0; type < prices.length; type++) {
                prices[type] += coefficients[index] * measures[index][type];
            }
        }
        return prices;
    }

    /** Takes a step of projected gradient ascent on the price total of {@code counts} copies of each type. Steps in one direction grow. */
    void moveCoefficients(double[] counts, double stepSize, WorkBudget budget) {
        double[] changes = coefficients.clone();
        for (int index = 0; index < measures.length; index++) {
            coefficients[index] += stepFactor * stepSize * computeProduct(measures[index], counts);
        }
        projectCoefficients();
        Arrays.setAll(changes, index -> coefficients[index] - changes[index]);
        stepFactor = computeCosine(changes, lastChanges) > MIN_STEP_COSINE
                ? stepFactor * STEP_GROWTH
                : Math.max(1, stepFactor / (STEP_GROWTH * STEP_GROWTH));
        System.arraycopy(changes, 0, lastChanges, 0, changes.length);
        budget.charge(2L * measures.length * counts.length);
    }

    /** Moves the coefficients to the nearest point that is non-negative and has the sum 1. */
    private void projectCoefficients() {
        double[] sorted = coefficients.clone();
        Arrays.sort(sorted);
        double sum = 0;
        double shift = Double.NEGATIVE_INFINITY;
        for (int count = 1; count <= sorted.length; count++) {
            sum += sorted[sorted.length - count];
            shift = Math.max(shift, (sum - 1) / count);
        }
        for (int index = 0; index < coefficients.length; index++) {
            coefficients[index] = Math.max(0, coefficients[index] - shift);
        }
    }

    private static double computeProduct(double[] first, double[] second) {
        double sum = 0;
        for (int index = 0; index < first.length; index++) {
            sum += first[index] * second[index];
        }
        return sum;
    }
}
