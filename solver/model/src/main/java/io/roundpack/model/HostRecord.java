package io.roundpack.model;

import java.util.List;

/**
 * A host as the input gives it, before the planner closes it or replaces its size.
 *
 * @param location the name of its cluster without qualifiers, its datacenter and its vCenter; empty if no name is qualified
 * @param capacities for each resource a number in its unit, an empty text, or a word for an invalid cell; empty if the
 *     hosts file does not list the host
 * @param vmCount the number of VMs that the hosts file reports; empty if it reports none
 */
public record HostRecord(
        String name, Host.State state, List<String> location, List<String> capacities, String vmCount) {
    public HostRecord {
        location = List.copyOf(location);
        capacities = List.copyOf(capacities);
    }
}
