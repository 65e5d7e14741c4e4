package io.roundpack.model;

import com.google.common.collect.ImmutableSortedSet;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A row that names a host of the workload, but is not listed in placement.csv. A stopped one is usually placed too, as a {@link Vm}.
 *
 * @param demands what it takes from its host, in each resource's unit. Those of an immovable row are not counted.
 * @param pinned whether it is a stopped VM that may get no other host
 * @param requiredLabels the entries of {@link Host#labels} that its host must have
 * @param allowedHosts the names of the hosts on which it may be; empty for all
 * @param minCapacities by dimension, the physical capacity that its host needs to start it; empty if every host has that
 * @param id the platform's identifier; empty if the input has none
 */
public record UnplannedVm(
        String name,
        int row,
        Kind kind,
        String host,
        List<BigDecimal> demands,
        @Nullable String affinityGroup,
        List<String> antiAffinityGroups,
        boolean pinned,
        Set<String> requiredLabels,
        Set<String> allowedHosts,
        Set<String> spreadGroups,
        List<BigDecimal> minCapacities,
        String id) {
    public enum Kind {
        /** A VM that is not running, or a template. Its only demand is storage. */
        STOPPED,
        /** A job or an agent that has ended, and holds nothing. */
        FINISHED,
        /** Runs on each host that is on, so {@link Resource#agentDemand} reserves its demand. */
        AGENT,
        /** Runs on a host that accepts no VMs, and the plan cannot move it. */
        IMMOVABLE
    }

    public UnplannedVm {
        spreadGroups = ImmutableSortedSet.copyOf(spreadGroups);
        requiredLabels = ImmutableSortedSet.copyOf(requiredLabels);
        allowedHosts = ImmutableSortedSet.copyOf(allowedHosts);
        demands = demands.stream().map(Resource::normalizeQuantity).toList();
        minCapacities = minCapacities.stream().map(Resource::normalizeQuantity).toList();
        antiAffinityGroups = List.copyOf(antiAffinityGroups);
    }

    /** Creates a VM without rules on hosts. */
    public UnplannedVm(
            String name,
            int row,
            Kind kind,
            String host,
            List<BigDecimal> demands,
            @Nullable String affinityGroup,
            List<String> antiAffinityGroups,
            boolean pinned) {
        this(
                name,
                row,
                kind,
                host,
                demands,
                affinityGroup,
                antiAffinityGroups,
                pinned,
                Set.of(),
                Set.of(),
                Set.of(),
                List.of(),
                "");
    }

    /** Creates a VM without rules. */
    public UnplannedVm(String name, int row, Kind kind, String host, List<BigDecimal> demands) {
        this(name, row, kind, host, demands, null, List.of(), false);
    }

    public UnplannedVm withHostRules(Set<String> newRequiredLabels, Set<String> newAllowedHosts) {
        return new UnplannedVm(
                name,
                row,
                kind,
                host,
                demands,
                affinityGroup,
                antiAffinityGroups,
                pinned,
                newRequiredLabels,
                newAllowedHosts,
                spreadGroups,
                minCapacities,
                id);
    }

    public UnplannedVm withSpreadGroups(Set<String> groups) {
        return new UnplannedVm(
                name,
                row,
                kind,
                host,
                demands,
                affinityGroup,
                antiAffinityGroups,
                pinned,
                requiredLabels,
                allowedHosts,
                groups,
                minCapacities,
                id);
    }

    public UnplannedVm withMinCapacities(List<BigDecimal> capacities) {
        return new UnplannedVm(
                name,
                row,
                kind,
                host,
                demands,
                affinityGroup,
                antiAffinityGroups,
                pinned,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                capacities,
                id);
    }

    public UnplannedVm withId(String newId) {
        return new UnplannedVm(
                name,
                row,
                kind,
                host,
                demands,
                affinityGroup,
                antiAffinityGroups,
                pinned,
                requiredLabels,
                allowedHosts,
                spreadGroups,
                minCapacities,
                newId);
    }

    /** Returns whether its required labels, allowed hosts or minimum capacities may exclude a host. */
    public boolean hasHostRules() {
        return !requiredLabels.isEmpty() || !allowedHosts.isEmpty() || !minCapacities.isEmpty();
    }

    /** Returns whether its required labels, allowed hosts and minimum capacities admit {@code target}, which has {@code resources}. */
    boolean acceptsHost(Host target, List<Resource> resources) {
        for (int dimension = 0; dimension < minCapacities.size(); dimension++) {
            if (resources.get(dimension).hostCapacity().compareTo(minCapacities.get(dimension)) < 0) {
                return false;
            }
        }
        return target.meetsRules(requiredLabels, allowedHosts);
    }

    /** Returns the total demand of each host's agents for one resource. */
    public static Map<String, BigDecimal> sumAgentDemands(List<UnplannedVm> vms, int dimension) {
        Map<String, BigDecimal> demands = new HashMap<>();
        for (UnplannedVm vm : vms) {
            if (vm.kind == Kind.AGENT) {
                demands.merge(vm.host, vm.demands.get(dimension), BigDecimal::add);
            }
        }
        return demands;
    }
}
