package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.formatArgument;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the resources that --host and the hosts file give together, and each host's capacity: the lower of the two. */
final class HostCapacities {
    /** A plain --host cpu of at least this amount may be a frequency. */
    private static final BigDecimal MIN_CPU_MEGAHERTZ = BigDecimal.valueOf(1000);

    private final Table table;
    private final InputOptions options;
    private final InputOptions vmOptions;
    private final ReadOptions reading;
    private final List<Host.State> states;
    private final InputErrors errors;
    private final OptionValues mappedHeaders;
    /** The resources that options name. */
    private final List<String> namedResources;

    /** By resource, the text of its --host option or else the largest capacity in the file. */
    private final Map<String, String> largestHost = new LinkedHashMap<>();

    /** The resources that have a column. */
    private final List<String> listedResources = new ArrayList<>();

    private final Map<String, String> vmUnits;
    private final InputFile vmFile;
    /** The checks that need to know which columns remain unused. */
    private final List<Consumer<UnusedCapacities>> pendingChecks = new ArrayList<>();

    private final List<List<String>> cellsByHost = new ArrayList<>();
    private final List<List<BigDecimal>> capacitiesByHost = new ArrayList<>();

    /** {@code options} have the columns that are ignored in {@code table}, and {@code vmOptions} those of {@code vmFile}. */
    HostCapacities(
            Table table,
            InputOptions options,
            List<Host.State> states,
            InputFile vmFile,
            InputOptions vmOptions,
            InputErrors errors) {
        this.vmFile = vmFile;
        this.vmOptions = vmOptions;
        this.table = table;
        this.options = options;
        this.states = states;
        this.errors = errors;
        reading = options.reading();
        mappedHeaders = new OptionValues(HostsFile.COLUMN_OPTION, reading.hostsColumns());
        vmUnits = new LinkedHashMap<>(options.units());
        states.forEach(state -> capacitiesByHost.add(new ArrayList<>()));
        states.forEach(state -> cellsByHost.add(new ArrayList<>()));
        namedResources = Stream.of(
                        options.host().keySet().stream(),
                        reading.hostsColumns().keySet().stream()
                                .filter(name -> !OptionValues.containsName(HostsFile.SPECIAL_COLUMNS, name)),
                        Stream.of(options.columns(), options.units(), options.overcommit(), options.headroom())
                                .flatMap(values -> values.keySet().stream())
                                .filter(name -> !ColumnHeaders.isSpecialColumn(name)))
                .flatMap(names -> names)
                .toList();
        namedResources.forEach(this::addResource);
        VmColumns namedColumns = new VmColumns(vmFile, getCompletedOptions());
        boolean requiresCommonResources = options.host().isEmpty() || reading.rvtools();
        for (ResourceFamily family : List.of(ResourceFamily.CPU, ResourceFamily.MEMORY)) {
            String name = family.getResourceName();
            String header = findHeader(name, null);
            if (largestHost.keySet().stream()
                            .noneMatch(other -> ResourceFamily.findByName(other).equals(Optional.of(family)))
                    && !UnusedCapacities.isUsage(table, name)
                    && header != null
                    && !RuleColumns.isIgnored(header, vmOptions.reading())
                    && (requiresCommonResources || namedColumns.hasColumn(name))) {
                addResource(name);
            }
        }
        VmColumns vmColumns = new VmColumns(vmFile, getCompletedOptions());
        if (options.host().isEmpty() && !reading.rvtools()) {
            addSharedColumns(vmColumns);
        }
        List.copyOf(largestHost.keySet()).forEach(name -> declareCores(name, vmColumns));
        new OptionValues(CapacityColumn.UNIT_OPTION, reading.hostsUnits())
                .checkNames(List.copyOf(largestHost.keySet()));
    }

    /** Refuses the columns that are still unused and may be a capacity. */
    void checkUnusedColumns() {
        VmColumns vmColumns = new VmColumns(vmFile, getCompletedOptions());
        UnusedCapacities unused = new UnusedCapacities(table, options.withHost(largestHost), vmColumns, errors);
        pendingChecks.forEach(check -> check.accept(unused));
        VmLimits.checkColumns(table, reading, errors);
        unused.checkUnplannedResources(!options.host().isEmpty());
    }

    /** Refuses the notes and settings that lower a capacity of a host that is usable in {@code hostStates}. */
    void checkLimits(
            List<Host.State> hostStates, VmColumns vmColumns, ReadOptions hostOptions, InputErrors limitErrors) {
        InputOptions completedOptions = options.withHost(largestHost).withReading(hostOptions);
        HostSettings.checkColumns(table, hostStates, this, vmColumns, completedOptions, limitErrors);
        UnusedCapacities unused = new UnusedCapacities(table, completedOptions, vmColumns, limitErrors);
        List<String> names = List.copyOf(largestHost.keySet());
        for (String name : listedResources) {
            int dimension = names.indexOf(name);
            unused.checkRestrictingNotes(
                    name,
                    IntStream.range(0, states.size())
                            .filter(index -> hostStates.get(index).acceptsVms())
                            .boxed()
                            .collect(toMap(index -> index, index -> getUsableCapacity(index, dimension))));
        }
    }

    /** Returns whether {@code note} restricts the host at {@code index} to less than one of its capacities. */
    boolean isLoweredByNote(int index, String note) {
        List<String> names = List.copyOf(largestHost.keySet());
        return IntStream.range(0, names.size())
                .anyMatch(dimension -> ResourceFamily.findByMention(names.get(dimension))
                        .filter(family -> UnusedCapacities.isBelow(
                                CapacityNotes.listLimits(note, family),
                                new CapacityPolicy.Capacity(getUsableCapacity(index, dimension), Unit.NONE),
                                family))
                        .isPresent());
    }

    /** Returns the capacity that a host has if it accepts VMs. */
    BigDecimal getUsableCapacity(int index, int dimension) {
        BigDecimal capacity = getCapacities(index).get(dimension);
        BigDecimal listedCapacity =
                NumberParser.parseOptionNumber(getCells(index).get(dimension));
        if (states.get(index).acceptsVms() || listedCapacity == null) {
            return capacity;
        }
        return capacity.signum() == 0 ? listedCapacity : capacity.min(listedCapacity);
    }

    /** Returns the options with a --host capacity for every resource. */
    InputOptions getCompletedOptions() {
        return vmOptions.withHost(largestHost).withUnits(vmUnits);
    }

    /** Returns the capacities of the host at {@code index}, in the order and the units of the completed options. */
    List<BigDecimal> getCapacities(int index) {
        return capacitiesByHost.get(index);
    }

    /** Returns for each resource what {@link CapacityColumn#formatCell} gives for the host at {@code index}. */
    List<String> getCells(int index) {
        return cellsByHost.get(index);
    }

    /** Beside a hosts column such as "CPU Cores", a plain demand is a number of cores. */
    private void declareCores(String name, VmColumns vmColumns) {
        String header = new ColumnHeaders(options).getHeader(name);
        if (!options.host().containsKey(name)
                && largestHost.getOrDefault(name, "").endsWith(Unit.CORES.symbol())
                && !OptionValues.containsName(List.copyOf(vmUnits.keySet()), name)
                && !reading.rvtools()
                && vmColumns
                        .findHeaderRow()
                        .filter(row -> row.findColumns(header).stream()
                                .allMatch(index -> Header.parseHeader(row.getField(index))
                                        .unit()
                                        .isNone()))
                        .isPresent()) {
            vmUnits.put(name, Unit.CORES.symbol());
        }
    }

    /** Without --host, a column of numbers that both tables have is a resource if its name says so, and else refused. Root file systems that are smaller than the guests are none. */
    private void addSharedColumns(VmColumns vmColumns) {
        for (List<Cell> cells : table.listUnusedColumns(
                header -> !UnusedCapacities.IDENTIFIER.matcher(header).matches()
                        && !RuleColumns.isIgnored(header, reading)
                        && !RuleColumns.isIgnored(header, vmOptions.reading()))) {
            String name = Header.parseHeader(cells.get(0).column()).name();
            if (!ColumnHeaders.isSpecialColumn(name)
                    && !UnusedCapacities.isUsage(table, name)
                    && !UnusedCapacities.NON_ADDITIVE_ATTRIBUTE
                            .matcher(normalizeName(name))
                            .matches()
                    && UnusedCapacities.holdsQuantities(cells)
                    && vmColumns.hasColumn(name)
                    && !SharedAttributes.isAttribute(cells, vmColumns)
                    && !(UnusedCapacities.isRootFileSystem(table, name)
                            && table.hasColumn("disk")
                            && sumNumbers(vmColumns.readTexts(name))
                                    > sumNumbers(Lists.transform(cells, Cell::text)))) {
                if (UnusedCapacities.RESOURCE_NAME.matcher(normalizeName(name)).matches()) {
                    addResource(name);
                } else {
                    String header = cells.get(0).column();
                    table.markUsed(header);
                    errors.addColumnError("both files have a column " + quoteText(name)
                            + " of numbers. Pass --hosts-column " + quoteArgument(name + "=" + header)
                            + " if it is a resource, or else --ignore-column " + quoteArgument(header) + ".");
                }
            }
        }
    }

    /** Returns NaN, which is neither above nor below any sum, if a text has a unit. */
    private static double sumNumbers(List<String> texts) {
        return texts.stream()
                .filter(text -> !text.isEmpty())
                .mapToDouble(text -> requireNonNullElse(Doubles.tryParse(text), Double.NaN))
                .sum();
    }

    private void addResource(String name) {
        if (OptionValues.containsName(List.copyOf(largestHost.keySet()), name)) {
            return;
        }
        OptionValues host = new OptionValues("--host", options.host());
        String optionText = host.findValue(name);
        CapacityPolicy.Capacity limit = optionText == null ? null : CapacityPolicy.parseCapacity(host, name);
        String header = findHeader(name, limit);
        if (header != null && !suitsResource(header, name, limit)) {
            String unsuitableHeader = header;
            if (limit == null || mayBeMegahertz(header, limit)) {
                pendingChecks.add(unused -> unused.checkSimilarColumns(name));
            } else {
                pendingChecks.add(unused -> unused.refuseColumn(unsuitableHeader, name));
                header = null;
            }
        }
        if (header == null) {
            if (limit == null) {
                return;
            }
            pendingChecks.add(unused -> unused.checkMissingColumn(name, limit));
        } else if (mappedHeaders.findValue(name) == null) {
            pendingChecks.add(unused -> unused.checkUsableColumns(name));
            String readHeader = header;
            pendingChecks.add(unused -> unused.checkCoreColumns(name, readHeader, limit));
            if (isDemandHeader(header, name)) {
                pendingChecks.add(unused -> unused.checkDemandHeader(name, readHeader));
            }
        }
        CapacityColumn column = header == null
                ? null
                : new CapacityColumn(
                        name, table, header, index -> states.get(index).acceptsVms(), limit != null, options, errors);
        Map<Integer, BigDecimal> capacities = column == null ? Map.of() : column.convertCapacities(limit);
        // Another column may have the capacity of a host whose cell is empty.
        if (column != null
                && limit != null
                && capacities.size()
                        < states.stream().filter(Host.State::acceptsVms).count()) {
            pendingChecks.add(unused -> unused.checkSimilarColumns(name));
        }
        for (int index = 0; index < states.size(); index++) {
            cellsByHost.get(index).add(column == null ? "" : column.formatCell(index));
            capacitiesByHost
                    .get(index)
                    .add(
                            limit == null
                                    ? capacities.getOrDefault(index, BigDecimal.ZERO)
                                    : capacities
                                            .getOrDefault(index, limit.amount())
                                            .min(limit.amount()));
        }
        if (column != null) {
            listedResources.add(name);
        }
        if (optionText != null) {
            largestHost.put(name, optionText);
        } else if (column != null) {
            // It only bounds the hosts' own capacities, so its decimal places need not enlarge the scale.
            BigDecimal largest = capacities.values().stream().reduce(BigDecimal.ONE, BigDecimal::max);
            largestHost.put(
                    name,
                    largest.setScale(0, RoundingMode.CEILING).toPlainString()
                            + column.getOwnUnit().symbol());
        }
    }

    /** Returns whether {@code header} is that of the VM table, and not the usual name of a resource. */
    private boolean isDemandHeader(String header, String name) {
        Row headerRow = new Row(0, List.of(header));
        return listOwnHeaders(name).stream().anyMatch(headerRow::hasColumn)
                && !normalizeName(header).startsWith("max")
                && Stream.of(ResourceFamily.values())
                        .map(ResourceFamily::getResourceName)
                        .noneMatch(headerRow::hasColumn);
    }

    private static boolean mayBeMegahertz(String header, CapacityPolicy.Capacity limit) {
        return limit.unit().isNone()
                && limit.amount().compareTo(MIN_CPU_MEGAHERTZ) >= 0
                && Header.parseHeader(header).unit().kind() == Unit.Kind.FREQUENCY;
    }

    /** Returns the header of a resource's column. One whose unit does not suit the resource is the last choice. */
    private @Nullable String findHeader(String name, CapacityPolicy.@Nullable Capacity limit) {
        String mappedHeader = mappedHeaders.findValue(name);
        if (mappedHeader != null) {
            return mappedHeader;
        }
        List<String> synonyms = limit != null && limit.unit().kind() == Unit.Kind.FREQUENCY
                ? List.of("CpuTotalMhz")
                : ResourceFamily.findByName(name)
                        .map(ResourceFamily::getHostHeaders)
                        .orElse(List.of());
        List<String> otherHeaders = namedResources.stream()
                .filter(other -> !normalizeName(other).equals(normalizeName(name)))
                .flatMap(other -> listOwnHeaders(other).stream())
                .toList();
        List<String> ownHeaders = listOwnHeaders(name);
        // The exact header of another resource is left to that one.
        List<String> headers = table
                .listUnusedColumns(header -> !RuleColumns.isIgnored(header, reading)
                        && (OptionValues.containsName(ownHeaders, header)
                                || !OptionValues.containsName(otherHeaders, header)))
                .stream()
                .map(cells -> cells.get(0).column())
                .toList();
        Row headerRow = new Row(0, headers);
        List<List<String>> matches = Stream.concat(ownHeaders.stream(), synonyms.stream())
                .map(candidate -> headerRow.findColumns(candidate).stream()
                        .map(headers::get)
                        .toList())
                .toList();
        List<String> best = Stream.concat(
                        matches.stream()
                                .map(match -> match.stream()
                                        .filter(header -> suitsResource(header, name, limit))
                                        .toList()),
                        matches.stream())
                .filter(match -> !match.isEmpty())
                .findFirst()
                .orElse(List.of());
        if (best.size() > 1) {
            throw new BadInputException("the column " + quoteText(name) + " is ambiguous: it matches "
                    + BadInputException.joinEntries(
                            best.stream().map(BadInputException::quoteText).toList())
                    + ". Select one with " + HostsFile.COLUMN_OPTION + " " + formatArgument(name) + "=HEADER.");
        }
        return best.isEmpty() ? null : best.get(0);
    }

    /** Returns the headers that options give a resource. */
    private List<String> listOwnHeaders(String name) {
        String mappedHeader = mappedHeaders.findValue(name);
        String vmHeader = new OptionValues("--column", options.columns()).findValue(name);
        if (mappedHeader == null && ("max" + name).equals(vmHeader) && UnusedCapacities.isUsage(table, name)) {
            return List.of("max" + name);
        }
        return mappedHeader != null
                ? List.of(mappedHeader)
                : Stream.of(name, vmHeader).filter(Objects::nonNull).toList();
    }

    /** Returns whether an option spells out {@code header}, or any unit in it is of the kind of the resource. */
    private boolean suitsResource(String header, String name, CapacityPolicy.@Nullable Capacity limit) {
        Unit unit = Header.parseHeader(header).unit();
        if (unit.isNone()
                || mappedHeaders.findValue(name) != null
                || OptionValues.containsName(listOwnHeaders(name), header)) {
            return true;
        }
        Unit declaredUnit =
                Unit.findUnit(Strings.nullToEmpty(new OptionValues("--unit", options.units()).findValue(name)));
        Unit resourceUnit = limit != null ? limit.unit() : requireNonNullElse(declaredUnit, Unit.NONE);
        if (!resourceUnit.isNone()) {
            return unit.kind() == resourceUnit.kind();
        }
        return ResourceFamily.findByName(name)
                        .filter(family -> family.getUnitKind() != unit.kind())
                        .isEmpty()
                || new VmColumns(vmFile, vmOptions)
                        .findHeaders(new ColumnHeaders(options).getHeader(name)).stream()
                                .anyMatch(vmHeader ->
                                        Header.parseHeader(vmHeader).unit().kind() == unit.kind());
    }
}
