package io.roundpack.packing.lp;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import org.jspecify.annotations.Nullable;

/** Coordinate descent on the master's columns that have a positive value or a dual value above their threshold, copied contiguously. */
final class ActiveColumns {
    private static final int MAX_SORTED_SIZE = 32;

    private final MasterColumns allColumns;
    private final double[] steps;

    /** Null if hosts are identical, and every threshold is 1. */
    private final @Nullable HostRows hostRows;

    private int[] hostTypes = new int[0];
    private int[] columns = new int[0];
    private int[] offsets = new int[1];
    private int[] entries = new int[0];
    private double[] values = new double[0];
    private double[] inverseCurvatures = new double[0];

    /** These two are empty without {@link StayRows}. */
    private int[] origins = new int[0];

    private double[] bonuses = new double[0];

    ActiveColumns(MasterColumns allColumns, double[] steps, @Nullable HostRows hostRows) {
        this.hostRows = hostRows;
        this.allColumns = allColumns;
        this.steps = steps;
    }

    /** Scans all columns. The order is by size, which makes the loops over entries predictable, and then random. */
    void selectColumns(double[] prices, SeededRandom random, WorkBudget budget) {
        int[] selected = new int[allColumns.size()];
        int[] sizeOffsets = new int[MAX_SORTED_SIZE + 2];
        int count = 0;
        int entryCount = 0;
        for (int column = 0; column < selected.length; column++) {
            if (allColumns.values[column] > 0
                    || computeDualValue(
                                            prices,
                                            allColumns.entries,
                                            allColumns.offsets[column],
                                            allColumns.offsets[column + 1])
                                    + allColumns.computeNetBonus(column)
                            > (hostRows == null ? 1 : hostRows.computeThreshold(allColumns.hostTypes[column]))) {
                selected[count++] = column;
                entryCount += getSize(column);
                sizeOffsets[Math.min(MAX_SORTED_SIZE, getSize(column)) + 1]++;
            }
        }
        random.shuffle(selected, count);
        for (int size = 1; size < sizeOffsets.length; size++) {
            sizeOffsets[size] += sizeOffsets[size - 1];
        }
        columns = new int[count];
        for (int index = 0; index < count; index++) {
            columns[sizeOffsets[Math.min(MAX_SORTED_SIZE, getSize(selected[index]))]++] = selected[index];
        }
        copyColumns(entryCount);
        budget.charge(8L * selected.length + allColumns.offsets[selected.length] + 30L * count + 2L * entryCount);
    }

    private int getSize(int column) {
        return allColumns.offsets[column + 1] - allColumns.offsets[column];
    }

    private void copyColumns(int entryCount) {
        offsets = new int[columns.length + 1];
        entries = new int[entryCount];
        hostTypes = new int[columns.length];
        values = new double[columns.length];
        inverseCurvatures = new double[columns.length];
        StayRows stays = allColumns.stays;
        if (stays != null) {
            origins = new int[columns.length];
            bonuses = new double[columns.length];
        }
        for (int index = 0; index < columns.length; index++) {
            int column = columns[index];
            offsets[index + 1] = offsets[index] + getSize(column);
            values[index] = allColumns.values[column];
            hostTypes[index] = allColumns.hostTypes[column];
            // The k-th copy of a type adds 2k - 1, so that the copies add up to the square of their number.
            double curvature = hostRows == null ? 0 : hostRows.steps[hostTypes[index]];
            if (stays != null) {
                origins[index] = allColumns.origins[column];
                bonuses[index] = stays.getMoveCost() * (allColumns.stayCounts[column] - 1);
                curvature += stays.steps[origins[index]];
            }
            int weight = 1;
            for (int entry = offsets[index]; entry < offsets[index + 1]; entry++) {
                entries[entry] = allColumns.entries[allColumns.offsets[column] + entry - offsets[index]];
                weight = entry > offsets[index] && entries[entry] == entries[entry - 1] ? weight + 2 : 1;
                curvature += weight * steps[entries[entry]];
            }
            inverseCurvatures[index] = 1 / curvature;
        }
    }

    int countEntries() {
        return entries.length;
    }

    /** Moves each column's value until its dual value is its threshold or its value 0, {@code passCount} times. */
    void updateValues(double[] prices, int passCount, WorkBudget budget) {
        for (int pass = 0; pass < passCount; pass++) {
            runPass(prices);
        }
        for (int index = 0; index < columns.length; index++) {
            allColumns.values[columns[index]] = values[index];
        }
        budget.charge(
                passCount * ((hostRows == null ? 5L : 12L) * columns.length + entries.length + 3L * origins.length));
    }

    private void runPass(double[] prices) {
        HostRows rows = hostRows;
        StayRows stays = allColumns.stays;
        for (int index = 0; index < values.length; index++) {
            int start = offsets[index];
            int end = offsets[index + 1];
            double threshold = rows == null ? 1 : rows.computeThreshold(hostTypes[index]);
            if (stays != null) {
                double dual = stays.unclippedDuals[origins[index]];
                threshold += 0.5 * (dual + Math.abs(dual)) - bonuses[index];
            }
            double value = values[index]
                    + (computeDualValue(prices, entries, start, end) - threshold) * inverseCurvatures[index];
            value = 0.5 * (value + Math.abs(value));
            double change = value - values[index];
            values[index] = value;
            if (rows != null) {
                rows.addHosts(hostTypes[index], change);
            }
            if (stays != null) {
                stays.unclippedDuals[origins[index]] += stays.steps[origins[index]] * change;
            }
            for (int entry = start; entry < end; entry++) {
                prices[entries[entry]] -= steps[entries[entry]] * change;
            }
        }
    }

    /** Sums the positive prices. {@code Math.max} is several times slower because of its rules for NaN and -0. */
    private static double computeDualValue(double[] prices, int[] entries, int start, int end) {
        double doubledDualValue = 0;
        for (int entry = start; entry < end; entry++) {
            double price = prices[entries[entry]];
            doubledDualValue += price + Math.abs(price);
        }
        return 0.5 * doubledDualValue;
    }
}
