package io.roundpack.packing.node;

import static io.roundpack.model.HostSupply.UNLIMITED_TYPE;

import com.google.common.primitives.Ints;
import io.roundpack.model.IndexSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An immutable packing subproblem over VM types. A type may have count zero, and may conflict with itself, which
 * allows one copy per host. All feasibility decisions are exact.
 */
public final class PackingNode {
    /** The work units of one {@link #hasConflict} in a loop over the members of a host. */
    public static final long CONFLICT_TEST_WORK = 2;

    private final long[] capacities;
    private final long[][] demands;
    private final int[] counts;
    private final TypeConflicts conflicts;
    private final AvailableHosts hosts;

    /** For each type, the host types that accept it and that one copy fits. Empty if hosts are identical. Never modified. */
    private final IndexSet[] admittingHostTypes;

    /** Creates a node with identical hosts. */
    PackingNode(long[] capacities, long[][] demands, int[] counts, TypeConflicts conflicts) {
        this(capacities, demands, counts, conflicts, AvailableHosts.IDENTICAL, new IndexSet[0]);
    }

    PackingNode(
            long[] capacities,
            long[][] demands,
            int[] counts,
            TypeConflicts conflicts,
            AvailableHosts hosts,
            IndexSet[] admittingHostTypes) {
        this.hosts = hosts;
        this.admittingHostTypes = admittingHostTypes;
        this.capacities = capacities;
        this.demands = demands;
        this.counts = counts;
        this.conflicts = conflicts;
    }

    public int getTypeCount() {
        return counts.length;
    }

    public int getDimensionCount() {
        return capacities.length;
    }

    /** Returns the dimensions that decide whether a pattern fits a host. */
    public int[] selectDimensions() {
        return DimensionSelector.selectDimensions(
                Arrays.asList(demands),
                IntStream.range(0, capacities.length < DimensionSelector.MIN_DIMENSION_COUNT ? 1 : hosts.getTypeCount())
                        .mapToObj(hostType -> IntStream.range(0, capacities.length)
                                .mapToLong(dimension -> getHostCapacity(hostType, dimension))
                                .toArray())
                        .toList());
    }

    public int getCount(int type) {
        return counts[type];
    }

    public int[] copyCounts() {
        return counts.clone();
    }

    public int countItems() {
        return Arrays.stream(counts).sum();
    }

    public long getCapacity(int dimension) {
        return capacities[dimension];
    }

    public AvailableHosts getHosts() {
        return hosts;
    }

    /** Returns false if all hosts have {@link HostSupply#UNLIMITED_TYPE}. */
    public boolean hasHostTypes() {
        return hosts.getTypeCount() > 1;
    }

    /** Returns the capacity of one host of {@code hostType}, which is at most {@link #getCapacity}. */
    public long getHostCapacity(int hostType, int dimension) {
        return hostType == UNLIMITED_TYPE ? capacities[dimension] : hosts.getEffectiveCapacity(hostType, dimension);
    }

    /** Returns whether {@code hostType} accepts {@code type}, and has room for one copy. */
    public boolean admitsType(int hostType, int type) {
        return hostType == UNLIMITED_TYPE || admittingHostTypes[type].contains(hostType);
    }

    /** Returns the host types that {@link #admitsType admit} {@code type}. Needs host types. */
    public IndexSet getAdmittingHostTypes(int type) {
        return admittingHostTypes[type];
    }

    /** Returns whether some existing host type does not admit {@code type}. */
    public boolean isRestricted(int type) {
        return hasHostTypes() && admittingHostTypes[type].size() < hosts.getTypeCount();
    }

    public long getDemand(int type, int dimension) {
        return demands[type][dimension];
    }

    /** Returns the demand as a fraction of the capacity. It may guide a search but never decides feasibility. */
    public double getRelativeDemand(int type, int dimension) {
        return (double) demands[type][dimension] / capacities[dimension];
    }

    /** Returns the total relative demand of each dimension, in hosts. */
    public double[] computeVolumes() {
        double[] volumes = new double[capacities.length];
        for (int type = 0; type < counts.length; type++) {
            for (int dimension = 0; counts[type] > 0 && dimension < volumes.length; dimension++) {
                volumes[dimension] += counts[type] * getRelativeDemand(type, dimension);
            }
        }
        return volumes;
    }

    public boolean hasConflict(int firstType, int secondType) {
        return conflicts.hasConflict(firstType, secondType);
    }

    /**
     * Returns the ascending ids of conflict groups of {@code type}, which the caller must not modify. A host holds at most
     * one copy from each group. Below the root, types may conflict without sharing a listed group.
     */
    public int[] getConflictGroups(int type) {
        return conflicts.getGroups(type);
    }

    /**
     * Returns how many times longer than usual {@link #hasConflict} takes, from 1 to 4. Millions of group memberships make
     * the relation so large that most tests miss the cache.
     */
    public int estimateConflictSlowdown() {
        return (int) Math.min(4, 1 + conflicts.countMemberships() / 500_000);
    }

    public boolean hasAnyConflict(int type) {
        return conflicts.hasAnyConflict(type);
    }

    /** Returns the lowest type from {@code fromType} on that conflicts with {@code type}, or -1. */
    public int findNextConflict(int type, int fromType) {
        return conflicts.findNextConflict(type, fromType);
    }

    /** Returns whether a host of its type can hold {@code pattern}: capacities, restrictions, counts and conflicts. */
    public boolean isFeasible(Pattern pattern) {
        for (int dimension = 0; dimension < capacities.length; dimension++) {
            long residual = getHostCapacity(pattern.getHostType(), dimension);
            for (int index = 0; index < pattern.size(); index++) {
                residual -= demands[pattern.getType(index)][dimension];
                if (residual < 0) {
                    return false;
                }
            }
        }
        int copyCount = 0;
        for (int index = 0; index < pattern.size(); index++) {
            int type = pattern.getType(index);
            copyCount = index > 0 && pattern.getType(index - 1) == type ? copyCount + 1 : 1;
            if (copyCount > counts[type] || !admitsType(pattern.getHostType(), type)) {
                return false;
            }
            for (int earlier = 0; earlier < index && hasAnyConflict(type); earlier++) {
                if (hasConflict(type, pattern.getType(earlier))) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Merges one copy of each type into a fresh type of count 1 that inherits their conflicts. The fresh type's id is
     * this node's type count.
     */
    public PackingNode applyTogether(int firstType, int secondType) {
        if (!isFeasible(Pattern.of(firstType, secondType))) {
            throw new IllegalArgumentException(
                    "firstType (" + firstType + ") and secondType (" + secondType + ") cannot share a host.");
        }
        int composite = counts.length;
        long[][] childDemands = Arrays.copyOf(demands, composite + 1);
        childDemands[composite] = new long[capacities.length];
        Arrays.setAll(
                childDemands[composite], dimension -> demands[firstType][dimension] + demands[secondType][dimension]);
        int[] childCounts = Arrays.copyOf(counts, composite + 1);
        childCounts[firstType]--;
        childCounts[secondType]--;
        childCounts[composite] = 1;
        IndexSet[] childHostTypes = admittingHostTypes;
        if (hasHostTypes()) {
            IndexSet hostTypes = admittingHostTypes[firstType].intersect(admittingHostTypes[secondType]);
            childHostTypes = Arrays.copyOf(admittingHostTypes, composite + 1);
            childHostTypes[composite] = hosts.selectFittingTypes(hostTypes, childDemands[composite]);
        }
        return new PackingNode(
                capacities,
                childDemands,
                childCounts,
                conflicts.addComposite(firstType, secondType),
                hosts,
                childHostTypes);
    }

    /** Forbids any host to hold both types. Earlier composites that contain either type are not affected. */
    public PackingNode applyApart(int firstType, int secondType) {
        return new PackingNode(
                capacities, demands, counts, conflicts.addConflict(firstType, secondType), hosts, admittingHostTypes);
    }

    /**
     * Returns the subproblem whose type {@code i} is this node's {@code types[i]}, with {@code typeCounts[i]} copies.
     *
     * @param types strictly ascending
     */
    public PackingNode selectTypes(int[] types, int[] typeCounts) {
        return new PackingNode(
                capacities,
                Arrays.stream(types).mapToObj(type -> demands[type]).toArray(long[][]::new),
                typeCounts.clone(),
                conflicts.selectTypes(types),
                hosts,
                hasHostTypes()
                        ? Arrays.stream(types)
                                .mapToObj(type -> admittingHostTypes[type])
                                .toArray(IndexSet[]::new)
                        : admittingHostTypes);
    }

    /** Returns the subproblem with the same types and {@code typeCounts} copies of them. */
    public PackingNode withCounts(int[] typeCounts) {
        return new PackingNode(capacities, demands, typeCounts.clone(), conflicts, hosts, admittingHostTypes);
    }

    /** Returns the subproblem with other counts of the same host types. */
    public PackingNode withHosts(AvailableHosts newHosts) {
        return new PackingNode(capacities, demands, counts, conflicts, newHosts, admittingHostTypes);
    }

    /** Returns the relaxation with any number of hosts of the full capacities, which accept every type. */
    public PackingNode withIdenticalHosts() {
        return new PackingNode(capacities, demands, counts, conflicts);
    }

    /**
     * Returns the node whose identical hosts are the envelope of {@code hostTypes}, as docs/design/host-types.md defines it. A type
     * that none of them admits has no count and no demands.
     */
    public PackingNode createEnvelope(List<Integer> hostTypes) {
        long[] envelope = new long[capacities.length];
        Arrays.setAll(
                envelope,
                dimension -> hostTypes.stream()
                        .mapToLong(hostType -> hosts.getEffectiveCapacity(hostType, dimension))
                        .reduce(1, Math::max));
        IndexSet hostTypeSet = IndexSet.of(Ints.toArray(hostTypes));
        long[][] admittedDemands = demands.clone();
        int[] admittedCounts = counts.clone();
        long[] noDemands = new long[capacities.length];
        for (int type = 0; type < counts.length; type++) {
            if (!admittingHostTypes[type].intersects(hostTypeSet)) {
                admittedDemands[type] = noDemands;
                admittedCounts[type] = 0;
            }
        }
        return new PackingNode(envelope, admittedDemands, admittedCounts, conflicts);
    }
}
