package io.roundpack.packing.local;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses how many hosts of each type a placement gets, without an LP. Each row is the demand of a set of items in one dimension,
 * which the hosts that admit them must cover. The selection keeps the highest utilization of any row low.
 */
public final class HostSelection {
    /** The sets of admitting host types with the most items get rows of their own. */
    private static final int MAX_ITEM_SET_COUNT = 32;

    /** Each change of a count reads the shares of all host types in all rows, so many types leave room for fewer sets. */
    private static final int MAX_SHARE_COUNT = 30_000;

    /** The cost of a row is its utilization to the power of 2 to this number. */
    private static final int SQUARING_COUNT = 5;

    /** Keeps the cost of a row without hosts finite. */
    private static final double MIN_COVERAGE = 0.01;

    /** The error of a count from an inexact LP. */
    private static final double COUNT_TOLERANCE = 0.2;

    private static final int ROW_WORK = 6;

    private final PackingNode node;
    private final AvailableHosts hosts;

    /** By host type and row: the share of the row's demand that one host covers. */
    private final double[][] shares;

    private final double[] coverages;
    private final int[] counts;
    private int hostCount;

    /** Starts from the hosts of {@code patterns}, raised and lowered to the ranges of {@code node}. */
    HostSelection(PackingNode node, List<Pattern> patterns) {
        this.node = node;
        hosts = node.getHosts();
        List<double[]> rows = node.hasHostTypes() ? createRows(node) : List.of();
        shares = new double[hosts.getTypeCount()][];
        Arrays.setAll(
                shares,
                hostType -> rows.stream().mapToDouble(row -> row[hostType]).toArray());
        coverages = new double[rows.size()];
        counts = new int[shares.length];
        int[] usedCounts = hosts.countByType(patterns);
        for (int hostType = 0; hostType < counts.length; hostType++) {
            changeCount(
                    hostType,
                    Ints.constrainToRange(
                            usedCounts[hostType], hosts.getMinCount(hostType), hosts.getMaxCount(hostType)));
        }
    }

    /**
     * Rounds the fractional {@code lpCounts} of an LP of {@code node} to {@code hostCount} hosts, or as many as there are. It
     * keeps their integer parts and their unused types as far as that count allows, and balances the resources with the rest.
     */
    public static int[] roundCounts(PackingNode node, double[] lpCounts, int hostCount, WorkBudget budget) {
        AvailableHosts hosts = node.getHosts();
        int[] minCounts = new int[lpCounts.length];
        int[] maxCounts = new int[lpCounts.length];
        for (int hostType = 0; hostType < lpCounts.length; hostType++) {
            minCounts[hostType] = Ints.constrainToRange(
                    (int) (lpCounts[hostType] + COUNT_TOLERANCE),
                    hosts.getMinCount(hostType),
                    hosts.getMaxCount(hostType));
            maxCounts[hostType] =
                    lpCounts[hostType] > COUNT_TOLERANCE ? hosts.getMaxCount(hostType) : minCounts[hostType];
        }
        AvailableHosts rounded = hosts.withCounts(minCounts, maxCounts);
        if (rounded.sumMinCounts() > hostCount) {
            rounded = hosts.withCounts(hosts.copyMinCounts(), minCounts);
        } else if (rounded.sumMaxCounts() < hostCount) {
            rounded = hosts.withCounts(maxCounts, hosts.copyMaxCounts());
        }
        return new HostSelection(node.withHosts(rounded), List.of()).selectCounts(hostCount, budget);
    }

    /** Returns the existing host types. Their capacities weigh in by the volume of their dimension. */
    static int[] sortByDecreasingSize(PackingNode node) {
        double[] volumes = node.hasHostTypes() ? node.computeVolumes() : new double[0];
        double[] sizes = new double[node.getHosts().getTypeCount()];
        for (int hostType = 1; hostType < sizes.length; hostType++) {
            for (int dimension = 0; dimension < volumes.length; dimension++) {
                sizes[hostType] += StrictMath.pow(volumes[dimension], 4)
                        * node.getHostCapacity(hostType, dimension)
                        / node.getCapacity(dimension);
            }
        }
        return IntStream.range(1, sizes.length)
                .boxed()
                .sorted(Comparator.comparingDouble(hostType -> -sizes[hostType]))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static List<double[]> createRows(PackingNode node) {
        Map<BitSet, List<Integer>> typesByHostTypes = new LinkedHashMap<>();
        for (int type = 0; type < node.getTypeCount(); type++) {
            if (node.getCount(type) > 0) {
                typesByHostTypes
                        .computeIfAbsent(node.getAdmittingHostTypes(type), key -> new ArrayList<>())
                        .add(type);
            }
        }
        BitSet allHostTypes = new BitSet();
        allHostTypes.set(0, node.getHosts().getTypeCount());
        Stream<BitSet> largestSets = typesByHostTypes.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(Math.min(
                        MAX_ITEM_SET_COUNT,
                        MAX_SHARE_COUNT / node.getHosts().getTypeCount() / node.getDimensionCount()))
                .map(Map.Entry::getKey);
        List<double[]> rows = new ArrayList<>();
        Stream.concat(Stream.of(allHostTypes), largestSets).distinct().forEachOrdered(hostTypes -> {
            List<Integer> types = typesByHostTypes.entrySet().stream()
                    .filter(entry -> isSubset(entry.getKey(), hostTypes))
                    .flatMap(entry -> entry.getValue().stream())
                    .toList();
            addRows(node, types, hostTypes, rows);
        });
        return rows;
    }

    private static boolean isSubset(BitSet first, BitSet second) {
        BitSet difference = (BitSet) first.clone();
        difference.andNot(second);
        return difference.isEmpty();
    }

    private static void addRows(PackingNode node, List<Integer> types, BitSet hostTypes, List<double[]> rows) {
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            double demand = 0;
            for (int type : types) {
                demand += (double) node.getCount(type) * node.getDemand(type, dimension);
            }
            if (demand > 0) {
                double[] row = new double[node.getHosts().getTypeCount()];
                for (int hostType : hostTypes.stream().toArray()) {
                    row[hostType] = node.getHostCapacity(hostType, dimension) / demand;
                }
                rows.add(row);
            }
        }
    }

    /**
     * Returns one pattern for each of the best {@code targetCount} hosts. The smallest of {@code patterns} on a type that loses hosts
     * move to the types that gain some, or else are dropped. The result may be infeasible and omit items.
     */
    List<Pattern> assignPatterns(List<Pattern> patterns, int targetCount, WorkBudget budget) {
        int[] freeCounts = selectCounts(targetCount, budget);
        List<Pattern> assigned = new ArrayList<>();
        Deque<Pattern> surplus = new ArrayDeque<>();
        Map<Pattern, Double> sizes = new HashMap<>();
        patterns.forEach(pattern -> sizes.put(pattern, computeSize(pattern)));
        for (Pattern pattern : patterns.stream()
                .sorted(Comparator.comparing(sizes::get, Comparator.reverseOrder()))
                .toList()) {
            (freeCounts[pattern.getHostType()]-- > 0 ? assigned : surplus).add(pattern);
        }
        for (int hostType : Ints.concat(new int[] {UNLIMITED_TYPE}, sortByDecreasingSize(node))) {
            for (int count = 0; count < freeCounts[hostType]; count++) {
                assigned.add((surplus.isEmpty() ? Pattern.of() : surplus.remove()).withHostType(hostType));
            }
        }
        return assigned;
    }

    private double computeSize(Pattern pattern) {
        double size = 0;
        for (int type : pattern.toArray()) {
            for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
                size += node.getRelativeDemand(type, dimension) * node.getRelativeDemand(type, dimension);
            }
        }
        return size;
    }

    /** Returns the number of hosts of each type. Their sum is {@code targetCount}, if the ranges allow it. */
    int[] selectCounts(int targetCount, WorkBudget budget) {
        while (hostCount != Ints.constrainToRange(targetCount, hosts.sumMinCounts(), hosts.sumMaxCounts())) {
            int change = Integer.signum(targetCount - hostCount);
            changeCount(findBestChange(change, budget), change);
        }
        while (hostCount < hosts.sumMaxCounts() && !budget.isOverrun()) {
            double cost = computeCost(0, 0);
            int added = findBestChange(1, budget);
            changeCount(added, 1);
            int removed = findBestChange(-1, budget);
            boolean isBetter = computeCost(removed, -1) < (1 - 1e-9) * cost;
            changeCount(isBetter ? removed : added, -1);
            if (!isBetter) {
                break;
            }
        }
        return counts.clone();
    }

    /** Returns the host type at which {@code change} leaves the lowest cost. At least one must allow it. */
    private int findBestChange(int change, WorkBudget budget) {
        int bestType = -1;
        double lowestCost = Double.POSITIVE_INFINITY;
        for (int hostType = 0; hostType < counts.length; hostType++) {
            int count = counts[hostType] + change;
            if (count >= hosts.getMinCount(hostType) && count <= hosts.getMaxCount(hostType)) {
                double cost = computeCost(hostType, change);
                budget.chargeFixedWork((long) ROW_WORK * coverages.length);
                if (cost < lowestCost) {
                    lowestCost = cost;
                    bestType = hostType;
                }
            }
        }
        return bestType;
    }

    private double computeCost(int hostType, int change) {
        double cost = 0;
        for (int row = 0; row < coverages.length; row++) {
            double power = 1 / (MIN_COVERAGE + Math.abs(coverages[row] + change * shares[hostType][row]));
            for (int count = 0; count < SQUARING_COUNT; count++) {
                power *= power;
            }
            cost += power;
        }
        return cost;
    }

    private void changeCount(int hostType, int change) {
        counts[hostType] += change;
        hostCount += change;
        for (int row = 0; row < coverages.length; row++) {
            coverages[row] += change * shares[hostType][row];
        }
    }
}
