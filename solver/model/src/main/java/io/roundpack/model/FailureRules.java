package io.roundpack.model;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The rules of an instance that depend on which host is which: spread groups over failure domains, and the restart of the items
 * of a failed host. Only a {@link HostAssignment} can meet them. They split no host type, so the instance without them is a
 * relaxation. See docs/failure-rules.md.
 *
 * <p>Hosts have the indexes of {@link Workload#getHosts()}. Those from {@link #getListedCount()} on must be added: each has {@link
 * HostSupply#UNLIMITED_TYPE} and a failure domain of its own.
 */
public final class FailureRules {
    private final List<ListedHost> hosts;
    private final ImmutableLongArray addedRestartCapacities;
    private final ImmutableSortedSet<Integer> spreadGroups;
    private final ImmutableIntArray pinnedHosts;
    private final BitSet stoppedItems = new BitSet();
    private final Map<Integer, ImmutableIntArray> hostsByType = new HashMap<>();
    private final ImmutableMap<Integer, IndexSet> finalHostsByItem;
    private final int domainCount;
    private final int existingHostCount;

    /**
     * One host of the input.
     *
     * @param type {@link Workload#NO_TYPE} if it accepts no items
     * @param domain from 0, and below the number of listed hosts
     * @param restartCapacities the load that it may have after a restart; empty unless a failure must be tolerated
     */
    public record ListedHost(int type, int domain, boolean isKeptOn, ImmutableLongArray restartCapacities) {}

    /**
     * Creates the rules.
     *
     * @param addedRestartCapacities those of an added host; empty unless a failure must be tolerated
     * @param spreadGroups the ids of the conflict groups whose items need distinct domains, and which a restart ignores
     * @param pinnedHosts for each item its pinned host, or {@link Workload#NO_HOST}
     * @param stoppedItems the unpinned items that do not run
     * @param finalHostsByItem for some items, the only listed hosts on which they may be placed. That does not bind their restarts
     */
    public FailureRules(
            List<ListedHost> hosts,
            ImmutableLongArray addedRestartCapacities,
            Set<Integer> spreadGroups,
            ImmutableIntArray pinnedHosts,
            ImmutableIntArray stoppedItems,
            Map<Integer, IndexSet> finalHostsByItem) {
        this.finalHostsByItem = ImmutableMap.copyOf(new TreeMap<>(finalHostsByItem));
        stoppedItems.forEach(this.stoppedItems::set);
        this.hosts = List.copyOf(hosts);
        this.addedRestartCapacities = addedRestartCapacities;
        this.spreadGroups = ImmutableSortedSet.copyOf(spreadGroups);
        this.pinnedHosts = pinnedHosts;
        for (ListedHost host : hosts) {
            if (host.domain < 0
                    || host.domain >= hosts.size()
                    || host.restartCapacities.length() != addedRestartCapacities.length()
                    || (host.isKeptOn && host.type == Workload.NO_TYPE)) {
                throw new IllegalArgumentException("A host (" + host + ") must have a domain from 0 to "
                        + (hosts.size() - 1) + ", " + addedRestartCapacities.length()
                        + " restartCapacities, and a type if isKeptOn.");
            }
        }
        if (pinnedHosts.stream().anyMatch(host -> host < Workload.NO_HOST || host >= hosts.size())) {
            throw new IllegalArgumentException(
                    "pinnedHosts must hold only indexes from -1 to " + (hosts.size() - 1) + ".");
        }
        IntStream.range(0, hosts.size())
                .boxed()
                .collect(groupingBy(this::getType))
                .forEach((type, members) -> hostsByType.put(type, ImmutableIntArray.copyOf(members)));
        domainCount = hosts.stream().mapToInt(host -> host.domain + 1).max().orElse(0);
        existingHostCount = (int)
                hosts.stream().filter(host -> host.type != Workload.NO_TYPE).count();
    }

    /** Throws an {@link IllegalArgumentException} unless the rules refer to the items, dimensions and types of {@code instance}. */
    void validate(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        if (pinnedHosts.length() != instance.getItemCount()
                || (toleratesFailure() && addedRestartCapacities.length() != instance.getDimensionCount())) {
            throw new IllegalArgumentException("The failure rules must have " + instance.getItemCount()
                    + " pinnedHosts, and " + instance.getDimensionCount() + " restart capacities or none.");
        }
        if (finalHostsByItem.entrySet().stream()
                .anyMatch(entry -> entry.getKey() < 0
                        || entry.getKey() >= instance.getItemCount()
                        || entry.getValue().findNext(hosts.size()) >= 0)) {
            throw new IllegalArgumentException("finalHostsByItem must have only items below " + instance.getItemCount()
                    + " and hosts below " + hosts.size() + ".");
        }
        int[] hostCounts = new int[supply.getTypeCount()];
        int minType = hostCounts.length == 1 ? HostSupply.UNLIMITED_TYPE : 1;
        for (int host = 0; host <= hosts.size(); host++) {
            int type = getType(host);
            if (type == Workload.NO_TYPE) {
                continue;
            }
            if (host < hosts.size() && (type < minType || type >= hostCounts.length)) {
                throw new IllegalArgumentException("The type of host " + host + " (" + type + ") must be from "
                        + minType + " to " + (hostCounts.length - 1) + ".");
            }
            hostCounts[type]++;
            long[] capacities = instance.copyCapacities(type);
            for (int dimension = 0; dimension < addedRestartCapacities.length(); dimension++) {
                if (getRestartCapacity(host, dimension) < capacities[dimension]) {
                    throw new IllegalArgumentException("The restart capacity of host " + host + " in dimension "
                            + dimension + " must be at least that of its type (" + capacities[dimension] + ").");
                }
            }
        }
        for (int type = 1; type < hostCounts.length; type++) {
            if (hostCounts[type] != supply.getExistingType(type).maxCount()) {
                throw new IllegalArgumentException("The number of hosts of type " + type + " (" + hostCounts[type]
                        + ") must equal its maxCount ("
                        + supply.getExistingType(type).maxCount() + ").");
            }
        }
    }

    public List<ListedHost> getListedHosts() {
        return hosts;
    }

    public int getListedCount() {
        return hosts.size();
    }

    /** Returns the number of listed hosts that accept items. */
    public int countExistingHosts() {
        return existingHostCount;
    }

    public boolean acceptsItems(int host) {
        return getType(host) != Workload.NO_TYPE;
    }

    /** Returns the type in the instance's {@link HostSupply}, or {@link Workload#NO_TYPE}. */
    public int getType(int host) {
        return host < hosts.size() ? hosts.get(host).type : HostSupply.UNLIMITED_TYPE;
    }

    /** Returns the listed hosts of {@code type}, in ascending order. */
    public ImmutableIntArray getHostsOfType(int type) {
        return hostsByType.getOrDefault(type, ImmutableIntArray.of());
    }

    /** Returns the number of domains of the listed hosts. Those of the added hosts follow. */
    public int getDomainCount() {
        return domainCount;
    }

    public int getDomain(int host) {
        return host < hosts.size() ? hosts.get(host).domain : host - hosts.size() + domainCount;
    }

    /** Returns whether {@code host} is active in every assignment. */
    public boolean isKeptOn(int host) {
        return host < hosts.size() && hosts.get(host).isKeptOn;
    }

    /** Returns whether the unpinned items of any one host must be able to restart on the others. */
    public boolean toleratesFailure() {
        return !addedRestartCapacities.isEmpty();
    }

    /** Returns the load that {@code host} may have after a restart. It is at least the capacity of its type. */
    public long getRestartCapacity(int host, int dimension) {
        return getRestartCapacities(host).get(dimension);
    }

    public long[] copyRestartCapacities(int host) {
        return getRestartCapacities(host).toArray();
    }

    private ImmutableLongArray getRestartCapacities(int host) {
        return host < hosts.size() ? hosts.get(host).restartCapacities : addedRestartCapacities;
    }

    /** Returns the ids of the conflict groups that are spread groups, in ascending order. */
    public Set<Integer> getSpreadGroups() {
        return spreadGroups;
    }

    public boolean isSpreadGroup(int conflictGroupId) {
        return spreadGroups.contains(conflictGroupId);
    }

    /** Returns the host on which {@code item} must be, or {@link Workload#NO_HOST}. A pinned item needs no restart. */
    public int getPinnedHost(int item) {
        return pinnedHosts.get(item);
    }

    /** Returns the listed hosts on which an item may be placed, by ascending item, for those that may restart on more. */
    public Map<Integer, IndexSet> getFinalHostsByItem() {
        return finalHostsByItem;
    }

    /** Returns whether {@link #getFinalHostsByItem} admit {@code item} on {@code host}. An added host admits every item. */
    public boolean mayEndOn(int item, int host) {
        IndexSet finalHosts = finalHostsByItem.isEmpty() ? null : finalHostsByItem.get(item);
        return finalHosts == null || host >= hosts.size() || finalHosts.contains(host);
    }

    /** Returns whether {@code item} only holds storage. It needs no restart, and its conflict groups hinder none. */
    public boolean isStopped(int item) {
        return stoppedItems.get(item);
    }

    /** Returns whether {@code item} needs a restart host if a failure must be tolerated. */
    public boolean needsRestart(int item) {
        return getPinnedHost(item) == Workload.NO_HOST && !isStopped(item);
    }
}
