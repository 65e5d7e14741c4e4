package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import org.jspecify.annotations.Nullable;

/**
 * Solves the covering LP inexactly by the augmented Lagrangian method. With prices centered at {@code c}, the price of
 * a type is {@code max(0, c + step * (count - coverage))}; coordinate descent moves each column's value until its dual value
 * is 1, and then the center moves to the prices. The proximal term also stabilizes column generation. With host types, the
 * thresholds of {@link HostRows} replace the 1.
 */
final class ProximalMaster {
    private static final int INNER_PASS_COUNT = 6;
    private static final int PASSES_PER_PENALTY_PASS = 2;
    private static final int FULL_SWEEP_PERIOD = 3;
    private static final double MIN_STEP_SHARE = 0.3;
    /** The step of an origin's row, relative to that of an item of the mean price. */
    private static final double ORIGIN_STEP_SHARE = 0.3;

    private final int[] counts;
    private final MasterColumns columns;
    private final SeededRandom random;
    private final double[] center;
    private final double[] steps;
    private final double[] unclippedPrices;

    /** Null if hosts are identical. */
    private final @Nullable HostRows hostRows;

    private final double maxPrice;

    /** Null unless single prices have limits. */
    @Nullable
    PriceLimits priceLimits;

    /** Null unless the prices are tuned for a small tree. */
    @Nullable
    PenaltyColumns penalties;

    /** Creates a master that updates {@code prices}, {@code thresholds} and the values of {@code columns} in place. */
    ProximalMaster(PackingNode node, MasterColumns columns, double[] prices, double[] thresholds, SeededRandom random) {
        hostRows = node.hasHostTypes() ? new HostRows(node.getHosts(), thresholds) : null;
        // A column of one item on an added host would have the same effect.
        maxPrice = node.getHosts().mayAddHosts()
                ? Double.POSITIVE_INFINITY
                : node.getHosts().getAddedHostCost();
        this.counts = node.copyCounts();
        this.columns = columns;
        this.random = random;
        this.center = prices;
        this.steps = new double[counts.length];
        this.unclippedPrices = new double[counts.length];
    }

    /** Moves the center {@code updateCount} times. An uncovered type's price grows by about {@code stepSize} of itself. */
    void solveLp(double stepSize, int updateCount, WorkBudget budget) {
        initializeSteps(stepSize);
        if (priceLimits != null) {
            priceLimits.resetSlacks(unclippedPrices, budget);
        }
        if (penalties != null) {
            penalties.initializeSteps(unclippedPrices, steps);
        }
        ActiveColumns active = new ActiveColumns(columns, steps, hostRows);
        for (int update = 0; update < updateCount; update++) {
            WorkBudget.checkInterrupt();
            if (update % FULL_SWEEP_PERIOD == 0) {
                active.selectColumns(unclippedPrices, random, budget);
            }
            updateValues(active, budget);
            for (int type = 0; type < counts.length; type++) {
                double price = Math.max(0, unclippedPrices[type]);
                price = price < maxPrice ? price : maxPrice;
                unclippedPrices[type] += price - center[type];
                center[type] = price;
            }
            if (hostRows != null) {
                hostRows.moveCenter();
            }
            if (columns.stays != null) {
                columns.stays.moveCenter();
            }
        }
    }

    private void updateValues(ActiveColumns active, WorkBudget budget) {
        if (priceLimits == null && penalties == null) {
            active.updateValues(unclippedPrices, INNER_PASS_COUNT, budget);
            return;
        }
        updateSlacks(budget);
        for (int pass = 0; pass < INNER_PASS_COUNT; pass++) {
            if (penalties != null && pass % PASSES_PER_PENALTY_PASS == 0) {
                penalties.updateValues(unclippedPrices, steps, budget);
            }
            active.updateValues(unclippedPrices, 1, budget);
            updateSlacks(budget);
        }
    }

    private void updateSlacks(WorkBudget budget) {
        if (priceLimits != null) {
            priceLimits.updateSlacks(unclippedPrices, budget);
        }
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
        for (int column = 0; column < columns.size(); column++) {
            for (int entry = columns.offsets[column];
                    columns.values[column] > 0 && entry < columns.offsets[column + 1];
                    entry++) {
                unclippedPrices[columns.entries[entry]] -= steps[columns.entries[entry]] * columns.values[column];
            }
        }
        StayRows stays = columns.stays;
        if (stays != null) {
            stays.initializeSteps(ORIGIN_STEP_SHARE * stepSize * totalPrice / itemCount);
            for (int column = 0; column < columns.size(); column++) {
                stays.unclippedDuals[columns.origins[column]] +=
                        stays.steps[columns.origins[column]] * columns.values[column];
            }
        }
        if (hostRows != null) {
            hostRows.initializeSteps(stepSize);
            for (int column = 0; column < columns.size(); column++) {
                hostRows.addHosts(columns.hostTypes[column], columns.values[column]);
            }
        }
    }
}
