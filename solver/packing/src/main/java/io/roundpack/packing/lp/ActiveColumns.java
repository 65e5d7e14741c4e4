package io.roundpack.packing.lp;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** Coordinate descent on the columns of a pool that have a positive value or a dual value above 1, copied contiguously. */
final class ActiveColumns {
    private static final int MAX_SORTED_SIZE = 32;

    private final ColumnPool pool;
    private final double[] steps;
    private int[] columns = new int[0];
    private int[] offsets = new int[1];
    private int[] entries = new int[0];
    private double[] values = new double[0];
    private double[] inverseCurvatures = new double[0];

    ActiveColumns(ColumnPool pool, double[] steps) {
        this.pool = pool;
        this.steps = steps;
    }

    /** Scans the whole pool. The order is by size, which makes the loops over entries predictable, and then random. */
    void selectColumns(double[] prices, SeededRandom random, WorkBudget budget) {
        int[] selected = new int[pool.size()];
        int[] sizeOffsets = new int[MAX_SORTED_SIZE + 2];
        int count = 0;
        int entryCount = 0;
        for (int column = 0; column < selected.length; column++) {
            if (pool.values[column] > 0
                    || computeDualValue(prices, pool.entries, pool.offsets[column], pool.offsets[column + 1]) > 1) {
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
        budget.charge(8L * selected.length + pool.offsets[selected.length] + 30L * count + 2L * entryCount);
    }

    private int getSize(int column) {
        return pool.offsets[column + 1] - pool.offsets[column];
    }

    private void copyColumns(int entryCount) {
        offsets = new int[columns.length + 1];
        entries = new int[entryCount];
        values = new double[columns.length];
        inverseCurvatures = new double[columns.length];
        for (int index = 0; index < columns.length; index++) {
            copyColumn(index);
        }
    }

    private void copyColumn(int index) {
        int column = columns[index];
        int entry = offsets[index];
        // The k-th copy of a type adds 2k - 1, so that the copies add up to the square of their number.
        double curvature = 0;
        double weight = 1;
        int previousType = -1;
        for (int source = pool.offsets[column]; source < pool.offsets[column + 1]; source++) {
            int type = pool.entries[source];
            weight = type == previousType ? weight + 2 : 1;
            previousType = type;
            curvature += weight * steps[type];
            entries[entry++] = type;
        }
        offsets[index + 1] = entry;
        values[index] = pool.values[column];
        inverseCurvatures[index] = 1 / curvature;
    }

    int countEntries() {
        return entries.length;
    }

    /** Moves each column's value until its dual value is 1 or its value 0, {@code passCount} times. */
    void updateValues(double[] prices, int passCount, WorkBudget budget) {
        for (int pass = 0; pass < passCount; pass++) {
            runPass(prices);
        }
        for (int index = 0; index < columns.length; index++) {
            pool.values[columns[index]] = values[index];
        }
        budget.charge(passCount * (5L * columns.length + entries.length));
    }

    private void runPass(double[] prices) {
        for (int index = 0; index < values.length; index++) {
            int start = offsets[index];
            int end = offsets[index + 1];
            double value =
                    values[index] + (computeDualValue(prices, entries, start, end) - 1) * inverseCurvatures[index];
            value = 0.5 * (value + Math.abs(value));
            double change = value - values[index];
            values[index] = value;
            lowerPrices(prices, start, end, change);
        }
    }

    // A column has few entries, and the loops that the JIT compiler generates cost more to enter than those take. So
    // these
    // two methods are unrolled, with a loop condition that the compiler does not recognize as a counted one.

    private void lowerPrices(double[] prices, int start, int end, double change) {
        int entry = start;
        for (; end - entry >= 4; entry += 4) {
            lowerTwoPrices(prices, entry, change);
            lowerTwoPrices(prices, entry + 2, change);
        }
        if (end - entry >= 2) {
            lowerTwoPrices(prices, entry, change);
            entry += 2;
        }
        if (entry < end) {
            prices[entries[entry]] -= steps[entries[entry]] * change;
        }
    }

    private void lowerTwoPrices(double[] prices, int entry, double change) {
        prices[entries[entry]] -= steps[entries[entry]] * change;
        prices[entries[entry + 1]] -= steps[entries[entry + 1]] * change;
    }

    /** Sums the positive prices. */
    private static double computeDualValue(double[] prices, int[] entries, int start, int end) {
        double sum = 0;
        int entry = start;
        for (; end - entry >= 4; entry += 4) {
            sum += sumTwo(prices, entries, entry) + sumTwo(prices, entries, entry + 2);
        }
        if (end - entry >= 2) {
            sum += sumTwo(prices, entries, entry);
            entry += 2;
        }
        return 0.5 * (entry < end ? sum + doublePositive(prices[entries[entry]]) : sum);
    }

    private static double sumTwo(double[] prices, int[] entries, int entry) {
        return doublePositive(prices[entries[entry]]) + doublePositive(prices[entries[entry + 1]]);
    }

    /** Returns 2 * max(0, value). {@code Math.max} is several times slower because of its rules for NaN and -0. */
    private static double doublePositive(double value) {
        return value + Math.abs(value);
    }
}
