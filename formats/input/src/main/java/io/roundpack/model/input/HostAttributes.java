package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The other columns of --hosts. A VM table without current hosts is compared with them, since no name links the files. */
final class HostAttributes {
    /** An address, or text with a digit. One host shows no uniqueness, so its value must have the form of an identifier. */
    private static final Pattern IDENTIFIER = Pattern.compile("(?=.*\\d).*\\p{L}.*|\\d+\\.\\d+\\.\\d+\\.\\d+");

    private static final Pattern STRICT_IDENTIFIER =
            Pattern.compile("[\\p{XDigit}:-]{9,}|\\d+\\.\\d+\\.\\d+\\.\\d+|.*host-\\d+");

    private final Map<String, String> headerByIdentifier = new HashMap<>();
    private final SetMultimap<String, String> sitesByHeader = HashMultimap.create();

    /** The rows are the hosts' names, and the columns are headers. */
    private final HashBasedTable<String, String, String> siteTable = HashBasedTable.create();

    private final HostLocations locations = new HostLocations();
    private final List<String> unusedHeaders;

    /** Creates the attributes of no hosts. */
    HostAttributes() {
        unusedHeaders = List.of();
    }

    /** {@code table} is that of --hosts, after all its columns were read. */
    HostAttributes(Table table, List<Optional<String>> names, UnaryOperator<List<Cell>> unescaper) {
        unusedHeaders = table.listUnusedHeaders();
        for (List<Cell> cells : table.listUnusedColumns(header -> !RuleColumns.isClusterHeader(header))) {
            List<String> keys = listKeys(cells);
            if (Set.copyOf(keys).size() == keys.size()) {
                keys.stream()
                        .filter((keys.size() > 1 ? IDENTIFIER : STRICT_IDENTIFIER).asMatchPredicate())
                        .forEach(key -> headerByIdentifier.put(key, cells.get(0).column()));
            }
        }
        locations.addHosts(table, names);
        for (List<Cell> column :
                Iterables.concat(listSiteColumns(table), table.listUnusedColumns(VmLimits::isLimitHeader))) {
            List<Cell> cells = unescaper.apply(column);
            sitesByHeader.putAll(RuleColumns.normalizeText(cells.get(0).column()), listKeys(cells));
            for (int index = 0; index < cells.size(); index++) {
                Cell cell = cells.get(index);
                if (!listKeys(List.of(cell)).isEmpty()) {
                    siteTable.put(names.get(index).orElseThrow(), cell.column(), cell.text());
                }
            }
        }
    }

    /** Returns a host's sites by header, without those of ignored columns. */
    Map<String, String> getSites(String hostName, ReadOptions options) {
        return Maps.filterKeys(siteTable.row(hostName), header -> !RuleColumns.isIgnored(header, options));
    }

    /** Returns the keys of the sites of {@code hosts} under {@code header} or, if they have none, those of all hosts. */
    private Set<String> listSiteKeys(String header, List<Host> hosts) {
        String headerKey = RuleColumns.normalizeText(header);
        Set<String> keys = new HashSet<>();
        for (Host host : hosts) {
            siteTable.row(host.name()).forEach((siteHeader, site) -> {
                if (RuleColumns.normalizeText(siteHeader).equals(headerKey)) {
                    keys.add(site.toLowerCase(Locale.ROOT));
                }
            });
        }
        return keys.isEmpty() ? sitesByHeader.get(headerKey) : keys;
    }

    private static String getKey(Cell cell) {
        return cell.text().toLowerCase(Locale.ROOT);
    }

    private static List<String> listKeys(List<Cell> cells) {
        return cells.stream()
                .map(HostAttributes::getKey)
                .filter(key -> !key.isEmpty() && key.length() <= SizeLimits.MAX_NAME_LENGTH)
                .toList();
    }

    /** Returns the columns, read or not, of a datacenter, a zone and the like. {@link Clusters} compares the clusters. */
    private static List<List<Cell>> listSiteColumns(Table table) {
        return table.selectRows(row -> true)
                .listUnusedColumns(header -> RuleColumns.isClusterHeader(header)
                        && !HostDividers.CLUSTER_HEADER
                                .matcher(RuleColumns.normalizeText(header))
                                .matches());
    }

    /** Refuses a current host, in lower case, that is another identifier of a listed host. Its rows would not count on that host. */
    void checkNamedHosts(List<String> hostKeys, List<String> listedNames, InputErrors errors) {
        Set<String> identifiers = new HashSet<>(headerByIdentifier.keySet());
        listedNames.forEach(name -> identifiers.remove(name.toLowerCase(Locale.ROOT)));
        hostKeys.stream()
                .filter(identifiers::contains)
                .findFirst()
                .ifPresent(key -> errors.addColumnError(
                        "the current_host " + quoteText(key) + " identifies a host of --hosts by its "
                                + quoteText(String.valueOf(headerByIdentifier.get(key)))
                                + ". Write the host's name in all its rows, or pass --hosts-column "
                                + quoteArgument("name=" + headerByIdentifier.get(key)) + "."));
    }

    /** Checks a VM table without current hosts. {@code table} has the rows to place, and {@code allRows} the others too. */
    void checkVmColumns(Table table, Table allRows, ReadOptions options, InputErrors errors) {
        Table rows = allRows.selectRows(row -> true);
        rows.copyUsedColumns(table);
        for (List<Cell> cells : rows.listUnusedColumns(header -> !RuleColumns.isIgnored(header, options))) {
            checkFailedFormulas(cells, options, errors);
            cells.stream()
                    .filter(cell -> headerByIdentifier.containsKey(getKey(cell)))
                    .findFirst()
                    .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": the column "
                            + quoteText(cell.column()) + " is not used, but " + quoteText(cell.text())
                            + " identifies a host of --hosts, so the VM may run there. Pass --column "
                            + quoteArgument("current_host=" + cell.column()) + " and --hosts-column "
                            + quoteArgument("name=" + headerByIdentifier.get(getKey(cell)))
                            + " or, only if no VM runs on the listed hosts, --ignore-column "
                            + quoteArgument(cell.column())
                            + "."));
        }
    }

    /** Checks the sites of the rows to place that have no current host. */
    void checkNewVms(
            Table table,
            List<Optional<String>> currentHosts,
            Clusters clusters,
            ReadOptions options,
            InputErrors errors) {
        for (List<Cell> cells : Iterables.concat(listSiteColumns(table), HostLocations.listColumns(table))) {
            String header = cells.get(0).column();
            if (RuleColumns.isIgnored(header, options)) {
                continue;
            }
            ListMultimap<Optional<String>, Cell> newCells =
                    MultimapBuilder.linkedHashKeys().arrayListValues().build();
            ListMultimap<Optional<String>, Cell> runningCells = ArrayListMultimap.create();
            for (int index = 0; index < cells.size(); index++) {
                if (!LabelChecker.isEmpty(cells.get(index).text(), options)) {
                    (currentHosts.get(index).isPresent() ? runningCells : newCells)
                            .put(clusters.getRowClusters().get(index), cells.get(index));
                }
            }
            for (Optional<String> cluster : newCells.keySet()) {
                findOtherSite(header, newCells.get(cluster), runningCells.get(cluster), clusters.listHosts(cluster))
                        .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": no "
                                + (options.hostsFile() == null ? "running VM" : "host of --hosts") + " has "
                                + quoteText(cell.text()) + " as its " + quoteText(header)
                                + cluster.map(name -> " in cluster " + quoteText(name))
                                        .orElse("")
                                + ". Pass usable hosts of that site, or --ignore-column " + quoteArgument(header)
                                + " if the VMs are to go to these."));
            }
        }
    }

    /** {@link RuleColumns} compares a datacenter or a zone with that of the running VMs. */
    private Optional<Cell> findOtherSite(
            String header, List<Cell> newCells, List<Cell> runningCells, List<Host> hosts) {
        if (HostLocations.isLocationHeader(header)) {
            return locations.findOtherSite(header, newCells, runningCells, hosts);
        }
        Set<String> sites = listSiteKeys(header, hosts);
        return runningCells.isEmpty()
                        && !sites.isEmpty()
                        && listKeys(newCells).stream().noneMatch(sites::contains)
                ? Optional.of(newCells.get(0))
                : Optional.empty();
    }

    /** A column with only failed formulas may hold the hosts, unless both files have it, as they have a resource. */
    private void checkFailedFormulas(List<Cell> cells, ReadOptions options, InputErrors errors) {
        String header = cells.get(0).column();
        if (options.hostsFile() != null
                && !OptionValues.containsName(unusedHeaders, header)
                && cells.stream().allMatch(cell -> cell.text().isEmpty() || LabelChecker.isFailure(cell.text()))) {
            cells.stream()
                    .filter(cell -> !LabelChecker.isEmpty(cell.text(), options))
                    .findFirst()
                    .ifPresent(cell -> errors.addColumnError("row " + cell.row() + ": the column " + quoteText(header)
                            + " has only failed formulas, such as " + quoteText(cell.text())
                            + ", and may hold the current hosts. Correct it and pass --column "
                            + quoteArgument("current_host=" + header) + " if it does, or else --ignore-column "
                            + quoteArgument(header) + "."));
        }
    }
}
