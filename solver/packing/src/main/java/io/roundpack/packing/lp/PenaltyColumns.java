package io.roundpack.packing.lp;

import io.roundpack.packing.node.FractionalPattern;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/**
 * Columns of a {@link ProximalMaster} that are no patterns, and whose values have an upper limit. In the dual, each is a soft
 * constraint: the objective loses that limit times the excess of the column's dual value over the threshold.
 */
public final class PenaltyColumns {
    private static final int COLUMN_WORK = 5;

    private static final class Column {
        final int[] types;
        final double[] copyCounts;
        double value;
        double inverseCurvature;

        Column(FractionalPattern pattern) {
            types = pattern.types();
            copyCounts = pattern.copyCounts();
        }
    }

    /** Oldest first. */
    private final List<Column> columns = new ArrayList<>();

    private final double threshold;
    private final int maxCount;
    private double maxValue;

    /** Creates an empty set that keeps at most {@code maxCount} columns. */
    public PenaltyColumns(double threshold, int maxCount) {
        this.threshold = threshold;
        this.maxCount = maxCount;
    }

    /** Adds {@code patterns}. Beyond the maximum count, it drops the older columns of value 0, and then the oldest. */
    public void addColumns(List<FractionalPattern> patterns) {
        patterns.forEach(pattern -> columns.add(new Column(pattern)));
        if (columns.size() > maxCount) {
            columns.subList(0, maxCount / 2).removeIf(column -> column.value == 0);
            columns.subList(0, Math.max(0, columns.size() - maxCount)).clear();
        }
    }

    /** Limits the sum of the values of a full set of columns to {@code hostCount}. */
    public void limitValues(double hostCount) {
        maxValue = hostCount / maxCount;
    }

    /** Subtracts the coverage of the columns from {@code prices}, at the start of a solve with {@code steps}. */
    void initializeSteps(double[] prices, double[] steps) {
        for (Column column : columns) {
            double curvature = 0;
            for (int index = 0; index < column.types.length; index++) {
                curvature += steps[column.types[index]] * column.copyCounts[index] * column.copyCounts[index];
            }
            column.inverseCurvature = 1 / curvature;
            column.value = Math.min(column.value, maxValue);
            subtractCoverage(column, column.value, prices, steps);
        }
    }

    /** Moves each column's value until its dual value is the threshold or its value is at a limit. */
    void updateValues(double[] prices, double[] steps, WorkBudget budget) {
        long work = 0;
        for (Column column : columns) {
            double doubledDualValue = 0;
            for (int index = 0; index < column.types.length; index++) {
                double price = prices[column.types[index]];
                doubledDualValue += column.copyCounts[index] * (price + Math.abs(price));
            }
            double value = column.value + (0.5 * doubledDualValue - threshold) * column.inverseCurvature;
            value = value < 0 ? 0 : value < maxValue ? value : maxValue;
            if (value != column.value) {
                subtractCoverage(column, value - column.value, prices, steps);
                column.value = value;
            }
            work += COLUMN_WORK + 2L * column.types.length;
        }
        budget.charge(work);
    }

    private static void subtractCoverage(Column column, double value, double[] prices, double[] steps) {
        for (int index = 0; index < column.types.length; index++) {
            prices[column.types[index]] -= steps[column.types[index]] * column.copyCounts[index] * value;
        }
    }
}
