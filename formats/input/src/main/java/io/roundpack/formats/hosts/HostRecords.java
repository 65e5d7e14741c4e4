package io.roundpack.formats.hosts;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.roundpack.formats.site.HostClusters;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.UnplannedVm;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Joins what the two input files say about each host, which {@link NextHostsCsv} repeats. */
public final class HostRecords {
    private final Map<String, HostRecord> listedHosts;
    private final HostClusters clusters;
    private final Set<String> namedHosts;

    /** {@code listedHosts} are those of the hosts file. */
    public HostRecords(List<HostRecord> listedHosts, HostClusters clusters, List<UnplannedVm> unplannedVms) {
        this.listedHosts = Maps.uniqueIndex(listedHosts, HostRecord::name);
        this.clusters = clusters;
        namedHosts = unplannedVms.stream().map(UnplannedVm::host).collect(toSet());
    }

    /** Returns the records of a cluster's hosts. {@code hosts} has those whose state the input gives. */
    public List<HostRecord> listRecords(Optional<String> cluster, Collection<String> names, List<Host> hosts) {
        Map<String, Host.State> states = hosts.stream().collect(toMap(Host::name, Host::state));
        List<String> location = clusters.formatLocation(cluster);
        return names.stream()
                .map(name -> createRecord(name, states.getOrDefault(name, Host.State.ON), location))
                .toList();
    }

    private HostRecord createRecord(String name, Host.State state, List<String> location) {
        HostRecord listed = listedHosts.get(name);
        if (listed == null) {
            return new HostRecord(name, state, location, List.of());
        }
        // With its count, the host is closed again for as long as the VM table lacks its rows.
        boolean lacksRows =
                state == Host.State.UNAVAILABLE && !listed.vmCount().isEmpty() && !namedHosts.contains(name);
        return (lacksRows ? listed : listed.withState(state, "")).withLocation(location);
    }
}
