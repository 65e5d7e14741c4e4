package io.roundpack.packing.classes;

import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Estimates how much price each item loses if one of its demands is rounded down by a host's capacity. Most items lose nothing
 * in most dimensions, so these slopes decide where classes are worth splitting. Immutable.
 */
final class PriceSlopes {
    /** With more dimensions, no affordable number of classes could resolve each. */
    private static final int MAX_DIMENSION_COUNT = 6;

    /** Before an LP, a dimension weighs in by its utilization to this power. */
    private static final double UTILIZATION_EXPONENT = 8;

    private static final int NEIGHBOR_COUNT = 12;
    private static final int SWEEP_COUNT = 30;
    private static final double RIDGE = 0.001;

    /** In multiples of the mean price of a host. A price that jumps would otherwise take all classes. */
    private static final double MAX_SLOPE = 3;

    /** Each slope is raised by this share of its dimension's mean, and by the minimum, so that every class is split in the end. */
    private static final double MEAN_SHARE = 0.1;

    private static final double MIN_SLOPE = 1e-4;
    private static final double PREVIOUS_SHARE = 0.3;
    private static final int DISTANCE_WORK = 8;

    /** The fullest dimensions. Slopes are indexed by position in this array. */
    final int[] dimensions;

    /** The prior slopes. */
    final float[] weights;

    /** Items of one cell share their slopes. */
    final int[] cellByItem;

    /** By cell, then position. */
    final float[] slopes;

    private PriceSlopes(int[] dimensions, float[] weights, int[] cellByItem, float[] slopes) {
        this.dimensions = dimensions;
        this.weights = weights;
        this.cellByItem = cellByItem;
        this.slopes = slopes;
    }

    /** Returns slopes that are equal for all items, and follow the utilization of each dimension. */
    static PriceSlopes createPrior(Instance instance) {
        double[] utilizations = IntStream.range(0, instance.getDimensionCount())
                .mapToDouble(dimension -> computeUtilization(instance, dimension))
                .toArray();
        int[] dimensions = IntStream.range(0, utilizations.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -utilizations[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        double maxUtilization = Math.max(Double.MIN_NORMAL, utilizations[dimensions[0]]);
        float[] weights = new float[dimensions.length];
        for (int position = 0; position < weights.length; position++) {
            weights[position] = (float) (MIN_SLOPE
                    + StrictMath.pow(utilizations[dimensions[position]] / maxUtilization, UTILIZATION_EXPONENT));
        }
        return new PriceSlopes(dimensions, weights, new int[instance.getItemCount()], weights);
    }

    private static double computeUtilization(Instance instance, int dimension) {
        HostSupply supply = instance.getHostSupply();
        double capacity = (double) instance.getCapacity(dimension);
        for (int hostType = 1; hostType < supply.getTypeCount(); hostType++) {
            capacity += (double) supply.getExistingType(hostType).capacities().get(dimension)
                    * supply.getExistingType(hostType).maxCount();
        }
        double demand = 0;
        for (int item = 0; item < instance.getItemCount(); item++) {
            demand += (double) instance.getDemand(item, dimension);
        }
        return demand / capacity;
    }

    /** Returns other slopes for the same dimensions. */
    PriceSlopes withCells(int[] newCellByItem, float[] newSlopes) {
        return new PriceSlopes(dimensions, weights, newCellByItem, newSlopes);
    }

    /** Returns the slopes of {@code prices} around each of {@code classes}, blended with these. */
    PriceSlopes fitPrices(ItemClasses classes, double[] prices, WorkBudget budget) {
        PackingNode node = classes.node;
        int width = dimensions.length;
        double[][] points = new double[prices.length][width];
        double totalPrice = Double.MIN_NORMAL;
        double totalSize = Double.MIN_NORMAL;
        for (int type = 0; type < prices.length; type++) {
            for (int position = 0; position < width; position++) {
                points[type][position] = node.getRelativeDemand(type, dimensions[position]);
            }
            totalPrice += prices[type] * node.getCount(type);
            totalSize += points[type][0] * node.getCount(type);
        }
        double priceScale = totalSize / totalPrice;
        double[] scaledPrices =
                Arrays.stream(prices).map(price -> price * priceScale).toArray();
        double[][] fitted = new double[prices.length][];
        double[] means = new double[width];
        for (int type = 0; type < prices.length; type++) {
            WorkBudget.checkInterrupt();
            fitted[type] = fitNeighbors(points, scaledPrices, type);
            for (int position = 0; position < width; position++) {
                means[position] += fitted[type][position] * node.getCount(type) / cellByItem.length;
            }
        }
        budget.charge((long) DISTANCE_WORK * prices.length * prices.length);
        double previousShare = slopes == weights ? 0 : PREVIOUS_SHARE;
        float[] blended = new float[prices.length * width];
        for (int item = 0; item < cellByItem.length; item++) {
            int type = classes.classByItem[item];
            for (int position = 0; position < width; position++) {
                double slope = fitted[type][position] + MEAN_SHARE * means[position] + MIN_SLOPE;
                blended[type * width + position] += (float)
                        ((previousShare * slopes[cellByItem[item] * width + position] + (1 - previousShare) * slope)
                                / node.getCount(type));
            }
        }
        return withCells(classes.classByItem, blended);
    }

    /** Solves the non-negative least squares problem of the nearest points by coordinate descent, with a ridge towards the prior. */
    private double[] fitNeighbors(double[][] points, double[] prices, int center) {
        int width = dimensions.length;
        double[][] gram = new double[width][width];
        double[] moments = new double[width];
        for (int neighbor : findNeighbors(points, center)) {
            double weight = 1 / (computeSquaredDistance(points[center], points[neighbor]) + 1e-12);
            for (int row = 0; row < width; row++) {
                double difference = weight * (points[neighbor][row] - points[center][row]);
                moments[row] += difference * (prices[neighbor] - prices[center]);
                for (int column = 0; column < width; column++) {
                    gram[row][column] += difference * (points[neighbor][column] - points[center][column]);
                }
            }
        }
        double ridge = RIDGE * NEIGHBOR_COUNT;
        double[] fitted = new double[width];
        for (int sweep = 0; sweep < SWEEP_COUNT; sweep++) {
            for (int row = 0; row < width; row++) {
                double residual = moments[row] + ridge * weights[row];
                for (int column = 0; column < width; column++) {
                    residual -= column == row ? 0 : gram[row][column] * fitted[column];
                }
                fitted[row] = Math.max(0, Math.min(MAX_SLOPE, residual / (gram[row][row] + ridge)));
            }
        }
        return fitted;
    }

    private int[] findNeighbors(double[][] points, int center) {
        int[] neighbors = new int[Math.min(NEIGHBOR_COUNT, points.length - 1)];
        double[] distances = new double[neighbors.length];
        Arrays.fill(distances, Double.POSITIVE_INFINITY);
        for (int other = 0; other < points.length; other++) {
            double distance = computeSquaredDistance(points[center], points[other]);
            int index = neighbors.length - 1;
            if (other != center && distance < distances[index]) {
                for (; index > 0 && distances[index - 1] > distance; index--) {
                    distances[index] = distances[index - 1];
                    neighbors[index] = neighbors[index - 1];
                }
                distances[index] = distance;
                neighbors[index] = other;
            }
        }
        return neighbors;
    }

    private double computeSquaredDistance(double[] first, double[] second) {
        double distance = 0;
        for (int position = 0; position < first.length; position++) {
            double difference = (first[position] - second[position]) * weights[position];
            distance += difference * difference;
        }
        return distance;
    }
}
