package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** Searches for feasible placements. Every result is a pure function of the arguments. */
public final class LocalSearch {
    /** Work units per item of the first overload search, which is enough for an easy instance. */
    private static final long FIRST_WORK_PER_ITEM = 100_000;

    private static final double FIRST_PASS_WORK_PER_ITEM = 300_000;
    /** Each pass of the ejection search gets this many times the work of the one before. */
    private static final double PASS_GROWTH = 6;
    /** The part of a pass that is left to the overload search. */
    private static final double OVERLOAD_SHARE = 0.2;

    private final ScaledItems items;
    private final int lowerBound;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** The best feasible placement found, or the start before there is one. */
    private List<Pattern> hosts;
    /** Only a placement with fewer hosts is of interest. */
    private int upperBound;

    private LocalSearch(PackingNode node, List<Pattern> start, int lowerBound, long seed, WorkBudget budget) {
        items = new ScaledItems(node);
        hosts = start;
        this.lowerBound = Math.max(1, lowerBound);
        upperBound = start.size();
        random = new SeededRandom(seed);
        this.budget = budget;
    }

    /**
     * Returns the best feasible placement found with fewer hosts than {@code start}. The search stops at {@code
     * lowerBound} hosts or when {@code budget} is exhausted.
     */
    public static Optional<List<Pattern>> reduceHosts(
            PackingNode node, List<Pattern> start, int lowerBound, long seed, WorkBudget budget) {
        return new LocalSearch(node, start, lowerBound, seed, budget).searchPlacement();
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

    private Optional<List<Pattern>> searchPlacement() {
        int initialUpperBound = upperBound;

        runOverloadSearch(hosts, budget.createSlice(FIRST_WORK_PER_ITEM * items.itemCount));
        for (double work = FIRST_PASS_WORK_PER_ITEM * items.itemCount;
                upperBound > lowerBound && !budget.isExhausted();
                work *= PASS_GROWTH) {
            // The last pass also takes what would be too little for a much longer one.
            long passWork = budget.getRemaining() < 4 * work ? budget.getRemaining() : (long) work;
            WorkBudget passBudget = budget.createSlice(passWork);
            EjectionSearch ejectionSearch = new EjectionSearch(
                    items,
                    lowerBound,
                    upperBound,
                    random,
                    passBudget.createSlice(1 + (long) ((1 - OVERLOAD_SHARE) * passWork)));
            List<Pattern> partial = ejectionSearch.runPass();
            List<Pattern> completed = FirstFitDecreasing.repairPatterns(items.node, partial);
            if (completed.size() < upperBound) {
                hosts = completed;
                upperBound = completed.size();
            }
            runOverloadSearch(partial, passBudget);
        }
        return upperBound < initialUpperBound ? Optional.of(hosts) : Optional.empty();
    }

    /** Completes {@code partial} on one host fewer than the best placement has, then removes one host after another. */
    private void runOverloadSearch(List<Pattern> partial, WorkBudget slice) {
        int hostCount = upperBound - 1;
        if (hostCount < lowerBound) {
            return;
        }
        Assignment assignment = new Assignment(items, partial, Math.max(hostCount, partial.size()));
        while (assignment.getHostCount() > hostCount) {
            assignment.removeCheapestHost(items.squaredNorms);
        }
        OverloadSearch search = new OverloadSearch(assignment, random);
        while (search.findFeasible(slice)) {
            hosts = assignment.toPatterns();
            upperBound = hosts.size();
            slice.charge(30L * items.itemCount);
            if (upperBound <= lowerBound) {
                return;
            }
            while (assignment.getHostCount() >= upperBound) {
                assignment.removeCheapestHost(items.squaredNorms);
            }
        }
    }
}
