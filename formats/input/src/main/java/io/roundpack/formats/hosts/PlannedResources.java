package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;

import io.roundpack.formats.binding.Binding;
import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.Field;
import io.roundpack.formats.table.Header;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.Table;
import io.roundpack.formats.vsphere.VSphereResources;
import io.roundpack.formats.vsphere.VSphereVms;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Settles which resources are planned, with the capacities of the hosts and a column of the VM table for each. */
final class PlannedResources {
    private static final String PODS = "pods";

    private final Table vmTable;
    private final Binding vmBinding;
    private final InputOptions options;
    private final List<BoundColumn> vmResources;
    private final List<HostCapacities> resources = new ArrayList<>();

    PlannedResources(Table vmTable, Binding vmBinding, InputOptions options) {
        this.vmTable = vmTable;
        this.vmBinding = vmBinding;
        this.options = options;
        vmResources = new ArrayList<>(vmBinding.resourceColumns());
    }

    /** Returns the capacities of each dimension. The samples of a resource share them. */
    List<HostCapacities> listDimensions() {
        Binding binding = completeBinding();
        return resources.stream()
                .flatMap(resource ->
                        Collections.nCopies(
                                Math.max(
                                        1,
                                        binding.listResourceColumns(resource.name())
                                                .size()),
                                resource)
                                .stream())
                .toList();
    }

    /** Returns the options with a --host capacity for each resource. */
    InputOptions completeOptions() {
        Map<String, String> host = new LinkedHashMap<>();
        resources.forEach(resource -> host.put(resource.name(), resource.hostOption()));
        return options.withHost(host);
    }

    Binding completeBinding() {
        return new Binding(vmBinding.kind(), vmBinding.columns(), vmResources, vmBinding.ignoredHeaders());
    }

    /** Without a hosts table, the resources are those of --host. */
    void readOption() {
        options.host().forEach((name, text) -> resources.add(new HostCapacities(name, text, List.of(), List.of())));
    }

    /** Returns the problem of each resource whose demands or capacities are percentages, while the others may not be. */
    List<String> checkPercentages(Optional<HostRows> rows) {
        List<String> problems = new ArrayList<>();
        for (HostCapacities resource :
                options.reading().literalValues().contains("%") ? List.<HostCapacities>of() : resources) {
            List<BoundColumn> capacityColumns = rows.map(
                            hosts -> hosts.getTable().binding().listResourceColumns(resource.name()))
                    .orElse(List.of());
            List<String> headers = Stream.concat(
                            completeBinding().listResourceColumns(resource.name()).stream(), capacityColumns.stream())
                    .map(BoundColumn::header)
                    .toList();
            List<String> percentHeaders =
                    headers.stream().filter(Header::statesPercent).toList();
            boolean hasPercentCapacity =
                    !capacityColumns.isEmpty() || resource.hostOption().equals("100");
            if (!percentHeaders.isEmpty() && !(percentHeaders.equals(headers) && hasPercentCapacity)) {
                problems.add(
                        "the column " + quoteText(percentHeaders.get(0))
                                + " has percentages, but another demand or capacity of " + resource.name()
                                + " may not. Convert them to amounts or, only if all are percentages of one amount, pass --literal-value=%.");
            }
        }
        return problems;
    }

    void replaceResource(String name, UnaryOperator<HostCapacities> operator) {
        findResource(name).ifPresent(resource -> resources.set(resources.indexOf(resource), operator.apply(resource)));
    }

    /** A resource is planned if --host names it, or both tables have a column for it. Each VM is one pod. */
    void readColumns(HostRows rows, List<Host.State> states, Predicate<String> isEmpty) {
        List<String> hostResources = Stream.concat(Stream.of(rows.getTable()), rows.findExportedTable().stream())
                .flatMap(table -> table.binding().listResourceNames().stream())
                .toList();
        if (OptionValues.containsName(hostResources, PODS) && !vmBinding.hasResource(PODS)) {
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
        new OptionValues(CapacityColumn.UNIT_OPTION, options.reading().hostsUnits())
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
                        column -> normalizeName(column.field().name()).equals(normalizeName(name))
                                        && column.unit().isEmpty()
                                        && Header.findUnit(column.header()).isNone()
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

    Optional<HostCapacities> findResource(String name) {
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
                                        Header.findUnit(column.header()).symbol())))
                .flatMap(text -> Stream.ofNullable(Unit.findUnit(text)))
                .reduce(Unit.NONE, Unit::orElse);
    }

    void addDerivedResources(VSphereVms vms, Optional<HostRows> hosts) {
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
