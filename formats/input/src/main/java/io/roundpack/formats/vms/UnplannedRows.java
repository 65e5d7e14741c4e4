package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.hosts.HostNameChecks;
import io.roundpack.formats.hosts.HostsFile;
import io.roundpack.formats.site.HostClusters;
import io.roundpack.formats.site.TableReader;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.table.SizeLimits;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vms.RowRoles.Role;
import io.roundpack.model.Host;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.UnplannedVm.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows that are not placed out of a VM table, and keeps those that name a planned host. A host is planned if
 * --hosts lists it, or a VM to place runs on it: one with only agents may be drained. An excluded row that runs on a
 * planned host stays in the table, and so does a pinned one that is stopped on a host that is on.
 */
public final class UnplannedRows {
    private final Binding binding;
    private final List<String> resourceNames;
    private final ReadOptions options;
    private final InputErrors errors;
    private final RowRoles roles;
    private final Table allRows;
    private final List<Cell> names;
    /** The key of each row's host, which is empty if it has none. */
    private final List<String> hostKeys = new ArrayList<>();

    private final Map<String, Host> plannedHosts = new HashMap<>();
    /** Without demands and rules, by row. */
    private final Map<Integer, UnplannedVm> vms = new LinkedHashMap<>();

    /** By row number, for the rows that are selected or name a planned host. */
    private final Map<Integer, RuleReader.RowRules> rules;

    private final OutsideVms outsideVms;
    private final List<HostClusters.UnplannedRow> clusterRows = new ArrayList<>();
    private final Map<Integer, Optional<String>> hostByRow = new LinkedHashMap<>();

    private final List<HostsFile.Entry> entries = new ArrayList<>();

    /** Removes the rows from {@code table}. The only VM that each of {@code idleHosts} reports is its system VM. */
    public UnplannedRows(
            Table table, Binding binding, RowRoles roles, HostsFile hosts, Set<String> idleHosts, InputErrors errors) {
        this.binding = binding;
        options = hosts.options().reading();
        resourceNames = List.copyOf(hosts.options().host().keySet());
        List<HostsFile.Entry> inventory = hosts.entries();
        this.errors = errors;
        this.roles = roles;
        allRows = table.selectRows(row -> true);
        names = binding.readNames(allRows);
        Optional<List<Cell>> hostCells = binding.readCells(allRows, VmFields.CURRENT_HOST);
        findPlannedHosts(hostCells, inventory, idleHosts);
        Set<Integer> repeatedRows = RepeatedRows.findRows(allRows, binding, hostKeys, roles, hosts.options(), errors);
        Set<Integer> removedRows = new HashSet<>(repeatedRows);
        BitSet relevantNumbers = new BitSet();
        for (int index = 0; index < names.size(); index++) {
            Cell name = names.get(index);
            int row = name.row();
            Host host = plannedHosts.get(hostKeys.get(index));
            hostByRow.put(row, Optional.ofNullable(host).map(Host::name));
            Kind kind = findKind(row, host);
            if (kind == Kind.AGENT && hostCells.isEmpty() && !roles.isExcluded(row)) {
                errors.addError(
                        name.createError(
                                "is a per-host agent, but the file has no current_host to show what one"
                                        + " host needs. Remove such rows with --exclude, and reserve their demand with --headroom."));
            }
            if (roles.hasRole(row, Role.MAINTENANCE) && host != null && host.acceptsVms()) {
                errors.addError(name.createError(
                        "is on a host in maintenance. Give that host the state maintenance in --hosts."));
            }
            if (kind != null && host != null && !repeatedRows.contains(row)) {
                vms.put(row, new UnplannedVm(name.text(), row, kind, host.name(), List.of()));
            }
            if (kind != null || (host == null && roles.isExcluded(row))) {
                removedRows.add(row);
            }
            if (!repeatedRows.contains(row) && (host != null || !roles.isExcluded(row))) {
                relevantNumbers.set(row);
            }
        }
        roles.listErrors().stream()
                .filter(error -> relevantNumbers.get(error.row))
                .forEach(errors::addError);
        // A row on a host that is not planned matters only to its groups.
        Set<Integer> outsideRows = IntStream.range(0, names.size())
                .filter(index -> !hostKeys.get(index).isEmpty() && !plannedHosts.containsKey(hostKeys.get(index)))
                .mapToObj(index -> names.get(index).row())
                .collect(toSet());
        outsideRows.forEach(relevantNumbers::clear);
        outsideVms = new OutsideVms(allRows, row -> outsideRows.contains(row) && roles.isRunning(row), binding, hosts);
        Table relevantRows = allRows.selectRows(relevantNumbers::get);
        List<Optional<String>> relevantHosts = listHosts(relevantRows);
        InputErrors ruleErrors = errors.selectRows(row -> !removedRows.contains(row) || needsRules(row));
        rules = new RuleReader(relevantRows, binding, relevantHosts, options, ruleErrors)
                .readRules(hosts.rules()::getRules, Maps.transformValues(plannedHosts, Host::name));
        keepPinnedRows(table, removedRows);
        Table otherRows = relevantRows.selectRows(removedRows::contains);
        // An unreadable cluster is unknown, and Clusters refuses a host whose cluster no other row gives.
        Streams.forEachPair(
                otherRows.getRows().stream().map(Row::number),
                HostClusters.readLocations(otherRows, binding, listHosts(otherRows), options, new InputErrors())
                        .stream(),
                (row, location) -> clusterRows.add(new HostClusters.UnplannedRow(row, getHost(row), location)));
        hostCells.ifPresent(cells -> {
            HostNameChecks.checkDomains(cells, plannedHosts.keySet(), errors);
            HostNameChecks.checkOutline(
                    cells.stream().filter(cell -> roles.isRunning(cell.row())).toList(), options, errors);
        });
        table.removeRows(removedRows);
        collectEntries(inventory);
    }

    private static String getKey(String hostName) {
        return hostName.toLowerCase(Locale.ROOT);
    }

    private Optional<String> getHost(int row) {
        return hostByRow.getOrDefault(row, Optional.empty());
    }

    private List<Optional<String>> listHosts(Table rows) {
        return rows.getRows().stream().map(row -> getHost(row.number())).toList();
    }

    /** Returns whether a row is unplanned, and may be relocated. */
    private boolean needsRules(int row) {
        UnplannedVm vm = vms.get(row);
        return vm != null && (vm.kind() == Kind.STOPPED || vm.kind() == Kind.IMMOVABLE);
    }

    private boolean isPinned(int row) {
        return roles.hasRole(row, Role.PINNED) || getRules(row).pinned();
    }

    /** Returns the rules of a row that is placed or on a planned host. */
    public RuleReader.RowRules getRules(int row) {
        return requireNonNull(rules.get(row));
    }

    /** A pinned VM can start only on its host, so it is placed there with its storage, and keeps that host on. */
    private void keepPinnedRows(Table table, Set<Integer> removedRows) {
        Set<Integer> rows = vms.values().stream()
                .filter(vm -> vm.kind() == Kind.STOPPED
                        && isPinned(vm.row())
                        && requireNonNull(plannedHosts.get(getKey(vm.host()))).state() == Host.State.ON)
                .map(UnplannedVm::row)
                .collect(toSet());
        if (rows.isEmpty()) {
            return;
        }
        vms.keySet().removeAll(rows);
        removedRows.removeAll(rows);
        rows.forEach(row -> roles.markRow(row, Role.PINNED));
        for (BoundColumn column : binding.listResourceColumns(resourceNames)) {
            boolean isStorage = Declarations.isStorage(column.field().name(), options);
            table.replaceCells(
                    column.index(),
                    cell -> rows.contains(cell.row()) && (!isStorage || isMissing(cell.text())),
                    LabelChecker.KUBERNETES_NONE);
        }
    }

    private boolean isMissing(String text) {
        return LabelChecker.isEmpty(text, options)
                || (LabelChecker.isPlaceholder(text) && !RowFilter.isFormulaError(text));
    }

    private void findPlannedHosts(
            Optional<List<Cell>> hostCells, List<HostsFile.Entry> inventory, Set<String> idleHosts) {
        inventory.forEach(entry -> plannedHosts.put(getKey(entry.host().name()), entry.host()));
        Set<String> unavailableKeys = new HashSet<>();
        for (int index = 0; index < names.size(); index++) {
            int row = names.get(index).row();
            String text = hostCells.isPresent() ? hostCells.get().get(index).text() : "";
            String key = LabelChecker.isEmpty(text, options) ? "" : getKey(text);
            hostKeys.add(key);
            if (!key.isEmpty() && roles.isRunning(row) && !roles.isExcluded(row) && !roles.hasRole(row, Role.AGENT)) {
                plannedHosts.computeIfAbsent(key, unused -> new Host(text, Host.State.ON));
            }
            if (roles.hasRole(row, Role.DISCONNECTED)) {
                unavailableKeys.add(key);
            }
        }
        // The VM table is truncated or filtered if it has no row for a host that reports VMs.
        Set<String> namedKeys = new HashSet<>(hostKeys);
        if (hostCells.isEmpty() && !Declarations.isIgnored(VmFields.CURRENT_HOST, options)) {
            inventory.stream()
                    .filter(HostsFile.Entry::runsVms)
                    .findFirst()
                    .ifPresent(entry -> errors.addColumnError(entry.origin() + ": host "
                            + quoteText(entry.host().name()) + " reports VMs, but the file has no current_host to show"
                            + " which. Pass --column current_host=HEADER or, only to plan as if all hosts were empty,"
                            + " --ignore-column current_host."));
        }
        inventory.stream()
                .filter(entry -> entry.runsVms()
                        && hostCells.isPresent()
                        && !idleHosts.contains(entry.host().name()))
                .map(entry -> getKey(entry.host().name()))
                .filter(key -> !namedKeys.contains(key))
                .forEach(unavailableKeys::add);
        plannedHosts.replaceAll(
                (key, host) -> unavailableKeys.contains(key) ? host.withState(Host.State.UNAVAILABLE) : host);
    }

    private @Nullable Kind findKind(int row, @Nullable Host host) {
        boolean isAgent = roles.hasRole(row, Role.AGENT);
        if (!roles.isRunning(row)) {
            return isAgent || roles.hasRole(row, Role.FINISHED) ? Kind.FINISHED : Kind.STOPPED;
        }
        if (host != null && host.state() == Host.State.UNAVAILABLE) {
            return Kind.IMMOVABLE;
        }
        if (isAgent) {
            return Kind.AGENT;
        }
        return host != null && !host.acceptsVms() && roles.isPinned(row) ? Kind.IMMOVABLE : null;
    }

    private void collectEntries(List<HostsFile.Entry> inventory) {
        Set<String> hostNames = new HashSet<>();
        for (HostsFile.Entry entry : inventory) {
            hostNames.add(entry.host().name());
            entries.add(new HostsFile.Entry(
                    entry.origin(),
                    plannedHosts.getOrDefault(getKey(entry.host().name()), entry.host()),
                    entry.location(),
                    entry.runsVms()));
        }
        for (UnplannedVm vm : vms.values()) {
            if (vm.kind() == Kind.IMMOVABLE && hostNames.add(vm.host())) {
                Host host = new Host(vm.host(), Host.State.UNAVAILABLE);
                entries.add(new HostsFile.Entry("row " + vm.row(), host, HostClusters.Location.UNKNOWN, true));
            }
        }
    }

    public OutsideVms getOutsideVms() {
        return outsideVms;
    }

    public List<HostClusters.UnplannedRow> listClusterRows() {
        return clusterRows;
    }

    /** Returns the planned hosts, sorted by name. */
    public List<Host> listPlannedHosts() {
        return plannedHosts.values().stream()
                .sorted(Comparator.comparing(Host::name))
                .toList();
    }

    /** Returns whether the demand of a removed row for {@code resource} counts on its host. */
    IntPredicate createDemandTest(String resource) {
        boolean isStorage = Declarations.isStorage(resource, options);
        return row -> {
            UnplannedVm vm = vms.get(row);
            return vm != null && (vm.kind() == Kind.AGENT || (vm.kind() == Kind.STOPPED && isStorage));
        };
    }

    /** Returns the cells of the stopped VMs in {@code column} if its {@code resource} is storage. */
    List<Cell> readStorageCells(String resource, BoundColumn column) {
        return Declarations.isStorage(resource, options) ? column.readDemandCells(selectStoppedRows()) : List.of();
    }

    private Table selectStoppedRows() {
        return allRows.selectRows(
                row -> vms.containsKey(row) && requireNonNull(vms.get(row)).kind() == Kind.STOPPED);
    }

    /** Returns the text of every row's host, also of those that are not planned. */
    public List<String> listNamedHosts() {
        return hostKeys;
    }

    /** Returns the listed hosts, in the state that the rows show, and then the hosts that the removed rows add. */
    public List<HostsFile.Entry> listHostEntries() {
        return entries;
    }

    /** Returns what the stopped VMs need once they are started. Exports often lack those cells, so they need not be valid. */
    public StartDemands readStartDemands(List<ResourceColumn> columns) {
        Table rows = selectStoppedRows();
        Map<Integer, List<BigDecimal>> demandsByRow = new HashMap<>();
        for (ResourceColumn column : columns) {
            String name = column.resource().name();
            boolean isStorage = Declarations.isStorage(name, options);
            List<Cell> cells = column.source().readDemandCells(rows);
            List<BigDecimal> demands = new InputErrors()
                    .parseCells(
                            cells,
                            cell -> isStorage
                                    ? BigDecimal.ZERO
                                    : column.parser().parseDemand(cell),
                            BigDecimal.ZERO);
            Streams.forEachPair(
                    cells.stream(),
                    demands.stream(),
                    (cell, demand) -> demandsByRow
                            .computeIfAbsent(cell.row(), row -> new ArrayList<>())
                            .add(demand));
        }
        return new StartDemands(
                columns.stream().map(column -> column.resource().hostCapacity()).toList(), demandsByRow);
    }

    /** Returns the VMs in file order. An agent's demands must be valid, and so must a stopped VM's storage if it is given. */
    public List<UnplannedVm> readVms(List<ResourceColumn> columns) {
        if (vms.isEmpty()) {
            return List.of();
        }
        Table rows = allRows.selectRows(vms::containsKey);
        List<UnplannedVm> rowVms = List.copyOf(vms.values());
        List<List<BigDecimal>> demands = new ArrayList<>();
        rowVms.forEach(vm -> demands.add(new ArrayList<>(Collections.nCopies(columns.size(), BigDecimal.ZERO))));
        for (int dimension = 0; dimension < columns.size(); dimension++) {
            ResourceColumn column = columns.get(dimension);
            String name = column.resource().name();
            IntPredicate hasDemand = createDemandTest(name);
            List<Cell> cells = column.source().readDemandCells(rows);
            for (int index = 0; index < cells.size(); index++) {
                Kind kind = rowVms.get(index).kind();
                try {
                    if (hasDemand.test(cells.get(index).row())) {
                        demands.get(index).set(dimension, column.parser().parseDemand(cells.get(index)));
                    }
                } catch (RowException e) {
                    if (kind == Kind.AGENT || !isMissing(cells.get(index).text())) {
                        errors.addError(e);
                    }
                }
            }
        }
        List<Long> counts = binding.readCells(rows, VmFields.COUNT)
                .map(cells ->
                        errors.parseCells(cells, cell -> cell.text().isEmpty() ? 1L : TableReader.parseCount(cell), 0L))
                .orElse(Collections.nCopies(rowVms.size(), 1L));
        List<String> ids = binding.readIds(rows, options);
        List<UnplannedVm> result = new ArrayList<>();
        for (int index = 0; index < rowVms.size(); index++) {
            UnplannedVm vm = rowVms.get(index);
            long count = counts.get(index);
            SizeLimits.checkRowCount(vm.row(), Ints.saturatedCast(result.size() + count));
            boolean isStopped = vm.kind() == Kind.STOPPED;
            boolean hasRules = vm.kind() != Kind.FINISHED;
            for (long copy = 1; copy <= count; copy++) {
                result.add(new UnplannedVm(
                                TableReader.nameCopy(vm.name(), copy, count),
                                vm.row(),
                                vm.kind(),
                                vm.host(),
                                demands.get(index),
                                hasRules ? getRules(vm.row()).affinityGroup() : null,
                                hasRules ? getRules(vm.row()).antiAffinityGroups() : List.of(),
                                isStopped && isPinned(vm.row()))
                        .withHostRules(
                                isStopped ? getRules(vm.row()).requiredLabels() : Set.of(),
                                isStopped ? getRules(vm.row()).allowedHosts() : Set.of())
                        .withSpreadGroups(hasRules ? getRules(vm.row()).spreadGroups() : Set.of())
                        .withId(ids.get(index)));
            }
        }
        return result;
    }
}
