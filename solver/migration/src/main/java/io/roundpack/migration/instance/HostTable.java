package io.roundpack.migration.instance;

import io.roundpack.migration.proto.HostState;
import io.roundpack.migration.proto.MigrationRecord;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The state, type and usable capacities of each host. Immutable; callers must not modify its arrays. Hosts from {@link
 * #getListedCount()} on are new: they do not exist, and have {@link HostSupply#UNLIMITED_TYPE}.
 */
public final class HostTable {
    private final Instance instance;
    private final HostSupply supply;
    private final List<HostState> states;
    private final BitSet keepOnHosts;
    /** This and the next are by listed host, with a last entry for all new hosts. */
    private final int[] types;

    private final long[][] capacities;

    /** @param hostTypes by listed host; empty if all have type 0. That of a host that accepts no VMs may be negative */
    public HostTable(Instance instance, MigrationRecord record, List<Integer> hostTypes) {
        this.instance = instance;
        supply = instance.getHostSupply();
        states = List.copyOf(record.getHostsList());
        keepOnHosts = new BitSet();
        record.getKeepOnHostsList().forEach(keepOnHosts::set);
        types = new int[states.size() + 1];
        Arrays.setAll(
                types,
                host -> host < hostTypes.size() && acceptsVms(host) ? hostTypes.get(host) : HostSupply.UNLIMITED_TYPE);
        long[][] capacitiesByType = new long[supply.getTypeCount()][];
        Arrays.setAll(capacitiesByType, instance::copyCapacities);
        capacities = new long[types.length][];
        Arrays.setAll(capacities, host -> capacitiesByType[types[host]]);
    }

    public int getListedCount() {
        return states.size();
    }

    /** Returns whether the existing hosts have types of their own. Otherwise all hosts are identical. */
    public boolean hasTypes() {
        return supply.getTypeCount() > 1;
    }

    public int getTypeCount() {
        return supply.getTypeCount();
    }

    public int getType(int host) {
        return types[Math.min(host, types.length - 1)];
    }

    public long[] getCapacities(int host) {
        return capacities[Math.min(host, capacities.length - 1)];
    }

    /** Returns the mean capacity of {@code hosts} in each dimension, or 1 if that is more. */
    public double[] computeMeanCapacities(int[] hosts) {
        double[] means = new double[instance.getDimensionCount()];
        for (int host : hosts) {
            Arrays.setAll(means, dimension -> means[dimension] + (double) getCapacities(host)[dimension]);
        }
        Arrays.setAll(means, dimension -> Math.max(1, means[dimension] / hosts.length));
        return means;
    }

    /** Returns the number of listed hosts that accept VMs. */
    public int countExistingHosts() {
        return (int) IntStream.range(0, states.size()).filter(this::acceptsVms).count();
    }

    public boolean isPoweredOn(int host) {
        return host < states.size() && states.get(host) == HostState.ON;
    }

    /** Returns whether {@code host} counts in the host count even when it is empty. */
    public boolean isKeptOn(int host) {
        return keepOnHosts.get(host);
    }

    public IntStream streamKeepOnHosts() {
        return keepOnHosts.stream();
    }

    public boolean acceptsVms(int host) {
        return host >= states.size() || states.get(host) != HostState.MAINTENANCE;
    }

    /** Returns whether the restriction of {@code item} allows {@code host}, whatever its demands. */
    public boolean acceptsItem(int host, int item) {
        return supply.acceptsItem(getType(host), item);
    }

    /** Returns whether {@code host} can hold {@code item} alone. */
    public boolean canHold(int host, int item) {
        return canHold(host, new int[] {item});
    }

    /** Returns whether {@code host} can hold {@code items}, which have no conflict, together. */
    public boolean canHold(int host, int[] items) {
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            long residual = getCapacities(host)[dimension];
            for (int item : items) {
                residual -= instance.getDemand(item, dimension);
                if (residual < 0 || (dimension == 0 && !acceptsItem(host, item))) {
                    return false;
                }
            }
        }
        return acceptsVms(host);
    }

    /** Returns without end the hosts that accept VMs: those that are on, then off, then the new ones. */
    public IntStream streamAvailableHosts() {
        return IntStream.iterate(0, host -> host + 1).filter(this::acceptsVms);
    }

    /**
     * Returns the hosts below {@code hostLimit} that accept VMs: those that are kept on, and then the others by descending
     * {@code value}, or else by index.
     */
    public int[] rankHosts(int hostLimit, IntToDoubleFunction value) {
        return IntStream.range(0, hostLimit)
                .filter(this::acceptsVms)
                .boxed()
                .sorted(Comparator.comparingDouble(
                        host -> isKeptOn(host) ? Double.NEGATIVE_INFINITY : -value.applyAsDouble(host)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns the hosts that hold an item of {@code hostByItem}, by their first item, and then the others that are kept on. */
    public int[] listActiveHosts(int[] hostByItem) {
        return IntStream.concat(Arrays.stream(hostByItem), streamKeepOnHosts())
                .filter(host -> host != MigrationInstance.NO_HOST)
                .distinct()
                .toArray();
    }

    /** Returns the number of {@link #listActiveHosts} of each type. */
    public int[] countTypes(int[] hostByItem) {
        int[] counts = new int[supply.getTypeCount()];
        Arrays.stream(listActiveHosts(hostByItem)).forEach(host -> counts[getType(host)]++);
        return counts;
    }

    /** Returns what {@code host} adds to the objective while it is on. */
    public int getCost(int host) {
        return supply.getCost(getType(host));
    }

    /** Returns about what one host adds to the objective. */
    public int getHostStep() {
        return (int) Math.ceil(supply.getMeanCost());
    }

    /** Returns the cost of the listed hosts, to which those that accept no VMs count only if every cost is 1. */
    public int sumListedCosts() {
        return supply.hasCosts() ? supply.getExistingCost() : getListedCount();
    }

    /** Returns the cost of the listed hosts that accept VMs. */
    public int sumExistingCosts() {
        return supply.hasCosts() ? supply.getExistingCost() : countExistingHosts();
    }

    /** Returns, in their order, the hosts of {@code ranking} that are {@code selected} or that {@code objective} still pays for. */
    public int[] extendSelection(int[] ranking, BitSet selected, int objective) {
        int[] counts = new int[getTypeCount()];
        selected.stream().forEach(host -> counts[getType(host)]++);
        long freeCost = objective - supply.sumCosts(counts);
        // The cheapest hosts that make up a minimum need their share of the objective.
        boolean hasMinimum = supply.hasCosts() && supply.getMinHostCount() > 0;
        IntStream.Builder hosts = IntStream.builder();
        for (int host : ranking) {
            if (selected.get(host)) {
                hosts.add(host);
            } else if (getCost(host) <= freeCost) {
                counts[getType(host)]++;
                if (hasMinimum && supply.computeObjective(counts) > objective) {
                    counts[getType(host)]--;
                } else {
                    freeCost -= getCost(host);
                    hosts.add(host);
                }
            }
        }
        return hosts.build().toArray();
    }

    /** Returns {@link HostSupply#computeObjective} of a placement. This module calls that its host count, even if it is a cost. */
    public int countHosts(int[] hostByItem) {
        return supply.computeObjective(countTypes(hostByItem));
    }

    /** Returns how many hosts of {@link HostSupply#UNLIMITED_TYPE} a placement on at most {@code hostCount} hosts may use. */
    public int computeUnlimitedTypeLimit(int hostCount) {
        return supply.computeAddedHostLimit(hostCount);
    }

    /** Returns the most hosts that can hold an item or be kept on. */
    public int getMaxActiveCount() {
        return instance.getItemCount() + keepOnHosts.cardinality();
    }

    /** Returns the greatest host count at which a plan can save moves. Among hosts with types, none is added for that. */
    public int getMaxUsefulCount() {
        if (supply.hasCosts()) {
            return supply.getExistingCost();
        }
        return Math.max(
                supply.getMinHostCount(),
                hasTypes() ? Math.min(supply.getExistingHostCount(), getMaxActiveCount()) : getMaxActiveCount());
    }
}
