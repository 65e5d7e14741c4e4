package io.roundpack.model;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The hosts that a placement may use, and the objective that follows from them.
 *
 * <p>Type 0, {@link #UNLIMITED_TYPE}, has the instance's capacities, accepts every item and has no limit on its count,
 * so a placement always exists. If hosts are identical, it is the only type. Otherwise the types from 1 are the hosts
 * that exist, and a host of type 0 is one that must be added.
 */
public final class HostSupply {
    public static final int UNLIMITED_TYPE = 0;

    /** The restriction index of an item that every type accepts. */
    public static final int UNRESTRICTED = 0;

    /** Any number of identical hosts. */
    public static final HostSupply IDENTICAL = new HostSupply(List.of(), List.of(), ImmutableIntArray.of(), 0);

    private final List<HostType> existingTypes;
    private final List<BitSet> restrictions;
    private final ImmutableIntArray restrictionByItem;
    private final int minHostCount;
    private final int existingHostCount;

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
            List<BitSet> restrictions,
            ImmutableIntArray restrictionByItem,
            int minHostCount) {
        this.existingTypes = List.copyOf(existingTypes);
        this.restrictions =
                restrictions.stream().map(types -> (BitSet) types.clone()).toList();
        this.restrictionByItem = restrictionByItem;
        this.minHostCount = minHostCount;
        existingHostCount = existingTypes.stream().mapToInt(HostType::maxCount).reduce(0, Math::addExact);
        if (minHostCount < 0) {
            throw new IllegalArgumentException("minHostCount (" + minHostCount + ") must not be negative.");
        }
        for (BitSet types : restrictions) {
            if (types.get(UNLIMITED_TYPE) || types.length() > getTypeCount()) {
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
                || restrictions.get(restriction - 1).get(type);
    }

    /** Returns whether {@code type} accepts {@code item}, whatever its demands. */
    public boolean acceptsItem(int type, int item) {
        return isTypeAllowed(getRestriction(item), type);
    }

    /** Returns the number of hosts that stay on in every placement. */
    public int countRequiredHosts() {
        return computeObjective(new int[getTypeCount()]);
    }

    boolean matchesItemCount(int itemCount) {
        return restrictionByItem.isEmpty() || restrictionByItem.length() == itemCount;
    }

    /**
     * Returns the number of hosts that are on, including the empty ones that a minimum keeps on. A placement that adds
     * hosts counts all existing ones, so it is worse than every placement that adds none, and an objective above
     * {@link #getExistingHostCount} means that hosts are missing.
     *
     * @param usedCounts for each type, the number of its hosts that hold an item
     */
    public int computeObjective(int[] usedCounts) {
        if (usedCounts.length != getTypeCount()) {
            throw new IllegalArgumentException("usedCounts (" + Arrays.toString(usedCounts)
                    + ") must have one entry for each of " + getTypeCount() + " types.");
        }
        if (usedCounts[UNLIMITED_TYPE] > 0) {
            return Math.max(minHostCount, Math.addExact(existingHostCount, usedCounts[UNLIMITED_TYPE]));
        }
        int hostCount = 0;
        for (int type = 1; type < usedCounts.length; type++) {
            hostCount += Math.max(usedCounts[type], getExistingType(type).minCount());
        }
        return Math.max(minHostCount, hostCount);
    }
}
