package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.Table;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The cluster of each row and host. A VM without a cluster of its own is in that of its current host. A name that occurs
 * in several datacenters becomes DATACENTER/NAME, and likewise for vCenters.
 */
public final class HostClusters {
    private static final List<Field> QUALIFIERS = List.of(VmFields.DATACENTER, VmFields.VCENTER);

    /** The last alternative is the parent folder that PowerCLI shows for a standalone host. */
    private static final Pattern STANDALONE =
            Pattern.compile("(?i)\\W?(stand.?alone(.hosts?)?|no.cluster|(un|not.|non.)clustered)\\W?|(?-i:host)");

    /** A row's cluster, and its text for each of {@link #QUALIFIERS}, which is empty if it is unknown. */
    public record Location(Optional<String> cluster, List<String> qualifiers) {
        public static final Location UNKNOWN =
                new Location(Optional.empty(), Collections.nCopies(QUALIFIERS.size(), ""));

        public Optional<String> formatKey() {
            return cluster.map(name -> qualifiers + name);
        }
    }

    /** The cluster of a host, and the row of the VM file or hosts file that says so. */
    private record Membership(String cluster, String origin) {}

    /** A row that is not placed. It still shows the cluster of its host or, without one, that its cluster exists. */
    public record UnplannedRow(int row, Optional<String> host, Location location) {}

    private final List<HostsFile.Entry> inventory;
    private final Map<String, Membership> membershipByHost = new HashMap<>();
    /** The indexes of {@link #inventory}. Those of the hosts without a membership have the empty key. */
    private final ListMultimap<Optional<String>, Integer> entriesByCluster = ArrayListMultimap.create();

    private final List<Optional<String>> clusterByRow = new ArrayList<>();
    private final Optional<String> onlyCluster;

    /** By qualified name, the location of a host or else of a row. Empty if no name is qualified. */
    private final Map<Optional<String>, Location> locationByCluster = new HashMap<>();

    /** Creates the assignment from the name, cluster and current host of each row that is placed. */
    HostClusters(
            List<Cell> names,
            List<Location> locations,
            List<Optional<String>> hosts,
            List<UnplannedRow> unplannedRows,
            List<HostsFile.Entry> inventory,
            ReadOptions options,
            InputErrors errors) {
        this.inventory = inventory;
        List<Location> allLocations = separateStandaloneVms(
                Stream.concat(hosts.stream(), unplannedRows.stream().map(UnplannedRow::host))
                        .toList(),
                Stream.concat(locations.stream(), unplannedRows.stream().map(UnplannedRow::location))
                        .toList(),
                inventory);
        List<List<Optional<String>>> qualifiedNames = qualifyNames(List.of(
                allLocations, inventory.stream().map(HostsFile.Entry::location).toList()));
        List<Optional<String>> clusters = qualifiedNames.get(0);
        Streams.forEachPair(clusters.stream(), allLocations.stream(), locationByCluster::put);
        Streams.forEachPair(
                qualifiedNames.get(1).stream(),
                inventory.stream().map(HostsFile.Entry::location),
                locationByCluster::put);
        locationByCluster.remove(Optional.<String>empty());
        if (locationByCluster.entrySet().stream()
                .allMatch(entry -> entry.getKey().equals(entry.getValue().cluster))) {
            locationByCluster.clear();
        }
        for (int index = 0; index < inventory.size(); index++) {
            HostsFile.Entry entry = inventory.get(index);
            qualifiedNames
                    .get(1)
                    .get(index)
                    .ifPresent(cluster ->
                            membershipByHost.put(entry.host().name(), new Membership(cluster, entry.origin())));
        }
        for (int index = 0; index < names.size(); index++) {
            addMembership(names.get(index).row(), hosts.get(index), clusters.get(index), errors);
        }
        Set<String> namedHosts = new HashSet<>();
        for (int index = 0; index < unplannedRows.size(); index++) {
            UnplannedRow row = unplannedRows.get(index);
            row.host.ifPresent(namedHosts::add);
            // An empty cell of RVTools means a standalone host only if no other row gives that host a cluster.
            if (!row.location.cluster.equals(row.host.filter(membershipByHost::containsKey))) {
                addMembership(row.row, row.host, clusters.get(names.size() + index), errors);
            }
        }
        List<String> knownClusters = listKnownClusters(clusters);
        // An inventory of one cluster needs no column in the other file.
        onlyCluster = knownClusters.size() == 1 ? Optional.of(knownClusters.get(0)) : Optional.empty();
        boolean hasClusterValues = clusters.stream().anyMatch(Optional::isPresent);
        for (int index = 0; index < names.size(); index++) {
            Optional<String> hostCluster =
                    hosts.get(index).map(membershipByHost::get).map(Membership::cluster);
            Optional<String> cluster = clusters.get(index)
                    .or(() -> hostCluster)
                    .or(() -> hasClusterValues ? Optional.empty() : onlyCluster);
            if (cluster.isEmpty() && !knownClusters.isEmpty()) {
                errors.addError(names.get(index)
                        .createError("has no cluster, and no current host whose cluster is known."
                                + " Fill in its cluster, or pass --ignore-column cluster to solve all VMs together."));
            }
            clusterByRow.add(cluster);
        }
        boolean listsClusters =
                inventory.stream().anyMatch(entry -> entry.location().cluster.isPresent());
        for (HostsFile.Entry entry : inventory) {
            String host = entry.host().name();
            // An empty cell beside filled ones may be a standalone host.
            boolean hasEmptyCell = listsClusters || (hasClusterValues && namedHosts.contains(host));
            boolean lacksCluster = (knownClusters.size() > 1 || hasEmptyCell) && !membershipByHost.containsKey(host);
            if (lacksCluster && options.isObservation()) {
                // The moves have taken the rows that showed it. A host that the run lacks is no part of its clusters.
                membershipByHost.put(
                        host,
                        new Membership(options.runFacts().findCluster(host).orElse(host), entry.origin()));
            } else if (lacksCluster) {
                errors.addColumnError(entry.origin() + ": host " + quoteText(host)
                        + " has no cluster, and no row gives it one. Write its cluster in a column cluster of --hosts,"
                        + " or its own name if it is a standalone host.");
            }
        }
        for (int index = 0; index < inventory.size(); index++) {
            entriesByCluster.put(
                    Optional.ofNullable(membershipByHost.get(
                                    inventory.get(index).host().name()))
                            .map(Membership::cluster),
                    index);
        }
    }

    /** Reads the location of each row. A standalone host, for which RVTools shows no cluster, becomes one of its own. */
    public static List<Location> readLocations(
            Table table, Binding binding, List<Optional<String>> hosts, ReadOptions options, InputErrors errors) {
        Optional<List<Cell>> clusterCells = binding.readCells(table, VmFields.CLUSTER);
        if (clusterCells.isEmpty()) {
            return Collections.nCopies(hosts.size(), Location.UNKNOWN);
        }
        List<Optional<List<Cell>>> qualifierColumns = QUALIFIERS.stream()
                .map(field -> binding.readCells(table, field))
                .toList();
        List<Location> locations = new ArrayList<>();
        for (Optional<String> cluster : new LabelReader(options, errors).parseNames(clusterCells.get())) {
            int index = locations.size();
            List<String> qualifiers = new ArrayList<>();
            for (Optional<List<Cell>> cells : qualifierColumns) {
                qualifiers.add(cells.isPresent() ? cells.get().get(index).text() : "");
            }
            boolean isStandalone = cluster.map(name -> STANDALONE.matcher(name).matches()
                            && !options.literalValues().contains(name))
                    .orElse(options.rvtools());
            locations.add(new Location(isStandalone ? hosts.get(index).or(() -> cluster) : cluster, qualifiers));
        }
        return locations;
    }

    /** A VM on a host that --hosts lists as a cluster of its own may name any folder that is no listed cluster. */
    private static List<Location> separateStandaloneVms(
            List<Optional<String>> hosts, List<Location> locations, List<HostsFile.Entry> inventory) {
        Multiset<Optional<String>> hostCounts =
                HashMultiset.create(Lists.transform(inventory, entry -> entry.location().cluster));
        Set<Optional<String>> standaloneHosts = inventory.stream()
                .filter(entry ->
                        entry.location().cluster.equals(Optional.of(entry.host().name())))
                .map(entry -> entry.location().cluster)
                .filter(cluster -> hostCounts.count(cluster) == 1)
                .collect(toSet());
        return Streams.zip(
                        hosts.stream(),
                        locations.stream(),
                        (host, location) -> standaloneHosts.contains(host)
                                        && location.cluster.isPresent()
                                        && !hostCounts.contains(location.cluster)
                                ? new Location(host, location.qualifiers)
                                : location)
                .toList();
    }

    /** Returns the cluster of each row of each table. It is unknown where an ambiguous name lacks its qualifier. */
    private static List<List<Optional<String>>> qualifyNames(List<List<Location>> tables) {
        List<List<Optional<String>>> names = new ArrayList<>();
        tables.forEach(table ->
                names.add(new ArrayList<>(table.stream().map(Location::cluster).toList())));
        if (names.stream().allMatch(clusters -> clusters.stream().allMatch(Optional::isEmpty))) {
            return names;
        }
        for (int level = 0; level < QUALIFIERS.size(); level++) {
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

    private void addMembership(int row, Optional<String> rowHost, Optional<String> rowCluster, InputErrors errors) {
        if (rowHost.isEmpty() || rowCluster.isEmpty()) {
            return;
        }
        String host = rowHost.get();
        String cluster = rowCluster.get();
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

    /** Returns the plain name and the qualifiers of a cluster, or nothing if the input has no qualified name. */
    public List<String> formatLocation(Optional<String> cluster) {
        Location location = locationByCluster.get(cluster);
        return location == null
                ? List.of()
                : Stream.concat(location.cluster.stream(), location.qualifiers.stream())
                        .toList();
    }

    public Optional<String> getHostCluster(String host) {
        return Optional.ofNullable(membershipByHost.get(host))
                .map(Membership::cluster)
                .or(() -> onlyCluster);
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
        return Stream.of(cluster, Optional.<String>empty())
                .distinct()
                .flatMap(key -> entriesByCluster.get(key).stream())
                .sorted()
                .map(index -> inventory.get(index).host())
                .toList();
    }
}
