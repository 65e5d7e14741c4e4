package io.roundpack.packing.local;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.primitives.Ints;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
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

    /** The penalty of a row is its utilization to the power of 2 to this number. */
    private static final int SQUARING_COUNT = 5;

    /** Keeps the penalty of a row without hosts finite. */
    private static final double MIN_COVERAGE = 0.01;

    /** The error of a count from an inexact LP. */
    private static final double COUNT_TOLERANCE = 0.2;

    /** With costs, the cost classes that an exchange starts from, and the hosts by which it changes each. */
    private static final int MAX_EXCHANGED_CLASS_COUNT = 5;

    private static final int MAX_EXCHANGED_HOST_COUNT = 5;
    /** With costs, a rounded count may be this far below that of the LP, since few sums of costs are close to a target. */
    private static final int MAX_COUNT_DEFICIT = 4;
    /** A host that stays on for the minimum host count in any case changes no cost. */
    private static final double MIN_COST_CHANGE = 0.5;

    private static final IntPredicate ANY_TYPE = hostType -> true;
    private static final int ROW_WORK = 6;

    private final PackingNode node;
    private final AvailableHosts hosts;

    /** By host type and row: the share of the row's demand that one host covers. */
    private final double[][] shares;

    private final double[] coverages;
    private final int[] counts;
    /** That of {@link #counts}. */
    private long cost;
    /** The sum of {@link #counts}. */
    private long hostCount;

    /** Starts from the hosts of {@code patterns}, raised and lowered to the ranges of {@code node}. */
    HostSelection(PackingNode node, List<Pattern> patterns) {
        this(node, node.getHosts().countByType(patterns), node.hasHostTypes() ? createRows(node) : List.of());
    }

    private HostSelection(PackingNode node, int[] usedCounts, List<double[]> rows) {
        this.node = node;
        hosts = node.getHosts();
        shares = new double[hosts.getTypeCount()][];
        Arrays.setAll(
                shares,
                hostType -> rows.stream().mapToDouble(row -> row[hostType]).toArray());
        coverages = new double[rows.size()];
        counts = new int[shares.length];

        for (int hostType = 0; hostType < counts.length; hostType++) {
            changeCount(
                    hostType,
                    Ints.constrainToRange(
                            usedCounts[hostType], hosts.getMinCount(hostType), hosts.getMaxCount(hostType)));
        }
    }

    /**
     * Rounds the host counts of the LP {@code solution} of {@code node} to hosts with at most {@code maxObjective}. It keeps
     * their integer parts and their unused types as far as that allows, and balances the resources with the rest.
     */
    public static int[] roundCounts(PackingNode node, WarmStart solution, int maxObjective, WorkBudget budget) {
        double[] lpCounts = solution.computeHostCounts();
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
        if (hosts.getSupply().hasCosts()) {
            return selectNearCounts(node, solution, minCounts, maxObjective, budget);
        }
        AvailableHosts rounded = hosts.withCounts(minCounts, maxCounts);
        if (rounded.sumMinCounts() > maxObjective) {
            rounded = hosts.withCounts(hosts.copyMinCounts(), minCounts);
        } else if (rounded.sumMaxCounts() < maxObjective) {
            rounded = hosts.withCounts(maxCounts, hosts.copyMaxCounts());
        }
        return new HostSelection(node.withHosts(rounded), List.of()).selectCounts(maxObjective, budget);
    }

    /** Starts from {@code roundedCounts}. The prices and thresholds of {@code solution} are a further row, which is the tightest. */
    private static int[] selectNearCounts(
            PackingNode node, WarmStart solution, int[] roundedCounts, int maxObjective, WorkBudget budget) {
        AvailableHosts hosts = node.getHosts();
        double[] prices = solution.copyPrices();
        double totalPrice = IntStream.range(0, prices.length)
                .mapToDouble(type -> prices[type] * node.getCount(type))
                .reduce(0, Double::sum);
        double[] thresholds = solution.copyThresholds();
        double[] bestValues = solution.findBestDualValues();
        double[] priceRow = new double[thresholds.length];
        int[] minCounts = hosts.copyMinCounts();
        for (int hostType = 0; hostType < thresholds.length; hostType++) {
            priceRow[hostType] = Math.min(thresholds[hostType], bestValues[hostType]) / totalPrice;
            minCounts[hostType] = Math.max(minCounts[hostType], roundedCounts[hostType] - MAX_COUNT_DEFICIT);
        }
        List<double[]> rows = createRows(node);
        if (totalPrice > 0) {
            rows.add(priceRow);
        }
        boolean fitsRanges =
                hosts.getSupply().sumCosts(minCounts) + hosts.computePaddingCost(minCounts) <= maxObjective;
        return new HostSelection(
                        fitsRanges ? node.withHosts(hosts.withCounts(minCounts, hosts.copyMaxCounts())) : node,
                        roundedCounts,
                        rows)
                .selectCounts(maxObjective, budget);
    }

    /** Returns the existing host types. Their capacities weigh in by the volume of their dimension. */
    static int[] sortByDecreasingSize(PackingNode node) {
        return sortHostTypes(node, hostType -> 1);
    }

    static int[] sortByDecreasingSizePerCost(PackingNode node) {
        return sortHostTypes(node, node.getHosts().getSupply()::getCost);
    }

    private static int[] sortHostTypes(PackingNode node, IntUnaryOperator divisors) {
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
                .sorted(Comparator.comparingDouble(hostType -> -sizes[hostType] / divisors.applyAsInt(hostType)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    private static List<double[]> createRows(PackingNode node) {
        Map<IndexSet, List<Integer>> typesByHostTypes = new LinkedHashMap<>();
        for (int type = 0; type < node.getTypeCount(); type++) {
            if (node.getCount(type) > 0) {
                typesByHostTypes
                        .computeIfAbsent(node.getAdmittingHostTypes(type), key -> new ArrayList<>())
                        .add(type);
            }
        }
        IndexSet allHostTypes = IndexSet.createRange(0, node.getHosts().getTypeCount());
        Stream<IndexSet> largestSets = typesByHostTypes.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
                .limit(Math.min(
                        MAX_ITEM_SET_COUNT,
                        MAX_SHARE_COUNT / node.getHosts().getTypeCount() / node.getDimensionCount()))
                .map(Map.Entry::getKey);
        List<double[]> rows = new ArrayList<>();
        Stream.concat(Stream.of(allHostTypes), largestSets).distinct().forEachOrdered(hostTypes -> {
            List<Integer> types = typesByHostTypes.entrySet().stream()
                    .filter(entry -> hostTypes.containsAll(entry.getKey()))
                    .flatMap(entry -> entry.getValue().stream())
                    .toList();
            addRows(node, types, hostTypes, rows);
        });
        return rows;
    }

    private static void addRows(PackingNode node, List<Integer> types, IndexSet hostTypes, List<double[]> rows) {
        for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
            double demand = 0;
            for (int type : types) {
                demand += (double) node.getCount(type) * node.getDemand(type, dimension);
            }
            if (demand > 0) {
                double[] row = new double[node.getHosts().getTypeCount()];
                for (int hostType : hostTypes.toArray()) {
                    row[hostType] = node.getHostCapacity(hostType, dimension) / demand;
                }
                rows.add(row);
            }
        }
    }

    /**
     * Returns one pattern for each of the best hosts within {@code maxObjective}. The smallest of {@code patterns} on a type that loses hosts
     * move to the types that gain some, or else are dropped. The result may be infeasible and omit items.
     */
    List<Pattern> assignPatterns(List<Pattern> patterns, int maxObjective, WorkBudget budget) {
        int[] freeCounts = selectCounts(maxObjective, budget);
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

    /** Returns the number of hosts of each type. Their objective is at most {@code maxObjective}, if the ranges allow it. */
    int[] selectCounts(int maxObjective, WorkBudget budget) {
        removeHosts(maxObjective, ANY_TYPE, budget);
        addHosts(maxObjective, ANY_TYPE, budget);
        boolean isImproved = true;
        while (isImproved && !budget.isOverrun()) {
            isImproved = tryExchange(ANY_TYPE, 1, ANY_TYPE, maxObjective, budget)
                    || (hosts.getSupply().hasCosts() && exchangeCostClasses(maxObjective, budget));
        }
        return counts.clone();
    }

    /** Hosts of different costs do not replace each other one for one, so it tries several changes of the most promising costs. */
    private boolean exchangeCostClasses(int maxObjective, WorkBudget budget) {
        HostSupply supply = hosts.getSupply();
        boolean isImproved = false;
        for (int sign : new int[] {1, -1}) {
            double logPenalty = computeLogPenalty(0, 0);
            int[] costs = IntStream.range(0, counts.length)
                    .filter(hostType -> isInRange(hostType, sign))
                    .mapToObj(hostType -> Map.entry(hostType, rateChange(hostType, sign, logPenalty, budget)))
                    .sorted(Map.Entry.comparingByValue())
                    .mapToInt(entry -> supply.getCost(entry.getKey()))
                    .distinct()
                    .limit(MAX_EXCHANGED_CLASS_COUNT)
                    .toArray();
            for (int classCost : costs) {
                IntPredicate isInClass = hostType -> supply.getCost(hostType) == classCost;
                isImproved |= sign > 0 && tryExchange(isInClass, 1, isInClass, maxObjective, budget);
                for (int count = 1; count <= MAX_EXCHANGED_HOST_COUNT; count++) {
                    isImproved |= tryExchange(isInClass, sign * count, isInClass.negate(), maxObjective, budget);
                }
            }
        }
        return isImproved;
    }

    /** Changes the hosts of {@code changedTypes} by {@code change}, adapts {@code otherTypes} to the objective, and keeps that only if it is better. */
    private boolean tryExchange(
            IntPredicate changedTypes, int change, IntPredicate otherTypes, int maxObjective, WorkBudget budget) {
        int[] previousCounts = counts.clone();
        double logPenalty = computeLogPenalty(0, 0);
        int changedCount = 0;
        while (changedCount < Math.abs(change)
                && changeBestType(Integer.signum(change), Integer.MAX_VALUE, changedTypes, budget)) {
            changedCount++;
        }
        if (changedCount == Math.abs(change)) {
            removeHosts(maxObjective, otherTypes, budget);
            addHosts(maxObjective, otherTypes, budget);
            if (computeObjective(0, 0) <= maxObjective && computeLogPenalty(0, 0) < logPenalty - 1e-9) {
                return true;
            }
        }
        for (int type = 0; type < counts.length; type++) {
            if (counts[type] != previousCounts[type]) {
                changeCount(type, previousCounts[type] - counts[type]);
            }
        }
        return false;
    }

    private void removeHosts(int maxObjective, IntPredicate hostTypes, WorkBudget budget) {
        boolean isChanged = true;
        while (isChanged && computeObjective(0, 0) > maxObjective) {
            isChanged = changeBestType(-1, Integer.MAX_VALUE, hostTypes, budget);
        }
    }

    private void addHosts(int maxObjective, IntPredicate hostTypes, WorkBudget budget) {
        boolean isChanged = true;
        while (isChanged) {
            isChanged = changeBestType(1, maxObjective, hostTypes, budget);
        }
    }

    /** Applies {@code change} to the one of {@code hostTypes} with the best rate within {@code maxObjective}, and returns false if there is none. */
    private boolean changeBestType(int change, int maxObjective, IntPredicate hostTypes, WorkBudget budget) {
        int bestType = -1;
        double lowestRate = Double.POSITIVE_INFINITY;
        double logPenalty = computeLogPenalty(0, 0);
        for (int hostType = 0; hostType < counts.length; hostType++) {
            if (isInRange(hostType, change)
                    && hostTypes.test(hostType)
                    && computeObjective(hostType, change) <= maxObjective) {
                double rate = rateChange(hostType, change, logPenalty, budget);
                if (rate < lowestRate) {
                    lowestRate = rate;
                    bestType = hostType;
                }
            }
        }
        if (bestType >= 0) {
            changeCount(bestType, change);
        }
        return bestType >= 0;
    }

    private boolean isInRange(int hostType, int change) {
        int count = counts[hostType] + change;
        return count >= hosts.getMinCount(hostType) && count <= hosts.getMaxCount(hostType);
    }

    /** Returns by how much {@code change} raises the present {@code logPenalty}, for each unit by which it changes the objective. */
    private double rateChange(int hostType, int change, double logPenalty, WorkBudget budget) {
        budget.chargeFixedWork((long) ROW_WORK * coverages.length);
        long costChange = Math.abs(computeObjective(hostType, change) - computeObjective(0, 0));
        return (computeLogPenalty(hostType, change) - logPenalty) / Math.max(MIN_COST_CHANGE, (double) costChange);
    }

    private long computeObjective(int hostType, int change) {
        counts[hostType] += change;
        int paddingCost = hosts.computePaddingCost(counts, hostCount + change);
        counts[hostType] -= change;
        return cost + (long) change * hosts.getSupply().getCost(hostType) + paddingCost;
    }

    private double computeLogPenalty(int hostType, int change) {
        double penalty = Double.MIN_NORMAL;
        for (int row = 0; row < coverages.length; row++) {
            double power = 1 / (MIN_COVERAGE + Math.abs(coverages[row] + change * shares[hostType][row]));
            for (int count = 0; count < SQUARING_COUNT; count++) {
                power *= power;
            }
            penalty += power;
        }
        return StrictMath.log(penalty);
    }

    private void changeCount(int hostType, int change) {
        counts[hostType] += change;
        hostCount += change;
        cost += (long) change * hosts.getSupply().getCost(hostType);
        for (int row = 0; row < coverages.length; row++) {
            coverages[row] += change * shares[hostType][row];
        }
    }
}
