package io.roundpack.model;

import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An immutable vector bin packing instance. An item is one VM, or one affinity group with its summed demands. It has
 * no name, so an instance may be sent to tasks. Quantities span the whole non-negative {@code long} range: subtract
 * from a residual capacity instead of adding demands.
 *
 * <p>No host type exceeds the capacities. So a bound that ignores the {@link HostSupply} holds for the instance, while a
 * placement that ignores it uses only hosts of {@link HostSupply#UNLIMITED_TYPE}.
 */
public final class Instance {
    private final long[] capacities;
    private final long[][] demands;
    private final int[][] conflictGroups;
    private final ConflictGroups groupIndex;
    private final HostSupply hostSupply;
    private final @Nullable FailureRules failureRules;

    /** Creates an instance without conflicts. */
    public Instance(long[] capacities, long[][] demands) {
        this(capacities, demands, new int[demands.length][0]);
    }

    /** Creates an instance with any number of identical hosts. */
    public Instance(long[] capacities, long[][] demands, int[][] conflictGroups) {
        this(capacities, demands, conflictGroups, HostSupply.IDENTICAL);
    }

    /**
     * Creates an instance.
     *
     * @param demands indexed by item, then dimension
     * @param conflictGroups the non-negative group ids of each item; items that share an id must not share a host
     */
    public Instance(long[] capacities, long[][] demands, int[][] conflictGroups, HostSupply hostSupply) {
        if (capacities.length == 0 || Arrays.stream(capacities).anyMatch(capacity -> capacity < 1)) {
            throw new IllegalArgumentException(
                    "capacities (" + Arrays.toString(capacities) + ") must be non-empty and positive.");
        }
        if (demands.length == 0 || conflictGroups.length != demands.length) {
            throw new IllegalArgumentException("demands.length (" + demands.length
                    + ") must be positive and equal conflictGroups.length (" + conflictGroups.length + ").");
        }
        this.capacities = capacities.clone();
        this.demands = Arrays.stream(demands).map(long[]::clone).toArray(long[][]::new);
        this.conflictGroups =
                Arrays.stream(conflictGroups).map(Instance::sortDistinctIds).toArray(int[][]::new);
        for (int item = 0; item < demands.length; item++) {
            validateItem(item);
        }
        groupIndex = new ConflictGroups(this.conflictGroups);
        this.hostSupply = hostSupply;
        failureRules = null;
        validateHostSupply();
    }

    private Instance(Instance instance, @Nullable FailureRules failureRules) {
        capacities = instance.capacities;
        demands = instance.demands;
        conflictGroups = instance.conflictGroups;
        groupIndex = instance.groupIndex;
        hostSupply = instance.hostSupply;
        this.failureRules = failureRules;
    }

    /** {@code IntStream.distinct} would box every id. */
    private static int[] sortDistinctIds(int[] ids) {
        int[] sorted = ids.clone();
        Arrays.sort(sorted);
        int count = 0;
        for (int id : sorted) {
            if (count == 0 || sorted[count - 1] != id) {
                sorted[count++] = id;
            }
        }
        return count == sorted.length ? sorted : Arrays.copyOf(sorted, count);
    }

    public Instance withFailureRules(FailureRules rules) {
        rules.validate(this);
        return new Instance(this, rules);
    }

    /** Returns the relaxation in which a spread group is only a conflict group, and no host fails. */
    public Instance withoutFailureRules() {
        return failureRules == null ? this : new Instance(this, null);
    }

    public Optional<FailureRules> getFailureRules() {
        return Optional.ofNullable(failureRules);
    }

    private void validateHostSupply() {
        if (!hostSupply.matchesItemCount(demands.length)) {
            throw new IllegalArgumentException(
                    "hostSupply must have a restriction for each of " + demands.length + " items, or for none.");
        }
        for (HostType type : hostSupply.getExistingTypes()) {
            if (!fitsCapacities(type.capacities().toArray())) {
                throw new IllegalArgumentException("A host type's capacities (" + type.capacities()
                        + ") must be between zero and capacities (" + Arrays.toString(capacities) + ").");
            }
        }
    }

    private boolean fitsCapacities(long[] quantities) {
        boolean fits = quantities.length == capacities.length;
        for (int dimension = 0; fits && dimension < capacities.length; dimension++) {
            fits = quantities[dimension] >= 0 && quantities[dimension] <= capacities[dimension];
        }
        return fits;
    }

    private void validateItem(int item) {
        if (!fitsCapacities(demands[item])) {
            throw new IllegalArgumentException("demands[" + item + "] (" + Arrays.toString(demands[item])
                    + ") must be between zero and capacities (" + Arrays.toString(capacities) + ").");
        }
        if (conflictGroups[item].length > 0 && conflictGroups[item][0] < 0) {
            throw new IllegalArgumentException(
                    "conflictGroups[" + item + "] has a negative id (" + conflictGroups[item][0] + ").");
        }
    }

    public int getItemCount() {
        return demands.length;
    }

    public int getDimensionCount() {
        return capacities.length;
    }

    public long getCapacity(int dimension) {
        return capacities[dimension];
    }

    public long[] copyCapacities() {
        return capacities.clone();
    }

    public HostSupply getHostSupply() {
        return hostSupply;
    }

    /** Returns the capacities of one host of {@code hostType}. */
    public long[] copyCapacities(int hostType) {
        return hostType == HostSupply.UNLIMITED_TYPE
                ? copyCapacities()
                : hostSupply.getExistingType(hostType).capacities().toArray();
    }

    public long getDemand(int item, int dimension) {
        return demands[item][dimension];
    }

    public long[] copyDemands(int item) {
        return demands[item].clone();
    }

    /** As {@link #copyDemands}, for a caller that retains the array and never modifies it. */
    public long[] getSharedDemands(int item) {
        return demands[item];
    }

    /** As {@link #copyConflictGroups}, for a caller that retains the array and never modifies it. */
    public int[] getSharedConflictGroups(int item) {
        return conflictGroups[item];
    }

    public ConflictGroups getConflictGroups() {
        return groupIndex;
    }

    /** Returns the item's conflict group ids in ascending order. */
    public int[] copyConflictGroups(int item) {
        return conflictGroups[item].clone();
    }
}
