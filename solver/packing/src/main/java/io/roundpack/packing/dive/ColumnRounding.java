package io.roundpack.packing.dive;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Selects disjoint patterns from an LP solution, greedily by their values with random noise. */
final class ColumnRounding {
    private static final double VALUE_NOISE = 0.1;
    private static final double DEFICIT_WEIGHT = 0.1;

    /** Each pass takes the columns whose unselected items have at least this share of the column's total price. */
    private static final double[] MIN_PRICE_SHARES = {1, 0.8, 0.6, 0.4};

    private final int[] unselectedCounts;
    private final double[] prices;
    private final WarmStart solution;
    private final AvailableHosts hosts;

    /** By host type. */
    private final int[] selectedCounts;

    /** How many more patterns may be selected on host types that have reached their minimum. */
    private int optionalHostCount = Integer.MAX_VALUE;

    private final List<Pattern> selected = new ArrayList<>();
    /** By descending weighted value. A column occurs as often as its rounded-up value. */
    private List<WarmStart.Column> candidates = new ArrayList<>();

    /** @param prefersLargeItems whether columns of large items come earlier, since few columns fit those at the end of a dive */
    ColumnRounding(PackingNode node, WarmStart solution, boolean prefersLargeItems, SeededRandom random) {
        unselectedCounts = node.copyCounts();
        prices = solution.copyPrices();
        this.solution = solution;
        hosts = node.getHosts();
        selectedCounts = new int[hosts.getTypeCount()];
        for (WarmStart.Column column : solution.getColumns()) {
            double weight = prefersLargeItems && column.value() > 0 ? computeWeight(node, column.pattern()) : 1;
            for (double value = column.value(); value > 0; value--) {
                candidates.add(new WarmStart.Column(
                        column.pattern(), weight * value * (1 + VALUE_NOISE * random.nextDouble())));
            }
        }
        candidates.sort(Comparator.comparingDouble(column -> -column.value()));
    }

    /** Grows with the sum of the squares of the items' largest relative demands (journal/accumulating-search.md). */
    private static double computeWeight(PackingNode node, Pattern pattern) {
        double sum = 0;
        for (int index = 0; index < pattern.size(); index++) {
            double size = 0;
            for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
                size = Math.max(size, node.getRelativeDemand(pattern.getType(index), dimension));
            }
            sum += size * size;
        }
        return StrictMath.exp(sum);
    }

    /** Returns up to {@code patternCount} columns. */
    List<Pattern> selectWholeColumns(int patternCount) {
        runPass(Double.POSITIVE_INFINITY, patternCount);
        return selected;
    }

    /**
     * Returns {@code hostCount} patterns, or as many as there are hosts: whole columns, the unselected parts of other columns,
     * and then empty hosts. {@code hostCount} must be at least the sum of the host types' minimums.
     */
    List<Pattern> selectPartialColumns(int hostCount) {
        optionalHostCount = hostCount - hosts.sumMinCounts();
        for (double minPriceShare : MIN_PRICE_SHARES) {
            runPass(minPriceShare, hostCount);
        }
        double[] lpCounts = solution.computeHostCounts();
        double[] dualValues = solution.computeMaxDualValues();
        while (selected.size() < Math.min(hostCount, hosts.sumMaxCounts())) {
            selectPattern(Pattern.of().withHostType(selectEmptyHost(lpCounts, dualValues)));
        }
        return selected;
    }

    /** Prefers the host types that hold the most, and then those that lack the most hosts of their count in the LP. */
    private int selectEmptyHost(double[] lpCounts, double[] dualValues) {
        int bestType = UNLIMITED_TYPE;
        double bestScore = Double.NEGATIVE_INFINITY;
        for (int hostType = 0; hostType < selectedCounts.length; hostType++) {
            double deficit = lpCounts[hostType] - selectedCounts[hostType];
            double score = dualValues[hostType] + DEFICIT_WEIGHT * deficit / (1 + Math.abs(deficit));
            if (hasHostLeft(hostType) && score > bestScore) {
                bestScore = score;
                bestType = hostType;
            }
        }
        return bestType;
    }

    private boolean hasHostLeft(int hostType) {
        return selectedCounts[hostType]
                < (optionalHostCount > 0 ? hosts.getMaxCount(hostType) : hosts.getMinCount(hostType));
    }

    private void selectPattern(Pattern pattern) {
        selected.add(pattern);
        if (++selectedCounts[pattern.getHostType()] > hosts.getMinCount(pattern.getHostType())) {
            optionalHostCount--;
        }
    }

    private void runPass(double minPriceShare, int patternCount) {
        List<WarmStart.Column> rejected = new ArrayList<>();
        for (int index = 0; index < candidates.size() && selected.size() < patternCount; index++) {
            if (!trySelect(candidates.get(index).pattern(), minPriceShare)) {
                rejected.add(candidates.get(index));
            }
        }
        candidates = rejected;
    }

    private boolean trySelect(Pattern pattern, double minPriceShare) {
        if (!hasHostLeft(pattern.getHostType())) {
            return false;
        }
        int[] types = new int[pattern.size()];
        int size = 0;
        double totalPrice = 0;
        double unselectedPrice = 0;
        for (int index = 0; index < types.length; index++) {
            int type = pattern.getType(index);
            totalPrice += prices[type];
            if (unselectedCounts[type] > 0) {
                unselectedCounts[type]--;
                unselectedPrice += prices[type];
                types[size++] = type;
            }
        }
        if (size == types.length || (unselectedPrice > 0 && unselectedPrice >= minPriceShare * totalPrice)) {
            selectPattern(pattern.withEntries(types, size));
            return true;
        }
        Arrays.stream(types, 0, size).forEach(type -> unselectedCounts[type]++);
        return false;
    }
}
