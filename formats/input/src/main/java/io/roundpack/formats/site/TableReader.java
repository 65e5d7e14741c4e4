package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static java.util.stream.Collectors.toSet;

import com.google.common.math.LongMath;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostNameChecks;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.hosts.UnlistedVms;
import io.roundpack.formats.rows.AgentNames;
import io.roundpack.formats.rows.HostClusterCaptions;
import io.roundpack.formats.rows.MergedGroups;
import io.roundpack.formats.rows.RowsAboveHeader;
import io.roundpack.formats.rows.SummaryRows;
import io.roundpack.formats.rows.SummarySign;
import io.roundpack.formats.rows.UnlabelledTotals;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.SizeLimits;
import io.roundpack.formats.table.SurplusFields;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.ResourceColumn;
import io.roundpack.formats.vms.ResourceReader;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.formats.vms.RuleReader;
import io.roundpack.formats.vms.UnplannedRows;
import io.roundpack.formats.vms.VmNames;
import io.roundpack.formats.vms.VmTable;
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
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the rows of a VM table whose columns are all declared, and builds one workload for each cluster. */
public final class TableReader {
    private static final Pattern COUNT = Pattern.compile("\\d{1,18}([.,]0{1,2})?");

    private final VmTable vmTable;
    private final HostsFile hosts;

    /** Loses the rows that are not placed. */
    private final Table table;

    private final Binding binding;
    private final InputOptions options;
    private final ReadOptions reading;
    private final InputErrors errors;

    public TableReader(VmTable vmTable, HostsFile hosts, InputErrors errors) {
        this.vmTable = vmTable;
        this.hosts = hosts;
        this.errors = errors;
        table = vmTable.table();
        binding = hosts.vmBinding();
        options = hosts.options();
        reading = options.reading();
    }

    /**
     * Reads the table.
     *
     * @param typedOptions those that the run stores, which the hosts file has not completed
     * @param hostsRequireMark whether the hosts file is refused without --decimal-mark
     */
    public List<Workload> readWorkloads(String sha256, InputOptions typedOptions, BooleanSupplier hostsRequireMark) {
        vmTable.checkResourceColumns(options, binding);
        SizeLimits.checkWorkloadSize(
                /* row= */ 1,
                /* vmCount= */ 0,
                binding.listResourceColumns(options.host().keySet()).size());
        new RowsAboveHeader(table, binding).checkRows(vmTable.match().source());
        RowRoles roles = assignRoles();
        Set<String> idleHosts =
                UnlistedVms.checkCounts(hosts, table, binding.listHostTexts(table, reading), roles, errors);
        Table allRows = table.selectRows(row -> true);
        UnplannedRows unplannedRows = new UnplannedRows(table, binding, roles, hosts, idleHosts, errors);
        List<Cell> nameCells = binding.readNames(table);
        errors.setRowNames(nameCells);
        List<ResourceColumn> columns = new ResourceReader(options, binding, errors)
                .readColumns(table, allRows, unplannedRows, hostsRequireMark);
        List<Optional<String>> currentHosts = binding.readCells(table, VmFields.CURRENT_HOST)
                .map(new LabelReader(reading, errors)::parseNames)
                .orElse(Collections.nCopies(nameCells.size(), Optional.empty()));
        HostClusters clusters = new HostClusters(
                nameCells,
                HostClusters.readLocations(table, binding, currentHosts, reading, errors),
                currentHosts,
                unplannedRows.listClusterRows(),
                unplannedRows.listHostEntries(),
                reading,
                errors);
        List<RuleReader.RowRules> rules = nameCells.stream()
                .map(name -> unplannedRows.getRules(name.row()))
                .toList();
        List<Long> counts = parseCounts(nameCells, columns.size());
        List<String> names = VmNames.assignNames(nameCells, clusters.getRowClusters(), table, binding, errors);
        checkRows(allRows, nameCells, columns, roles);
        checkHosts(unplannedRows, clusters);
        if (!reading.isObservation()) {
            checkPolicyNames(allRows, clusters);
        }
        checkAffinityWithinClusters(nameCells, clusters.getRowClusters());
        checkUniformColumns(allRows, nameCells, clusters, unplannedRows);
        // A platform's state is not planned, and its tenants choose the names.
        if (!reading.isObservation()) {
            new AgentNames(
                            binding.findColumn(VmFields.NAME)
                                    .map(BoundColumn::header)
                                    .orElse(""),
                            columns,
                            rules,
                            reading,
                            errors)
                    .checkRows(nameCells, currentHosts, clusters.getRowClusters(), roles::isPinned);
        }
        HostClusterCaptions.checkRows(allRows, clusters.getRowClusters(), reading, errors);
        List<UnplannedVm> unplannedVms = unplannedRows.readVms(columns);
        if (!errors.isEmpty() && reading.schema().clusters().isEmpty()) {
            // Alone, such a row refuses only its cluster.
            columns.forEach(column -> column.reportOversizeDemands(errors));
        }
        errors.throwIfAny();

        List<String> ids = binding.readIds(table, reading);
        Map<Optional<String>, List<Vm>> vmsByCluster = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index++) {
            List<Long> demands = new ArrayList<>();
            for (ResourceColumn column : columns) {
                demands.add(column.demands().get(index));
            }
            RuleReader.RowRules rule = rules.get(index);
            for (long copy = 1; copy <= counts.get(index); copy++) {
                vmsByCluster
                        .computeIfAbsent(clusters.getRowClusters().get(index), key -> new ArrayList<>())
                        .add(new Vm(
                                nameCopy(names.get(index), copy, counts.get(index)),
                                nameCells.get(index).row(),
                                demands,
                                rule.affinityGroup(),
                                rule.antiAffinityGroups(),
                                currentHosts.get(index).orElse(null),
                                rule.pinned(),
                                List.of(),
                                rule.requiredLabels(),
                                rule.allowedHosts(),
                                rule.spreadGroups(),
                                ids.get(index)));
            }
        }
        vmsByCluster.values().forEach(SizeLimits::checkGroupMemberships);
        vmsByCluster.values().forEach(SizeLimits::checkDemandLengths);
        InputSource source = new InputSource(
                sha256,
                typedOptions,
                binding.ignoredHeaders(),
                hosts.ignoredColumns(),
                table.getExcludedRowCount(),
                0,
                columns.stream()
                        .filter(ResourceColumn::isRounded)
                        .map(column -> column.resource().name())
                        .distinct()
                        .toList(),
                null,
                1,
                List.of(),
                List.of(),
                roles.listUnmatchedFilters(),
                options.spareHosts() > 0
                        || reading.schema().clusters().values().stream()
                                .anyMatch(policy -> policy.spareHosts() != null),
                unplannedVms.stream().anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED),
                List.of());
        List<Workload> workloads = new SiteBuilder(
                        options,
                        columns,
                        clusters,
                        roles,
                        unplannedVms,
                        unplannedRows.getOutsideVms(),
                        unplannedRows.readStartDemands(columns),
                        hosts.rules(),
                        hosts.undeclaredLabelKeys())
                .buildWorkloads(
                        source,
                        vmsByCluster,
                        Stream.concat(
                                unplannedRows.listNamedHosts().stream(),
                                hosts.allHosts().stream().map(HostsFile.ListedHost::name)),
                        hosts.records());
        hosts.checkWorkloads(workloads);
        return workloads;
    }

    private RowRoles assignRoles() {
        RowRoles roles = new RowRoles(table, binding, hosts);
        // An excluded total must not remain as a VM on the host that it names.
        table.removeRows(vmTable.summaryErrors().stream()
                .map(error -> error.row)
                .filter(roles::isExcluded)
                .collect(toSet()));
        vmTable.summaryErrors().stream()
                .filter(error -> !roles.isExcluded(error.row))
                .forEach(errors::addError);
        return roles;
    }

    /** Refuses the rows that are no VMs, or whose cells may be shifted or merged. */
    private void checkRows(Table allRows, List<Cell> names, List<ResourceColumn> columns, RowRoles roles) {
        String nameHeader =
                binding.findColumn(VmFields.NAME).map(BoundColumn::header).orElse(null);
        Set<Integer> totalRows = UnlabelledTotals.findRows(table, allRows, binding, columns);
        for (Cell name : names) {
            if (name.text().isEmpty() || name.isUnreadable()) {
                errors.addError(name.createError("is missing."));
            } else if (name.text().length() > SizeLimits.MAX_NAME_LENGTH) {
                errors.addError(
                        name.createError("exceeds the limit of " + SizeLimits.MAX_NAME_LENGTH + " characters."));
            } else if (reading.isObservation() || reading.literalValues().contains(name.text())) {
                continue;
            } else if (totalRows.contains(name.row()) && !roles.isExcluded(name.row())) {
                errors.addError(SummaryRows.createError(
                        name.row(), name.text(), nameHeader, "equals the sum or the average of other rows"));
            } else if (SummarySign.labelsHostSize(name.text())) {
                errors.addError(
                        SummaryRows.createError(name.row(), name.text(), nameHeader, "may be the size of a host"));
            }
        }
        MergedGroups.checkColumns(allRows, binding, reading, errors);
        SurplusFields.checkRows(
                table,
                Stream.concat(
                                binding.findColumn(VmFields.NAME).stream(),
                                columns.stream()
                                        .filter(column -> !OptionValues.containsName(
                                                reading.blankAsZero(),
                                                column.resource().name()))
                                        .map(ResourceColumn::source))
                        .map(BoundColumn::header)
                        .toList(),
                errors);
    }

    private void checkHosts(UnplannedRows unplannedRows, HostClusters clusters) {
        List<Host> plannedHosts = unplannedRows.listPlannedHosts();
        // A disconnected host without rows, such as the old record of a renamed one, is neither used nor counted.
        Set<String> namedKeys = Set.copyOf(unplannedRows.listNamedHosts());
        HostNameChecks.checkPlannedNames(
                plannedHosts.stream()
                        .filter(host -> host.state() != Host.State.UNAVAILABLE
                                || namedKeys.contains(host.name().toLowerCase(Locale.ROOT)))
                        .map(Host::name)
                        .toList(),
                clusters,
                reading,
                errors);
        HostNameChecks.checkStateSuffixes(
                plannedHosts.stream().filter(Host::acceptsVms).map(Host::name).toList(), reading, errors);
    }

    /** A policy for a misspelled cluster would leave the real one without its headroom. A filter may have removed the cluster. */
    private void checkPolicyNames(Table allRows, HostClusters clusters) {
        Set<String> unknownNames = new TreeSet<>(reading.schema().clusters().keySet());
        if (!unknownNames.isEmpty()) {
            Stream.concat(clusters.getRowClusters().stream(), clusters.listHostClusters().stream())
                    .flatMap(Optional::stream)
                    .forEach(unknownNames::remove);
            binding.readCells(allRows, VmFields.CLUSTER)
                    .orElse(List.of())
                    .forEach(cell -> unknownNames.remove(cell.text()));
        }
        unknownNames.forEach(name -> errors.addColumnError(
                "the schema has a policy for the cluster " + quoteText(name) + ", which the input lacks."));
    }

    private void checkAffinityWithinClusters(List<Cell> names, List<Optional<String>> clusters) {
        for (BoundColumn column : binding.listColumns(VmFields.AFFINITY_GROUP)) {
            Map<String, Integer> firstIndexes = new HashMap<>();
            List<Cell> groups = column.readCells(table);
            for (int index = 0; index < groups.size(); index++) {
                String group = groups.get(index).text();
                Integer firstIndex =
                        LabelChecker.isEmpty(group, reading) ? null : firstIndexes.putIfAbsent(group, index);
                if (firstIndex != null && !clusters.get(firstIndex).equals(clusters.get(index))) {
                    errors.addError(names.get(index)
                            .createError(
                                    "is in another cluster than its affinity_group",
                                    " (" + quoteText(group) + ", first used in row "
                                            + names.get(firstIndex).row() + ")."));
                }
            }
        }
    }

    /** The rows of one cluster must agree in the columns that no VM may cross. A row that is not placed describes its host. */
    private void checkUniformColumns(
            Table allRows, List<Cell> names, HostClusters clusters, UnplannedRows unplannedRows) {
        List<BoundColumn> columns = Stream.of(VmFields.UNIFORM, VmFields.DATACENTER, VmFields.VCENTER)
                .flatMap(field -> binding.listColumns(field).stream())
                .filter(column -> column.origin() != BoundColumn.Origin.SOURCE_FORMAT)
                .toList();
        if (columns.isEmpty()) {
            return;
        }
        Map<Integer, Optional<String>> clusterByRow = new HashMap<>();
        for (int index = 0; index < names.size(); index++) {
            clusterByRow.put(names.get(index).row(), clusters.getRowClusters().get(index));
        }
        unplannedRows
                .listClusterRows()
                .forEach(row ->
                        row.host().ifPresent(host -> clusterByRow.put(row.row(), clusters.getHostCluster(host))));
        Table rows = allRows.selectRows(clusterByRow::containsKey);
        for (BoundColumn column : columns) {
            Map<Optional<String>, Cell> firstCells = new HashMap<>();
            // A VM without a host must also agree with the hosts that it may get.
            hosts.records().stream()
                    .filter(host -> host.state().acceptsVms())
                    .forEach(host -> host.sites().forEach((header, text) -> {
                        if (normalizeName(header).equals(normalizeName(column.header())) && !text.isEmpty()) {
                            firstCells.putIfAbsent(
                                    clusters.getHostCluster(host.name()), new Cell(0, header, text, false));
                        }
                    }));
            for (Cell cell : column.readCells(rows)) {
                Cell first = LabelChecker.isEmpty(cell.text(), reading)
                        ? cell
                        : firstCells.computeIfAbsent(
                                clusterByRow.getOrDefault(cell.row(), Optional.empty()), key -> cell);
                if (cell.isUnreadable() || !first.text().equalsIgnoreCase(cell.text())) {
                    errors.addError(cell.createError(
                            "differs within its cluster",
                            " (" + quoteText(first.text())
                                    + (first.row() == 0 ? " in --hosts" : " in row " + first.row())
                                    + "), and VMs may not move between them. "
                                    + (binding.findColumn(VmFields.CLUSTER).isPresent()
                                            ? "Give each part its own cluster name."
                                            : "Map the column to cluster instead, to plan each part by itself.")));
                }
            }
        }
    }

    private List<Long> parseCounts(List<Cell> names, int dimensionCount) {
        List<Long> counts = binding.readCells(table, VmFields.COUNT)
                .map(cells -> errors.parseCells(cells, TableReader::parseCount, 0L))
                .orElse(Collections.nCopies(names.size(), 1L));
        long vmCount = 0;
        for (int index = 0; index < names.size(); index++) {
            vmCount = LongMath.saturatedAdd(vmCount, counts.get(index));
            SizeLimits.checkWorkloadSize(names.get(index).row(), vmCount, dimensionCount);
        }
        return counts;
    }

    public static long parseCount(Cell cell) {
        if (!COUNT.matcher(cell.text()).matches()) {
            throw cell.createError("must be a whole number without separators. If the column is not a number of copies,"
                    + " pass --ignore-column with its header.");
        }
        return new BigDecimal(cell.text().replace(',', '.')).longValueExact();
    }

    public static String nameCopy(String name, long copy, long count) {
        return count == 1 ? name : name + "#" + copy;
    }
}
