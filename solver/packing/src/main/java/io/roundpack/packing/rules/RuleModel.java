package io.roundpack.packing.rules;

import com.google.common.math.LongMath;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.FailureRules;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.Workload;
import io.roundpack.packing.local.IntList;
import io.roundpack.packing.node.DimensionSelector;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An instance with failure rules, in the form that their searches read. Immutable; callers must not modify its arrays. Quantities
 * are exact. Only those near the range of a long are divided by a power of 2, which rounds the demands up and the capacities down, so that
 * what fits the model fits the instance.
 */
public final class RuleModel {
    static final int NO_HOST = Workload.NO_HOST;

    /** A long then also holds a load of 32 times the capacity. */
    private static final int MAX_CAPACITY_BITS = 58;

    final Instance instance;
    final FailureRules rules;
    final int itemCount;
    final int dimensionCount;
    /** By item and dimension. */
    final long[][] demands;

    final double[] totalDemands;
    /** By dimension, the weight of one unit. The mean item has a weighted demand of 1 in all dimensions together. */
    final double[] scales;
    /** By item, its weighted demand. */
    final double[] sizes;

    /** By item, its rank with the restricted items first, and otherwise by descending size. Equal items have equal ranks. */
    final int[] sizeRanks;

    /** By item, the indexes of its conflict groups. */
    final int[][] groupsByItem;

    final int[][] itemsByGroup;
    final boolean[] isSpreadGroup;
    /** The listed hosts that accept items. */
    final int[] existingHosts;
    /** By item, the host on which it needs no move, or {@link #NO_HOST}. */
    final int[] origins;
    /** By item, what it costs to leave its origin. */
    final int[] moveCosts;

    private final HostSupply supply;
    /** The dimension of the instance for each of the model, which has no dominated ones. */
    private final int[] dimensions;
    /** By dimension of the model, the power of 2 by which its quantities are divided. */
    private final long[] units;

    /** By restriction, the number of listed hosts that accept its items. */
    private final int[] acceptingHostCounts;

    private final BitSet requiredHosts = new BitSet();
    private final BitSet occupiedHosts = new BitSet();

    /**
     * Creates the model of {@code instance}, which must have failure rules.
     *
     * @param origins by item, its current host, or {@link Workload#NO_HOST}
     * @param moveCosts by item, the VMs that move if it leaves that host
     */
    public RuleModel(Instance instance, int[] origins, int[] moveCosts) {

        this.instance = instance;

        this.origins = origins.clone();
        this.moveCosts = moveCosts.clone();
        rules = instance.getFailureRules().orElseThrow();
        supply = instance.getHostSupply();
        itemCount = instance.getItemCount();
        existingHosts = IntStream.range(0, rules.getListedCount())
                .filter(rules::acceptsItems)
                .toArray();
        acceptingHostCounts = new int[supply.getRestrictionCount()];
        Arrays.setAll(
                acceptingHostCounts,
                restriction -> restriction == HostSupply.UNRESTRICTED || supply.getTypeCount() == 1
                        ? existingHosts.length
                        : supply.getAllowedTypes(restriction).stream()
                                .map(type -> supply.getExistingType(type).maxCount())
                                .sum());
        dimensions = selectDimensions(instance, rules, existingHosts);
        dimensionCount = dimensions.length;
        units = Arrays.stream(dimensions)
                .mapToLong(dimension ->
                        Math.max(1, Long.highestOneBit(instance.getCapacity(dimension)) >> (MAX_CAPACITY_BITS - 1)))
                .toArray();
        long[] maxDemands = project(instance.copyCapacities(), RoundingMode.FLOOR);
        demands = new long[itemCount][];
        totalDemands = new double[dimensionCount];
        for (int item = 0; item < itemCount; item++) {
            long[] rounded = project(instance.copyDemands(item), RoundingMode.CEILING);
            // An item that fills a host shares it with no other demand.
            Arrays.setAll(rounded, dimension -> Math.min(rounded[dimension], maxDemands[dimension]));
            demands[item] = rounded;
            Vectors.addToTotals(totalDemands, demands[item]);
        }
        scales = Arrays.stream(totalDemands)
                .map(total -> total == 0 ? 0 : itemCount / (total * dimensionCount))
                .toArray();
        sizes = Arrays.stream(demands)
                .mapToDouble(demand -> Vectors.computeDotProduct(demand, scales))
                .toArray();
        sizeRanks = rankItems(supply, sizes);

        ConflictGroups groups = instance.getConflictGroups();
        itemsByGroup = new int[groups.getGroupCount()][];
        isSpreadGroup = new boolean[itemsByGroup.length];
        IntList[] groupLists = IntList.createLists(itemCount);
        for (int group = 0; group < itemsByGroup.length; group++) {
            isSpreadGroup[group] = rules.isSpreadGroup(groups.getId(group));
            itemsByGroup[group] = new int[groups.getSize(group)];
            for (int index = 0; index < groups.getSize(group); index++) {
                itemsByGroup[group][index] = groups.getItem(group, index);
                groupLists[itemsByGroup[group][index]].add(group);
            }
        }
        groupsByItem = Arrays.stream(groupLists).map(IntList::toArray).toArray(int[][]::new);
        Arrays.stream(existingHosts).filter(rules::isKeptOn).forEach(requiredHosts::set);
        IntStream.range(0, itemCount)
                .map(rules::getPinnedHost)
                .filter(host -> host != NO_HOST)
                .forEach(requiredHosts::set);
        for (IndexSet finalHosts : rules.getFinalHostsByItem().values()) {
            if (finalHosts.size() == 1 && rules.acceptsItems(finalHosts.findNext(0))) {
                finalHosts.addTo(requiredHosts);
            }
        }
        Arrays.stream(origins).filter(host -> host != NO_HOST).forEach(occupiedHosts::set);
    }

    private static int[] rankItems(HostSupply supply, double[] sizes) {
        double[] sortedSizes = sizes.clone();
        Arrays.sort(sortedSizes);
        int[] ranks = new int[sizes.length];
        // The binary search returns the same index for equal sizes.
        Arrays.setAll(
                ranks,
                item -> (supply.getRestriction(item) == HostSupply.UNRESTRICTED ? 2 : 1) * sizes.length
                        - Arrays.binarySearch(sortedSizes, sizes[item]));
        return ranks;
    }

    private static int[] selectDimensions(Instance instance, FailureRules rules, int[] hosts) {
        if (instance.getDimensionCount() < DimensionSelector.MIN_DIMENSION_COUNT) {
            return IntStream.range(0, instance.getDimensionCount()).toArray();
        }
        List<long[]> capacities = new ArrayList<>();
        IntStream.range(0, instance.getHostSupply().getTypeCount())
                .forEach(type -> capacities.add(instance.copyCapacities(type)));
        if (rules.toleratesFailure()) {
            IntStream.concat(Arrays.stream(hosts), IntStream.of(rules.getListedCount()))
                    .forEach(host -> capacities.add(rules.copyRestartCapacities(host)));
        }
        return DimensionSelector.selectDimensions(
                IntStream.range(0, instance.getItemCount())
                        .mapToObj(instance::copyDemands)
                        .toList(),
                capacities);
    }

    private long[] project(long[] quantities, RoundingMode rounding) {
        long[] projected = new long[dimensions.length];
        Arrays.setAll(
                projected, dimension -> LongMath.divide(quantities[dimensions[dimension]], units[dimension], rounding));
        return projected;
    }

    /** Returns whether the items of {@code host} exceed its capacities without rounding. */
    boolean isOverloaded(ActiveHost host) {
        if (Vectors.isWithin(host.loads, host.capacities)) {
            return false;
        }
        long[] residuals = instance.copyCapacities(host.type);
        for (int item : host.items.toArray()) {
            for (int dimension : dimensions) {
                residuals[dimension] -= instance.getDemand(item, dimension);
                if (residuals[dimension] < 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns {@code quantities} by the dimensions of the instance, with 0 in the dominated ones and within the capacities. */
    long[] toInstanceQuantities(long[] quantities) {
        long[] expanded = new long[instance.getDimensionCount()];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            expanded[dimensions[dimension]] = Math.min(
                    LongMath.saturatedMultiply(quantities[dimension], units[dimension]),
                    instance.getCapacity(dimensions[dimension]));
        }
        return expanded;
    }

    public Instance getInstance() {
        return instance;
    }

    long[] copyCapacities(int host) {
        return project(instance.copyCapacities(rules.getType(host)), RoundingMode.FLOOR);
    }

    /** Returns the usable capacities unless a failure must be tolerated. */
    long[] copyRestartCapacities(int host) {
        return rules.toleratesFailure()
                ? project(rules.copyRestartCapacities(host), RoundingMode.FLOOR)
                : copyCapacities(host);
    }

    boolean isPinned(int item) {
        return rules.getPinnedHost(item) != NO_HOST;
    }

    boolean isRestricted(int item) {
        return supply.getRestriction(item) != HostSupply.UNRESTRICTED;
    }

    /** Returns whether {@code item} may restart on {@code host}, whatever its demands. */
    boolean acceptsRestart(ActiveHost host, int item) {
        return supply.acceptsItem(host.type, item);
    }

    /** Returns whether {@code item} may be placed on {@code host}, whatever its demands. */
    boolean acceptsItem(ActiveHost host, int item) {
        return supply.acceptsItem(host.type, item) && rules.mayEndOn(item, host.index);
    }

    /** Returns the number of listed hosts that accept {@code item}. */
    int countAcceptingHosts(int item) {
        return acceptingHostCounts[supply.getRestriction(item)];
    }

    /** Returns the existing host types that accept {@code item}. */
    IndexSet getAllowedTypes(int item) {
        return supply.getAllowedTypes(supply.getRestriction(item));
    }

    /** Returns whether {@code host} is active in every assignment, because it is kept on, holds a pin or is the only final host of an item. */
    boolean isRequired(int host) {
        return requiredHosts.get(host);
    }

    /** Returns whether {@code host} is the origin of an item, and thus known to be on. */
    boolean isOccupied(int host) {
        return occupiedHosts.get(host);
    }

    boolean isAdded(int host) {
        return host >= rules.getListedCount();
    }

    /** Returns the cost of the move of {@code item} to {@code host}. */
    int computeMoveCost(int item, int host) {
        return origins[item] == host ? 0 : moveCosts[item];
    }
}
