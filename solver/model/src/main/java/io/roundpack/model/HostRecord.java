package io.roundpack.model;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A host as the input gives it, before the planner closes it or replaces its size.
 *
 * @param location the name of its cluster without qualifiers, its datacenter and its vCenter; empty if no name is qualified
 * @param capacities for each resource a number in its unit, an empty text, or a word for an invalid cell; empty if the
 *     hosts file does not list the host
 * @param vmCount the number of VMs that the hosts file reports; empty if it reports none
 * @param sites by header, its cells in the columns in which all hosts of its cluster are equal
 * @param systemVmMebibytes the memory of the VM that it runs although the VM table lacks it; 0 if none is known
 * @param uncheckedCells up to 0.7.0, the cells, as HEADER=VALUE, that would have been refused if it accepted VMs
 * @param platformCells up to 0.7.0, by header, its cells in the columns that could restrict the VMs of a later night
 * @param declaredCells by header, its cells in the other declared columns that no plan changes; null up to 0.7.0, and if the hosts
 *     file does not list the host
 */
public record HostRecord(
        String name,
        Host.State state,
        List<String> location,
        List<String> capacities,
        String vmCount,
        Map<String, String> sites,
        int systemVmMebibytes,
        String uncheckedCells,
        Map<String, String> platformCells,
        @Nullable Map<String, String> declaredCells) {
    public HostRecord {
        declaredCells = declaredCells == null ? null : ImmutableSortedMap.copyOf(declaredCells);
        location = List.copyOf(location);
        capacities = List.copyOf(capacities);
        sites = ImmutableSortedMap.copyOf(sites);
        platformCells = ImmutableSortedMap.copyOf(platformCells);
    }

    /** Creates the record of a host that the hosts file does not list. */
    public HostRecord(String name, Host.State state, List<String> location, List<String> capacities) {
        this(name, state, location, capacities, "", Map.of(), 0, "", Map.of(), null);
    }

    public HostRecord withState(Host.State newState, String newVmCount) {
        return new HostRecord(
                name,
                newState,
                location,
                capacities,
                newVmCount,
                sites,
                systemVmMebibytes,
                uncheckedCells,
                platformCells,
                declaredCells);
    }

    public HostRecord withLocation(List<String> newLocation) {
        return new HostRecord(
                name,
                state,
                newLocation,
                capacities,
                vmCount,
                sites,
                systemVmMebibytes,
                uncheckedCells,
                platformCells,
                declaredCells);
    }

    public HostRecord withSharedCells(Map<String, String> newSites, Map<String, String> newPlatformCells) {
        return new HostRecord(
                name,
                state,
                location,
                capacities,
                vmCount,
                newSites,
                systemVmMebibytes,
                uncheckedCells,
                newPlatformCells,
                declaredCells);
    }
}
