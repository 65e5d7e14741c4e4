package io.roundpack.packing.local;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.lp.HeuristicPricer;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Fills one host after another, each around the largest unassigned item, by heuristic pricing. A host can exchange items with
 * all unassigned ones, so all but the last hosts waste almost nothing (journal/solver-portfolio.md).
 */
final class SequentialFill {
    /** The share of the remaining hosts that is filled at the same prices. */
    private static final double BATCH_SHARE = 0.1;
    /** Relative to the remaining volume. */
    private static final double MIN_SLACK = 0.0005;
    /** Prefers large and unbalanced items, which are the hardest to assign last. */
    private static final double CONVEXITY = 0.015;

    private static final int PRICE_WORK = 10;

    private SequentialFill() {}

    /** Returns a feasible placement in the order of filling. First fit adds the items that {@code budget} does not reach. */
    static List<Pattern> packItems(PackingNode node, int targetHostCount, SeededRandom random, WorkBudget budget) {
        int[] counts = node.copyCounts();
        List<Pattern> hosts = new ArrayList<>();
        int[] anchors = FirstFitDecreasing.sortTypesByDecreasingSize(node);
        int index = findUnassigned(anchors, 0, counts);
        while (index < anchors.length && !budget.isExhausted()) {
            PackingNode rest = node.withCounts(counts);
            double[] volumes = rest.computeVolumes();
            double hostCount =
                    Math.max(targetHostCount - hosts.size(), (1 + MIN_SLACK) * Doubles.max(volumes) + MIN_SLACK);
            HeuristicPricer pricer = new HeuristicPricer(rest, computePrices(rest, volumes, hostCount), random);
            budget.charge((long) PRICE_WORK * counts.length * volumes.length);
            long workPerHost = (long) (budget.getRemaining() / (hostCount + 1));
            for (int count = 0;
                    count < BATCH_SHARE * hostCount && index < anchors.length && !budget.isExhausted();
                    count++) {
                Pattern host = pricer.takePattern(anchors[index], UNLIMITED_TYPE, workPerHost, budget);
                hosts.add(host);
                Arrays.stream(host.toArray()).forEach(type -> counts[type]--);
                index = findUnassigned(anchors, index, counts);
            }
        }
        hosts.addAll(FirstFitDecreasing.packItems(node.withCounts(counts)));
        return hosts;
    }

    /** Returns the first index from {@code fromIndex} on whose type has a positive count, or the length of {@code types}. */
    private static int findUnassigned(int[] types, int fromIndex, int[] counts) {
        int index = fromIndex;
        while (index < types.length && counts[types[index]] == 0) {
            index++;
        }
        return index;
    }

    /**
     * Weighs each dimension by the inverse of its slack on {@code hostCount} hosts. The hosts then waste each dimension in proportion to
     * its slack, and one that has been wasted too much gains weight.
     */
    private static double[] computePrices(PackingNode node, double[] volumes, double hostCount) {
        double[] weights =
                Arrays.stream(volumes).map(volume -> 1 / (hostCount - volume)).toArray();
        double totalWeight = Arrays.stream(weights).reduce(0, Double::sum);
        double[] prices = new double[node.getTypeCount()];
        for (int type = 0; type < prices.length; type++) {
            for (int dimension = 0; node.getCount(type) > 0 && dimension < weights.length; dimension++) {
                double demand = node.getRelativeDemand(type, dimension);
                prices[type] += (weights[dimension] / totalWeight + CONVEXITY * demand) * demand;
            }
        }
        return prices;
    }
}
