package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The cluster of each row and host. A VM without a cluster of its own is in that of its current host. A name that occurs
 * in several datacenters becomes DATACENTER/NAME, and likewise for vCenters.
 */
final class Clusters {
    private static final List<List<String>> QUALIFIER_HEADERS =
            List.of(List.of("Datacenter"), List.of("VI SDK Server", "vCenter"));

    /** A row's cluster, and its text for each of {@link #QUALIFIER_HEADERS}, which is empty if it is unknown. */
    record Location(Optional<String> cluster, List<String> qualifiers) {
        Optional<String> formatKey() {
            return cluster.map(name -> qualifiers + name);
        }
    }

    /** The cluster of a host, and the row of the VM file or hosts file that says so. */
    private record Membership(String cluster, String origin) {}

    private final List<HostsFile.Entry> inventory;
    private final Map<String, Membership> membershipByHost = new HashMap<>();
    private final List<Optional<String>> clusterByRow = new ArrayList<>();

    /** Creates the assignment from the name, cluster and current host of each row. */
    Clusters(
            List<Cell> names,
            List<Location> locations,
            List<Optional<String>> hosts,
            List<HostsFile.Entry> inventory,
            InputErrors errors) {
        this.inventory = inventory;
        List<List<Optional<String>>> qualifiedNames = qualifyNames(List.of(
                locations, inventory.stream().map(HostsFile.Entry::location).toList()));
        List<Optional<String>> clusters = qualifiedNames.get(0);
        for (int index = 0; index < inventory.size(); index++) {
            HostsFile.Entry entry = inventory.get(index);
            qualifiedNames
                    .get(1)
                    .get(index)
                    .ifPresent(cluster ->
                            membershipByHost.put(entry.host().name(), new Membership(cluster, entry.origin())));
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
                errors.addColumnError(entry.origin() + ": host "
                        + quoteText(entry.host().name()) + " has no cluster, and runs no VM whose cluster is known.");
            }
        }
    }

    /** Reads the location of each row. RVTools shows no cluster for a standalone host, which becomes one of its own. */
    static List<Location> readLocations(
            Table table,
            Optional<List<Cell>> clusterCells,
            List<Optional<String>> hosts,
            ReadOptions options,
            InputErrors errors) {
        if (clusterCells.isEmpty()) {
            return Collections.nCopies(
                    hosts.size(), new Location(Optional.empty(), Collections.nCopies(QUALIFIER_HEADERS.size(), "")));
        }
        List<Optional<List<Cell>>> qualifierColumns = QUALIFIER_HEADERS.stream()
                .map(headers -> headers.stream()
                        .filter(header -> table.hasUnusedColumn(header) && !RuleColumns.isIgnored(header, options))
                        .findFirst()
                        .map(header -> table.readColumn(header, header)))
                .toList();
        List<Location> locations = new ArrayList<>();
        for (Optional<String> cluster : new LabelReader(options, errors).parseNames(clusterCells.get())) {
            int index = locations.size();
            List<String> qualifiers = new ArrayList<>();
            for (Optional<List<Cell>> cells : qualifierColumns) {
                qualifiers.add(cells.isPresent() ? cells.get().get(index).text() : "");
            }
            locations.add(
                    new Location(cluster.isEmpty() && options.rvtools() ? hosts.get(index) : cluster, qualifiers));
        }
        return locations;
    }

    /** Returns the cluster of each row of each table. It is unknown where an ambiguous name lacks its qualifier. */
    private static List<List<Optional<String>>> qualifyNames(List<List<Location>> tables) {
        List<List<Optional<String>>> names = new ArrayList<>();
        tables.forEach(table ->
                names.add(new ArrayList<>(table.stream().map(Location::cluster).toList())));
        if (names.stream().allMatch(clusters -> clusters.stream().allMatch(Optional::isEmpty))) {
            return names;
        }
        for (int level = 0; level < QUALIFIER_HEADERS.size(); level++) {
            Set<Optional<String>> ambiguousNames = new HashSet<>();
            for (int table = 0; table < tables.size(); table++) {
                SetMultimap<Optional<String>, String> qualifiers = HashMultimap.create();
                for (int index = 0; index < tables.get(table).size(); index++) {
                    String qualifier = tables.get(table).get(index).qualifiers.get(level);
                    Optional<String> name = names.get(table).get(index);
                    if (!qualifier.isEmpty()
                            && qualifiers.put(name, qualifier)
                            && qualifiers.get(name).size() > 1) {
                        ambiguousNames.add(name);
                    }
                }
            }
            for (int table = 0; table < tables.size() && !ambiguousNames.isEmpty(); table++) {
                for (int index = 0; index < tables.get(table).size(); index++) {
                    String qualifier = tables.get(table).get(index).qualifiers.get(level);
                    Optional<String> name = names.get(table).get(index);
                    if (ambiguousNames.contains(name)) {
                        names.get(table)
                                .set(
                                        index,
                                        qualifier.isEmpty()
                                                ? Optional.empty()
                                                : name.map(text -> qualifier + "/" + text));
                    }
                }
            }
        }
        return names;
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

    /** Returns the clusters that have a host among the entries, in their order. */
    Set<Optional<String>> listHostClusters() {
        Set<Optional<String>> names = new LinkedHashSet<>();
        for (HostsFile.Entry entry : inventory) {
            Membership membership = membershipByHost.get(entry.host().name());
            if (membership != null) {
                names.add(Optional.of(membership.cluster));
            }
        }
        return names;
    }

    /** Returns the hosts of a cluster among the entries. */
    List<Host> listHosts(Optional<String> cluster) {
        return inventory.stream()
                .map(HostsFile.Entry::host)
                .filter(host -> {
                    Membership membership = membershipByHost.get(host.name());
                    return membership == null || cluster.equals(Optional.of(membership.cluster));
                })
                .toList();
    }
}
