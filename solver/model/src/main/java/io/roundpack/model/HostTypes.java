package io.roundpack.model;

import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Partitions the hosts that accept VMs into interchangeable ones, and derives the {@link HostSupply}.
 *
 * <p>Two hosts share a type if they have equal usable capacities in each resource that a VM needs and equal costs, and accept the same
 * unpinned VMs. Pins split no type: the pinned items share a conflict group, so the hosts of a type can be renamed
 * to keep the pins. Types are numbered by their first host. If there is at most one, it is the unlimited type.
 */
final class HostTypes {
    private final int[] typeByHost;
    private final List<ImmutableIntArray> hostsByType = new ArrayList<>();
    private final HostSupply supply;

    /** Creates the unlimited type alone. */
    HostTypes(List<Host> hosts) {
        typeByHost = hosts.stream()
                .mapToInt(host -> host.acceptsVms() ? HostSupply.UNLIMITED_TYPE : Workload.NO_TYPE)
                .toArray();
        indexHosts();
        supply = HostSupply.IDENTICAL;
    }

    /**
     * Creates the types.
     *
     * @param hostsByVm for each VM the hosts that accept it
     * @param hostsByItem for each item the hosts that accept all its VMs
     * @param pinnedHosts for each item the index of its pinned host, or {@link Workload#NO_HOST}
     */
    HostTypes(
            List<Host> hosts,
            HostSizes sizes,
            List<Vm> vms,
            List<IndexSet> hostsByVm,
            List<IndexSet> hostsByItem,
            int[] pinnedHosts,
            int minHostCount,
            ImmutableIntArray costByHost) {
        List<ImmutableLongArray> capacitiesByHost = computeCapacities(hosts.size(), sizes, vms);
        Set<IndexSet> hostSets = Sets.newIdentityHashSet();
        IntStream.range(0, vms.size())
                .filter(vmIndex -> !vms.get(vmIndex).pinned())
                .mapToObj(hostsByVm::get)
                .forEach(hostSets::add);
        typeByHost = partitionHosts(hosts, capacitiesByHost, costByHost, hostSets);
        indexHosts();
        BitSet requiredHosts = new BitSet();
        IntStream.range(0, hosts.size())
                .filter(host -> hosts.get(host).mustBeOn())
                .forEach(requiredHosts::set);
        Arrays.stream(pinnedHosts).filter(host -> host != Workload.NO_HOST).forEach(requiredHosts::set);
        if (hostsByType.size() == 1) {
            // Pins alone need no minimum, because their conflict group implies it.
            int requiredCount = hosts.stream().anyMatch(Host::mustBeOn) ? requiredHosts.cardinality() : 0;
            supply =
                    new HostSupply(List.of(), List.of(), ImmutableIntArray.of(), Math.max(minHostCount, requiredCount));
            return;
        }
        List<HostType> types = hostsByType.stream()
                .skip(1)
                .map(members -> new HostType(
                        capacitiesByHost.get(members.get(0)),
                        (int) members.stream().filter(requiredHosts::get).count(),
                        members.length(),
                        costByHost.get(members.get(0))))
                .toList();
        Map<IndexSet, Integer> restrictionByTypes = new LinkedHashMap<>();
        Map<IndexSet, Integer> restrictionByHosts = new IdentityHashMap<>();
        ImmutableIntArray.Builder restrictionByItem = ImmutableIntArray.builder();
        for (int item = 0; item < pinnedHosts.length; item++) {
            restrictionByItem.add(
                    pinnedHosts[item] == Workload.NO_HOST
                            ? restrictionByHosts.computeIfAbsent(
                                    hostsByItem.get(item), key -> assignRestriction(key, restrictionByTypes))
                            : assignRestriction(IndexSet.of(pinnedHosts[item]), restrictionByTypes));
        }
        supply = new HostSupply(
                types, List.copyOf(restrictionByTypes.keySet()), restrictionByItem.build(), minHostCount);
    }

    /** A resource that no VM needs has the capacity of an added host everywhere, so that it splits no type. */
    private static List<ImmutableLongArray> computeCapacities(int hostCount, HostSizes sizes, List<Vm> vms) {
        List<Resource> addedResources = sizes.getAddedResources();
        BitSet neededDimensions = new BitSet();
        IntStream.range(0, addedResources.size())
                .filter(dimension -> vms.stream().anyMatch(vm -> vm.demands().get(dimension) > 0))
                .forEach(neededDimensions::set);
        Map<List<Resource>, ImmutableLongArray> capacitiesBySize = new IdentityHashMap<>();
        return IntStream.range(0, hostCount)
                .mapToObj(host -> capacitiesBySize.computeIfAbsent(
                        sizes.getResources(host),
                        size -> ImmutableLongArray.copyOf(IntStream.range(0, size.size())
                                .mapToObj(dimension ->
                                        (neededDimensions.get(dimension) ? size : addedResources).get(dimension))
                                .mapToLong(HostSizes::computeUsableCapacity))))
                .toList();
    }

    /** Refines the classes of equal capacities and costs by each set, in time that is linear in the sets' sizes. */
    private static int[] partitionHosts(
            List<Host> hosts,
            List<ImmutableLongArray> capacitiesByHost,
            ImmutableIntArray costByHost,
            Set<IndexSet> hostSets) {
        record HostClass(ImmutableLongArray capacities, int cost) {}
        Map<HostClass, Long> indexByClass = new HashMap<>();
        long[] classByHost = IntStream.range(0, hosts.size())
                .mapToLong(host -> indexByClass.computeIfAbsent(
                        new HostClass(capacitiesByHost.get(host), costByHost.get(host)),
                        key -> (long) indexByClass.size()))
                .toArray();
        long classCount = indexByClass.size();
        for (IndexSet hostSet : hostSets) {
            long firstClass = classCount;
            Map<Long, Long> newClasses = new HashMap<>();
            // A set and its complement refine alike.
            IntStream members = hostSet.size() <= hosts.size() / 2
                    ? hostSet.stream()
                    : IntStream.range(0, hosts.size()).filter(host -> !hostSet.contains(host));
            members.forEach(host -> classByHost[host] =
                    newClasses.computeIfAbsent(classByHost[host], key -> firstClass + newClasses.size()));
            classCount += newClasses.size();
        }
        Map<Long, Integer> typeByClass = new HashMap<>();
        int[] types = IntStream.range(0, hosts.size())
                .map(host -> hosts.get(host).acceptsVms()
                        ? typeByClass.computeIfAbsent(classByHost[host], key -> typeByClass.size() + 1)
                        : Workload.NO_TYPE)
                .toArray();
        return typeByClass.size() > 1
                ? types
                : Arrays.stream(types)
                        .map(type -> Math.min(type, HostSupply.UNLIMITED_TYPE))
                        .toArray();
    }

    private void indexHosts() {
        int typeCount = Arrays.stream(typeByHost).reduce(0, Math::max) + 1;
        List<ImmutableIntArray.Builder> builders = IntStream.range(0, typeCount)
                .mapToObj(type -> ImmutableIntArray.builder())
                .toList();
        for (int host = 0; host < typeByHost.length; host++) {
            if (typeByHost[host] != Workload.NO_TYPE) {
                builders.get(typeByHost[host]).add(host);
            }
        }
        builders.forEach(builder -> hostsByType.add(builder.build()));
    }

    private int assignRestriction(IndexSet hosts, Map<IndexSet, Integer> restrictionByTypes) {
        BitSet hostTypes = new BitSet();
        Arrays.stream(hosts.toArray())
                .map(this::getType)
                .filter(type -> type != Workload.NO_TYPE)
                .forEach(hostTypes::set);
        IndexSet types = IndexSet.copyOf(hostTypes);
        return types.size() == hostsByType.size() - 1
                ? HostSupply.UNRESTRICTED
                : restrictionByTypes.computeIfAbsent(types, key -> restrictionByTypes.size() + 1);
    }

    int getType(int host) {
        return host >= 0 && host < typeByHost.length ? typeByHost[host] : HostSupply.UNLIMITED_TYPE;
    }

    ImmutableIntArray getHosts(int type) {
        return hostsByType.get(type);
    }

    HostSupply getSupply() {
        return supply;
    }
}
