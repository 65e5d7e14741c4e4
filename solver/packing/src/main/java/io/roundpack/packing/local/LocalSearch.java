package io.roundpack.packing.local;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.node.VolumeBound;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Searches for feasible placements. Every result is a pure function of the arguments. */
public final class LocalSearch {
    /** Work units per item of the first overload search, which is enough for an easy instance. */
    private static final double FIRST_WORK_PER_ITEM = 30_000;
    /** Each pass gets this many times the work of the one before. */
    private static final double PASS_GROWTH = 3;
    /** The work of a pass's sequential fill, relative to that of its overload search. */
    private static final double FILL_WORK_RATIO = 2;

    /** The last hosts of a fill are repacked with this share of its work: a minimum, and more for each host above the bound. */
    private static final double REPACKING_SHARE = 0.2;

    private static final int MIN_REPACKED_COUNT = 30;
    private static final int REPACKED_COUNT_PER_EXCESS = 5;
    /** A step of the overload search removes one host, and this share of the distance to its start or to the bound. */
    private static final double REMOVED_SHARE = 0.25;

    private static final double LARGE_HOST_QUANTILE = 0.9;
    private static final long RESELECTION_WORK_PER_ITEM = 200;

    private LocalSearch() {}

    /**
     * Returns the best feasible placement found with fewer hosts than {@code start}. The search stops at {@code
     * lowerBound} hosts, which must be positive, or when {@code budget} is exhausted. The overload search suits conflicts and
     * catalogue sizes, and the sequential fill suits distinct sizes with little slack, so they alternate.
     */
    public static Optional<List<Pattern>> reduceHosts(
            PackingNode node, List<Pattern> start, int lowerBound, long seed, WorkBudget budget) {
        SeededRandom random = new SeededRandom(seed);
        Incumbent best = new Incumbent(node.getHosts().getSupply(), start, lowerBound);
        int startCount = best.getHostCount();
        for (double work = FIRST_WORK_PER_ITEM * node.countItems();
                !best.isOptimal() && !budget.isExhausted();
                work *= PASS_GROWTH) {
            best.offer(removeHosts(node, best.getHosts(), lowerBound, random, budget.createSlice((long) work)));
            if (!best.isOptimal() && !budget.isExhausted()) {
                // The last fill also takes what would be too little for another pass.
                boolean isLast = budget.getRemaining() < (FILL_WORK_RATIO + PASS_GROWTH / 2) * work;
                best.offer(fillHosts(
                        node,
                        lowerBound,
                        random,
                        isLast ? budget : budget.createSlice((long) (FILL_WORK_RATIO * work))));
            }
        }
        return best.getHostCount() < startCount ? Optional.of(best.getHosts()) : Optional.empty();
    }

    /**
     * Returns a feasible placement on some of the hosts of {@code partial}, if the overload search finds one within {@code budget}.
     *
     * @param prices by type, from the pattern LP of {@code node}
     * @param thresholds by host type, from the same LP
     * @param partial one pattern for each host, all of which may change. Missing copies are added and surplus ones dropped.
     */
    public static Optional<List<Pattern>> repairPlacement(
            PackingNode node,
            double[] prices,
            double[] thresholds,
            List<Pattern> partial,
            SeededRandom random,
            WorkBudget budget) {
        if (partial.isEmpty()) {
            return node.countItems() == 0 ? Optional.of(List.of()) : Optional.empty();
        }
        // The price dimension is scaled to a large host, as the resources are.
        double[] hostThresholds = partial.stream()
                .mapToDouble(host -> thresholds[host.getHostType()])
                .sorted()
                .toArray();
        double unit = Math.max(1, hostThresholds[(int) (LARGE_HOST_QUANTILE * hostThresholds.length)]);
        ScaledItems items = new ScaledItems(
                node,
                Arrays.stream(prices).map(price -> price / unit).toArray(),
                Arrays.stream(thresholds).map(threshold -> threshold / unit).toArray());
        return repairPlacement(items, partial, random, budget);
    }

    /** As the other method of this name, without prices. {@code partial} must have a pattern. */
    public static Optional<List<Pattern>> repairPlacement(
            PackingNode node, List<Pattern> partial, SeededRandom random, WorkBudget budget) {
        return repairPlacement(new ScaledItems(node), partial, random, budget);
    }

    private static Optional<List<Pattern>> repairPlacement(
            ScaledItems items, List<Pattern> partial, SeededRandom random, WorkBudget budget) {
        Assignment assignment = new Assignment(items, partial);
        return new OverloadSearch(assignment, random).findFeasible(budget)
                ? Optional.of(assignment.toPatterns())
                : Optional.empty();
    }

    /**
     * Returns a new feasible placement that aims for {@code lowerBound}. A sequential fill leaves its waste in the last hosts, so the
     * overload search repacks only those.
     */
    public static List<Pattern> fillHosts(PackingNode node, int lowerBound, SeededRandom random, WorkBudget budget) {
        WorkBudget slice = budget.createSlice((long) ((1 - REPACKING_SHARE) * budget.getRemaining()));
        List<Pattern> filled = SequentialFill.packItems(node, lowerBound, random, slice);
        AvailableHosts available = node.getHosts();
        int excess = (int) (Math.max(0, available.sumCosts(filled) - lowerBound)
                / available.getSupply().getMeanCost());
        int keptCount = Math.max(0, filled.size() - MIN_REPACKED_COUNT - REPACKED_COUNT_PER_EXCESS * excess);
        List<Pattern> repacked = filled.subList(keptCount, filled.size());
        int[] counts = new int[node.getTypeCount()];
        repacked.forEach(host -> Arrays.stream(host.toArray()).forEach(type -> counts[type]++));
        PackingNode rest = node.withCounts(counts).withHosts(node.getHosts().removeHosts(filled.subList(0, keptCount)));
        int minHostCount = Math.max(
                lowerBound - available.sumCosts(filled.subList(0, keptCount)),
                VolumeBound.createCertificate(rest).getBound());
        List<Pattern> hosts = new ArrayList<>(filled.subList(0, keptCount));
        hosts.addAll(removeHosts(rest, repacked, minHostCount, random, budget));
        return hosts;
    }

    /** Runs the overload search on ever fewer hosts of {@code start}, and returns the last feasible placement. */
    public static List<Pattern> removeHosts(
            PackingNode node, List<Pattern> start, int minHostCount, SeededRandom random, WorkBudget budget) {
        return removeHosts(new ScaledItems(node), start, minHostCount, random, budget);
    }

    static List<Pattern> removeHosts(
            ScaledItems items, List<Pattern> start, int minHostCount, SeededRandom random, WorkBudget budget) {
        if (items.node.hasHostTypes()) {
            return reselectHosts(items, start, minHostCount, random, budget);
        }
        Assignment assignment = new Assignment(items, start);
        OverloadSearch search = new OverloadSearch(assignment, random);
        List<Pattern> hosts = start;
        while (hosts.size() > minHostCount) {
            // Steps grow with the gain so far, since the bound may be far below the optimum.
            int distance = Math.min(start.size() - hosts.size(), hosts.size() - minHostCount);
            while (assignment.getHostCount() >= hosts.size() - (int) (REMOVED_SHARE * distance)) {
                assignment.removeSmallestHost();
                budget.charge(2L * items.itemCount);
            }
            if (!search.findFeasible(budget)) {
                break;
            }
            hosts = assignment.toPatterns();
            budget.charge(30L * items.itemCount);
        }
        return hosts;
    }

    /** Like {@link #removeHosts}, but each step also chooses the types of its hosts, and so starts a new search. */
    private static List<Pattern> reselectHosts(
            ScaledItems items, List<Pattern> start, int minHostCount, SeededRandom random, WorkBudget budget) {
        AvailableHosts available = items.node.getHosts();
        int minCount = Ints.max(1, minHostCount, available.sumMinCosts());
        int startCount = available.computeObjective(start);
        HostSelection selection = new HostSelection(items.node, start);
        List<Pattern> hosts = start;
        for (int hostCount = startCount; hostCount > minCount; hostCount = available.computeObjective(hosts)) {
            int distance = Math.min(startCount - hostCount, hostCount - minCount);
            int step = (int) Doubles.constrainToRange(
                    REMOVED_SHARE * (hostCount - minCount),
                    1,
                    available.getSupply().getMeanCost());
            int target = hostCount - step - (int) (REMOVED_SHARE * distance);
            List<Pattern> assigned = selection.assignPatterns(hosts, target, budget);
            if (available.computeObjective(assigned) >= hostCount) {
                break;
            }
            Assignment assignment = new Assignment(items, assigned);
            budget.charge(RESELECTION_WORK_PER_ITEM * items.itemCount);
            if (assignment.getHostCount() == 0 || !new OverloadSearch(assignment, random).findFeasible(budget)) {
                break;
            }
            hosts = assignment.toPatterns();
        }
        return hosts;
    }
}
