package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import com.google.common.base.Suppliers;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the resources that --host and the hosts file give together, and each host's capacity: the lower of the two. */
final class HostCapacities {
    private static final Pattern OTHER_RESOURCE =
            Pattern.compile("(max|local|ephemeral)?(disk|storage|iops|net(work)?|bandwidth|v?gpus?|pods|cpu|mem)");
    private static final Pattern IDENTIFIER = Pattern.compile("(?i:.*[ _]id|id|row|index)|.*[a-z]I[dD]");

    /** A resource that most inventories have, with the names that it goes by and its headers in a hosts file. */
    private record CommonResource(String name, Pattern names, List<String> headers) {}

    private static final List<CommonResource> COMMON_RESOURCES = List.of(
            new CommonResource(
                    "cpu",
                    Pattern.compile("(max|num)?v?cpus?|(cpu)?cores"),
                    List.of("cpu", "# Cores", "CPU Cores", "cores", "NumCpu", "cpus", "vCPUs")),
            new CommonResource(
                    "memory",
                    Pattern.compile("(max)?(mem|memory|ram)([kmgt]i?b)?"),
                    List.of(
                            "memory",
                            "# Memory",
                            "MemoryTotalGB",
                            "MemoryTotalMB",
                            "Memory Size",
                            "Total Memory",
                            "Physical Memory",
                            "Memory Capacity",
                            "ram")));

    private static final String NO_USAGE =
            "(?!.*(us(ed|age)|free|avail|alloc|active|consumed|reserv|util|commit|provision|swap|balloon|speed|slots|vram|gpu|%))";
    /** For memory, cores and storage: the names of that resource, and the headers that may give a host's size in it. */
    private static final List<Pattern> SIZE_HINTS = List.of(
            Pattern.compile(
                    NO_USAGE + "(.*mem(?!ber)|.*arbeitsspeicher|speicher|ram|(total|installed|physical|host)ram).*"),
            Pattern.compile(
                    NO_USAGE
                            + "(max|total|num(berof)?|logical|physical|#)*(v?cpus?|(cpu)?(cores|threads|kerne)|processors?)(count|persocket)?"),
            Pattern.compile(
                    NO_USAGE + "(max|total|local)*(disk|storage)(capacity|size|space|total)*(\\W?[kmgt]i?b\\W?)?"));

    private final Table table;
    private final InputOptions options;
    private final ReadOptions reading;
    private final List<Host.State> states;
    private final InputErrors errors;
    private final OptionValues mappedHeaders;

    /** By resource, the text of its --host option or else the largest capacity in the file. */
    private final Map<String, String> largestHost = new LinkedHashMap<>();

    private final Map<String, String> vmUnits;
    private final List<List<BigDecimal>> capacitiesByHost = new ArrayList<>();

    /** {@code vmHeaderFinder} returns the header of the VM table, given options with the resources that it must have. */
    HostCapacities(
            Table table,
            InputOptions options,
            List<Host.State> states,
            Function<InputOptions, Optional<Row>> vmHeaderFinder,
            InputErrors errors) {
        this.table = table;
        this.options = options;
        this.states = states;
        this.errors = errors;
        reading = options.reading();
        mappedHeaders = new OptionValues(HostsFile.COLUMN_OPTION, reading.hostsColumns());
        vmUnits = new LinkedHashMap<>(options.units());
        states.forEach(state -> capacitiesByHost.add(new ArrayList<>()));
        options.host().keySet().forEach(this::addResource);
        reading.hostsColumns().keySet().stream()
                .filter(name -> !OptionValues.containsName(HostsFile.SPECIAL_COLUMNS, name))
                .forEach(this::addResource);
        Stream.of(options.columns(), options.units(), options.overcommit(), options.headroom())
                .flatMap(values -> values.keySet().stream())
                .filter(name -> !ColumnHeaders.isSpecialColumn(name))
                .forEach(this::addResource);
        Supplier<Optional<Row>> vmHeader = Suppliers.memoize(() -> vmHeaderFinder.apply(getCompletedOptions()));
        boolean requiresCommonResources = options.host().isEmpty() || reading.rvtools();
        for (CommonResource common : COMMON_RESOURCES) {
            if (largestHost.keySet().stream()
                            .noneMatch(name ->
                                    common.names.matcher(normalizeName(name)).matches())
                    && !isUsage(common.name)
                    && findHeader(common.name, Unit.NONE) != null
                    && (requiresCommonResources
                            || vmHeader.get()
                                    .filter(row -> row.hasColumn(common.name))
                                    .isPresent())) {
                addResource(common.name);
            }
        }
        if (options.host().isEmpty() && !reading.rvtools()) {
            addSharedColumns(vmHeader);
        }
        List.copyOf(largestHost.keySet()).forEach(name -> declareCores(name, vmHeader));
        new OptionValues(CapacityColumn.UNIT_OPTION, reading.hostsUnits())
                .checkNames(List.copyOf(largestHost.keySet()));
    }

    /** Returns the options with a --host capacity for every resource. */
    InputOptions getCompletedOptions() {
        return options.withHost(largestHost).withUnits(vmUnits);
    }

    /** Returns the capacities of the host at {@code index}, in the order and the units of the completed options. */
    List<BigDecimal> getCapacities(int index) {
        return capacitiesByHost.get(index);
    }

    /** Beside a hosts column such as "CPU Cores", a plain demand is a number of cores. */
    private void declareCores(String name, Supplier<Optional<Row>> vmHeader) {
        String header = new ColumnHeaders(options).getHeader(name);
        if (!options.host().containsKey(name)
                && largestHost.getOrDefault(name, "").endsWith(Unit.CORES.symbol())
                && !OptionValues.containsName(List.copyOf(vmUnits.keySet()), name)
                && !reading.rvtools()
                && vmHeader.get()
                        .filter(row -> row.findColumns(header).stream()
                                .allMatch(index -> Header.parseHeader(row.getField(index))
                                        .unit()
                                        .isNone()))
                        .isPresent()) {
            vmUnits.put(name, Unit.CORES.symbol());
        }
    }

    /** Without --host, a column of numbers that both tables have is a resource if its name says so, and else refused. */
    private void addSharedColumns(Supplier<Optional<Row>> vmHeader) {
        for (List<Cell> cells : table.listUnusedColumns(
                header -> !IDENTIFIER.matcher(header).matches() && !RuleColumns.isIgnored(header, reading))) {
            String name = Header.parseHeader(cells.get(0).column()).name();
            if (!ColumnHeaders.isSpecialColumn(name)
                    && !isUsage(name)
                    && holdsQuantities(cells)
                    && vmHeader.get().filter(row -> row.hasColumn(name)).isPresent()) {
                if (OTHER_RESOURCE.matcher(normalizeName(name)).matches()) {
                    addResource(name);
                } else {
                    String header = cells.get(0).column();
                    errors.addColumnError("both files have a column " + quoteText(name)
                            + " of numbers. Pass --hosts-column " + quoteText(name + "=" + header)
                            + " if it is a resource, or else --ignore-column " + quoteText(header) + ".");
                }
            }
        }
    }

    /** Proxmox has the capacities in maxcpu and maxmem, and the current usage in cpu and mem. */
    private boolean isUsage(String name) {
        return table.hasColumn("max" + name);
    }

    private static boolean isQuantity(String text) {
        QuantityText parts = QuantityText.splitQuantity(text);
        return parts.number().matches("[\\d., ]+") && Unit.findUnit(parts.unit()) != null;
    }

    private void addResource(String name) {
        if (OptionValues.containsName(List.copyOf(largestHost.keySet()), name)) {
            return;
        }
        OptionValues host = new OptionValues("--host", options.host());
        String optionText = host.findValue(name);
        CapacityPolicy.Capacity limit = optionText == null ? null : CapacityPolicy.parseCapacity(host, name);
        String header = findHeader(name, limit == null ? Unit.NONE : limit.unit());
        if (header == null && limit == null) {
            return;
        }
        if (header == null && limit != null && limit.unit().kind() != Unit.Kind.FREQUENCY) {
            SIZE_HINTS.stream()
                    .filter(hint -> hint.matcher(normalizeName(name)).matches())
                    .forEach(hint -> checkSizeColumns(name, hint));
        }
        CapacityColumn column = header == null
                ? null
                : new CapacityColumn(
                        name, table, header, index -> states.get(index).acceptsVms(), limit != null, options, errors);
        Map<Integer, BigDecimal> capacities = column == null ? Map.of() : column.convertCapacities(limit);
        for (int index = 0; index < states.size(); index++) {
            capacitiesByHost
                    .get(index)
                    .add(
                            limit == null
                                    ? capacities.getOrDefault(index, BigDecimal.ZERO)
                                    : capacities
                                            .getOrDefault(index, limit.amount())
                                            .min(limit.amount()));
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

    /** Without its column, a host that is smaller than --host would be overfilled. */
    private void checkSizeColumns(String resourceName, Pattern hint) {
        for (List<Cell> cells : table.listUnusedColumns(
                header -> hint.matcher(normalizeName(header)).matches() && !RuleColumns.isIgnored(header, reading))) {
            if (holdsQuantities(cells)) {
                String header = cells.get(0).column();
                errors.addColumnError("the column " + quoteText(header)
                        + " is not used, but may be a host's capacity. Pass"
                        + " --hosts-column " + quoteText(resourceName + "=" + header) + ", or else --ignore-column "
                        + quoteText(header) + ".");
            }
        }
    }

    private static boolean holdsQuantities(List<Cell> cells) {
        return cells.stream().anyMatch(cell -> !cell.text().isEmpty())
                && cells.stream().allMatch(cell -> cell.text().isEmpty() || isQuantity(cell.text()));
    }

    private @Nullable String findHeader(String name, Unit optionUnit) {
        String mappedHeader = mappedHeaders.findValue(name);
        if (mappedHeader != null) {
            return mappedHeader;
        }
        String vmHeader = new OptionValues("--column", options.columns()).findValue(name);
        Stream<String> commonHeaders = optionUnit.kind() == Unit.Kind.FREQUENCY
                ? Stream.of("CpuTotalMhz")
                : COMMON_RESOURCES.stream()
                        .filter(common ->
                                common.names.matcher(normalizeName(name)).matches())
                        .flatMap(common -> common.headers.stream());
        return Stream.concat(Stream.of(name, vmHeader).filter(Objects::nonNull), commonHeaders)
                .filter(header ->
                        table.hasUnusedColumn(header) && !RuleColumns.isIgnored(table.getHeaderText(header), reading))
                .findFirst()
                .orElse(null);
    }
}
