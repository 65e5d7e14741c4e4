package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/**
 * Solves the covering LP inexactly by the augmented Lagrangian method. With prices centered at {@code c}, the price of
 * a type is {@code max(0, c + step * (count - coverage))}; coordinate descent moves each column's value until its worth
 * is 1, and then the center moves to the prices. The proximal term also stabilizes column generation.
 */
final class ProximalMaster {
    private static final int INNER_PASS_COUNT = 6;
    private static final int FULL_SWEEP_PERIOD = 3;
    private static final double MIN_STEP_SHARE = 0.3;
    private static final int COLUMN_WORK = 14;
    private static final int ENTRY_WORK = 2;

    private final int[] counts;
    private final ColumnPool pool;
    private final SeededRandom random;
    private final double[] center;
    private final double[] steps;
    private final double[] unclippedPrices;
    private long work;

    /** Creates a master that updates {@code prices} and the values of {@code pool} in place. */
    ProximalMaster(PackingNode node, ColumnPool pool, double[] prices, SeededRandom random) {
        this.counts = node.copyCounts();
        this.pool = pool;
        this.random = random;
        this.center = prices;
        this.steps = new double[counts.length];
        this.unclippedPrices = new double[counts.length];
    }

    /** Moves the center {@code updateCount} times. An uncovered type's price grows by about {@code stepSize} of itself. */
    void solve(double stepSize, int updateCount, WorkBudget budget) {
        initializeSteps(stepSize);
        int[] activeColumns = new int[pool.size()];
        int activeCount = 0;
        for (int update = 0; update < updateCount; update++) {
            if (update % FULL_SWEEP_PERIOD == 0) {
                activeCount = 0;
                for (int column = 0; column < activeColumns.length; column++) {
                    updateColumn(column);
                    if (pool.values[column] > 0) {
                        activeColumns[activeCount++] = column;
                    }
                }
            }
            random.shuffle(activeColumns, activeCount);
            for (int pass = 0; pass < INNER_PASS_COUNT; pass++) {
                for (int index = 0; index < activeCount; index++) {
                    updateColumn(activeColumns[index]);
                }
            }
            for (int type = 0; type < counts.length; type++) {
                double price = Math.max(0, unclippedPrices[type]);
                unclippedPrices[type] += price - center[type];
                center[type] = price;
            }
        }
        budget.charge(work);
        work = 0;
    }

    private void initializeSteps(double stepSize) {
        double totalPrice = 1;
        int itemCount = 0;
        for (int type = 0; type < counts.length; type++) {
            totalPrice += center[type] * counts[type];
            itemCount += counts[type];
        }
        for (int type = 0; type < counts.length; type++) {
            steps[type] =
                    stepSize * (center[type] + MIN_STEP_SHARE * totalPrice / itemCount) / Math.max(1, counts[type]);
            unclippedPrices[type] = center[type] + steps[type] * counts[type];
        }
        for (int column = 0; column < pool.size(); column++) {
            if (pool.values[column] > 0) {
                applyChange(column, pool.values[column]);
            }
        }
    }

    private void updateColumn(int column) {
        int[] entries = pool.entries;
        int start = pool.offsets[column];
        int end = pool.offsets[column + 1];
        double doubledWorth = 0;
        for (int entry = start; entry < end; entry++) {
            double price = unclippedPrices[entries[entry]];
            doubledWorth += price + Math.abs(price);
        }
        double value = pool.values[column];
        work += COLUMN_WORK + end - start;
        if (value == 0 && doubledWorth <= 2) {
            return;
        }
        // The k-th copy of a type adds 2k - 1, so that the copies add up to the square of their number.
        double curvature = 0;
        int previousType = -1;
        int weight = 1;
        for (int entry = start; entry < end; entry++) {
            weight = entries[entry] == previousType ? weight + 2 : 1;
            previousType = entries[entry];
            curvature += weight * steps[previousType];
        }
        double change = Math.max(-value, (0.5 * doubledWorth - 1) / curvature);
        pool.values[column] = value + change;
        applyChange(column, change);
        work += (long) ENTRY_WORK * (end - start);
    }

    private void applyChange(int column, double change) {
        int[] entries = pool.entries;
        for (int entry = pool.offsets[column], end = pool.offsets[column + 1]; entry < end; entry++) {
            unclippedPrices[entries[entry]] -= steps[entries[entry]] * change;
        }
    }
}
