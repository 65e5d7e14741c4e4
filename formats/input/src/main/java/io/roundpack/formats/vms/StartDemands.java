package io.roundpack.formats.vms;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;

import io.roundpack.model.Host;
import io.roundpack.model.UnplannedVm;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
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
     * Gives each stopped VM that is physically too large for some host its minimum capacities: its demands, or less if its
     * present host has less.
     *
     * @param hosts the listed hosts of the cluster of {@code vms}
     */
    public List<UnplannedVm> restrictHosts(List<UnplannedVm> vms, List<Host> hosts) {
        Map<String, List<BigDecimal>> capacitiesByHost = new HashMap<>();
        hosts.forEach(host -> capacitiesByHost.put(host.name(), getCapacities(host)));
        List<TreeSet<BigDecimal>> targetCapacities = IntStream.range(0, defaultCapacities.size())
                .mapToObj(dimension -> hosts.stream()
                        .filter(Host::acceptsVms)
                        .map(host -> getCapacities(host).get(dimension))
                        .collect(toCollection(TreeSet::new)))
                .toList();
        return vms.stream()
                .map(vm -> {
                    List<BigDecimal> demands = demandsByRow.get(vm.row());
                    List<BigDecimal> ownCapacities = capacitiesByHost.get(vm.host());
                    if (demands == null || ownCapacities == null) {
                        return vm;
                    }
                    List<BigDecimal> minCapacities = IntStream.range(0, demands.size())
                            .mapToObj(dimension -> roundMinCapacity(
                                    demands.get(dimension).min(ownCapacities.get(dimension)),
                                    targetCapacities.get(dimension)))
                            .toList();
                    return minCapacities.stream().allMatch(capacity -> capacity.signum() == 0)
                            ? vm
                            : vm.withMinCapacities(minCapacities);
                })
                .toList();
    }

    /** Returns a quantity that excludes the same {@code capacities}, so that many VMs have equal rules; 0 if it excludes none. */
    private static BigDecimal roundMinCapacity(BigDecimal quantity, TreeSet<BigDecimal> capacities) {
        return capacities.lower(quantity) == null
                ? BigDecimal.ZERO
                : requireNonNullElse(capacities.ceiling(quantity), quantity);
    }

    private List<BigDecimal> getCapacities(Host host) {
        return host.capacities().isEmpty() ? defaultCapacities : host.capacities();
    }
}
