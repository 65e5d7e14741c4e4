package io.roundpack.model;

import com.google.common.base.Suppliers;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Computes the existing hosts on which a VM may run, by its required labels, its allowed hosts and its size. States,
 * pins and usable capacities are not considered. VMs with equal hosts share one set.
 *
 * <p>Overcommit applies to a sum of demands. So in CPUs and memory a host must physically have what the VM alone needs,
 * or else as much as the VM's current host.
 */
final class HostRestrictions {
    private final HostSizes sizes;
    private final IndexSet allHosts;
    private final Supplier<HostNames> hostNames;
    private final Supplier<int[]> hostByNameIndex;
    private final Map<String, IndexSet> hostsByLabel = new HashMap<>();
    private final Map<MinCapacity, IndexSet> hostsByMinCapacity = new HashMap<>();
    private final Map<Rules, IndexSet> hostsByRules = new HashMap<>();
    private final Map<IndexSet, IndexSet> interner = new HashMap<>();

    /** The smallest physical capacity of each dimension that the rule covers. No smaller demand restricts a VM. */
    private final List<MinCapacity> smallestCapacities = new ArrayList<>();

    /** A physical capacity, in the resource's unit. */
    record MinCapacity(int dimension, BigDecimal quantity) {}

    private record Rules(Set<String> requiredLabels, Set<String> allowedHosts, List<MinCapacity> minCapacities) {}

    HostRestrictions(List<Host> hosts, HostSizes sizes, List<Integer> physicalDimensions) {
        this.sizes = sizes;
        allHosts = IndexSet.createRange(0, hosts.size());
        hostNames = Suppliers.memoize(() -> HostNames.numberHosts(hosts));
        hostByNameIndex = Suppliers.memoize(() -> hostNames.get().getNames().stream()
                .mapToInt(sizes::findHostIndex)
                .toArray());
        Map<String, IntStream.Builder> buildersByLabel = new HashMap<>();
        for (int host = 0; host < hosts.size(); host++) {
            for (String label : hosts.get(host).labels()) {
                buildersByLabel
                        .computeIfAbsent(label, key -> IntStream.builder())
                        .add(host);
            }
        }
        buildersByLabel.forEach((label, builder) -> hostsByLabel.put(label, IndexSet.copyOf(builder.build())));
        List<Resource> resources = sizes.getAddedResources();
        physicalDimensions.forEach(dimension -> smallestCapacities.add(new MinCapacity(
                dimension,
                allHosts.stream()
                        .mapToObj(host -> getCapacity(host, dimension))
                        .reduce(resources.get(dimension).hostCapacity(), BigDecimal::min))));
    }

    IndexSet findHosts(Vm vm) {
        return findHosts(new Rules(vm.requiredLabels(), vm.allowedHosts(), listMinCapacities(vm)));
    }

    IndexSet findRestartHosts(Vm vm) {
        return findHosts(new Rules(vm.requiredLabels(), vm.getRestartHosts(), listMinCapacities(vm)));
    }

    /** Returns those of {@link #findHosts} that are among the VM's placement hosts. */
    IndexSet findFinalHosts(Vm vm) {
        return vm.placementHosts().isEmpty()
                ? findHosts(vm)
                : internSet(findHosts(vm).intersect(findHosts(new Rules(Set.of(), vm.placementHosts(), List.of()))));
    }

    /** Returns the hosts that {@code finder} returns for all of {@code vms}, which is not empty. */
    static IndexSet findCommonHosts(List<Vm> vms, Function<Vm, IndexSet> finder) {
        IndexSet hosts = finder.apply(vms.get(0));
        for (Vm vm : vms.subList(1, vms.size())) {
            hosts = hosts.intersect(finder.apply(vm));
        }
        return hosts;
    }

    /** Returns whether an added host is physically large enough for {@code vm}. */
    boolean fitsAddedHost(Vm vm) {
        return listMinCapacities(vm).stream()
                .allMatch(capacity ->
                        getCapacity(Workload.NO_HOST, capacity.dimension()).compareTo(capacity.quantity()) >= 0);
    }

    /** Returns the physical capacities that {@code vm} needs, where an existing or an added host has less. */
    List<MinCapacity> listMinCapacities(Vm vm) {
        List<MinCapacity> minCapacities = new ArrayList<>();
        if (vm.stoppedRow() != null) {
            List<BigDecimal> quantities = vm.stoppedRow().minCapacities();
            for (int dimension = 0; dimension < quantities.size(); dimension++) {
                if (quantities.get(dimension).signum() > 0) {
                    minCapacities.add(new MinCapacity(dimension, quantities.get(dimension)));
                }
            }
            return minCapacities;
        }
        for (MinCapacity smallest : smallestCapacities) {
            int dimension = smallest.dimension();
            BigDecimal quantity = ExactDemands.sumQuantities(
                    List.of(vm), dimension, sizes.getAddedResources().get(dimension));
            int currentHost = sizes.findHostIndex(vm.currentHost());
            if (currentHost != Workload.NO_HOST) {
                quantity = quantity.min(getCapacity(currentHost, dimension));
            }
            if (quantity.compareTo(smallest.quantity()) > 0) {
                minCapacities.add(new MinCapacity(dimension, Resource.normalizeQuantity(quantity)));
            }
        }
        return minCapacities;
    }

    private IndexSet findHosts(Rules rules) {
        return hostsByRules.computeIfAbsent(rules, this::computeHosts);
    }

    private IndexSet computeHosts(Rules rules) {
        IndexSet hosts = rules.allowedHosts().isEmpty() ? allHosts : findNamedHosts(rules.allowedHosts());
        for (String label : rules.requiredLabels()) {
            hosts = hosts.intersect(hostsByLabel.getOrDefault(label, IndexSet.EMPTY));
        }
        for (MinCapacity capacity : rules.minCapacities()) {
            hosts = hosts.intersect(hostsByMinCapacity.computeIfAbsent(capacity, this::computeHosts));
        }
        return internSet(hosts);
    }

    private IndexSet findNamedHosts(Set<String> names) {
        if (!HostNames.isBitmap(names)) {
            return IndexSet.copyOf(
                    names.stream().mapToInt(sizes::findHostIndex).filter(host -> host != Workload.NO_HOST));
        }
        BitSet indexes = hostNames.get().findIndexes(names);
        int[] hosts = hostByNameIndex.get();
        BitSet namedHosts = new BitSet();
        indexes.stream().forEach(index -> namedHosts.set(hosts[index]));
        return IndexSet.copyOf(namedHosts);
    }

    private IndexSet computeHosts(MinCapacity capacity) {
        return internSet(
                allHosts.filter(host -> getCapacity(host, capacity.dimension()).compareTo(capacity.quantity()) >= 0));
    }

    private IndexSet internSet(IndexSet hosts) {
        return interner.computeIfAbsent(hosts, key -> key);
    }

    private BigDecimal getCapacity(int host, int dimension) {
        return sizes.getResources(host).get(dimension).hostCapacity();
    }
}
