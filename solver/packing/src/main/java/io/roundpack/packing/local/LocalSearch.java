package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** Searches for feasible placements. Every result is a pure function of the arguments. */
public final class LocalSearch {
    private LocalSearch() {}

    /**
     * Returns the best feasible placement found with fewer hosts than {@code start}. The search stops at {@code
     * lowerBound} hosts or when {@code budget} is exhausted.
     */
    public static Optional<List<Pattern>> reduceHosts(
            PackingNode node, List<Pattern> start, int lowerBound, long seed, WorkBudget budget) {
        int minHostCount = Math.max(1, lowerBound);
        if (start.size() <= minHostCount) {
            return Optional.empty();
        }
        ScaledItems items = new ScaledItems(node);
        Assignment assignment = new Assignment(items, start, start.size());
        assignment.removeSmallestHost();
        OverloadSearch search = new OverloadSearch(assignment, new SeededRandom(seed));
        List<Pattern> hosts = start;
        while (hosts.size() > minHostCount && search.findFeasible(budget)) {
            hosts = assignment.toPatterns();
            budget.charge(30L * items.itemCount);
            while (assignment.getHostCount() >= hosts.size()) {
                assignment.removeSmallestHost();
            }
        }
        return hosts.size() < start.size() ? Optional.of(hosts) : Optional.empty();
    }

    /**
     * Returns a feasible placement on at most {@code hostCount} hosts, if the overload search finds one within {@code budget}.
     *
     * @param prices by type, from the pattern LP of {@code node}
     * @param partial at most {@code hostCount} patterns, all of which may change. Missing copies are added and surplus ones dropped.
     */
    public static Optional<List<Pattern>> repairPlacement(
            PackingNode node,
            double[] prices,
            List<Pattern> partial,
            int hostCount,
            SeededRandom random,
            WorkBudget budget) {
        if (hostCount <= 0) {
            return node.countItems() == 0 && hostCount == 0 ? Optional.of(List.of()) : Optional.empty();
        }
        Assignment assignment = new Assignment(new ScaledItems(node, prices), partial, hostCount);
        return new OverloadSearch(assignment, random).findFeasible(budget)
                ? Optional.of(assignment.toPatterns())
                : Optional.empty();
    }

    /** Returns the total demand of the fullest resource, in hosts. */
    public static double computeVolume(PackingNode node) {
        return new ScaledItems(node).maximumVolume;
    }
}
