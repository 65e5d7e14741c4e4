package io.roundpack.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the input of a run has established, and a later observation of its platform may be unable to show. */
public final class RunFacts {
    public static final RunFacts NONE = new RunFacts(List.of());

    private record PlacedVm(Vm vm, List<Resource> resources) {}

    private final Map<String, String> clustersByHost = new HashMap<>();
    private final Map<String, String> unitsByResource = new HashMap<>();
    private final Set<String> vmKeys = new HashSet<>();
    private final Map<String, PlacedVm> placedVms = new HashMap<>();

    public RunFacts(List<Workload> workloads) {
        for (Workload workload : workloads) {
            String cluster = workload.getSource().cluster();
            if (cluster != null) {
                workload.getHosts().forEach(host -> clustersByHost.put(host.name(), cluster));
            }
            workload.getResources().forEach(resource -> unitsByResource.put(resource.name(), resource.unit()));
            workload.getInputVms()
                    .forEach(vm ->
                            placedVms.put(selectKey(vm.id(), vm.name()), new PlacedVm(vm, workload.getResources())));
            workload.getUnplannedVms().forEach(vm -> vmKeys.add(selectKey(vm.id(), vm.name())));
        }
        vmKeys.addAll(placedVms.keySet());
    }

    private static String selectKey(String id, String name) {
        return id.isEmpty() ? name : id;
    }

    public Optional<String> findCluster(String host) {
        return Optional.ofNullable(clustersByHost.get(host));
    }

    /** Returns the unit of a resource that the run has, which is empty for plain numbers. */
    public Optional<String> findUnit(String resource) {
        return Optional.ofNullable(unitsByResource.get(resource));
    }

    /** Returns the key of a VM that the run has: its id, or its name if the run gives it no id. */
    public Optional<String> findVmKey(String id, String name) {
        return vmKeys.contains(id) ? Optional.of(id) : Optional.of(name).filter(vmKeys::contains);
    }

    /** Returns the demand of a placed VM in the unit of {@code resource}, or 0 if the run lacks either. */
    public BigDecimal getDemand(String vmKey, String resource) {
        PlacedVm placed = placedVms.get(vmKey);
        for (int dimension = 0; placed != null && dimension < placed.resources.size(); dimension++) {
            if (placed.resources.get(dimension).name().equals(resource)) {
                return placed.vm.exactDemands().isEmpty()
                        ? placed.resources
                                .get(dimension)
                                .toQuantity(
                                        BigInteger.valueOf(placed.vm.demands().get(dimension)))
                        : placed.vm.exactDemands().get(dimension);
            }
        }
        return BigDecimal.ZERO;
    }
}
