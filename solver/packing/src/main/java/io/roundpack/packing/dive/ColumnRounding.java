package io.roundpack.packing.dive;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Selects disjoint patterns from an LP solution, greedily by their values with random noise. */
final class ColumnRounding {
    private static final double VALUE_NOISE = 0.1;
    /** Each pass takes the columns whose unselected items have at least this share of the column's total price. */
    private static final double[] MIN_PRICE_SHARES = {1, 0.8, 0.6, 0.4};

    private final int[] unselectedCounts;
    private final double[] prices;

    /** By host type. */
    private final int[] freeHostCounts;

    private final List<Pattern> selected = new ArrayList<>();
    /** By descending weighted value. A column occurs as often as its rounded-up value. */
    private List<WarmStart.Column> candidates = new ArrayList<>();

    /** @param prefersLargeItems whether columns of large items come earlier, since few columns fit those at the end of a dive */
    ColumnRounding(PackingNode node, WarmStart solution, boolean prefersLargeItems, SeededRandom random) {
        unselectedCounts = node.copyCounts();
        prices = solution.copyPrices();
        freeHostCounts = node.getHosts().copyMaxCounts();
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
     * and then empty hosts.
     */
    List<Pattern> selectPartialColumns(int hostCount) {
        for (double minPriceShare : MIN_PRICE_SHARES) {
            runPass(minPriceShare, hostCount);
        }
        for (int hostType = 0; hostType < freeHostCounts.length; hostType++) {
            int emptyCount = Math.min(freeHostCounts[hostType], hostCount - selected.size());
            selected.addAll(Collections.nCopies(emptyCount, Pattern.of().withHostType(hostType)));
        }
        return selected;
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
        if (freeHostCounts[pattern.getHostType()] == 0) {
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
            freeHostCounts[pattern.getHostType()]--;
            return selected.add(pattern.withEntries(types, size));
        }
        Arrays.stream(types, 0, size).forEach(type -> unselectedCounts[type]++);
        return false;
    }
}
