package io.roundpack.model.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.math.DoubleMath;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;

/** Finds the unused columns that are constant on each host and divide the hosts, as a cluster does. */
final class HostDividers {
    /** Values that are unrelated to the hosts must be this unlikely to be constant on each. */
    private static final double MIN_BITS = 8;

    /** A deployment's VMs share their values and often their host. Below this, half of {@link #MIN_BITS} must remain if they count once. */
    private static final double CONCLUSIVE_BITS = 24;
    /** Up to this many hosts may each have a value of their own. With more, the column identifies the host. */
    static final int MAX_SINGLE_HOST_PART_COUNT = 3;

    static final Pattern CLUSTER_HEADER = Pattern.compile(
            "(parent|k8s|kubernetes|vmware|vsphere|vcenter|host|node|compute|esxi?|drs|hyperv|failover)*cluster(name|id)?");
    static final Pattern VCENTER_HEADER = Pattern.compile("vcenter(server|fqdn|instance)|viserver");
    private static final Pattern BOUNDARY_HEADER = Pattern.compile(
            ".*(cluster|(?<!time)zone|region|datacent(er|re)|vcenter|aggregate|(node|host)(pool|group)|faultdomain)s?(name|id)?"
                    + "|(parent)?(pool|cell|site|location)(name|id)?");
    private static final Pattern BOUNDARY_VALUE = Pattern.compile("(?i)cluster|dmz");

    /** VMs move freely between hosts that differ in these, unlike between the vendors of a CPU or a hypervisor. */
    private static final Pattern HOST_DETAIL_HEADER =
            Pattern.compile("(?!.*(cpu|processor|hypervisor)(vendor|manufacturer))"
                    + ".*(rack|chassis|enclosure|model|vendor|manufacturer|version|build|serial|uptime|state|status|ip|address|fqdn).*"
                    + "|.*(host|node|hypervisor|esxi?)(name|id|uuid|ref)?");

    private static final Pattern CPU_MODEL_HEADER =
            Pattern.compile("(host|node|hypervisor|esxi?)?(cpu|processor)model(name)?");

    /** These describe the VM, and follow the hosts wherever a deployment's VMs were placed together. */
    private static final Pattern VM_DETAIL_HEADER = Pattern.compile(
            "(guest)?os(name|type)?|.*(owner|team|app|application|service|flavor|image|namespace|folder|created.*)(name)?");

    /** The first cell of a host, and the indexes of its rows. */
    private static final class HostValue {
        private final Cell cell;
        private final Optional<String> cluster;
        private final List<Integer> indexes = new ArrayList<>();

        HostValue(Cell cell, Optional<String> cluster) {
            this.cell = cell;
            this.cluster = cluster;
        }
    }

    /** The cells of two hosts in different parts. */
    record Division(Cell firstCell, Cell cell) {}

    private HostDividers() {}

    /** Returns whether a column with this header may follow the hosts without dividing them. */
    static boolean isDetailHeader(String header) {
        String key = RuleColumns.normalizeText(header);
        return HOST_DETAIL_HEADER.matcher(key).matches()
                || VM_DETAIL_HEADER.matcher(key).matches();
    }

    static boolean isBoundaryHeader(String header) {
        return HeaderKeys.identifiesObject(BOUNDARY_HEADER, header);
    }

    /** Returns the header of a column that is named as a cluster and has the values of one, such as Parent Cluster. */
    static Optional<String> findClusterHeader(Table table, List<Optional<String>> hosts, ReadOptions options) {
        List<Optional<String>> noClusters = Collections.nCopies(hosts.size(), Optional.empty());
        return RuleColumns.listCheckedColumns(table, CLUSTER_HEADER, options).stream()
                .filter(cells -> groupByCluster(cells, hosts, noClusters, /* skipsEmptyCells= */ false).stream()
                        .anyMatch(values -> values.stream()
                                .anyMatch(value -> !value.cell
                                        .text()
                                        .equals(values.get(0).cell.text()))))
                .map(cells -> cells.get(0).column())
                .findFirst();
    }

    /** Returns for each row what it shares with the other VMs of its deployment: the name's stem, the owner and the like. */
    static List<List<String>> listDeployments(Table table, List<Cell> names) {
        List<List<Cell>> details = table.listUnusedColumns(header ->
                VM_DETAIL_HEADER.matcher(RuleColumns.normalizeText(header)).matches());
        List<List<String>> deployments = new ArrayList<>();
        for (Cell name : names) {
            List<String> key =
                    new ArrayList<>(List.of(VmNames.findStem(name.text().toLowerCase(Locale.ROOT))));
            details.forEach(cells -> key.add(cells.get(deployments.size()).text()));
            deployments.add(key);
        }
        return deployments;
    }

    /** Returns the first division of a cluster by the column {@code cells}. */
    static Optional<Division> findDivision(
            List<Cell> cells,
            List<Optional<String>> hosts,
            List<Optional<String>> clusters,
            Supplier<List<List<String>>> deployments,
            ReadOptions options) {
        boolean namesBoundary = isBoundaryHeader(cells.get(0).column())
                || HeaderKeys.matchesHeader(VCENTER_HEADER, cells.get(0).column());
        boolean namesDetail = isDetailHeader(cells.get(0).column());
        if (CPU_MODEL_HEADER
                .matcher(RuleColumns.normalizeText(cells.get(0).column()))
                .matches()) {
            return findVendorDivision(cells, hosts, clusters);
        }
        // The many columns of RVTools are known, and some, such as the datastore, often follow the host.
        if (options.rvtools() || (namesDetail && !namesBoundary)) {
            return Optional.empty();
        }
        for (List<HostValue> values : groupByCluster(cells, hosts, clusters, /* skipsEmptyCells= */ !namesBoundary)) {
            Cell first = values.get(0).cell;
            for (HostValue value : values) {
                if (!value.cell.text().equals(first.text())) {
                    boolean repeatsHosts = values.stream()
                            .allMatch(other -> repeatsHost(
                                    other.cell, hosts.get(other.indexes.get(0)).orElseThrow()));
                    if (namesBoundary || (!repeatsHosts && isUnlikelyCoincidence(values, deployments))) {
                        return Optional.of(new Division(first, value.cell));
                    }
                    break;
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<Division> findVendorDivision(
            List<Cell> cells, List<Optional<String>> hosts, List<Optional<String>> clusters) {
        for (List<HostValue> values : groupByCluster(cells, hosts, clusters, /* skipsEmptyCells= */ true)) {
            Map<String, Cell> cellsByVendor = new LinkedHashMap<>();
            values.forEach(value -> HostPlatforms.findCpuVendor(value.cell.text())
                    .ifPresent(vendor -> cellsByVendor.putIfAbsent(vendor, value.cell)));
            List<Cell> firstCells = List.copyOf(cellsByVendor.values());
            if (firstCells.size() > 1) {
                return Optional.of(new Division(firstCells.get(0), firstCells.get(1)));
            }
        }
        return Optional.empty();
    }

    /** As {@link #findDivision}, but only by a header that names a boundary. Any other column may just tell stopped VMs apart. */
    static Optional<Division> findBoundary(
            List<Cell> cells, List<Optional<String>> hosts, List<Optional<String>> clusters, ReadOptions options) {
        return isBoundaryHeader(cells.get(0).column())
                ? findDivision(cells, hosts, clusters, List::of, options)
                : Optional.empty();
    }

    /** Returns the value of each host, by cluster; nothing if a host has two values. */
    private static Collection<List<HostValue>> groupByCluster(
            List<Cell> cells, List<Optional<String>> hosts, List<Optional<String>> clusters, boolean skipsEmptyCells) {
        Map<String, HostValue> valuesByHost = new LinkedHashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            if (hosts.get(index).isEmpty()) {
                continue;
            }
            Cell cell = cells.get(index);
            if (!skipsEmptyCells || !cell.text().isEmpty()) {
                Optional<String> cluster = clusters.get(index);
                HostValue value =
                        valuesByHost.computeIfAbsent(hosts.get(index).get(), host -> new HostValue(cell, cluster));
                if (!value.cell.text().equals(cell.text())) {
                    return List.of();
                }
                value.indexes.add(index);
            }
        }
        Map<Optional<String>, List<HostValue>> valuesByCluster = new LinkedHashMap<>();
        for (HostValue value : valuesByHost.values()) {
            valuesByCluster
                    .computeIfAbsent(value.cluster, key -> new ArrayList<>())
                    .add(value);
        }
        return valuesByCluster.values();
    }

    /** Returns whether the text is {@code host}, possibly after the header, as in "CimSession: hv1". */
    private static boolean repeatsHost(Cell cell, String host) {
        return cell.text().equalsIgnoreCase(host) || cell.text().equalsIgnoreCase(cell.column() + ": " + host);
    }

    private static boolean isUnlikelyCoincidence(
            List<HostValue> values, Supplier<List<List<String>>> deploymentSupplier) {
        Set<String> parts = values.stream().map(value -> value.cell.text()).collect(toSet());
        // Numbers are quantities, which a packing groups by itself.
        if ((parts.size() == values.size() && parts.size() > MAX_SINGLE_HOST_PART_COUNT)
                || parts.stream().allMatch(QuantityText::isQuantity)) {
            return false;
        }
        double bits = computeBits(values, value -> value.indexes.size());
        if (bits >= CONCLUSIVE_BITS || (bits > 0 && parts.stream().anyMatch(BOUNDARY_VALUE.asPredicate()))) {
            return true;
        }
        if (bits < MIN_BITS) {
            return false;
        }
        List<List<String>> deployments = deploymentSupplier.get();
        SetMultimap<List<String>, String> partsByDeployment = HashMultimap.create();
        values.forEach(value ->
                value.indexes.forEach(index -> partsByDeployment.put(deployments.get(index), value.cell.text())));
        int deploymentCount = partsByDeployment.keySet().size();
        // The value is no property of the deployments if one of them has two, or if they are just the parts.
        return partsByDeployment.size() > deploymentCount
                || deploymentCount == parts.size()
                || computeBits(values, value -> (int) value.indexes.stream()
                                .map(deployments::get)
                                .distinct()
                                .count())
                        >= MIN_BITS / 2;
    }

    /** Returns -log2 of the probability that independent draws, as many on each host as {@code drawCounter} says, are constant on each. */
    private static double computeBits(List<HostValue> values, ToIntFunction<HostValue> drawCounter) {
        Multiset<String> drawCounts = HashMultiset.create();
        values.forEach(value -> drawCounts.add(value.cell.text(), drawCounter.applyAsInt(value)));
        double bits = 0;
        for (HostValue value : values) {
            bits += (drawCounter.applyAsInt(value) - 1)
                    * DoubleMath.log2((double) drawCounts.size() / drawCounts.count(value.cell.text()));
        }
        return bits;
    }
}
