package io.roundpack.formats.vms;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import io.roundpack.model.Host;
import io.roundpack.model.UnplannedVm;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What stopped VMs need of a host once they are started, apart from storage. It takes no capacity from the plan, but a VM
 * must not be relocated to a host on which it cannot start.
 *
 * @param defaultCapacities those of a host without its own, by dimension
 * @param demandsByRow by dimension, in each resource's unit; 0 for storage and for a cell without a quantity
 */
public record StartDemands(List<BigDecimal> defaultCapacities, Map<Integer, List<BigDecimal>> demandsByRow) {
    /**
     * Removes from the allowed hosts of each stopped VM those whose physical capacity it exceeds alone, unless they have as
     * much as its present host.
     *
     * @param hosts the listed hosts of the cluster of {@code vms}
     */
    public List<UnplannedVm> restrictHosts(List<UnplannedVm> vms, List<Host> hosts) {
        Map<String, List<BigDecimal>> capacitiesByHost = new HashMap<>();
        hosts.forEach(host -> capacitiesByHost.put(host.name(), getCapacities(host)));
        Map<List<BigDecimal>, Set<String>> smallHostsByMinimum = new HashMap<>();
        Map<List<Set<String>>, Set<String>> remainingHostsByRule = new HashMap<>();
        return vms.stream()
                .map(vm -> {
                    List<BigDecimal> demands = demandsByRow.get(vm.row());
                    List<BigDecimal> ownCapacities = capacitiesByHost.get(vm.host());
                    if (demands == null || ownCapacities == null) {
                        return vm;
                    }
                    Set<String> smallHosts = smallHostsByMinimum.computeIfAbsent(
                            IntStream.range(0, demands.size())
                                    .mapToObj(
                                            dimension -> demands.get(dimension).min(ownCapacities.get(dimension)))
                                    .toList(),
                            minCapacities -> findSmallHosts(hosts, minCapacities));
                    if (smallHosts.isEmpty()) {
                        return vm;
                    }
                    Set<String> candidates =
                            vm.allowedHosts().isEmpty() ? capacitiesByHost.keySet() : vm.allowedHosts();
                    Set<String> remainingHosts = remainingHostsByRule.computeIfAbsent(
                            List.of(vm.allowedHosts(), smallHosts),
                            key -> ImmutableSortedSet.copyOf(Sets.difference(candidates, smallHosts)));
                    // An empty set would allow every host, and its present host is never a target.
                    return vm.withHostRules(
                            vm.requiredLabels(), remainingHosts.isEmpty() ? Set.of(vm.host()) : remainingHosts);
                })
                .toList();
    }

    private Set<String> findSmallHosts(List<Host> hosts, List<BigDecimal> minCapacities) {
        return hosts.stream()
                .filter(host -> host.acceptsVms()
                        && IntStream.range(0, minCapacities.size())
                                .anyMatch(dimension ->
                                        getCapacities(host).get(dimension).compareTo(minCapacities.get(dimension)) < 0))
                .map(Host::name)
                .collect(toSet());
    }

    private List<BigDecimal> getCapacities(Host host) {
        return host.capacities().isEmpty() ? defaultCapacities : host.capacities();
    }
}
