package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.formatArgument;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.roundpack.formats.output.PlanCsv;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of --hosts: a table of hosts with their states, clusters and capacities.
 *
 * @param options the input's options, with a --host capacity for each resource that the file adds
 * @param allNames the names of all rows, also of those that a filter removes
 * @param records the hosts as the file lists them, without their locations
 * @param isPlanOutput whether {@link NextHostsCsv} has written the file
 */
record HostsFile(
        List<Entry> entries,
        InputOptions options,
        List<String> unusedColumns,
        List<String> allNames,
        List<HostRecord> records,
        HostAttributes attributes,
        ReportedLoads loads,
        HostPlatforms platforms,
        boolean isPlanOutput) {
    static final String COLUMN_OPTION = "--hosts-column";
    static final List<String> SPECIAL_COLUMNS = List.of(
            ColumnHeaders.NAME,
            HostStates.STATE,
            HostStates.MAINTENANCE,
            HostStates.SCHEDULABLE,
            ColumnHeaders.CLUSTER);

    static final List<String> NAME_HEADERS = List.of(
            "name",
            "host",
            "Host Name",
            "Hypervisor Hostname",
            "node",
            "Node Name",
            "VMHost",
            "ESX Host",
            "vHostName",
            "name-label");
    static final List<String> CLUSTER_HEADERS = List.of("cluster", "Cluster Name", "Parent Cluster", "Parent");

    private static final Pattern ALL_HOSTS = Pattern.compile("(?i)all (hosts|nodes|servers|hypervisors)");
    private static final Pattern CLOUDSTACK_SERVICE = Pattern.compile(
            "(Local)?SecondaryStorage\\w*|ConsoleProxy|External(Firewall|LoadBalancer|Dhcp)|TrafficMonitor|L2Networking");
    private static final Pattern NO_VALUE = Pattern.compile("(?i)\\p{Pd}*|none");
    private static final BigDecimal MIN_UNIT_RATIO = BigDecimal.valueOf(1000);
    private static final BigDecimal MAX_UNIT_RATIO = BigDecimal.valueOf(1024);

    /** A host may really have 1,000 times a VM's demand of these, so their units matter only if the next prefix would make them bind. */
    private static final Pattern PREFIXED_RESOURCE =
            Pattern.compile("(local|ephemeral)?(disk|storage)|net(work)?|bandwidth");

    /** Other sheets of an export, such as that of the snapshots, also have columns Name, Host and State. */
    static final Pattern HOSTS_SHEET = Pattern.compile("(?i)(tab)?vhost|(esxi? ?)?hosts?|nodes|hypervisors");

    /**
     * A host, with its capacities in the order of the resources.
     *
     * @param origin the row that lists it, for messages
     * @param runsVms whether that row counts running VMs
     * @param vmCount the count of that row, until it is compared with the VM table
     */
    record Entry(String origin, Host host, Clusters.Location location, boolean runsVms, HostVmCounts.Count vmCount) {
        Entry(String origin, Host host, Clusters.Location location, boolean runsVms) {
            this(origin, host, location, runsVms, HostVmCounts.Count.NONE);
        }
    }

    /** Returns no entries if {@code options} name no hosts file. */
    static HostsFile readFile(InputOptions options, InputFile vmFile) {
        ReadOptions reading = options.reading();
        String path = reading.hostsFile();
        if (path != null) {
            InputFile file = InputFile.readFile(Path.of(path), reading.encoding());
            return InputFile.prefixErrors(Path.of(path), () -> {
                try {
                    return parseFile(file, options, vmFile);
                } catch (BadInputException e) {
                    // The readers of tables name the options of the VM file.
                    throw new BadInputException(
                            String.valueOf(e.getMessage())
                                    .replaceAll("--(sheet|column|ignore-column(?= '))\\b", "--hosts-$1"),
                            e);
                }
            });
        }
        if (reading.hostsSheet() != null
                || !reading.hostsColumns().isEmpty()
                || !reading.hostsIgnoredColumns().isEmpty()
                || !reading.hostsUnits().isEmpty()) {
            throw new BadInputException(
                    "--hosts-ignore-column, --hosts-sheet, --hosts-column and --hosts-unit require --hosts.");
        }
        return new HostsFile(
                List.of(),
                options,
                List.of(),
                List.of(),
                List.of(),
                new HostAttributes(),
                new ReportedLoads(),
                new HostPlatforms(),
                /* isPlanOutput= */ false);
    }

    private static HostsFile parseFile(InputFile file, InputOptions vmOptions, InputFile vmFile) {
        ReadOptions vmReading = vmOptions.reading();
        OptionValues mappedHeaders = new OptionValues(COLUMN_OPTION, vmReading.hostsColumns());
        String mappedNameHeader = mappedHeaders.findValue(ColumnHeaders.NAME);
        List<String> nameHeaders = mappedNameHeader == null ? NAME_HEADERS : List.of(mappedNameHeader);
        HeaderMatch match = file.findHeader(
                vmReading.hostsSheet(),
                HOSTS_SHEET,
                Stream.concat(
                                Stream.of(nameHeaders),
                                vmReading.hostsColumns().values().stream().map(List::of))
                        .distinct()
                        .toList());
        if (!match.isComplete()) {
            throw match.createError("Use --hosts-column NAME=HEADER to select a column with another header.");
        }
        InputErrors errors = new InputErrors();
        Table table = new Table(RvTools.translateHeader(match), errors);
        if (table.hasColumn("VM") && table.hasColumn("Powerstate")) {
            throw new BadInputException("the table lists VMs. Of an RVTools export, --hosts requires the vHost sheet.");
        }
        String nameHeader =
                nameHeaders.stream().filter(table::hasColumn).findFirst().orElse("host");
        VmColumns vmColumns = new VmColumns(vmFile, vmOptions);
        InputOptions options = IgnoredHostColumns.selectColumns(table, nameHeader, vmOptions, vmColumns);
        ReadOptions reading = options.reading();
        String clusterHeader = findClusterHeader(table, mappedHeaders, options);
        removeSummaries(table, nameHeader, reading);
        UnaryOperator<List<Cell>> unescaper = createUnescaper(table);
        List<String> allNames = unescaper.apply(table.readFilterColumn(nameHeader)).stream()
                .map(Cell::text)
                .toList();
        HostCaptions.checkRowsAboveHeader(table, match.source(), nameHeader, allNames, errors);
        removeOtherRows(table, nameHeader, clusterHeader, options, vmColumns, errors);
        List<Cell> nameCells = unescaper.apply(table.readColumn(nameHeader, ColumnHeaders.NAME));
        errors.setRowNames(nameCells);
        List<Optional<String>> names = new LabelReader(reading, errors).parseNames(nameCells);
        checkNames(nameCells, names, reading, errors);
        List<Clusters.Location> listedLocations = Clusters.readLocations(
                table,
                Optional.ofNullable(clusterHeader)
                        .map(header -> readClusters(table, header))
                        .map(unescaper),
                names,
                reading,
                errors);
        List<Clusters.Location> locations = StandaloneHosts.separateHosts(table, names, listedLocations, reading);
        ReadOptions strictReading = removeVmEmptyValues(reading, vmColumns);
        List<Host.State> states = HostStates.readStates(table, names.size(), mappedHeaders, strictReading, errors);
        if (match.source() instanceof SheetRows sheet) {
            match.header()
                    .findColumns(nameHeader)
                    .forEach(index -> StruckCells.checkHosts(sheet, index, nameCells, states, errors));
        }
        HostCapacities capacities =
                new HostCapacities(table, options.withReading(strictReading), states, vmFile, vmOptions, errors);
        if (match.source() instanceof SheetRows sheet) {
            int nameColumn = table.getColumnIndex(nameHeader);
            IntPredicate describesHost = column -> column == nameColumn
                    || HostStates.isStateHeader(table.getHeaderText(column))
                    || table.getHeaderText(column).equalsIgnoreCase(mappedHeaders.findValue(HostStates.STATE))
                    || HostHints.holdsNotes(table.getHeaderText(column));
            IntStream.range(0, states.size())
                    .filter(index -> states.get(index).acceptsVms())
                    .forEach(index -> sheet.comments()
                            .checkHost(
                                    nameCells.get(index),
                                    describesHost,
                                    note -> capacities.isLoweredByNote(index, note),
                                    reading,
                                    errors));
        }
        List<HostVmCounts.Count> vmCounts = HostVmCounts.readCounts(
                table, states, ConsolePorts.ignorePorts(table, nameCells, vmColumns, strictReading), errors);
        ReportedLoads loads = new ReportedLoads(table, names, reading, errors);
        List<Host.State> effectiveStates = closeHostsWithoutRows(nameCells, states, vmCounts, vmColumns);
        ClosedHostCells closedCells = new ClosedHostCells(table, effectiveStates, reading, errors);
        capacities.checkUnusedColumns();
        List<Optional<String>> clusters =
                locations.stream().map(Clusters.Location::formatKey).toList();
        AddedHosts.checkHosts(table, nameHeader, clusters, vmOptions.spareHosts(), vmColumns, errors);
        ClosedHostCells.ColumnChecker checker = (hostStates, hostOptions, hostErrors) -> {
            capacities.checkLimits(hostStates, vmColumns, hostOptions, hostErrors);
            HostZones.checkColumns(table, clusters, hostStates, hostOptions, hostErrors);
            HostHints.checkColumns(table, hostStates, hostOptions, hostErrors);
        };
        checker.checkColumns(states, reading, errors);
        HostCaptions.checkRows(
                table, nameCells, Suppliers.memoize(() -> Set.copyOf(vmColumns.readCurrentHosts())), reading, errors);
        RuleColumns.checkHostColumns(
                table,
                clusters,
                clusterHeader != null && !OptionValues.containsName(CLUSTER_HEADERS, clusterHeader),
                reading,
                errors);
        UnnamedColumns.checkColumns(table, List.of(), reading, errors);
        SurplusFields.checkRows(table, List.of(nameHeader), errors);
        errors.throwIfAny();
        if (names.isEmpty()) {
            throw new BadInputException("the file has no hosts.");
        }
        closedCells.addCells(clusters, (hostStates, hostOptions, hostErrors) -> {
            checker.checkColumns(hostStates, hostOptions, hostErrors);
            new HostPlatforms(table, names, hostStates, vmColumns, hostOptions).checkAllHosts(clusters, hostErrors);
        });
        HostPlatforms platforms = new HostPlatforms(table, names, effectiveStates, vmColumns, reading);
        HostAttributes attributes = new HostAttributes(table, names, unescaper);
        List<List<Cell>> retainedColumns = Stream.concat(
                        platforms.listRetainedColumns(clusters).stream(),
                        HostLocations.listRetainedColumns(table, reading).stream())
                .map(unescaper)
                .toList();
        List<Entry> entries = new ArrayList<>();
        List<HostRecord> records = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            entries.add(new Entry(
                    "row " + nameCells.get(index).row() + " of --hosts",
                    new Host(names.get(index).orElseThrow(), states.get(index), capacities.getCapacities(index)),
                    locations.get(index),
                    !vmCounts.get(index).text().isEmpty(),
                    vmCounts.get(index)));
            records.add(new HostRecord(
                    names.get(index).orElseThrow(),
                    states.get(index),
                    List.of(),
                    capacities.getCells(index),
                    vmCounts.get(index).text(),
                    attributes.getSites(names.get(index).orElseThrow(), reading),
                    0,
                    closedCells.formatCells(index),
                    HostPlatforms.formatCells(retainedColumns, index)));
        }
        return new HostsFile(
                entries,
                capacities.getCompletedOptions(),
                table.listUnusedHeaders(),
                allNames,
                records,
                attributes,
                loads,
                platforms,
                table.hasColumn(NextHostsCsv.ACTION_HEADER));
    }

    /** Returns {@code states}, in which a host is unavailable if it reports VMs and no row of the VM table names it. */
    private static List<Host.State> closeHostsWithoutRows(
            List<Cell> names, List<Host.State> states, List<HostVmCounts.Count> vmCounts, VmColumns vmColumns) {
        Supplier<Set<String>> currentHostKeys = Suppliers.memoize(() -> vmColumns.readCurrentHosts().stream()
                .distinct()
                .map(HostStems::getKey)
                .collect(toSet()));
        return IntStream.range(0, states.size())
                .mapToObj(index -> vmCounts.get(index).text().isEmpty()
                                || currentHostKeys
                                        .get()
                                        .contains(HostStems.getKey(
                                                names.get(index).text()))
                        ? states.get(index)
                        : Host.State.UNAVAILABLE)
                .toList();
    }

    /**
     * An empty state means on, and an empty capacity that of --host. So an --empty-value that may be meant for the VM table
     * applies to them only if it says that there is no value, and not that it is unknown.
     */
    private static ReadOptions removeVmEmptyValues(ReadOptions reading, VmColumns vmColumns) {
        return reading.toBuilder()
                .setEmptyValues(reading.emptyValues().stream()
                        .filter(text -> NO_VALUE.matcher(text).matches() || !vmColumns.mayContainText(text))
                        .toList())
                .build();
    }

    /**
     * Checks the resources that only this file sizes and for which it states no unit.
     *
     * @throws BadInputException if the hosts are so much larger than all VMs that the units must differ
     */
    void checkPlainCapacities(List<Workload> workloads) {
        OptionValues typedHost = new OptionValues(
                "--host", workloads.get(0).getSource().options().host());
        List<Resource> resources = workloads.get(0).getResources();
        for (int dimension = 0; dimension < resources.size(); dimension++) {
            Resource resource = resources.get(dimension);
            Optional<ResourceFamily> mentionedFamily = ResourceFamily.findByDemand(resource.name());
            boolean isCompute = mentionedFamily
                    .filter(family -> family != ResourceFamily.STORAGE)
                    .isPresent();
            if (!CapacityPolicy.parseCapacity(new OptionValues("--host", options.host()), resource.name())
                            .unit()
                            .isNone()
                    || typedHost.findValue(resource.name()) != null
                    || !(mentionedFamily.isPresent()
                            || PREFIXED_RESOURCE
                                    .matcher(normalizeName(resource.name()))
                                    .matches())) {
                continue;
            }
            BigDecimal capacity = resource.hostCapacity();
            long maxDemand = 0;
            BigDecimal maxTotal = BigDecimal.ZERO;
            for (Workload workload : workloads) {
                capacity = capacity.min(workload.getResources().get(dimension).hostCapacity());
                maxTotal = maxTotal.max(resource.toQuantity(Workload.sumDemands(workload.getVms(), dimension)));
                for (Vm vm : workload.getVms()) {
                    maxDemand = Math.max(maxDemand, vm.demands().get(dimension));
                }
            }
            BigDecimal demand = resource.toQuantity(BigInteger.valueOf(maxDemand));
            if (maxDemand > 0
                    && (isCompute || capacity.compareTo(maxTotal.multiply(MAX_UNIT_RATIO)) < 0)
                    && capacity.compareTo(MIN_UNIT_RATIO) >= 0
                    && capacity.compareTo(demand.multiply(MIN_UNIT_RATIO)) >= 0) {
                String unitOption = formatArgument(resource.name() + "=UNIT");
                throw new BadInputException("the smallest host has " + Resource.formatNumber(capacity) + " of "
                        + resource.name() + " and the largest VM needs " + Resource.formatNumber(demand)
                        + ", so the two files may have different units. State them with --hosts-unit " + unitOption
                        + " and --unit " + unitOption + ".");
            }
        }
    }

    /** All columns of that sheet are known. Under --rvtools, the hosts file may also be any other table. */
    static boolean isVHostSheet(Table table, ReadOptions options) {
        return options.rvtools() && (table.hasColumn("# Cores") || table.hasColumn("# Memory"));
    }

    /** Returns the function that restores the names of a column, which are escaped in {@link NextHostsCsv}. */
    private static UnaryOperator<List<Cell>> createUnescaper(Table table) {
        if (!table.hasColumn(NextHostsCsv.ACTION_HEADER)) {
            return UnaryOperator.identity();
        }
        var unused = table.readColumn(NextHostsCsv.ACTION_HEADER, NextHostsCsv.ACTION_HEADER);
        return cells -> cells.stream()
                .map(cell -> new Cell(cell.row(), cell.column(), PlanCsv.unescapeField(cell.text()), cell.isNumeric()))
                .toList();
    }

    /** {@link NextHostsCsv} repeats a zone as it was read, beside the cluster that the VMs may have given a host without one. */
    private static List<Cell> readClusters(Table table, String header) {
        List<Cell> cells = table.readColumn(header, ColumnHeaders.CLUSTER);
        return table.hasColumn(NextHostsCsv.ACTION_HEADER) && table.hasUnusedColumn(ColumnHeaders.CLUSTER)
                ? Streams.zip(
                                cells.stream(),
                                table.readFilterColumn(ColumnHeaders.CLUSTER).stream(),
                                (cell, cluster) -> cell.text().isEmpty() ? cluster : cell)
                        .toList()
                : cells;
    }

    private static @Nullable String findClusterHeader(Table table, OptionValues mappedHeaders, InputOptions options) {
        String vmHeader = new OptionValues("--column", options.columns()).findValue(ColumnHeaders.CLUSTER);
        return Stream.concat(
                        Stream.of(mappedHeaders.findValue(ColumnHeaders.CLUSTER), vmHeader)
                                .filter(Objects::nonNull),
                        CLUSTER_HEADERS.stream())
                .filter(header -> table.hasColumn(header)
                        && !RuleColumns.isIgnored(header, options.reading())
                        && (vmHeader != null || !RuleColumns.isIgnored(ColumnHeaders.CLUSTER, options.reading())))
                .findFirst()
                .orElse(null);
    }

    /** The label suffices: if such a row is a host, a VM on it is refused, and otherwise it only gets no VM. */
    private static void removeSummaries(Table table, String nameHeader, ReadOptions reading) {
        int nameColumn = table.getColumnIndex(nameHeader);
        table.removeRows(table.getRows().stream()
                .filter(row -> (SummarySign.labelsTotalOrAverage(row, nameColumn)
                                || ALL_HOSTS.matcher(row.getField(nameColumn)).matches())
                        && !reading.literalValues().contains(row.getField(nameColumn)))
                .map(Row::number)
                .collect(toSet()));
    }

    /** Applies the filters that select hosts or parts of the fleet, and removes the services of OpenStack and CloudStack that run no VM. */
    private static void removeOtherRows(
            Table table,
            String nameHeader,
            @Nullable String clusterHeader,
            InputOptions options,
            VmColumns vmColumns,
            InputErrors errors) {
        ColumnHeaders headers = new ColumnHeaders(options);
        for (RowFilter filter : RowFilter.parseFilters(options.reading())) {
            String key = normalizeName(filter.header());
            String header = RuleColumns.isClusterHeader(filter.header()) ? filter.header() : null;
            if (key.equals(normalizeName(headers.getHeader(ColumnHeaders.CURRENT_HOST)))) {
                header = nameHeader;
            } else if (key.equals(normalizeName(headers.getHeader(ColumnHeaders.CLUSTER))) && clusterHeader != null) {
                header = clusterHeader;
            } else if (table.hasColumn(filter.header())
                    && filter.getRole() == RowRoles.Role.EXCLUDED
                    && ((header != null || HostZones.isLocationHeader(filter.header()))
                            ? HostZones.isSiteHeader(filter.header())
                            : SharedDividers.isDivider(
                                    table, nameHeader, filter.header(), vmColumns, options.reading()))) {
                SharedDividers dividers = new SharedDividers(List.of(), vmColumns, options.reading());
                boolean isSite = HostZones.isSiteHeader(filter.header());
                Predicate<String> isPart = isSite ? text -> true : dividers.createPartPredicate(filter.header());
                Function<String, List<String>> partResolver =
                        isSite ? List::of : dividers.createPartResolver(filter.header());
                new HostSiteFilter(filter, table, nameHeader, clusterHeader, isPart, partResolver)
                        .removeRows(vmColumns, errors);
                continue;
            }
            if (filter.getRole() == RowRoles.Role.EXCLUDED && header != null && table.hasColumn(header)) {
                Set<String> selectedClusters =
                        header.equals(clusterHeader) && table.hasColumn(NextHostsCsv.ACTION_HEADER)
                                ? selectStandaloneClusters(table, nameHeader, header, filter, headers, vmColumns)
                                : Set.of();
                removeRows(table, header, text -> filter.marksRow(text) && !selectedClusters.contains(text));
            }
        }
        if (table.hasColumn("Binary")) {
            removeRows(table, "Binary", text -> text.startsWith("nova-") && !text.equals("nova-compute"));
        }
        for (List<Cell> types : table.listUnusedColumns("type"::equalsIgnoreCase)) {
            table.removeRows(types.stream()
                    .filter(cell -> CLOUDSTACK_SERVICE.matcher(cell.text()).matches())
                    .map(Cell::row)
                    .collect(toSet()));
        }
    }

    /**
     * {@link NextHostsCsv} gives a standalone host its own name as its cluster, where the VM table has a label such as "Standalone".
     * Returns all these clusters if such a label passes {@code filter}, and else none.
     */
    private static Set<String> selectStandaloneClusters(
            Table table,
            String nameHeader,
            String clusterHeader,
            RowFilter filter,
            ColumnHeaders headers,
            VmColumns vmColumns) {
        int nameIndex = table.getColumnIndex(nameHeader);
        int clusterIndex = table.getColumnIndex(clusterHeader);
        Set<String> clusters = table.getRows().stream()
                .filter(row -> row.getField(nameIndex).equals(row.getField(clusterIndex)))
                .map(row -> row.getField(clusterIndex))
                .collect(toSet());
        Set<String> hostNames = clusters.stream().map(PlanCsv::unescapeField).collect(toSet());
        List<String> hosts = vmColumns.readTexts(headers.getHeader(ColumnHeaders.CURRENT_HOST));
        List<String> labels = vmColumns.readTexts(filter.header());
        boolean isSelected = vmColumns.hasColumn(filter.header())
                && IntStream.range(0, hosts.size())
                        .anyMatch(index -> hostNames.contains(hosts.get(index))
                                && !labels.get(index).equals(hosts.get(index))
                                && !filter.marksRow(labels.get(index)));
        return isSelected && filter.option().equals(RowFilter.INCLUDE) ? clusters : Set.of();
    }

    private static void removeRows(Table table, String header, Predicate<String> condition) {
        table.removeRows(table.readFilterColumn(header).stream()
                .filter(cell -> condition.test(cell.text()))
                .map(Cell::row)
                .collect(toSet()));
    }

    private static void checkNames(
            List<Cell> cells, List<Optional<String>> names, ReadOptions reading, InputErrors errors) {
        Map<Optional<String>, Cell> firstUses = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            Cell firstUse = firstUses.putIfAbsent(names.get(index), cell);
            if (LabelChecker.isEmpty(cell.text(), reading)) {
                errors.addError(cell.createError("is missing."));
            } else if (HostNameChecks.endsInState(cell.text())) {
                errors.addError(cell.createError("ends in a state. Move that to a column named state."));
            } else if (firstUse != null && names.get(index).isPresent()) {
                errors.addError(cell.createError("is a duplicate", ", first used in row " + firstUse.row() + "."));
            }
        }
    }
}
