package io.roundpack.migration.columns;

import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * One proximal step on the negated dual of a {@link Relaxation}'s columns. Each host's maximum over its columns and over
 * staying unused is a softmax, whose weights are the primal solution. The variables are the changes of the item prices,
 * then one for each dimension that moves all prices by the demands, and one for the price of a host. Without the last
 * ones, prices that must all rise together would take thousands of steps.
 */
final class SmoothedDual {
    private static final double DIMENSION_SCALE = 3;
    private static final double HOST_PRICE_SCALE = 0.3;
    /** A column this many temperatures below the best of its host has no weight. */
    private static final double MAX_EXPONENT = 12;
    /** An item that is covered twice has a price this many temperatures below its floor. */
    private static final double PENALTY_WIDTH = 2;

    private final Relaxation relaxation;
    private final double temperature;
    private final double proximity;
    private final int itemCount;
    private final int dimensionCount;
    /** By dimension, then index into the relaxation's items, like the next three. */
    private final double[][] shares;

    private final double[] centers;
    private final double[] floors;
    private final double[] prices;
    private final double hostPriceCenter;
    private double hostPrice;

    /** The columns by host: those of host index h start at {@code columnOffsets[h]}. */
    private final int[] columnOffsets;

    private final int[] entryOffsets;
    private final int[] entries;
    private final double[] stayCounts;
    private final double[] values;
    private final double[] weights;
    private final boolean[] isRequired;
    private long work;

    SmoothedDual(Relaxation relaxation, double temperature, double proximity) {
        this.relaxation = relaxation;
        this.temperature = temperature;
        this.proximity = proximity;
        itemCount = relaxation.items.length;
        dimensionCount = relaxation.model.dimensionCount;
        shares = new double[dimensionCount][itemCount];
        centers = new double[itemCount];
        floors = new double[itemCount];
        prices = new double[itemCount];
        for (int index = 0; index < itemCount; index++) {
            int item = relaxation.items[index];
            centers[index] = relaxation.prices[item];
            floors[index] = relaxation.model.minPrices[item];
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                shares[dimension][index] = DIMENSION_SCALE * relaxation.model.shares[item * dimensionCount + dimension];
            }
        }
        hostPriceCenter = relaxation.hostPrice;
        int hostCount = relaxation.hosts.length;
        columnOffsets = new int[hostCount + 1];
        isRequired = new boolean[hostCount];
        int entryCount = 0;
        for (int index = 0; index < hostCount; index++) {
            List<Column> columns = relaxation.getColumns(relaxation.hosts[index]);
            isRequired[index] = relaxation.restrictions.isRequired(relaxation.hosts[index]);
            columnOffsets[index + 1] = columnOffsets[index] + columns.size();
            for (Column column : columns) {
                entryCount += column.items.length;
            }
        }
        entryOffsets = new int[columnOffsets[hostCount] + 1];
        entries = new int[entryCount];
        stayCounts = new double[columnOffsets[hostCount]];
        values = new double[stayCounts.length];
        weights = new double[stayCounts.length];
        copyColumns();
        work = 1000 + 6L * entryCount + 40L * itemCount + 20L * values.length;
    }

    private void copyColumns() {
        int position = 0;
        int entryCount = 0;
        for (int host : relaxation.hosts) {
            for (Column column : relaxation.getColumns(host)) {
                for (int item : column.items) {
                    entries[entryCount++] = item;
                }
                stayCounts[position++] = column.stayCount;
                entryOffsets[position] = entryCount;
            }
        }
    }

    /** Updates the relaxation's prices, and the values and weights of its columns. */
    void improvePrices(int maxStepCount, WorkBudget budget) {
        int size = itemCount + dimensionCount + 1;
        long stepWork = Lbfgs.minimize(this::computeValue, size, 0.1 * temperature, 1e-5 * size, maxStepCount);
        budget.charge(stepWork + work);
        for (int index = 0; index < itemCount; index++) {
            relaxation.prices[relaxation.items[index]] = prices[index];
        }
        relaxation.hostPrice = hostPrice;
        int position = 0;
        for (int host : relaxation.hosts) {
            for (Column column : relaxation.getColumns(host)) {
                column.value = values[position];
                column.weight = weights[position++];
            }
        }
    }

    private double computeValue(double[] point, double[] gradient) {
        computePrices(point);
        double value = addPriceTerms(gradient);
        double hostLimit = relaxation.hostLimit;
        // Per host, the limits on its price are as soft as those on the prices of its items.
        double hostExcess = Math.min(0, hostPrice) + Math.max(0, hostPrice - relaxation.maxHostPrice);
        double hostPenalty = relaxation.hosts.length / (8 * PENALTY_WIDTH * temperature);
        value += hostLimit * hostPrice + hostPenalty * hostExcess * hostExcess / 2;
        double hostSlope = hostLimit + hostPenalty * hostExcess;
        computeColumnValues();
        for (int index = 0; index < isRequired.length; index++) {
            value += computeWeights(index) - hostPrice;
        }
        hostSlope -= addCoverage(gradient);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            gradient[itemCount + dimension] = DIMENSION_SCALE * hostSlope + sumProducts(shares[dimension], gradient);
        }
        gradient[itemCount + dimensionCount] = HOST_PRICE_SCALE * hostSlope;
        work += 100 + entries.length + 5L * values.length + (4L + dimensionCount) * itemCount + 20L * isRequired.length;
        return value + addProximalTerm(point, gradient);
    }

    private void computePrices(double[] point) {
        for (int index = 0; index < itemCount; index++) {
            prices[index] = centers[index] + point[index];
        }
        hostPrice = hostPriceCenter + HOST_PRICE_SCALE * point[itemCount + dimensionCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            double change = point[itemCount + dimension];
            double[] row = shares[dimension];
            for (int index = 0; index < itemCount; index++) {
                prices[index] += change * row[index];
            }
            hostPrice += DIMENSION_SCALE * change;
        }
    }

    /** A price below its floor or above its ceiling pays a quadratic penalty. */
    private double addPriceTerms(double[] gradient) {
        double penalty = 1 / (PENALTY_WIDTH * temperature);
        double value = 0;
        for (int index = 0; index < itemCount; index++) {
            double price = prices[index];
            double surplus = price - floors[index];
            double excess =
                    price > Relaxation.MAX_PRICE ? price - Relaxation.MAX_PRICE : 0.5 * (surplus - Math.abs(surplus));
            value += 0.5 * penalty * excess * excess - price;
            gradient[index] = penalty * excess - 1;
        }
        return value;
    }

    private void computeColumnValues() {
        for (int column = 0; column < values.length; column++) {
            double value = stayCounts[column];
            for (int entry = entryOffsets[column]; entry < entryOffsets[column + 1]; entry++) {
                value += prices[entries[entry]];
            }
            values[column] = value;
        }
    }

    /** Writes the weights of one host's columns, and returns their smoothed maximum. */
    private double computeWeights(int hostIndex) {
        int start = columnOffsets[hostIndex];
        int end = columnOffsets[hostIndex + 1];
        double unusedValue = isRequired[hostIndex] && start < end ? Double.NEGATIVE_INFINITY : hostPrice;
        double maxValue = unusedValue;
        for (int column = start; column < end; column++) {
            maxValue = values[column] > maxValue ? values[column] : maxValue;
        }
        double inverseTemperature = 1 / temperature;
        double sum = computeDecay((maxValue - unusedValue) * inverseTemperature);
        for (int column = start; column < end; column++) {
            weights[column] = computeDecay((maxValue - values[column]) * inverseTemperature);
            sum += weights[column];
        }
        double scale = 1 / sum;
        for (int column = start; column < end; column++) {
            weights[column] *= scale;
        }
        return sum == 1 ? maxValue : maxValue + temperature * StrictMath.log(sum);
    }

    /** Returns e^-x for x >= 0, within 1e-7. Unlike {@link Math#exp} it is the same on every JDK, and it is faster than StrictMath. */
    private static double computeDecay(double exponent) {
        if (exponent > MAX_EXPONENT) {
            return 0;
        }
        double x = exponent * (-1.0 / 16);
        double result =
                1 + x * (1 + x * (1.0 / 2 + x * (1.0 / 6 + x * (1.0 / 24 + x * (1.0 / 120 + x * (1.0 / 720))))));
        result *= result;
        result *= result;
        result *= result;
        return result * result;
    }

    /** Adds each item's coverage to {@code gradient}, and returns the number of hosts in use. */
    private double addCoverage(double[] gradient) {
        double hostCount = 0;
        for (int column = 0; column < weights.length; column++) {
            double weight = weights[column];
            if (weight > 0) {
                hostCount += weight;
                for (int entry = entryOffsets[column]; entry < entryOffsets[column + 1]; entry++) {
                    gradient[entries[entry]] += weight;
                }
                work += 8 + entryOffsets[column + 1] - entryOffsets[column];
            }
        }
        return hostCount;
    }

    private static double sumProducts(double[] row, double[] gradient) {
        double sum = 0;
        for (int index = 0; index < row.length; index++) {
            sum += row[index] * gradient[index];
        }
        return sum;
    }

    private double addProximalTerm(double[] point, double[] gradient) {
        double sum = 0;
        for (int index = 0; index < point.length; index++) {
            sum += point[index] * point[index];
            gradient[index] += proximity * point[index];
        }
        return proximity / 2 * sum;
    }
}
