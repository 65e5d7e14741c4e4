package io.roundpack.model;

import java.util.List;

/**
 * What happens after a plan if one of its hosts, apart from the spares, fails. A failure is absorbed if the host's VMs can restart on the
 * other hosts that are on, within their {@link Resource#computeLoadLimit} and all groups and rules on hosts, while no other VM moves.
 * Stopped VMs keep their storage. Pinned VMs and their affinity groups cannot restart elsewhere, and stay down in any case.
 *
 * @param absorbedCount the hosts for which such a restart was found
 * @param unabsorbedHosts those for which an exhaustive search found none
 * @param undecidedHosts those for which the search reached its limit
 * @param pinnedHostCount the hosts, of any of the three kinds, with pinned VMs
 */
public record HostFailures(
        int absorbedCount, List<String> unabsorbedHosts, List<String> undecidedHosts, int pinnedHostCount) {
    /** Returns a number of further empty hosts with which every failure is absorbed: any host's VMs fit an empty one of its kind. */
    public int countMissingSpares() {
        return unabsorbedHosts.isEmpty() && undecidedHosts.isEmpty() ? 0 : 1;
    }
}
