package io.roundpack.formats.hosts;

import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.binding.VmFields;
import io.roundpack.formats.site.HostClusters;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.LabelReader;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.Row;
import io.roundpack.formats.table.SurplusFields;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.ClusterRules;
import io.roundpack.formats.vsphere.SourceRules;
import io.roundpack.formats.vsphere.VSphereHosts;
import io.roundpack.formats.vsphere.VSphereVms;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Parses the rows of a hosts table whose columns are all declared. */
final class HostsReader {
    private final Optional<HostRows> hosts;
    private final Table vmTable;
    private final InputOptions options;
    private final ReadOptions reading;
    private final Predicate<String> isEmpty;
    private final Set<String> currentHosts;
    private final PlannedResources resources;

    HostsReader(Optional<HostRows> hosts, Table vmTable, Binding vmBinding, InputOptions options) {
        this.hosts = hosts;
        this.vmTable = vmTable;
        this.options = options;
        reading = options.reading();
        List<String> emptyValues = hosts.isPresent() ? HostsFile.listEmptyValues(vmTable, reading) : List.of();
        // --empty-value 0 is about the names of groups and hosts.
        isEmpty = text -> text.isEmpty()
                || text.equals(LabelChecker.KUBERNETES_NONE)
                || (emptyValues.contains(text) && !QuantityText.isQuantity(text));
        currentHosts = hosts.isPresent()
                ? Set.copyOf(HostsTable.readTexts(vmTable, vmBinding, VmFields.CURRENT_HOST))
                : Set.of();
        resources = new PlannedResources(vmTable, vmBinding, options);
    }

    HostsFile readHosts(
            VSphereVms vms,
            List<HostsFile.ListedHost> allHosts,
            Set<String> undeclaredLabelKeys,
            InputErrors vmErrors) {
        List<HostsFile.Entry> entries = new ArrayList<>();
        List<HostRecord> records = new ArrayList<>();
        if (hosts.isPresent()) {
            readRows(hosts.get(), vms, entries, records);
        } else {
            resources.readOption();
            resources.addDerivedResources(vms, hosts);
        }
        resources.checkPercentages(hosts).forEach(vmErrors::addColumnError);
        Binding binding = resources.completeBinding();
        return new HostsFile(
                entries,
                resources.completeOptions(),
                binding,
                new SourceRules(
                        binding,
                        vms,
                        new VSphereHosts(hosts, vms),
                        new ClusterRules(vmTable, binding, reading),
                        reading,
                        vmErrors),
                hosts.map(rows -> rows.getTable().binding().ignoredHeaders()).orElse(List.of()),
                allHosts,
                undeclaredLabelKeys,
                records);
    }

    private void readRows(HostRows rows, VSphereVms vms, List<HostsFile.Entry> entries, List<HostRecord> records) {
        HostsTable table = rows.getTable();
        InputErrors errors = table.errors();
        List<Cell> nameCells = table.readColumns(HostFields.NAME).stream()
                .findFirst()
                .orElseThrow(() -> table.match().createError("Use --column name=HEADER to select the hosts' names."));
        errors.setRowNames(nameCells);
        table.checkTexts(reading);
        rows.findExportedTable().ifPresent(sheet -> sheet.checkTexts(reading));
        List<Optional<String>> names = new LabelReader(reading, errors).parseNames(nameCells);
        checkNames(table, nameCells, names);
        List<HostClusters.Location> locations = readLocations(rows, names);
        List<Optional<String>> clusters = Lists.transform(locations, HostClusters.Location::formatKey);
        List<Host.State> states = readStates(rows);
        List<Optional<String>> domains = table.readColumns(HostFields.FAILURE_DOMAIN).stream()
                .findFirst()
                .map(new LabelReader(reading, errors)::parseDomains)
                .orElse(Collections.nCopies(names.size(), Optional.empty()));
        // The domains a;b and a would count as disjoint.
        table.readColumns(HostFields.FAILURE_DOMAIN).stream()
                .flatMap(List::stream)
                .filter(cell -> cell.text().contains(";"))
                .forEach(
                        cell -> errors.addError(
                                cell.createError(
                                        "lists several domains, but a host is in one. State the largest one that may fail as a whole.")));
        List<HostVmCount> counts = HostVmCount.readCounts(rows, states, isEmpty);
        List<Integer> systemVmSizes = SystemVms.readSizes(rows, states, counts, vms);
        resources.readColumns(rows, states, isEmpty);
        NumberColumn costColumn = new NumberColumn(table, HostFields.COST, options.decimalMark());
        CostColumn costs = new CostColumn(costColumn, isEmpty, errors);
        NumberColumn speedColumn = new NumberColumn(table, HostFields.LINK_SPEED, options.decimalMark());
        LinkSpeedColumn linkSpeeds = new LinkSpeedColumn(table, speedColumn, isEmpty);
        resources.replaceResource(
                "memory", memory -> SystemVms.reserveMemory(memory, systemVmSizes, clusters, reading.kilobyte()));
        AddedHosts.checkHosts(rows, locations, options, currentHosts);
        SurplusFields.checkRows(table.table(), listHeaders(table, List.of(HostFields.NAME)), errors);
        errors.throwIfAny();
        rows.findExportedTable().ifPresent(sheet -> sheet.errors().throwIfAny());
        if (names.isEmpty()) {
            throw new BadInputException("the file has no hosts.");
        }
        resources.addDerivedResources(vms, hosts);
        List<Set<String>> labels =
                HostLabelKeys.readLabels(table.table(), table.binding(), HostFields.LABELS, HostFields.LABEL);
        List<Boolean> keepOn = rows.matchValue(HostFields.KEEP_ON, "true");
        List<String> siteHeaders = listHeaders(table, HostFields.SITE_FIELDS);
        // On the next night, a canonical header would give an ignored column a meaning.
        List<String> canonicalHeaders = Stream.concat(
                        HostFields.PLAN_FIELDS.stream().map(Field::name),
                        Declarations.listResourceNames(options).stream())
                .toList();
        List<String> otherHeaders = Stream.concat(
                        listHeaders(table, HostFields.ATTRIBUTE_FIELDS).stream(),
                        table.binding().ignoredHeaders().stream()
                                .filter(header -> !OptionValues.containsName(canonicalHeaders, header)))
                .toList();
        List<HostCapacities> dimensions = resources.listDimensions();
        // A capacity that no VM needs today may be needed the next night.
        List<BoundColumn> unplannedColumns = table.binding().resourceColumns().stream()
                .filter(column -> resources.findResource(column.field().name()).isEmpty())
                .toList();
        for (Row row : table.table().getRows()) {
            int index = entries.size();
            String name = names.get(index).orElseThrow();
            HostVmCount count = counts.get(index);
            entries.add(new HostsFile.Entry(
                    "row " + row.number() + " of --hosts",
                    new Host(
                                    name,
                                    states.get(index),
                                    Lists.transform(
                                            dimensions,
                                            resource -> resource.capacities().get(index)),
                                    labels.get(index),
                                    keepOn.get(index))
                            .withCost(costs.getCost(index))
                            .withFailureDomain(domains.get(index).orElse(""))
                            .withLinkSpeed(linkSpeeds.getSpeed(index)),
                    locations.get(index),
                    count.count() > 0,
                    count));
            Map<String, String> cells = copyCells(table, row, otherHeaders);
            costColumn.adaptCell(index, cells);
            speedColumn.adaptCell(index, cells);
            unplannedColumns.forEach(column -> cells.put(column.header(), row.getField(column.index())));
            records.add(new HostRecord(
                    name,
                    states.get(index),
                    List.of(),
                    Lists.transform(dimensions, resource -> resource.cells().get(index)),
                    count.count() > 0 ? Integer.toString(count.count()) : "",
                    copyCells(table, row, siteHeaders),
                    systemVmSizes.get(index),
                    "",
                    Map.of(),
                    cells));
        }
    }

    private static List<String> listHeaders(HostsTable table, List<Field> fields) {
        return fields.stream()
                .flatMap(field -> table.binding().listColumns(field).stream())
                .filter(column -> column.origin() != BoundColumn.Origin.SOURCE_FORMAT
                        || table.table().hasValue(column.index()))
                .map(BoundColumn::header)
                .toList();
    }

    private static Map<String, String> copyCells(HostsTable table, Row row, List<String> headers) {
        Map<String, String> cells = new HashMap<>();
        headers.forEach(header ->
                cells.put(header, row.getField(table.table().listHeaders().indexOf(header))));
        return cells;
    }

    private void checkNames(HostsTable table, List<Cell> cells, List<Optional<String>> names) {
        IntPredicate mayBeCaption =
                HostNameChecks.createCaptionTest(table.table().getRows(), Lists.transform(cells, Cell::text));
        Map<Optional<String>, Cell> firstUses = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            String name = cell.text();
            Cell firstUse = firstUses.putIfAbsent(names.get(index), cell);
            if (LabelChecker.isEmpty(name, reading) || cell.isUnreadable()) {
                table.errors().addError(cell.createError("is missing."));
            } else if (HostNameChecks.endsInState(name)
                    && !reading.literalValues().contains(name)) {
                table.errors().addError(cell.createError("ends in a state. Move that to a column named state."));
            } else if (firstUse != null && names.get(index).isPresent()) {
                table.errors()
                        .addError(cell.createError("is a duplicate", ", first used in row " + firstUse.row() + "."));
            } else if (mayBeCaption.test(index)
                    && !currentHosts.contains(name)
                    && !reading.literalValues().contains(name)) {
                table.errors()
                        .addError(cell.createError(
                                "may be a caption or a comment",
                                ". Remove the row, and put what it says of the hosts into a column such as state or cluster."
                                        + " Pass --literal-value=" + quoteArgument(name) + " if it is a host."));
            }
        }
    }

    /** A standalone host is a cluster of its own. */
    private List<HostClusters.Location> readLocations(HostRows rows, List<Optional<String>> names) {
        HostsTable table = rows.getTable();
        List<HostClusters.Location> locations = new ArrayList<>(
                HostClusters.readLocations(table.table(), table.binding(), names, reading, table.errors()));
        List<Boolean> isStandalone = rows.matchValue(HostFields.STANDALONE, "true");
        for (int index = 0; index < names.size(); index++) {
            if (isStandalone.get(index)) {
                locations.set(
                        index,
                        new HostClusters.Location(
                                names.get(index), locations.get(index).qualifiers()));
            }
        }
        return locations;
    }

    /** Of the states that a host's columns give, the most restrictive holds. */
    private List<Host.State> readStates(HostRows rows) {
        List<List<Cell>> stateCells = rows.readCells(HostFields.STATE);
        List<Boolean> isInMaintenance = rows.matchValue(HostFields.MAINTENANCE, "true");
        List<Boolean> isUnschedulable = rows.matchValue(HostFields.SCHEDULABLE, "false");
        List<List<Cell>> uncheckedCells = rows.readCells(HostFields.UNCHECKED_CELLS);
        InputErrors errors = rows.getTable().errors();
        for (BoundColumn column : rows.getTable().binding().listColumns(HostFields.STATE)) {
            column.readCells(rows.getTable().table()).stream()
                    .filter(cell -> cell.text().isEmpty() && column.origin() == BoundColumn.Origin.CANONICAL)
                    .forEach(
                            cell -> errors.addError(cell.createError("must be on, off, maintenance or disconnected.")));
        }
        List<Host.State> states = new ArrayList<>();
        for (List<Cell> cells : stateCells) {
            int index = states.size();
            Host.State state =
                    isInMaintenance.get(index) || isUnschedulable.get(index) ? Host.State.MAINTENANCE : Host.State.ON;
            for (Cell cell : cells) {
                state = Comparators.max(
                        state,
                        switch (cell.text()) {
                            case "off" -> Host.State.OFF;
                            case "maintenance" -> Host.State.MAINTENANCE;
                            case "disconnected", HostFields.EXCLUDED -> Host.State.UNAVAILABLE;
                            default -> Host.State.ON;
                        });
            }
            states.add(state);
            for (Cell cell : state.acceptsVms() ? uncheckedCells.get(index) : List.<Cell>of()) {
                errors.addError(cell.createError(
                        "is from the inventory, and may restrict the host now that it accepts VMs",
                        ". Pass the current inventory to --hosts, or empty the cell if the host can take any VM of its"
                                + " cluster at its listed size."));
            }
        }
        return states;
    }
}
