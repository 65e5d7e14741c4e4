package io.roundpack.model;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;

/**
 * A host as the input gives it, before the planner closes it or replaces its size.
 *
 * @param location the name of its cluster without qualifiers, its datacenter and its vCenter; empty if no name is qualified
 * @param capacities for each resource a number in its unit, an empty text, or a word for an invalid cell; empty if the
 *     hosts file does not list the host
 * @param vmCount the number of VMs that the hosts file reports; empty if it reports none
 * @param sites by header, its cells in the columns of the hosts file that name a datacenter, a zone or the like, or limit its pods
 * @param systemVmMebibytes the memory of the VM that it runs although the VM table lacks it; 0 if none is known
 * @param uncheckedCells the cells, as HEADER=VALUE, that would be refused if it accepted VMs
 * @param platformCells by header, its cells in the columns that restrict none of these VMs, but may restrict those of a later night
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
        Map<String, String> platformCells) {
    public HostRecord {
        location = List.copyOf(location);
        capacities = List.copyOf(capacities);
        sites = ImmutableSortedMap.copyOf(sites);
        platformCells = ImmutableSortedMap.copyOf(platformCells);
    }

    public HostRecord withSystemVmMebibytes(int mebibytes) {
        return new HostRecord(
                name, state, location, capacities, vmCount, sites, mebibytes, uncheckedCells, platformCells);
    }

    public HostRecord withPlatformCells(Map<String, String> cells) {
        return new HostRecord(
                name, state, location, capacities, vmCount, sites, systemVmMebibytes, uncheckedCells, cells);
    }

    public HostRecord withSites(Map<String, String> cells) {
        return new HostRecord(
                name, state, location, capacities, vmCount, cells, systemVmMebibytes, uncheckedCells, platformCells);
    }

    /** Returns the record without the components that 0.4.0 did not store. */
    public HostRecord toFirstFormat() {
        return new HostRecord(name, state, location, capacities, vmCount, sites, 0, "", Map.of());
    }
}
