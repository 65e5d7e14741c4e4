package io.roundpack.model.input;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes each standalone host of PowerCLI's Get-VMHost a cluster of its own. Its Parent is a folder, by default "host". */
final class StandaloneHosts {
    private static final String FLAG_HEADER = "IsStandalone";
    private static final String DEFAULT_PARENT = "host";

    private StandaloneHosts() {}

    /** Returns the corrected {@code locations} of the hosts in {@code table}. */
    static List<Clusters.Location> separateHosts(
            Table table, List<Optional<String>> names, List<Clusters.Location> locations, ReadOptions options) {
        List<Cell> flags = table.hasColumn(FLAG_HEADER) && !RuleColumns.isIgnored(FLAG_HEADER, options)
                ? table.readColumn(FLAG_HEADER, FLAG_HEADER)
                : List.of();
        List<Clusters.Location> result = new ArrayList<>();
        for (Clusters.Location location : locations) {
            int index = result.size();
            String flag = flags.isEmpty() ? "" : flags.get(index).text();
            boolean isStandalone = Flags.isTrue(flag) || (!Flags.isFalse(flag) && hasDefaultParent(location, options));
            result.add(isStandalone ? new Clusters.Location(names.get(index), location.qualifiers()) : location);
        }
        return result;
    }

    /** Returns the corrected {@code locations} of VMs on {@code hosts}, whose cluster may be a standalone host's folder. */
    static List<Clusters.Location> separateVms(
            List<Optional<String>> hosts,
            List<Clusters.Location> locations,
            List<HostsFile.Entry> inventory,
            ReadOptions options) {
        Map<String, String> clusterByHost = new HashMap<>();
        for (HostsFile.Entry entry : inventory) {
            entry.location()
                    .cluster()
                    .ifPresent(cluster -> clusterByHost.put(entry.host().name(), cluster));
        }
        Multiset<String> listedClusters = HashMultiset.create(clusterByHost.values());
        List<Clusters.Location> result = new ArrayList<>();
        for (Clusters.Location location : locations) {
            Optional<String> host = hosts.get(result.size());
            Optional<String> listedCluster = host.map(clusterByHost::get);
            boolean isStandalone = listedCluster.isEmpty()
                    ? host.isPresent() && hasDefaultParent(location, options)
                    : listedCluster.equals(host)
                            && listedClusters.count(listedCluster.get()) == 1
                            && location.cluster()
                                    .filter(name -> !listedClusters.contains(name))
                                    .isPresent();
            result.add(isStandalone ? new Clusters.Location(host, location.qualifiers()) : location);
        }
        return result;
    }

    private static boolean hasDefaultParent(Clusters.Location location, ReadOptions options) {
        return location.cluster().filter(name -> isDefaultParent(name, options)).isPresent();
    }

    static boolean isDefaultParent(String name, ReadOptions options) {
        return name.equals(DEFAULT_PARENT) && !options.literalValues().contains(DEFAULT_PARENT);
    }
}
