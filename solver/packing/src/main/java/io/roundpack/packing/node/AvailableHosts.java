package io.roundpack.packing.node;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The hosts that a node may still use: for each host type its effective capacities and a range for its count. Immutable.
 *
 * <p>The objective of docs/design/host-types.md is linear on either side of the number of existing hosts. So a search either keeps
 * to the existing hosts, or uses all of them and adds the fewest. On both sides it is the sum of the counts times their costs.
 */
public final class AvailableHosts {
    /** The maximum count of {@link HostSupply#UNLIMITED_TYPE} while hosts may be added. */
    private static final int UNLIMITED_COUNT = 1 << 30;

    /** In multiples of the cost of all existing hosts. */
    private static final double ADDED_HOST_PENALTY = 4;

    /** For a node whose hosts all have the node's own capacities. */
    static final AvailableHosts IDENTICAL = new AvailableHosts(
            HostSupply.IDENTICAL, new long[1][0], List::of, new int[1], new int[] {UNLIMITED_COUNT}, 0);

    private final HostSupply supply;
    private final long[][] capacities;
    private final Supplier<List<HostCut>> freeCuts;
    private final int[] minCounts;
    private final int[] maxCounts;
    private final int minHostCount;

    private AvailableHosts(
            HostSupply supply,
            long[][] capacities,
            Supplier<List<HostCut>> freeCuts,
            int[] minCounts,
            int[] maxCounts,
            int minHostCount) {
        this.supply = supply;
        this.minHostCount = minHostCount;
        this.capacities = capacities;
        this.freeCuts = freeCuts;
        this.minCounts = minCounts;
        this.maxCounts = maxCounts;
    }

    /** Returns the existing hosts of {@code instance}, or any number of hosts if they are identical. */
    static AvailableHosts fromInstance(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        long[][] capacities = computeEffectiveCapacities(instance);
        int[] minCounts = new int[capacities.length];
        int[] maxCounts = new int[capacities.length];
        maxCounts[UNLIMITED_TYPE] = capacities.length == 1 ? UNLIMITED_COUNT : 0;
        for (int hostType = 1; hostType < capacities.length; hostType++) {
            minCounts[hostType] = supply.getExistingType(hostType).minCount();
            maxCounts[hostType] = supply.getExistingType(hostType).maxCount();
        }
        return new AvailableHosts(
                supply,
                capacities,
                Suppliers.memoize(() -> FreeCuts.createCuts(instance, capacities)),
                minCounts,
                maxCounts,
                supply.getMinHostCount());
    }

    /** Applies the divisor rule of docs/design/host-types.md. */
    private static long[][] computeEffectiveCapacities(Instance instance) {
        long[][] capacities = new long[instance.getHostSupply().getTypeCount()][];
        Arrays.setAll(capacities, instance::copyCapacities);
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            long divisor = 0;
            for (int item = 0; item < instance.getItemCount() && divisor != 1; item++) {
                divisor = LongMath.gcd(divisor, instance.getDemand(item, dimension));
            }
            for (long[] hostCapacities : capacities) {
                hostCapacities[dimension] -= hostCapacities[dimension] % Math.max(1, divisor);
            }
        }
        return capacities;
    }

    /** Returns the hosts of a search that uses all existing ones, and adds others. */
    public AvailableHosts allowAddedHosts() {
        int[] newMinCounts = maxCounts.clone();
        int[] newMaxCounts = maxCounts.clone();
        newMinCounts[UNLIMITED_TYPE] = 0;
        newMaxCounts[UNLIMITED_TYPE] = UNLIMITED_COUNT;
        return withCounts(newMinCounts, newMaxCounts);
    }

    /** Takes ownership of the arrays, which are indexed by host type. */
    public AvailableHosts withCounts(int[] newMinCounts, int[] newMaxCounts) {
        return new AvailableHosts(supply, capacities, freeCuts, newMinCounts, newMaxCounts, minHostCount);
    }

    /** Returns these hosts with the free cuts of {@code other}, which has the same supply. */
    public AvailableHosts withFreeCuts(AvailableHosts other) {
        return new AvailableHosts(supply, capacities, other.freeCuts, minCounts, maxCounts, minHostCount);
    }

    /** Returns the hosts that remain beside those of {@code patterns}. */
    public AvailableHosts removeHosts(List<Pattern> patterns) {
        int[] usedCounts = countByType(patterns);
        int[] newMinCounts = new int[usedCounts.length];
        int[] newMaxCounts = new int[usedCounts.length];
        Arrays.setAll(newMinCounts, hostType -> Math.max(0, minCounts[hostType] - usedCounts[hostType]));
        Arrays.setAll(newMaxCounts, hostType -> Math.max(0, maxCounts[hostType] - usedCounts[hostType]));
        return new AvailableHosts(
                supply, capacities, freeCuts, newMinCounts, newMaxCounts, Math.max(0, minHostCount - patterns.size()));
    }

    /** Returns the cost of the hosts that are on with {@code patterns}, none of which is empty. An added host counts after all others. */
    public int computeObjective(List<Pattern> patterns) {
        int[] counts = countByType(patterns);
        for (int hostType = 1; hostType < counts.length; hostType++) {
            counts[hostType] =
                    counts[UNLIMITED_TYPE] > 0 ? maxCounts[hostType] : Math.max(minCounts[hostType], counts[hostType]);
        }
        return supply.sumCosts(counts) + computePaddingCost(counts);
    }

    /**
     * Returns the cost of the cheapest further hosts with which {@code counts} reach the supply's minimum of hosts. Without costs
     * that is 0, because the minimum is then a lower bound like any other.
     */
    public int computePaddingCost(int[] counts) {
        return supply.hasCosts() && minHostCount > 0
                ? computePaddingCost(counts, Arrays.stream(counts).sum())
                : 0;
    }

    /** As {@link #computePaddingCost(int[])}, in constant time unless {@code hostCount}, the sum of {@code counts}, is below the minimum. */
    public int computePaddingCost(int[] counts, long hostCount) {
        if (!supply.hasCosts() || hostCount >= minHostCount) {
            return 0;
        }
        int missingCount = (int) (minHostCount - hostCount);
        int cost = 0;
        for (int rank = 0; rank < counts.length - 1 && missingCount > 0; rank++) {
            int hostType = supply.getTypeByCostRank(rank);
            int addedCount = Math.min(missingCount, Math.max(0, maxCounts[hostType] - counts[hostType]));
            cost += addedCount * supply.getCost(hostType);
            missingCount -= addedCount;
        }
        return cost + Math.max(0, missingCount) * supply.getCost(UNLIMITED_TYPE);
    }

    /** Returns the cost of the hosts of {@code patterns} alone. */
    public int sumCosts(List<Pattern> patterns) {
        return supply.hasCosts() ? supply.sumCosts(countByType(patterns)) : patterns.size();
    }

    /** Returns the cost in an LP of one host of {@code hostType}. The mean of the existing hosts is 1. */
    public double getRelativeCost(int hostType) {
        return supply.getCost(hostType) / supply.getMeanCost();
    }

    /** Returns the cost in an LP of an added host. If none may be added, it is a penalty that keeps the LP feasible. */
    public double getAddedHostCost() {
        return mayAddHosts()
                ? getRelativeCost(UNLIMITED_TYPE)
                : ADDED_HOST_PENALTY * (1 + supply.getExistingHostCount());
    }

    /** Returns the number of {@code patterns} on each host type. */
    public int[] countByType(List<Pattern> patterns) {
        int[] counts = new int[getTypeCount()];
        patterns.forEach(pattern -> counts[pattern.getHostType()]++);
        return counts;
    }

    /** Returns those of {@code hostTypes} that have room for {@code demands}. */
    IndexSet selectFittingTypes(IndexSet hostTypes, long[] demands) {
        return hostTypes.filter(hostType -> {
            long signs = 0;
            for (int dimension = 0; dimension < demands.length; dimension++) {
                signs |= capacities[hostType][dimension] - demands[dimension];
            }
            return signs >= 0;
        });
    }

    /** Returns the supply of the whole instance, whatever hosts this node has left. */
    public HostSupply getSupply() {
        return supply;
    }

    /** Returns the cuts of the whole instance that need no search. */
    public List<HostCut> getFreeCuts() {
        return freeCuts.get();
    }

    public int getTypeCount() {
        return minCounts.length;
    }

    public long getEffectiveCapacity(int hostType, int dimension) {
        return capacities[hostType][dimension];
    }

    public int getMinCount(int hostType) {
        return minCounts[hostType];
    }

    public int getMaxCount(int hostType) {
        return maxCounts[hostType];
    }

    public int[] copyMinCounts() {
        return minCounts.clone();
    }

    public int[] copyMaxCounts() {
        return maxCounts.clone();
    }

    public int sumMinCounts() {
        return Arrays.stream(minCounts).sum();
    }

    /** Returns the cost of the hosts that stay on by the ranges of their types. */
    public int sumMinCosts() {
        return supply.sumCosts(minCounts);
    }

    /** Returns the cost of all hosts that are left, which may exceed every objective. */
    public long sumMaxCosts() {
        long cost = 0;
        for (int hostType = 0; hostType < maxCounts.length; hostType++) {
            cost += (long) maxCounts[hostType] * supply.getCost(hostType);
        }
        return cost;
    }

    public int sumMaxCounts() {
        return Arrays.stream(maxCounts).sum();
    }

    public boolean mayAddHosts() {
        return maxCounts[UNLIMITED_TYPE] > 0;
    }
}
