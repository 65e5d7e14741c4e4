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
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

    /** Prefers the items that only some hosts admit, before others have filled those. */
    private static final double RESTRICTED_PRICE_FACTOR = 1.05;

    private static final int PRICE_WORK = 10;

    private SequentialFill() {}

    /** Returns a feasible placement in the order of filling. First fit adds the items that {@code budget} does not reach. */
    static List<Pattern> packItems(PackingNode node, int targetObjective, SeededRandom random, WorkBudget budget) {
        int[] counts = node.copyCounts();
        List<Pattern> hosts = new ArrayList<>();
        int[] anchors = FirstFitDecreasing.sortTypesByDifficulty(node);
        int[] hostTypes = HostSelection.sortByDecreasingSize(node);
        int[] plannedCounts = node.hasHostTypes()
                ? new HostSelection(node, List.of()).selectCounts(targetObjective, budget)
                : new int[] {targetObjective};
        int targetHostCount = node.getHosts().getSupply().hasCosts()
                ? Arrays.stream(plannedCounts).sum()
                : targetObjective;
        int[] freeCounts = node.getHosts().copyMaxCounts();
        int index = findUnassigned(anchors, 0, counts);
        while (index < anchors.length && !budget.isExhausted()) {
            PackingNode rest = node.withCounts(counts);
            double[] volumes = rest.computeVolumes();
            double hostCount =
                    Math.max(targetHostCount - hosts.size(), (1 + MIN_SLACK) * Doubles.max(volumes) + MIN_SLACK);
            HeuristicPricer pricer = new HeuristicPricer(
                    rest,
                    computePrices(
                            rest,
                            volumes,
                            node.hasHostTypes()
                                    ? sumCapacities(rest, plannedCounts, volumes)
                                    : fillCapacities(volumes, hostCount)),
                    random);
            budget.charge((long) PRICE_WORK * counts.length * volumes.length);
            long workPerHost = (long) (budget.getRemaining() / (hostCount + 1));
            for (int count = 0;
                    count < BATCH_SHARE * hostCount && index < anchors.length && !budget.isExhausted();
                    count++) {
                int anchor = anchors[index];
                int hostType = Stream.of(plannedCounts, freeCounts)
                        .flatMap(hostCounts -> Arrays.stream(hostTypes)
                                .filter(type -> hostCounts[type] > 0 && node.admitsType(type, anchor))
                                .limit(1)
                                .boxed())
                        .findFirst()
                        .orElse(UNLIMITED_TYPE);
                plannedCounts[hostType] = Math.max(0, plannedCounts[hostType] - 1);
                freeCounts[hostType]--;
                Pattern host = pricer.takePattern(anchor, hostType, workPerHost, budget);
                hosts.add(host);
                Arrays.stream(host.toArray()).forEach(type -> counts[type]--);
                index = findUnassigned(anchors, index, counts);
            }
        }
        hosts.addAll(FirstFitDecreasing.packItems(
                node.withCounts(counts).withHosts(node.getHosts().removeHosts(hosts))));
        return hosts;
    }

    private static double[] fillCapacities(double[] volumes, double hostCount) {
        return Arrays.stream(volumes).map(volume -> hostCount).toArray();
    }

    /** Returns the relative capacities of {@code hostCounts}, raised alike until they exceed {@code volumes}. */
    private static double[] sumCapacities(PackingNode node, int[] hostCounts, double[] volumes) {
        double[] capacities = new double[volumes.length];
        double deficit = 0;
        for (int dimension = 0; dimension < volumes.length; dimension++) {
            for (int hostType = 0; hostType < hostCounts.length; hostType++) {
                capacities[dimension] += (double) hostCounts[hostType]
                        * node.getHostCapacity(hostType, dimension)
                        / node.getCapacity(dimension);
            }
            deficit = Math.max(deficit, (1 + MIN_SLACK) * volumes[dimension] + MIN_SLACK - capacities[dimension]);
        }
        for (int dimension = 0; dimension < volumes.length; dimension++) {
            capacities[dimension] += deficit;
        }
        return capacities;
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
     * Weighs each dimension by the inverse of its slack in {@code capacities}. The hosts then waste each dimension in proportion to
     * its slack, and one that has been wasted too much gains weight.
     */
    private static double[] computePrices(PackingNode node, double[] volumes, double[] capacities) {
        double[] weights = IntStream.range(0, volumes.length)
                .mapToDouble(dimension -> 1 / (capacities[dimension] - volumes[dimension]))
                .toArray();
        double totalWeight = Arrays.stream(weights).reduce(0, Double::sum);
        double[] prices = new double[node.getTypeCount()];
        for (int type = 0; type < prices.length; type++) {
            for (int dimension = 0; node.getCount(type) > 0 && dimension < weights.length; dimension++) {
                double demand = node.getRelativeDemand(type, dimension);
                prices[type] += (weights[dimension] / totalWeight + CONVEXITY * demand) * demand;
            }
            prices[type] *= node.isRestricted(type) ? RESTRICTED_PRICE_FACTOR : 1;
        }
        return prices;
    }
}
