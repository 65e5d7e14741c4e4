package io.roundpack.model.input;

import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.quoteArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Parses the rows of a hosts table whose columns are all declared, and settles which resources are planned. */
final class HostsReader {
    private static final String PODS = "pods";

    private final Optional<HostRows> hosts;
    private final Table vmTable;
    private final InputOptions options;
    private final ReadOptions reading;
    private final Predicate<String> isEmpty;
    private final Set<String> currentHosts;
    private final List<BoundColumn> vmResources;
    private final Binding vmBinding;
    private final List<HostCapacities> resources = new ArrayList<>();

    HostsReader(Optional<HostRows> hosts, Table vmTable, Binding vmBinding, InputOptions options) {
        this.hosts = hosts;
        this.vmTable = vmTable;
        this.vmBinding = vmBinding;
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
        vmResources = new ArrayList<>(vmBinding.resourceColumns());
    }

    HostsFile readHosts(VSphereVms vms, List<String> allNames, InputErrors vmErrors) {
        List<HostsFile.Entry> entries = new ArrayList<>();
        List<HostRecord> records = new ArrayList<>();
        if (hosts.isPresent()) {
            readRows(hosts.get(), vms, entries, records);
        } else {
            options.host().forEach((name, text) -> resources.add(new HostCapacities(name, text, List.of(), List.of())));
            addDerivedResources(vms);
        }
        Map<String, String> host = new LinkedHashMap<>();
        resources.forEach(resource -> host.put(resource.name(), resource.hostOption()));
        Binding binding = new Binding(vmBinding.kind(), vmBinding.columns(), vmResources, vmBinding.ignoredHeaders());
        return new HostsFile(
                entries,
                options.withHost(host),
                binding,
                new SourceRules(
                        binding,
                        vms,
                        new VSphereHosts(hosts, vms),
                        new ClusterRules(vmTable, binding, reading),
                        vmErrors),
                hosts.map(rows -> rows.getTable().binding().ignoredHeaders()).orElse(List.of()),
                allNames,
                records);
    }

    private void readRows(HostRows rows, VSphereVms vms, List<HostsFile.Entry> entries, List<HostRecord> records) {
        HostsTable table = rows.getTable();
        InputErrors errors = table.errors();
        List<Cell> nameCells = table.readColumns(HostFields.NAME).stream()
                .findFirst()
                .orElseThrow(() -> table.match().createError("Use --column name=HEADER to select the hosts' names."));
        errors.setRowNames(nameCells);
        table.checkTexts();
        rows.findExportedTable().ifPresent(HostsTable::checkTexts);
        List<Optional<String>> names = new LabelReader(reading, errors).parseNames(nameCells);
        checkNames(table, nameCells, names);
        List<Clusters.Location> locations = readLocations(rows, names);
        List<Optional<String>> clusters = Lists.transform(locations, Clusters.Location::formatKey);
        List<Host.State> states = readStates(rows);
        List<HostVmCount> counts = HostVmCount.readCounts(rows, states, isEmpty);
        List<Integer> systemVmSizes = SystemVms.readSizes(rows, states, counts, vms);
        readResources(rows, states);
        resources.replaceAll(resource -> normalizeName(resource.name()).equals("memory")
                ? SystemVms.reserveMemory(resource, systemVmSizes, clusters, reading.kilobyte())
                : resource);
        AddedHosts.checkHosts(rows, clusters, options.spareHosts(), currentHosts);
        SurplusFields.checkRows(
                table.table(),
                List.of(
                        nameCells.isEmpty()
                                ? ""
                                : table.binding()
                                        .listColumns(HostFields.NAME)
                                        .get(0)
                                        .header()),
                errors);
        errors.throwIfAny();
        rows.findExportedTable().ifPresent(sheet -> sheet.errors().throwIfAny());
        if (names.isEmpty()) {
            throw new BadInputException("the file has no hosts.");
        }
        addDerivedResources(vms);
        List<Set<String>> labels =
                HostLabelKeys.readLabels(table.table(), table.binding(), HostFields.LABELS, HostFields.LABEL);
        List<Boolean> keepOn = rows.matchValue(HostFields.KEEP_ON, "true");
        List<String> siteHeaders = listHeaders(table, HostFields.SITE_FIELDS);
        List<String> otherHeaders = Stream.concat(
                        listHeaders(table, HostFields.ATTRIBUTE_FIELDS).stream(),
                        table.binding().ignoredHeaders().stream()
                                .filter(header -> !OptionValues.containsName(
                                        Lists.transform(HostFields.PLAN_FIELDS, Field::name), header)))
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
                                    resources, resource -> resource.capacities().get(index)),
                            labels.get(index),
                            keepOn.get(index)),
                    locations.get(index),
                    count.count() > 0,
                    count));
            Map<String, String> cells = copyCells(table, row, otherHeaders);
            // A capacity that no VM needs today may be needed the next night.
            table.binding().resourceColumns().stream()
                    .filter(column -> findResource(column.field().name()).isEmpty())
                    .forEach(column -> cells.put(column.header(), row.getField(column.index())));
            records.add(new HostRecord(
                    name,
                    states.get(index),
                    List.of(),
                    Lists.transform(resources, resource -> resource.cells().get(index)),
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
        List<Row> rows = table.table().getRows();
        boolean hostsHaveValues =
                2 * rows.stream().filter(row -> countValues(row) > 1).count() >= rows.size();
        Map<Optional<String>, Cell> firstUses = new HashMap<>();
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            String name = cell.text();
            Cell firstUse = firstUses.putIfAbsent(names.get(index), cell);
            boolean mayBeCaption = name.matches("(?s)(#|//).*")
                    || (countValues(rows.get(index)) == 1
                            && !name.matches(hostsHaveValues ? "[\\p{Ll}_.-]*\\d[\\w.-]*" : "[\\p{L}\\d_.-]+"));
            if (LabelChecker.isEmpty(name, reading) || cell.isUnreadable()) {
                table.errors().addError(cell.createError("is missing."));
            } else if (HostNameChecks.endsInState(name)
                    && !reading.literalValues().contains(name)) {
                table.errors().addError(cell.createError("ends in a state. Move that to a column named state."));
            } else if (firstUse != null && names.get(index).isPresent()) {
                table.errors()
                        .addError(cell.createError("is a duplicate", ", first used in row " + firstUse.row() + "."));
            } else if (mayBeCaption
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

    private static long countValues(Row row) {
        return row.fields().stream()
                .filter(field -> !field.isEmpty() && !field.equals(Cell.MERGED))
                .count();
    }

    /** A standalone host is a cluster of its own. */
    private List<Clusters.Location> readLocations(HostRows rows, List<Optional<String>> names) {
        HostsTable table = rows.getTable();
        List<Clusters.Location> locations =
                new ArrayList<>(Clusters.readLocations(table.table(), table.binding(), names, reading, table.errors()));
        List<Boolean> isStandalone = rows.matchValue(HostFields.STANDALONE, "true");
        for (int index = 0; index < names.size(); index++) {
            if (isStandalone.get(index)) {
                locations.set(
                        index,
                        new Clusters.Location(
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

    /** A resource is planned if --host names it, or both tables have a column for it. Each VM is one pod. */
    private void readResources(HostRows rows, List<Host.State> states) {
        List<String> hostResources = Stream.concat(Stream.of(rows.getTable()), rows.findExportedTable().stream())
                .flatMap(table -> table.binding().listResourceNames().stream())
                .toList();
        if (OptionValues.containsName(hostResources, PODS)
                && vmBinding.findResourceColumn(PODS).isEmpty()) {
            addVmColumn(PODS, "", row -> "1");
        }
        List<String> names = new ArrayList<>(options.host().keySet());
        Stream.concat(
                        Declarations.listResourceNames(options).stream(),
                        vmResources.stream().map(column -> column.field().name()))
                .filter(name -> OptionValues.containsName(hostResources, name)
                        && findVmColumn(name).isPresent())
                .forEach(name -> {
                    if (!OptionValues.containsName(names, name)) {
                        names.add(name);
                    }
                });
        new OptionValues(CapacityColumn.UNIT_OPTION, reading.hostsUnits())
                .checkNames(Stream.concat(names.stream(), hostResources.stream())
                        .distinct()
                        .toList());
        for (String name : names) {
            Unit demandUnit = findDemandUnit(name);
            HostCapacities resource = HostCapacities.readResource(name, rows, states, demandUnit, isEmpty, options);
            resources.add(resource);
            // Beside hosts with cores, a plain demand is a number of cores.
            if (demandUnit.isNone()
                    && !options.host().containsKey(name)
                    && resource.parseLargest().unit().equals(Unit.CORES)) {
                vmResources.replaceAll(
                        column -> column.equals(findVmColumn(name).orElse(null))
                                ? new BoundColumn(
                                        column.index(),
                                        column.header(),
                                        column.field(),
                                        Unit.CORES.symbol(),
                                        column.values(),
                                        column.origin())
                                : column);
            }
        }
    }

    private Optional<BoundColumn> findVmColumn(String resource) {
        return vmResources.stream()
                .filter(column -> normalizeName(column.field().name()).equals(normalizeName(resource)))
                .findFirst();
    }

    private Optional<HostCapacities> findResource(String name) {
        return resources.stream()
                .filter(resource -> normalizeName(resource.name()).equals(normalizeName(name)))
                .findFirst();
    }

    /** Returns the unit of the plain numbers in the VM table, which a plain --host has too. */
    private Unit findDemandUnit(String resource) {
        return Stream.concat(
                        Stream.ofNullable(new OptionValues("--unit", options.units()).findValue(resource)),
                        findVmColumn(resource).stream()
                                .flatMap(column -> Stream.of(
                                        column.unit(),
                                        Header.parseHeader(column.header())
                                                .unit()
                                                .symbol())))
                .flatMap(text -> Stream.ofNullable(Unit.findUnit(text)))
                .reduce(Unit.NONE, Unit::orElse);
    }

    private void addDerivedResources(VSphereVms vms) {
        for (VSphereResources.Derived derived :
                VSphereResources.deriveResources(vms, hosts, findResource("cpu"), findResource("memory"), options)) {
            resources.add(derived.capacities());
            addVmColumn(
                    derived.capacities().name(),
                    derived.demandUnit(),
                    row -> vms.findNeeds(row)
                            .map(derived.demands())
                            .orElse(BigDecimal.ZERO)
                            .toPlainString());
        }
    }

    private void addVmColumn(String resource, String unit, IntFunction<String> formatter) {
        String header = resource + " (derived)";
        vmResources.add(new BoundColumn(
                vmTable.listHeaders().size(),
                header,
                Field.createText(resource),
                unit,
                Map.of(),
                BoundColumn.Origin.SOURCE_FORMAT));
        vmTable.addColumn(header, formatter);
    }
}
