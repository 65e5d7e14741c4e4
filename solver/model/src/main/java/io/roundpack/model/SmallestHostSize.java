package io.roundpack.model;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Recognizes the stored workloads for which a release up to 0.7.0 left part of the hosts' capacity unused. */
final class SmallestHostSize {
    private SmallestHostSize() {}

    /** Returns the limit of that release's bounds, in its words, if a host has more room than {@code resources}. */
    static Optional<String> describeLimit(List<Resource> resources, List<Host> hosts, List<UnplannedVm> unplannedVms) {
        List<String> sizes = new ArrayList<>();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            Map<String, BigDecimal> agentDemands = UnplannedVm.sumAgentDemands(unplannedVms, dimension);
            boolean hasLargerHost = false;
            // A host that accepts no VM has capacities only if its excluded rows exceed the planned size.
            for (Host host : hosts) {
                hasLargerHost |= !host.capacities().isEmpty()
                        && host.capacities().get(dimension).compareTo(resource.hostCapacity()) > 0;
                hasLargerHost |= host.state() == Host.State.ON
                        && agentDemands
                                        .getOrDefault(host.name(), BigDecimal.ZERO)
                                        .compareTo(resource.agentDemand())
                                < 0;
            }
            // An immovable row has demands only if it fits its host, which was closed for the planned size alone.
            for (UnplannedVm vm : unplannedVms) {
                hasLargerHost |= vm.kind() == UnplannedVm.Kind.IMMOVABLE
                        && vm.demands().get(dimension).signum() > 0;
            }
            if (hasLargerHost) {
                sizes.add(resource.name() + " " + resource.formatQuantity(resource.computeUsableQuantity()));
            }
        }
        return sizes.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "The hosts differ in capacity or in their agents, so each is filled only up to the smallest"
                                + " usable capacity (" + String.join(", ", sizes)
                                + "). The lower bounds hold for that size only.");
    }
}
