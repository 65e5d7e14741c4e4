package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNull;

import io.roundpack.model.BadInputException;
import io.roundpack.model.Host.State;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Resource;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds where a workbook's own sheet of hosts contradicts a plan without --hosts, for which all hosts are on and have the size of --host. */
final class UnreadHostsSheet {
    /** A host reports less than its nominal size, and a gigabyte is 7% less than a gibibyte. */
    private static final BigDecimal MIN_SIZE_FRACTION = new BigDecimal("0.9");

    private static final Pattern MAINTENANCE = Pattern.compile("(?i)maint");

    private final Map<String, String> hostsByName = new HashMap<>();
    private final Map<String, String> hostsByShortName = new HashMap<>();
    private final Clusters clusters;
    private final InputOptions options;

    /** {@code usableHosts} are the planned hosts that may receive VMs. */
    UnreadHostsSheet(List<String> usableHosts, Clusters clusters, InputOptions options) {
        this.clusters = clusters;
        this.options = options;
        for (String host : usableHosts) {
            hostsByName.put(host.toLowerCase(Locale.ROOT), host);
            hostsByShortName.put(HostStems.getKey(host), host);
        }
    }

    /** Describes the first contradiction and its remedy, if the sheet has one row for each of its hosts. */
    Optional<String> findContradiction(String sheetName, RowSource rows, InputFile file) {
        if (hostsByName.isEmpty() || options.reading().hostsFile() != null) {
            return Optional.empty();
        }
        return OtherSheets.findCompleteHeader(rows, List.of(HostsFile.NAME_HEADERS))
                .filter(match ->
                        !(match.header().hasColumn("VM") || match.header().hasColumn("VM Name"))
                                || HostsFile.HOSTS_SHEET.matcher(sheetName).matches())
                .flatMap(match -> {
                    Map<String, Row> rowsByHost = readHostRows(match);
                    Table table = new Table(
                            RvTools.translateHeader(new HeaderMatch(
                                    new SheetRows(sheetName, List.copyOf(rowsByHost.values())),
                                    match.header(),
                                    List.of())),
                            new InputErrors());
                    try {
                        return compareHosts(
                                table,
                                List.copyOf(rowsByHost.keySet()),
                                HostsFile.HOSTS_SHEET.matcher(sheetName).matches(),
                                file);
                    } catch (BadInputException e) {
                        // A sheet with ambiguous headers cannot serve as --hosts.
                        return Optional.empty();
                    }
                })
                .map(problem -> problem + ". Pass this workbook as --hosts too, with --hosts-sheet "
                        + quoteArgument(sheetName) + ", or, only if that sheet does not apply");
    }

    /** Returns the row of each usable host, or none if the sheet lists other objects. */
    private Map<String, Row> readHostRows(HeaderMatch match) {
        int nameColumn = HostsFile.NAME_HEADERS.stream()
                .flatMap(header -> match.header().findColumns(header).stream())
                .findFirst()
                .orElseThrow();
        Map<String, Row> rowsByHost = new LinkedHashMap<>();
        match.source().visitRows(row -> {
            Optional<String> host = findHost(row.getField(nameColumn));
            if (row.number() > match.header().number() && host.isPresent() && rowsByHost.put(host.get(), row) != null) {
                rowsByHost.clear();
                return false;
            }
            return true;
        });
        return rowsByHost;
    }

    /** Only one of the two sheets may omit a host's domain. */
    private Optional<String> findHost(String text) {
        String key = text.toLowerCase(Locale.ROOT);
        return Optional.ofNullable(hostsByName.get(key))
                .or(() -> Optional.ofNullable(hostsByShortName.get(key)))
                .or(() -> Optional.ofNullable(hostsByName.get(HostStems.getKey(key))));
    }

    /** A sheet of another name may have the sums of the VMs or the state of a backup, so it must show a host of exactly the size of --host. */
    private Optional<String> compareHosts(Table table, List<String> hosts, boolean isNamedAsHosts, InputFile file) {
        // Only the cells that can be read count.
        InputErrors ignoredErrors = new InputErrors();
        List<State> states = HostStates.readStates(
                table,
                hosts.size(),
                new OptionValues(HostsFile.COLUMN_OPTION, Map.of()),
                options.reading(),
                ignoredErrors);
        HostCapacities capacities = new HostCapacities(
                table, options, Collections.nCopies(hosts.size(), State.ON), file, options, ignoredErrors);
        List<String> resources = List.copyOf(options.host().keySet());
        boolean describesHosts = isNamedAsHosts
                || IntStream.range(0, hosts.size())
                        .anyMatch(index -> hasPlannedSize(capacities.getCells(index), resources));
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < hosts.size(); index++) {
            State state = states.get(index);
            if (describesHosts
                    ? state != State.ON
                    : state == State.MAINTENANCE
                            && (mentionsMaintenance(table.getOriginalHeader())
                                    || mentionsMaintenance(table.getRows().get(index)))) {
                problems.add("gives host " + quoteText(hosts.get(index)) + " the state "
                        + state.name().toLowerCase(Locale.ROOT));
            }
        }
        if (describesHosts && !hosts.isEmpty()) {
            for (String resource : resources) {
                findSmallerHost(
                                resource,
                                hosts,
                                IntStream.range(0, hosts.size())
                                        .mapToObj(index ->
                                                capacities.getCapacities(index).get(resources.indexOf(resource)))
                                        .toList())
                        .ifPresent(problems::add);
            }
            findSeparateHosts(table, hosts).ifPresent(problems::add);
        }
        return problems.stream().findFirst();
    }

    private static boolean mentionsMaintenance(Row row) {
        return row.fields().stream().anyMatch(MAINTENANCE.asPredicate());
    }

    private CapacityPolicy.Capacity getLimit(String resource) {
        return CapacityPolicy.parseCapacity(new OptionValues("--host", options.host()), resource);
    }

    private boolean hasPlannedSize(List<String> cells, List<String> resources) {
        List<Integer> dimensions = IntStream.range(0, resources.size())
                .filter(dimension -> !cells.get(dimension).isEmpty())
                .boxed()
                .toList();
        return !dimensions.isEmpty()
                && dimensions.stream()
                        .allMatch(dimension -> cells.get(dimension)
                                .equals(Resource.formatNumber(
                                        getLimit(resources.get(dimension)).amount())));
    }

    /** Only memory is compared with --host, which may count threads for cores, or shared storage. Other resources are compared between the hosts. */
    private Optional<String> findSmallerHost(String resource, List<String> hosts, List<BigDecimal> capacities) {
        CapacityPolicy.Capacity limit = getLimit(resource);
        BigDecimal reference = ResourceFamily.findByMention(resource).equals(Optional.of(ResourceFamily.MEMORY))
                ? limit.amount()
                : Collections.max(capacities);
        BigDecimal minCapacity = Collections.min(capacities);
        return minCapacity.compareTo(reference.multiply(MIN_SIZE_FRACTION)) < 0
                ? Optional.of("gives host " + quoteText(hosts.get(capacities.indexOf(minCapacity))) + " less "
                        + resource + " (" + Resource.formatNumber(Resource.roundTotal(minCapacity))
                        + limit.unit().symbol() + ") than --host ("
                        + requireNonNull(options.host().get(resource)) + ")")
                : Optional.empty();
    }

    private Optional<String> findSeparateHosts(Table table, List<String> hosts) {
        // With --column, the user has chosen what divides the hosts.
        if (RuleColumns.isIgnored(ColumnHeaders.CLUSTER, options.reading())
                || OptionValues.containsName(List.copyOf(options.columns().keySet()), ColumnHeaders.CLUSTER)) {
            return Optional.empty();
        }
        for (List<Cell> cells : RuleColumns.listCheckedColumns(table, HostDividers.CLUSTER_HEADER, options.reading())) {
            Map<Optional<String>, Integer> firstIndexByCluster = new HashMap<>();
            for (int index = 0; index < hosts.size(); index++) {
                String text = cells.get(index).text();
                Integer firstIndex = LabelChecker.isEmpty(text, options.reading()) || LabelChecker.isPlaceholder(text)
                        ? null
                        : firstIndexByCluster.putIfAbsent(clusters.getHostCluster(hosts.get(index)), index);
                if (firstIndex != null
                        && !LabelChecker.computeWordKey(text)
                                .equals(LabelChecker.computeWordKey(
                                        cells.get(firstIndex).text()))) {
                    return Optional.of("puts the hosts " + quoteText(hosts.get(firstIndex)) + " and "
                            + quoteText(hosts.get(index)) + " in different clusters");
                }
            }
        }
        return Optional.empty();
    }
}
