package io.roundpack.packing.waste;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.PriceExcess;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The pattern LP of identical hosts in which only outliers may exceed their {@link VolumePrices}. Its columns are the hosts of the
 * outliers, and all other items count as a fluid. Where the prices of the full LP are linear in the demands but for a few types,
 * it has nearly the same value, converges far sooner, and has prices without noise. See docs/design/waste-bound.md.
 */
public final class OutlierLp {
    /** In hosts. A type whose price is further above a linear function of the demands is an outlier. */
    private static final double MIN_EXCESS = 0.01;

    private static final double FINAL_STEP_SIZE = 0.002;
    private static final int MOVE_COUNT = 10;
    private static final int COLUMNS_PER_TYPE = 4;
    private static final int COLUMN_WORK = 100;

    /** The step of the volume prices for one outlier, relative to that of the master. */
    private static final double VOLUME_STEP_RATIO = 0.3;

    final PackingNode node;
    final VolumePrices volumePrices;
    final ColumnGeneration master;
    Outliers outliers;

    /** @param start a solution of this LP or of the full one, for {@code node} */
    public OutlierLp(PackingNode node, WarmStart start, SeededRandom random, WorkBudget budget) {
        this.node = node;
        double[] excesses = PriceExcess.computeExcesses(node, start.copyPrices(), budget);
        volumePrices = new VolumePrices(node, start.copyPrices(), budget);
        Outliers selected = new Outliers(node, volumePrices.computePrices(), type -> excesses[type] > MIN_EXCESS);
        outliers = selected;
        List<WarmStart.Column> columns = start.getColumns().stream()
                .filter(column -> Arrays.stream(column.pattern().toArray()).anyMatch(selected::contains))
                .toList();
        master = new ColumnGeneration(node, start.withColumns(columns), random);
        budget.charge((long) COLUMN_WORK * start.getColumns().size());
    }

    /** Returns the dual objective: an estimate of the LP value, not a bound. */
    public double getObjective() {
        return master.getObjective();
    }

    /** Returns the patterns that exact pricing has found, oldest first. */
    public List<Pattern> getViolatedPatterns() {
        return master.getViolatedPatterns();
    }

    public boolean isOutlier(int type) {
        return outliers.contains(type);
    }

    public WarmStart createSnapshot() {
        return master.createSnapshot(COLUMNS_PER_TYPE);
    }

    /** Runs {@code iterationCount} iterations with a falling step size, at least 2, or fewer if {@code budget} is exhausted. */
    public void improveSolution(double firstStepSize, int iterationCount, WorkBudget budget) {
        double totalWork = Math.max(1, budget.getRemaining());
        double progress = 0;
        for (int iteration = 0; progress < 1; iteration++) {
            progress = Math.max(iteration / (iterationCount - 1.0), 1 - budget.getRemaining() / totalWork);
            runIteration(firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress), budget);
        }
    }

    /** Solves for the outliers' hosts, and then moves the volume prices to the measures that the other items fill most. */
    private void runIteration(double stepSize, WorkBudget budget) {
        double[] changes = volumePrices.computePrices();
        Outliers previous = outliers;
        outliers = outliers.withVolumePrices(changes.clone());
        master.limitPrices(IntStream.range(0, node.getTypeCount())
                .mapToDouble(outliers::getMaxPrice)
                .toArray());
        Arrays.setAll(changes, type -> changes[type] - previous.getVolumePrice(type));
        master.shiftLimitedPrices(changes);
        master.runIteration(stepSize, MOVE_COUNT, budget);
        master.runIteration(stepSize, MOVE_COUNT, budget);
        double[] counts = master.computeCoverage();
        Arrays.setAll(counts, type -> outliers.contains(type) ? 0 : Math.max(0, node.getCount(type) - counts[type]));
        volumePrices.moveCoefficients(
                counts, VOLUME_STEP_RATIO * stepSize / Math.sqrt(1 + outliers.types.length), budget);
    }
}
