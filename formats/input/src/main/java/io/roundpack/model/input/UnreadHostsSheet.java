package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.Host.State;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds where a workbook's own sheet of hosts contradicts a plan without --hosts, for which all hosts are on and have the size of --host, or closes a host that is on in --hosts. */
final class UnreadHostsSheet {
    private static final Pattern MAINTENANCE = Pattern.compile("(?i)maint(?!\\w*.?window)");

    /** The normalized names of a sheet of hosts. The last word is Japanese for host. */
    private static final Pattern INVENTORY_SHEET = Pattern.compile(
            "((tabv|v|vm|esxi?|physical)?(host|node|hypervisor|server)s?|esxi?|hardware|clusters)(list|inventory)?|\u30DB\u30B9\u30C8");

    /** Only in such a sheet, these headers have the hosts' names too. */
    private static final List<String> OTHER_NAME_HEADERS =
            List.of("ESXi Host", "ESXi", "Server", "Server Name", "FQDN", "Hypervisor", ColumnHeaders.CURRENT_HOST);

    /** These three patterns match the normalized name of a sheet. */
    private static final Pattern UNNAMED_SHEET = Pattern.compile("(sheet|tabelle|feuil|hoja)\\d+");

    private static final Pattern FREE_CAPACITY_SHEET = Pattern.compile(
            "(free|remaining|headroom)(capacity|resources)?|(available|unused|spare)(capacity|resources)");
    private static final Pattern TARGET_SHEET =
            Pattern.compile("(target|plan(ned)?|proposed|desired|after|result)(state)?");

    private static final Pattern VM_COUNT_HEADER = Pattern.compile("(running)?vms|vmcount");

    /** vSphere runs up to three cluster service VMs, which a list may omit. */
    private static final int MAX_SYSTEM_VM_COUNT = 3;

    private static final Pattern BOUNDARY_HEADER =
            Pattern.compile(HostDividers.CLUSTER_HEADER + "|datacent(er|re)|site");
    private static final Pattern CONTRACT = Pattern.compile("(?i)contract|warrant|support");
    private static final Pattern COMPLETION_HEADER =
            Pattern.compile("(date)?(closed|completed|resolved|done)(on|at|date)?");
    private static final Pattern DATE = Pattern.compile("\\d+[-./]\\w+[-./]\\d+.*|\\d{5}(\\.\\d+)?");

    private final Map<String, String> hostsByName = new HashMap<>();
    private final Map<String, String> hostsByShortName = new HashMap<>();
    private final Clusters clusters;
    private final InputOptions options;
    private final boolean hasHostsFile;

    /** {@code usableHosts} are the planned hosts that may receive VMs. */
    UnreadHostsSheet(List<String> usableHosts, HostsFile hostsFile, Clusters clusters, InputOptions options) {
        this.clusters = clusters;
        ReadOptions reading = options.reading();
        hasHostsFile = reading.hostsFile() != null;
        // A sheet may be that of --hosts, whose options have settled these columns.
        this.options = options.withReading(reading.toBuilder()
                .setIgnoredColumns(Stream.of(
                                reading.ignoredColumns(),
                                reading.hostsIgnoredColumns(),
                                reading.hostsColumns().values())
                        .flatMap(Collection::stream)
                        .toList())
                .build());
        // An export shows a host that was powered off as in maintenance or not responding.
        Set<String> offHosts = hostsFile.entries().stream()
                .map(HostsFile.Entry::host)
                .filter(host -> host.state() == State.OFF)
                .map(Host::name)
                .collect(toSet());
        for (String host : Iterables.filter(usableHosts, name -> !offHosts.contains(name))) {
            hostsByName.put(host.toLowerCase(Locale.ROOT), host);
            hostsByShortName.put(HostStems.getKey(host), host);
        }
    }

    /** Describes the first contradiction and its remedy, if the sheet has one row for each of its hosts. */
    Optional<String> findContradiction(String sheetName, RowSource rows, InputFile file) {
        if (hostsByName.isEmpty()) {
            return Optional.empty();
        }
        boolean isNamedAsHosts =
                INVENTORY_SHEET.matcher(RuleColumns.normalizeText(sheetName)).matches();
        List<String> nameHeaders = isNamedAsHosts
                ? Stream.concat(HostsFile.NAME_HEADERS.stream(), OTHER_NAME_HEADERS.stream())
                        .toList()
                : HostsFile.NAME_HEADERS;
        String remedy = hasHostsFile
                ? "Give the host that state in --hosts"
                : "Pass this workbook as --hosts too, with --hosts-sheet " + quoteArgument(sheetName) + ",";
        return OtherSheets.findCompleteHeader(rows, List.of(nameHeaders))
                .filter(match ->
                        !(match.header().hasColumn("VM") || match.header().hasColumn("VM Name"))
                                || HostsFile.HOSTS_SHEET.matcher(sheetName).matches())
                .flatMap(match -> {
                    Map<String, Row> rowsByHost = readHostRows(match, nameHeaders, isMaintenanceSheet(sheetName));
                    Table table = new Table(
                            RvTools.translateHeader(new HeaderMatch(
                                    new SheetRows(sheetName, List.copyOf(rowsByHost.values())),
                                    match.header(),
                                    List.of())),
                            new InputErrors());
                    List<String> hosts = List.copyOf(rowsByHost.keySet());
                    if (hosts.size() == hostsByName.size() && holdsContractFlags(match)) {
                        table.markUsed(table.getHeaderText(HostStates.MAINTENANCE));
                    }
                    Optional<String> closedHost = isNamedAsHosts || listsOnlyStates(sheetName, match.header())
                            ? findClosedHost(table, hosts)
                            : Optional.empty();
                    try {
                        return compareHosts(table, hosts, sheetName, isNamedAsHosts, file)
                                .or(() -> closedHost)
                                .or(() -> isNamedAsHosts && !hasHostsFile && !hosts.isEmpty()
                                        ? findStruckHost(file, sheetName, nameHeaders, rowsByHost)
                                        : Optional.empty());
                    } catch (BadInputException e) {
                        // Under ambiguous headers, only the words that close a host have a certain meaning.
                        return closedHost;
                    }
                })
                .map(problem -> problem + ". " + remedy + " or, only if that sheet does not apply");
    }

    /** All hosts cannot be in maintenance at once, so a column Maintenance with yes for each is about a service contract. */
    private static boolean holdsContractFlags(HeaderMatch match) {
        List<Integer> columns = match.header().findColumns(HostStates.MAINTENANCE);
        if (columns.size() != 1) {
            return false;
        }
        List<Row> rows = new Table(match, new InputErrors()).getRows();
        return rows.size() > 1 && rows.stream().allMatch(row -> Flags.isTrue(row.getField(columns.get(0))));
    }

    /** Beside a further column, a state may be that of a port or a backup. */
    private static boolean listsOnlyStates(String sheetName, Row header) {
        return UNNAMED_SHEET.matcher(RuleColumns.normalizeText(sheetName)).matches()
                && header.fields().stream()
                                .filter(text -> !text.isEmpty() && !holdsStatesOrNotes(text))
                                .count()
                        == 1;
    }

    private static boolean holdsStatesOrNotes(String header) {
        return RuleColumns.normalizeText(header).matches("(host|node|connection)?(state|status)")
                || HostHints.holdsNotes(header);
    }

    private Optional<String> findClosedHost(Table table, List<String> hosts) {
        return table
                .listUnusedColumns(
                        header -> holdsStatesOrNotes(header) && !RuleColumns.isIgnored(header, options.reading()))
                .stream()
                .flatMap(cells -> IntStream.range(0, cells.size())
                        .filter(index -> !LabelChecker.isEmpty(cells.get(index).text(), options.reading())
                                && HostHints.isClosingNote(cells.get(index).text()))
                        .mapToObj(index -> "has " + quoteText(cells.get(index).text()) + " for host "
                                + quoteText(hosts.get(index))))
                .findFirst();
    }

    /** A count may include stopped VMs, templates and system VMs, so only one of over twice the rows shows that VMs are missing. */
    private Optional<String> findUnlistedVms(Table table, List<String> hosts, InputFile file) {
        VmColumns vmColumns = new VmColumns(file, options);
        Supplier<Multiset<String>> rowCounts = Suppliers.memoize(
                () -> HashMultiset.create(Lists.transform(vmColumns.readCurrentHosts(), HostStems::getKey)));
        return RuleColumns.listCheckedColumns(table, VM_COUNT_HEADER, options.reading()).stream()
                .filter(cells -> !cells.get(0).column().contains("%")
                        && !vmColumns.hasColumn(new ColumnHeaders(options).getHeader(ColumnHeaders.COUNT)))
                .flatMap(cells -> IntStream.range(0, cells.size())
                        .filter(index -> HostVmCounts.parseCount(
                                        cells.get(index).text())
                                > 2 * rowCounts.get().count(HostStems.getKey(hosts.get(index))) + MAX_SYSTEM_VM_COUNT)
                        .mapToObj(index -> "gives host " + quoteText(hosts.get(index)) + " more VMs ("
                                + cells.get(index).text() + ") than the VM table"))
                .findFirst();
    }

    /** Returns the row of each usable host, or none if the sheet lists other objects. */
    private Map<String, Row> readHostRows(HeaderMatch match, List<String> nameHeaders, boolean skipsCompletedRows) {
        int nameColumn = nameHeaders.stream()
                .flatMap(header -> match.header().findColumns(header).stream())
                .findFirst()
                .orElseThrow();
        Map<String, Row> rowsByHost = new LinkedHashMap<>();
        List<Row> laterHeaders = new ArrayList<>();
        match.source().visitRows(row -> {
            Optional<String> host = findHost(row.getField(nameColumn))
                    .filter(name -> !(skipsCompletedRows && isCompleted(match.header(), row)));
            if (row.number() > match.header().number()
                    && row.getField(nameColumn).equals(match.header().getField(nameColumn))
                    && !row.fields().equals(match.header().fields())) {
                laterHeaders.add(row);
            }
            // A further table lists the same hosts under other headers.
            if (!laterHeaders.isEmpty() && host.filter(rowsByHost::containsKey).isPresent()) {
                return false;
            }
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

    /** A sheet of another name may have the sums of the VMs or the state of a backup, so it must show a host of the size of --host. */
    private Optional<String> compareHosts(
            Table table, List<String> hosts, String sheetName, boolean isNamedAsHosts, InputFile file) {
        // Only the cells that can be read count.
        InputErrors ignoredErrors = new InputErrors();
        List<State> states = HostStates.readStates(
                table,
                hosts.size(),
                new OptionValues(HostsFile.COLUMN_OPTION, Map.of()),
                options.reading(),
                ignoredErrors);
        Optional<UnreadHostSizes> sizes =
                hasHostsFile || hosts.isEmpty() ? Optional.empty() : readSizes(table, hosts, file);
        String sheetKey = RuleColumns.normalizeText(sheetName);
        boolean describesHosts =
                isNamedAsHosts || sizes.filter(UnreadHostSizes::hasPlannedSize).isPresent();
        List<String> problems = new ArrayList<>();
        for (int index = 0; index < hosts.size(); index++) {
            State state = states.get(index);
            if (state == State.OFF && TARGET_SHEET.matcher(sheetKey).matches()) {
                continue;
            }
            if (describesHosts
                    ? state != State.ON && !(hasHostsFile && state.acceptsVms())
                    : state == State.MAINTENANCE && showsOpenMaintenance(sheetName, table, index)) {
                problems.add("gives host " + quoteText(hosts.get(index)) + " the state "
                        + state.name().toLowerCase(Locale.ROOT));
            }
        }
        if (describesHosts && !hasHostsFile) {
            sizes.filter(unused -> !FREE_CAPACITY_SHEET.matcher(sheetKey).matches())
                    .flatMap(UnreadHostSizes::findSmallerHost)
                    .ifPresent(problems::add);
            findSeparateHosts(table, hosts).ifPresent(problems::add);
        }
        if (isNamedAsHosts && !hasHostsFile) {
            findUnlistedVms(table, hosts, file).ifPresent(problems::add);
        }
        return problems.stream().findFirst();
    }

    private Optional<UnreadHostSizes> readSizes(Table table, List<String> hosts, InputFile file) {
        try {
            return Optional.of(new UnreadHostSizes(table, hosts, file, options));
        } catch (BadInputException e) {
            // Of two columns with one header, either may be the usage.
            return Optional.empty();
        }
    }

    /** Returns whether the row at {@code index} is about a maintenance that is neither completed nor a service contract. */
    private boolean showsOpenMaintenance(String sheetName, Table table, int index) {
        boolean listsContracts = CONTRACT.matcher(sheetName).find();
        Stream<String> headers = table.getOriginalHeader().fields().stream()
                .filter(header -> !(listsContracts && header.equalsIgnoreCase(HostStates.MAINTENANCE)));
        return !isCompleted(table.getOriginalHeader(), table.getRows().get(index))
                && Stream.concat(headers, table.getRows().get(index).fields().stream())
                        .anyMatch(MAINTENANCE.asPredicate());
    }

    static boolean isMaintenanceSheet(String sheetName) {
        return RuleColumns.normalizeText(sheetName).matches("(hosts?)?(in)?maint(enance)?(mode|log|list)?");
    }

    private boolean isCompleted(Row header, Row row) {
        return IntStream.range(0, header.fields().size())
                .filter(column -> COMPLETION_HEADER
                                .matcher(RuleColumns.normalizeText(header.getField(column)))
                                .matches()
                        && !RuleColumns.isIgnored(header.getField(column), options.reading()))
                .mapToObj(row::getField)
                .anyMatch(text -> Flags.isTrue(text) || DATE.matcher(text).matches());
    }

    /** Reads the sheet again, with its fonts. */
    private static Optional<String> findStruckHost(
            InputFile file, String sheetName, List<String> nameHeaders, Map<String, Row> rowsByHost) {
        HeaderMatch match = file.findHeader(sheetName, HostsFile.HOSTS_SHEET, List.of(nameHeaders));
        return rowsByHost.entrySet().stream()
                .filter(entry -> match.source() instanceof SheetRows sheet
                        && nameHeaders.stream()
                                .flatMap(header -> match.header().findColumns(header).stream())
                                .limit(1)
                                .anyMatch(column -> StruckCells.isStruck(
                                        sheet, entry.getValue().number(), column)))
                .map(entry -> "has host " + quoteText(entry.getKey()) + " struck through")
                .findFirst();
    }

    /** Where each member repeats its cluster's name, an empty cell is a standalone host, and not merged with the one above. */
    private static boolean repeatsCluster(List<Cell> cells) {
        List<String> names =
                cells.stream().map(Cell::text).filter(text -> !text.isEmpty()).toList();
        return HostDividers.CLUSTER_HEADER
                        .matcher(RuleColumns.normalizeText(cells.get(0).column()))
                        .matches()
                && Set.copyOf(names).size() < names.size();
    }

    private Optional<String> findSeparateHosts(Table table, List<String> hosts) {
        if (RuleColumns.isIgnored(ColumnHeaders.CLUSTER, options.reading())) {
            return Optional.empty();
        }
        // The clusters that the user has chosen with --column may span sites.
        Pattern headerPattern =
                OptionValues.containsName(List.copyOf(options.columns().keySet()), ColumnHeaders.CLUSTER)
                        ? HostDividers.CLUSTER_HEADER
                        : BOUNDARY_HEADER;
        for (List<Cell> cells : RuleColumns.listCheckedColumns(table, headerPattern, options.reading())) {
            boolean comparesEmptyCells = repeatsCluster(cells);
            Map<Optional<String>, Integer> firstIndexByCluster = new HashMap<>();
            for (int index = 0; index < hosts.size(); index++) {
                String text = cells.get(index).text();
                Integer firstIndex = (text.isEmpty()
                                ? !comparesEmptyCells
                                : LabelChecker.isEmpty(text, options.reading()) || LabelChecker.isPlaceholder(text))
                        ? null
                        : firstIndexByCluster.putIfAbsent(clusters.getHostCluster(hosts.get(index)), index);
                if (firstIndex != null
                        && !LabelChecker.computeWordKey(text)
                                .equals(LabelChecker.computeWordKey(
                                        cells.get(firstIndex).text()))) {
                    return Optional.of("puts the hosts " + quoteText(hosts.get(firstIndex)) + " and "
                            + quoteText(hosts.get(index)) + " in different clusters or sites, by its column "
                            + quoteText(cells.get(index).column()));
                }
            }
        }
        return Optional.empty();
    }
}
