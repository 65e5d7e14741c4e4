package io.roundpack.model.input;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one workload for each cluster from the columns of a CSV file or sheet that the options select. */
final class TableWorkloadParser {
    private static final Pattern COUNT = Pattern.compile("\\d{1,18}([.,]0{1,2})?");

    private final InputOptions options;
    private final ReadOptions reading;
    private final ColumnHeaders headers;
    private final InputErrors errors = new InputErrors();

    private TableWorkloadParser(InputOptions options) {
        this.options = options;
        reading = options.reading();
        headers = new ColumnHeaders(options);
    }

    /** {@code typedOptions} are those of {@code hosts} before the hosts file completed them. */
    static List<Workload> parseWorkloads(InputFile file, HostsFile hosts, InputOptions typedOptions) {
        return new TableWorkloadParser(hosts.options()).parseFile(file, hosts, typedOptions);
    }

    /** Returns the header that {@link #parseWorkloads} would find, and leaves any error for that method to report. */
    static Optional<Row> findHeaderRow(InputFile file, InputOptions options) {
        try {
            return Optional.of(new TableWorkloadParser(options).findHeader(file).header());
        } catch (BadInputException e) {
            return Optional.empty();
        }
    }

    private List<Workload> parseFile(InputFile file, HostsFile hosts, InputOptions typedOptions) {
        headers.checkOptions();
        ResourceReader resourceReader = new ResourceReader(options, headers, errors);
        HeaderMatch match = findHeader(file);
        Table table = new Table(match, errors);
        table.unmergeCaptions(
                headers.listResources().stream().map(headers::getHeader).toList());
        new RowsAboveHeader(table, headers).checkRows(match.source());
        String nameHeader = headers.getHeader(ColumnHeaders.NAME);
        boolean hasNames = table.hasColumn(nameHeader);
        RowRoles roles = new TablePreparer(table, headers, options, errors).prepareTable(hosts.entries());
        Table allRows = table.selectRows(row -> true);
        UnplannedRows unplannedRows = new UnplannedRows(table, roles, headers, hosts.entries(), reading, errors);
        List<Cell> nameCells = table.readColumn(nameHeader, ColumnHeaders.NAME);
        errors.setRowNames(nameCells);
        SizeLimits.checkWorkloadSize(
                /* row= */ 1, /* vmCount= */ 0, options.host().size());
        List<ResourceColumn> columns = resourceReader.readColumns(
                table, allRows.selectRows(row -> true), unplannedRows, () -> requiresMarkForHosts(file, typedOptions));
        List<Optional<String>> currentHosts = headers.readOptionalColumn(table, ColumnHeaders.CURRENT_HOST)
                .map(new LabelReader(reading, errors)::parseNames)
                .orElse(Collections.nCopies(nameCells.size(), Optional.empty()));
        RuleReader ruleReader = new RuleReader(table, headers, nameCells, currentHosts, reading, errors);
        Clusters fleet = new Clusters(
                nameCells,
                Clusters.readLocations(
                        table, headers.readOptionalColumn(table, ColumnHeaders.CLUSTER), currentHosts, reading, errors),
                currentHosts,
                unplannedRows.listClusterRows(),
                unplannedRows.listHostEntries(),
                reading,
                errors);
        List<Optional<String>> clusters = fleet.getRowClusters();
        ruleReader.checkAffinityWithinClusters(clusters);
        List<RuleReader.RowRules> rules = ruleReader.readRules(clusters);
        Optional<List<Cell>> countCells = headers.readOptionalColumn(table, ColumnHeaders.COUNT);
        List<Long> counts = parseCounts(nameCells, countCells);
        if (countCells.isEmpty() && currentHosts.stream().allMatch(Optional::isEmpty)) {
            NumberColumns.checkColumns(table, nameCells, reading, errors);
        }
        checkNames(nameCells);
        if (!hasNames) {
            VmNames.checkNoNameColumn(table, reading, errors);
        }
        checkTotals(
                nameCells,
                hasNames ? nameHeader : null,
                Sets.filter(
                        UnlabelledTotals.findRows(table, allRows, headers, columns), row -> !roles.isExcluded(row)));
        List<String> names = VmNames.assignNames(nameCells, clusters, table, headers, errors);
        new AgentNames(nameHeader, columns, rules, reading, errors).checkRows(nameCells, clusters, roles::isPinned);
        Set<String> closedHosts = unplannedRows.listHostEntries().stream()
                .map(HostsFile.Entry::host)
                .filter(host -> !host.acceptsVms())
                .map(Host::name)
                .collect(toSet());
        Table runningRows = table.selectRows(roles::isRunning);
        runningRows.copyUsedColumns(table);
        RuleColumns.checkVmColumns(
                runningRows,
                selectRunning(nameCells, nameCells, roles),
                selectRunning(currentHosts, nameCells, roles),
                selectRunning(clusters, nameCells, roles),
                closedHosts,
                reading,
                errors);
        unplannedRows.checkUnusedColumns(table, fleet, closedHosts);
        unplannedRows.checkHostColumns(table);
        unplannedRows.checkSeparateHosts(table, fleet);
        List<String> plannedHosts = unplannedRows.listPlannedHosts();
        HostNameChecks.checkPlannedNames(plannedHosts, fleet, reading, errors);
        List<String> usableHosts = plannedHosts.stream()
                .filter(host -> !closedHosts.contains(host))
                .toList();
        HostNameChecks.checkStateSuffixes(usableHosts, reading, errors);
        UnreadHostsSheet hostsSheet = new UnreadHostsSheet(usableHosts, hosts, fleet, options);
        new OtherSheets(allRows, plannedHosts, options)
                .checkSheets(file, match.source(), nameCells, rules, hostsSheet, errors);
        hosts.attributes().checkNamedHosts(unplannedRows.listNamedHosts(), hosts.allNames(), errors);
        if (unplannedRows.listNamedHosts().stream().allMatch(String::isEmpty)) {
            hosts.attributes().checkVmColumns(table, allRows, reading, errors);
        }
        hosts.attributes().checkNewVms(table, currentHosts, fleet, reading, errors);
        EmbeddedHostSizes sizes = new EmbeddedHostSizes(columns, reading, errors);
        sizes.checkColumns(table, currentHosts, Lists.transform(hosts.entries(), HostsFile.Entry::host));
        unplannedRows.checkHostSizes(table, sizes);
        sizes.checkRows(nameCells, nameHeader);
        ClusterCaptions.checkRows(allRows, clusters, reading, errors);
        MergedGroups.checkColumns(allRows, headers, reading, errors);
        UnnamedColumns.checkColumns(
                table,
                Stream.of(
                                ColumnHeaders.AFFINITY_GROUP,
                                ColumnHeaders.ANTI_AFFINITY_GROUP,
                                ColumnHeaders.PINNED,
                                ColumnHeaders.PINNED_HOST)
                        .map(headers::getHeader)
                        .toList(),
                reading,
                errors);
        SurplusFields.checkRows(
                table,
                Stream.concat(Stream.of(ColumnHeaders.NAME), headers.listResources().stream())
                        .filter(name -> !OptionValues.containsName(reading.blankAsZero(), name))
                        .map(headers::getHeader)
                        .toList(),
                errors);
        List<UnplannedVm> unplannedVms = unplannedRows.readVms(columns, nameCells, rules);
        checkUnreadDemands(table, allRows, rules, unplannedVms, roles, hosts);
        if (match.source() instanceof SheetRows sheet && !sheet.comments().isEmpty()) {
            sheet.comments().checkVms(nameCells, rules, unplannedVms, roles, reading, errors);
            sheet.comments()
                    .checkCurrentHosts(
                            allRows,
                            headers.getHeader(ColumnHeaders.CURRENT_HOST),
                            Set.copyOf(usableHosts),
                            reading,
                            errors);
        }
        if (!errors.isEmpty()) {
            // Alone, such a row refuses only its cluster.
            columns.forEach(column -> column.reportOversizeDemands(errors));
        }
        errors.throwIfAny();

        Map<Optional<String>, List<Vm>> vmsByCluster = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            List<Long> demands = new ArrayList<>();
            for (ResourceColumn column : columns) {
                demands.add(column.demands().get(index));
            }
            RuleReader.RowRules rule = rules.get(index);
            for (long copy = 1; copy <= counts.get(index); copy++) {
                vmsByCluster
                        .computeIfAbsent(clusters.get(index), key -> new ArrayList<>())
                        .add(new Vm(
                                nameCopy(names.get(index), copy, counts.get(index)),
                                nameCells.get(index).row(),
                                demands,
                                rule.affinityGroup(),
                                rule.antiAffinityGroups(),
                                rule.currentHost(),
                                rule.pinned()));
            }
        }
        vmsByCluster.values().forEach(SizeLimits::checkGroupMemberships);
        InputSource source = new InputSource(
                file.computeSha256(),
                typedOptions,
                table.listUnusedHeaders(),
                hosts.unusedColumns(),
                table.getExcludedRowCount(),
                0,
                columns.stream()
                        .filter(ResourceColumn::isRounded)
                        .map(column -> column.resource().name())
                        .toList(),
                null,
                1,
                List.of(),
                List.of(),
                roles.listUnmatchedFilters(),
                options.spareHosts() > 0,
                unplannedVms.stream().anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED),
                List.of());
        return new FleetBuilder(columns, fleet, roles, unplannedVms)
                .buildWorkloads(
                        source,
                        vmsByCluster,
                        Stream.concat(unplannedRows.listNamedHosts().stream(), hosts.allNames().stream()),
                        hosts.loads()
                                .addSystemVms(hosts.records(), columns, vmsByCluster.values(), unplannedVms, options));
    }

    private static boolean requiresMarkForHosts(InputFile file, InputOptions typedOptions) {
        try {
            HostsFile.readFile(typedOptions.withDecimalMark(null), file);
            return false;
        } catch (BadInputException e) {
            return true;
        }
    }

    /** Checks the unused columns for further disks and devices. {@code rules} has an entry for each row of {@code table}. */
    private void checkUnreadDemands(
            Table table,
            Table allRows,
            List<RuleReader.RowRules> rules,
            List<UnplannedVm> unplannedVms,
            RowRoles roles,
            HostsFile hosts) {
        Map<Integer, Boolean> isMovableByRow = new HashMap<>();
        for (int index = 0; index < rules.size(); index++) {
            int row = table.getRows().get(index).number();
            RuleReader.RowRules rule = rules.get(index);
            isMovableByRow.put(
                    row,
                    !rule.pinned()
                            && !roles.isPinned(row)
                            && (rule.currentHost() != null || reading.hostsFile() != null));
        }
        unplannedVms.stream()
                .filter(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)
                .forEach(vm -> isMovableByRow.put(vm.row(), !vm.pinned()));
        Table countedRows = allRows.selectRows(isMovableByRow::containsKey);
        countedRows.copyUsedColumns(table);
        DiskColumns.checkColumns(countedRows, headers, reading, errors);
        Table movableRows = allRows.selectRows(row -> isMovableByRow.getOrDefault(row, false));
        movableRows.copyUsedColumns(table);
        new DeviceColumns(headers, hosts.unusedColumns(), reading, errors).checkColumns(movableRows);
    }

    /** Returns those of {@code values}, one for each of {@code names}, whose row is running. */
    private static <T> List<T> selectRunning(List<T> values, List<Cell> names, RowRoles roles) {
        return IntStream.range(0, names.size())
                .filter(index -> roles.isRunning(names.get(index).row()))
                .mapToObj(values::get)
                .toList();
    }

    static String nameCopy(String name, long copy, long count) {
        return count == 1 ? name : name + "#" + copy;
    }

    private HeaderMatch findHeader(InputFile file) {
        List<String> filterHeaders =
                RowFilter.parseFilters(reading).stream().map(RowFilter::header).toList();
        List<List<String>> requiredColumns = Stream.concat(
                        headers.listRequiredHeaders().stream(), filterHeaders.stream())
                .distinct()
                .map(header -> reading.rvtools() ? RvTools.listSpellings(header) : List.of(header))
                .toList();
        HeaderMatch match = file.findHeader(reading.sheet(), RvTools.VM_SHEET, requiredColumns);
        boolean suggestsRvTools = !reading.rvtools()
                && match.header().hasColumn("VM")
                && match.header().hasColumn("Powerstate");
        if (match.missingColumns().equals(List.of(List.of(ColumnHeaders.NAME)))
                && headers.allowsMissingNames()
                && !suggestsRvTools
                && !OptionValues.containsName(filterHeaders, ColumnHeaders.NAME)) {
            match = file.findHeader(
                    reading.sheet(), RvTools.VM_SHEET, requiredColumns.subList(1, requiredColumns.size()));
        }
        if (!match.isComplete()) {
            throw match.createError(
                    suggestsRvTools
                            ? "Pass --rvtools for a vInfo sheet of RVTools."
                            : "Use --column NAME=HEADER to select a column with another header.");
        }
        return reading.rvtools() ? RvTools.translateHeader(match) : match;
    }

    private List<Long> parseCounts(List<Cell> names, Optional<List<Cell>> cells) {
        List<Long> counts = cells.isPresent()
                ? errors.parseCells(cells.get(), TableWorkloadParser::parseCount, 0L)
                : Collections.nCopies(names.size(), 1L);
        long vmCount = 0;
        for (int index = 0; index < names.size(); index++) {
            vmCount = LongMath.saturatedAdd(vmCount, counts.get(index));
            SizeLimits.checkWorkloadSize(
                    names.get(index).row(), vmCount, options.host().size());
        }
        return counts;
    }

    static long parseCount(Cell cell) {
        if (!COUNT.matcher(cell.text()).matches()) {
            throw cell.createError("must be a whole number without separators. If the column is not a number of copies,"
                    + " pass --ignore-column with its header.");
        }
        return new BigDecimal(cell.text().replace(',', '.')).longValueExact();
    }

    private void checkTotals(List<Cell> names, @Nullable String nameHeader, Set<Integer> totalRows) {
        for (Cell name : names) {
            if (totalRows.contains(name.row()) && !reading.literalValues().contains(name.text())) {
                errors.addError(SummaryRows.createError(
                        name.row(), name.text(), nameHeader, "equals the sum or the average of other rows"));
            }
        }
    }

    private void checkNames(List<Cell> names) {
        for (Cell name : names) {
            try {
                if (LabelReader.checkLength(name).text().isEmpty() || name.isUnreadable()) {
                    throw name.createError("is missing.");
                }
            } catch (RowException e) {
                errors.addError(e);
            }
        }
    }
}
