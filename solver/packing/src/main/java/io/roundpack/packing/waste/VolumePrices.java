package io.roundpack.packing.waste;

import com.google.common.primitives.Doubles;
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

    /** A dimension whose total demand is below this share of the highest one is left out. */
    private static final double MIN_VOLUME_SHARE = 0.85;

    /** A row whose cosine with a dimension is higher counts that dimension in units. */
    private static final double MIN_COSINE = 0.999;

    /** A step whose cosine with the previous one is higher makes the next one longer by the factor. */
    private static final double MIN_STEP_COSINE = 0.5;

    private static final double STEP_GROWTH = 1.7;
    private static final double MIN_COEFFICIENT_SUM = 1e-9;
    private static final long ROW_WORK_PER_TYPE = 250;
    private static final double ROUNDING_TOLERANCE = 1e-6;

    /** The order and the weighted rows that a count tree needs to confirm the prices. */
    final PriceArgument unitRows;

    /** By measure and type. */
    private final double[][] measures;

    private final double[] coefficients;
    private final double[] lastChanges;
    private double stepFactor = 1;

    /** Starts from the combination that is closest to {@code prices}. {@code node} must have an item. */
    VolumePrices(PackingNode node, double[] prices, WorkBudget budget) {
        double[] counts = Arrays.stream(node.copyCounts()).asDoubleStream().toArray();
        List<double[]> demands = listDemands(node);
        List<double[]> selected = new ArrayList<>(demands);
        // For each dimension, the measure that starts with its coefficient.
        int[] tightestIndexes = IntStream.range(0, demands.size()).toArray();
        PriceArgument tree = describeTree(node, prices, budget);
        PriceArgument.Builder rows = PriceArgument.newBuilder().addAllOrder(tree.getOrderList());
        for (CountRow row : tree.getCountBranching().getRowsList()) {
            if (row.getWeightsCount() == 0) {
                continue;
            }
            double[] units = Arrays.stream(OutlierTrees.listWeights(tree, row, counts.length))
                    .asDoubleStream()
                    .toArray();
            double[] cosines = demands.stream()
                    .mapToDouble(demand -> computeCosine(demand, units))
                    .toArray();
            int dimension = Doubles.indexOf(cosines, Doubles.max(cosines));
            double maxUnitCount = Math.max(1, countMaxUnits(units, demands.get(dimension), counts));
            Arrays.setAll(units, type -> units[type] / maxUnitCount);
            if (computeProduct(units, counts) > computeProduct(selected.get(tightestIndexes[dimension]), counts)) {
                tightestIndexes[dimension] =
                        cosines[dimension] > MIN_COSINE ? selected.size() : tightestIndexes[dimension];
                selected.add(units);
                rows.getCountBranchingBuilder().addRows(row);
            }
            budget.charge(ROW_WORK_PER_TYPE * counts.length);
        }
        unitRows = rows.build();
        measures = selected.toArray(double[][]::new);
        coefficients = new double[measures.length];
        lastChanges = new double[measures.length];
        // Gradient ascent would take long to move a coefficient between two measures that are nearly equal.
        double[] fit = PriceExcess.fitCoefficients(node, demands.toArray(double[][]::new), prices, budget);
        double sum = Math.max(MIN_COEFFICIENT_SUM, Arrays.stream(fit).reduce(0, Double::sum));
        for (int dimension = 0; dimension < fit.length; dimension++) {
            coefficients[tightestIndexes[dimension]] = fit[dimension] / sum;
        }
        projectCoefficients();
    }

    /** Returns the relative demands by type in each of the fullest dimensions. A type without copies has none. */
    private static List<double[]> listDemands(PackingNode node) {
        double[] volumes = node.computeVolumes();
        double minVolume = MIN_VOLUME_SHARE * Doubles.max(volumes);
        return IntStream.range(0, volumes.length)
                .filter(dimension -> volumes[dimension] >= minVolume)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -volumes[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .map(dimension -> IntStream.range(0, node.getTypeCount())
                        .mapToDouble(type -> node.getCount(type) == 0 ? 0 : node.getRelativeDemand(type, dimension))
                        .toArray())
                .toList();
    }

    /** Returns the order and the rows of a count tree over all types, also those with a price of 0. */
    private static PriceArgument describeTree(PackingNode node, double[] prices, WorkBudget budget) {
        double[] positivePrices = Arrays.stream(prices)
                .map(price -> Math.max(price, 1.0 / PriceVector.HOST_DUAL_VALUE))
                .toArray();
        return CountRepair.createCertificate(PriceVector.roundPrices(node, positivePrices), 0, budget)
                .getPrices();
    }

    /** Returns the most {@code units} of a fractional knapsack with {@code demands} and a capacity of 1, rounded down. */
    private static double countMaxUnits(double[] units, double[] demands, double[] counts) {
        double unitCount = 0;
        double room = 1;
        for (int type : IntStream.range(0, units.length)
                .filter(type -> units[type] > 0)
                .boxed()
                .sorted(Comparator.comparingDouble(type -> demands[type] / units[type]))
                .toList()) {
            double copyCount = demands[type] == 0 ? counts[type] : Math.min(counts[type], room / demands[type]);
            unitCount += copyCount * units[type];
            room -= copyCount * demands[type];
        }
        return Math.floor(unitCount + ROUNDING_TOLERANCE);
    }

    private static double computeCosine(double[] first, double[] second) {
        double normProduct = Math.sqrt(computeProduct(first, first) * computeProduct(second, second));
        return normProduct > 0 ? computeProduct(first, second) / normProduct : 0;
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
