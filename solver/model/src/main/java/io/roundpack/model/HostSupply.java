package io.roundpack.model;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The hosts that a placement may use, and the objective that follows from them.
 *
 * <p>Type 0, {@link #UNLIMITED_TYPE}, has the instance's capacities, accepts every item and has no limit on its count,
 * so a placement always exists. If hosts are identical, it is the only type. Otherwise the types from 1 are the hosts
 * that exist, and a host of type 0 is one that must be added.
 *
 * <p>The objective is the total cost of the hosts that are on. The fewest hosts is the case in which every cost is 1.
 */
public final class HostSupply {
    public static final int UNLIMITED_TYPE = 0;

    /** The restriction index of an item that every type accepts. */
    public static final int UNRESTRICTED = 0;

    /** Any number of identical hosts. */
    public static final HostSupply IDENTICAL = new HostSupply(List.of(), List.of(), ImmutableIntArray.of(), 0);

    private final List<HostType> existingTypes;
    private final List<IndexSet> restrictions;
    private final IndexSet allTypes;
    private final ImmutableIntArray restrictionByItem;
    private final int minHostCount;
    private final int existingHostCount;
    private final int existingCost;
    /** By type. */
    private final int[] costs;
    /** The existing types by ascending cost. */
    private final int[] typesByCost;

    /**
     * Creates a supply.
     *
     * @param existingTypes the types from 1
     * @param restrictions the restrictions from 1. Each is the set of existing types that accept its items
     * @param restrictionByItem the restriction index of each item; may be empty if there are no restrictions
     * @param minHostCount the number of hosts that stay on, with or without items
     */
    public HostSupply(
            List<HostType> existingTypes,
            List<IndexSet> restrictions,
            ImmutableIntArray restrictionByItem,
            int minHostCount) {
        this.existingTypes = List.copyOf(existingTypes);
        this.restrictions = List.copyOf(restrictions);
        allTypes = IndexSet.createRange(1, existingTypes.size() + 1);
        this.restrictionByItem = restrictionByItem;
        this.minHostCount = minHostCount;
        existingHostCount = existingTypes.stream().mapToInt(HostType::maxCount).reduce(0, Math::addExact);
        costs = IntStream.concat(
                        IntStream.of(
                                existingTypes.stream().mapToInt(HostType::cost).reduce(1, Math::max)),
                        existingTypes.stream().mapToInt(HostType::cost))
                .toArray();
        existingCost = existingTypes.stream()
                .mapToInt(type -> Math.multiplyExact(type.cost(), type.maxCount()))
                .reduce(0, Math::addExact);
        typesByCost = IntStream.range(1, costs.length)
                .boxed()
                .sorted(Comparator.comparingInt(type -> costs[type]))
                .mapToInt(Integer::intValue)
                .toArray();
        if (minHostCount < 0) {
            throw new IllegalArgumentException("minHostCount (" + minHostCount + ") must not be negative.");
        }
        for (IndexSet types : restrictions) {
            if (!allTypes.containsAll(types)) {
                throw new IllegalArgumentException(
                        "A restriction (" + types + ") must hold only types from 1 to " + existingTypes.size() + ".");
            }
        }
        if (restrictionByItem.stream().anyMatch(index -> index < 0 || index > restrictions.size())) {
            throw new IllegalArgumentException(
                    "restrictionByItem must hold only indexes from 0 to " + restrictions.size() + ".");
        }
    }

    /** Returns the number of types, including {@link #UNLIMITED_TYPE}. */
    public int getTypeCount() {
        return existingTypes.size() + 1;
    }

    /** Returns the types from 1. */
    public List<HostType> getExistingTypes() {
        return existingTypes;
    }

    /** Returns a type other than {@link #UNLIMITED_TYPE}. */
    public HostType getExistingType(int type) {
        return existingTypes.get(type - 1);
    }

    /** Returns the sum of the existing types' {@code maxCount}. */
    public int getExistingHostCount() {
        return existingHostCount;
    }

    /** Returns the cost of all existing hosts. */
    public int getExistingCost() {
        return existingCost;
    }

    /** Returns what one host of {@code type} adds to the objective. An added host costs as much as the most expensive one. */
    public int getCost(int type) {
        return costs[type];
    }

    /** Returns the existing type that {@code rank} others precede in the order of ascending costs. */
    public int getTypeByCostRank(int rank) {
        return typesByCost[rank];
    }

    /** Returns the mean cost of the existing hosts, which converts a number of hosts to an objective. It only guides searches. */
    public double getMeanCost() {
        return hasCosts() ? (double) existingCost / existingHostCount : 1;
    }

    /** Returns false if every cost is 1, so that the objective is a number of hosts. */
    public boolean hasCosts() {
        return costs[UNLIMITED_TYPE] > 1;
    }

    public int getMinHostCount() {
        return minHostCount;
    }

    /** Returns the number of restrictions, including {@link #UNRESTRICTED}. */
    public int getRestrictionCount() {
        return restrictions.size() + 1;
    }

    /** Returns an index that items share only if the same types accept them. */
    public int getRestriction(int item) {
        return restrictionByItem.isEmpty() ? UNRESTRICTED : restrictionByItem.get(item);
    }

    /** Returns whether {@code type} accepts the items of {@code restriction}, whatever their demands. */
    public boolean isTypeAllowed(int restriction, int type) {
        return restriction == UNRESTRICTED
                || type == UNLIMITED_TYPE
                || restrictions.get(restriction - 1).contains(type);
    }

    /** Returns the existing types that accept the items of {@code restriction}. */
    public IndexSet getAllowedTypes(int restriction) {
        return restriction == UNRESTRICTED ? allTypes : restrictions.get(restriction - 1);
    }

    /** Returns the restrictions from 1. */
    public List<IndexSet> getRestrictions() {
        return restrictions;
    }

    /** Returns whether {@code type} accepts {@code item}, whatever its demands. */
    public boolean acceptsItem(int type, int item) {
        return isTypeAllowed(getRestriction(item), type);
    }

    /** Returns the number of hosts that stay on in every placement. */
    public int countRequiredHosts() {
        return Arrays.stream(completeCounts(new int[getTypeCount()])).sum();
    }

    boolean matchesItemCount(int itemCount) {
        return restrictionByItem.isEmpty() || restrictionByItem.length() == itemCount;
    }

    /**
     * Returns the cost of the hosts of {@link #completeCounts}, which is their number unless {@link #hasCosts}. A placement
     * that adds hosts is worse than every placement that adds none, and an objective above {@link #getExistingCost} means
     * that hosts are missing.
     *
     * @param usedCounts for each type, the number of its hosts that hold an item
     */
    public int computeObjective(int[] usedCounts) {
        return sumCosts(completeCounts(usedCounts));
    }

    /** Returns the cost of {@code counts} hosts of each type. */
    public int sumCosts(int[] counts) {
        long cost = 0;
        for (int type = 0; type < counts.length; type++) {
            cost += (long) costs[type] * counts[type];
        }
        return Math.toIntExact(cost);
    }

    /**
     * Returns the hosts of each type that are on: the used ones, all existing ones if any is added, those of each type's
     * {@code minCount}, and the cheapest others up to {@link #getMinHostCount}.
     */
    public int[] completeCounts(int[] usedCounts) {
        if (usedCounts.length != getTypeCount()) {
            throw new IllegalArgumentException("usedCounts (" + Arrays.toString(usedCounts)
                    + ") must have one entry for each of " + getTypeCount() + " types.");
        }
        int[] counts = usedCounts.clone();
        int missingCount = minHostCount - counts[UNLIMITED_TYPE];
        for (int type = 1; type < counts.length; type++) {
            HostType hostType = getExistingType(type);
            counts[type] =
                    counts[UNLIMITED_TYPE] > 0 ? hostType.maxCount() : Math.max(counts[type], hostType.minCount());
            missingCount -= counts[type];
        }
        for (int index = 0; index < typesByCost.length && missingCount > 0; index++) {
            int type = typesByCost[index];
            int addedCount = Ints.constrainToRange(getExistingType(type).maxCount() - counts[type], 0, missingCount);
            counts[type] += addedCount;
            missingCount -= addedCount;
        }
        counts[UNLIMITED_TYPE] += Math.max(0, missingCount);
        return counts;
    }

    /** Returns how many hosts of {@link #UNLIMITED_TYPE} a placement with at most {@code objective} may use. */
    public int computeAddedHostLimit(int objective) {
        return Math.max(0, objective - existingCost) / costs[UNLIMITED_TYPE];
    }

    /** Returns a number of hosts that no placement with at most {@code objective} exceeds. */
    public int computeMaxHostCount(int objective) {
        if (!hasCosts()) {
            return objective;
        }
        int hostCount = computeAddedHostLimit(objective);
        int remainder = objective;
        for (int type : typesByCost) {
            int count = Math.min(getExistingType(type).maxCount(), remainder / costs[type]);
            hostCount += count;
            remainder -= count * costs[type];
        }
        return hostCount;
    }
}
