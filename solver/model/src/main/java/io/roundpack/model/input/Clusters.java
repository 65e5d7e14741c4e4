package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The cluster of each row and host. A VM without a cluster of its own is in that of its current host. */
final class Clusters {
    /** The cluster of a host, and the row of the VM file or hosts file that says so. */
    private record Membership(String cluster, String origin) {}

    private final List<HostsFile.Entry> inventory;
    private final Map<String, Membership> membershipByHost = new HashMap<>();
    private final List<Optional<String>> clusterByRow = new ArrayList<>();

    /** Creates the assignment from the name, cluster and current host of each row. */
    Clusters(
            List<Cell> names,
            List<Optional<String>> clusters,
            List<Optional<String>> hosts,
            List<HostsFile.Entry> inventory,
            InputErrors errors) {
        this.inventory = inventory;
        for (HostsFile.Entry entry : inventory) {
            entry.cluster()
                    .ifPresent(cluster -> membershipByHost.put(
                            entry.host().name(), new Membership(cluster, "row " + entry.row() + " of --hosts")));
        }
        for (int index = 0; index < names.size(); index++) {
            if (clusters.get(index).isPresent() && hosts.get(index).isPresent()) {
                addMembership(
                        names.get(index).row(),
                        hosts.get(index).get(),
                        clusters.get(index).get(),
                        errors);
            }
        }
        List<String> knownClusters = listKnownClusters(clusters);
        if (knownClusters.isEmpty()) {
            clusterByRow.addAll(clusters);
            return;
        }
        // An inventory of one cluster needs no column in the other file.
        Optional<String> onlyCluster = knownClusters.size() == 1 ? Optional.of(knownClusters.get(0)) : Optional.empty();
        boolean hasClusterValues = clusters.stream().anyMatch(Optional::isPresent);
        for (int index = 0; index < names.size(); index++) {
            Optional<String> hostCluster =
                    hosts.get(index).map(membershipByHost::get).map(Membership::cluster);
            Optional<String> cluster = clusters.get(index)
                    .or(() -> hostCluster)
                    .or(() -> hasClusterValues ? Optional.empty() : onlyCluster);
            if (cluster.isEmpty()) {
                errors.addError(names.get(index)
                        .createError("has no cluster, and no current host whose cluster is known."
                                + " Fill in its cluster, or pass --ignore-column cluster to solve all VMs together."));
            }
            clusterByRow.add(cluster);
        }
        for (HostsFile.Entry entry : inventory) {
            if (knownClusters.size() > 1
                    && !membershipByHost.containsKey(entry.host().name())) {
                errors.addColumnError("--hosts, row " + entry.row() + ": host "
                        + quoteText(entry.host().name()) + " has no cluster, and runs no VM whose cluster is known.");
            }
        }
    }

    /** RVTools shows no cluster for a standalone host, whose VMs cannot leave it. It becomes a cluster of its own. */
    static List<Optional<String>> nameStandaloneHosts(List<Optional<String>> clusters, List<Optional<String>> hosts) {
        List<Optional<String>> named = new ArrayList<>();
        for (Optional<String> cluster : clusters) {
            named.add(cluster.isPresent() ? cluster : hosts.get(named.size()));
        }
        return named;
    }

    private void addMembership(int row, String host, String cluster, InputErrors errors) {
        Membership membership = membershipByHost.computeIfAbsent(host, key -> new Membership(cluster, "row " + row));
        if (!membership.cluster.equals(cluster)) {
            errors.addError(new RowException(
                    row,
                    "host in two clusters",
                    "the VM is in cluster " + quoteText(cluster) + ", but its host " + quoteText(host) + " is in "
                            + quoteText(membership.cluster) + " according to " + membership.origin
                            + ". If the column does not name groups of hosts, pass --ignore-column with its header."));
        }
    }

    private List<String> listKnownClusters(List<Optional<String>> clusters) {
        Set<String> names = new HashSet<>();
        for (Optional<String> cluster : clusters) {
            if (cluster.isPresent()) {
                names.add(cluster.get());
            }
        }
        for (Membership membership : membershipByHost.values()) {
            names.add(membership.cluster);
        }
        return List.copyOf(names);
    }

    /** Returns the cluster of each row. All are empty if the input names no cluster. */
    List<Optional<String>> getRowClusters() {
        return clusterByRow;
    }

    /** Returns the listed hosts of a cluster. */
    List<Host> listInventory(Optional<String> cluster) {
        return inventory.stream()
                .map(HostsFile.Entry::host)
                .filter(host -> {
                    Membership membership = membershipByHost.get(host.name());
                    return membership == null || cluster.equals(Optional.of(membership.cluster));
                })
                .toList();
    }
}
