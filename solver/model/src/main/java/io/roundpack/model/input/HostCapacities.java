package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import io.roundpack.model.Host;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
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
    /** Units differ by a factor of at least 1,000, so two capacities within this factor have the same one. */
    private static final BigDecimal MAX_SIZE_RATIO = BigDecimal.valueOf(100);

    private static final Pattern OTHER_RESOURCE =
            Pattern.compile("(max|local|ephemeral)?(disk|storage|iops|net(work)?|bandwidth|v?gpus?|pods|cpu|mem)");
    private static final Pattern IDENTIFIER = Pattern.compile("(?i:.*[ _]id|id|row|index)|.*[a-z]I[dD]");

    /** A resource that most inventories have, with the names that it goes by and its headers in a hosts file. */
    private record CommonResource(String name, Pattern names, List<String> headers) {}

    private static final List<CommonResource> COMMON_RESOURCES = List.of(
            new CommonResource(
                    "cpu",
                    Pattern.compile("(max|num)?v?cpus?|(cpu)?cores"),
                    List.of("cpu", "# Cores", "CPU Cores", "cores", "NumCpu", "cpus", "vCPUs", "CpuTotalMhz")),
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
                            "ram")));

    /** The units of RVTools and PowerCLI, by normalized header. */
    private static final Map<String, String> HEADER_UNITS =
            Map.of("#memory", "MiB", "memorytotalgb", "GiB", "memorytotalmb", "MiB", "cputotalmhz", "MHz");

    private record Quantity(Cell cell, BigDecimal amount, Unit unit) {}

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
        new OptionValues("--hosts-unit", reading.hostsUnits()).checkNames(List.copyOf(largestHost.keySet()));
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
                    && cells.stream().anyMatch(cell -> !cell.text().isEmpty())
                    && cells.stream().allMatch(cell -> cell.text().isEmpty() || isQuantity(cell.text()))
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
        List<@Nullable Quantity> quantities = header == null ? List.of() : readQuantities(name, header, limit != null);
        Unit unit = limit != null ? limit.unit() : selectUnit(quantities);
        Unit plainUnit = limit == null
                ? (unit.kind() == Unit.Kind.CORES ? Unit.CORES : Unit.NONE)
                : inferPlainUnit(name, quantities, limit);
        BigDecimal largest = BigDecimal.ONE;
        for (int index = 0; index < states.size(); index++) {
            Quantity quantity = header == null ? null : quantities.get(index);
            BigDecimal capacity =
                    quantity == null ? null : convertQuantity(name, quantity, plainUnit, unit, limit != null);
            if (limit != null) {
                capacity = capacity == null ? limit.amount() : capacity.min(limit.amount());
            }
            capacitiesByHost.get(index).add(Objects.requireNonNullElse(capacity, BigDecimal.ZERO));
            largest = capacity == null ? largest : largest.max(capacity);
        }
        // It only bounds the hosts' own capacities, so its decimal places need not enlarge the scale.
        largestHost.put(
                name,
                optionText != null
                        ? optionText
                        : Resource.formatNumber(largest.setScale(0, RoundingMode.CEILING)) + unit.symbol());
    }

    private @Nullable String findHeader(String name, Unit optionUnit) {
        String mappedHeader = mappedHeaders.findValue(name);
        if (mappedHeader != null) {
            return mappedHeader;
        }
        String vmHeader = new OptionValues("--column", options.columns()).findValue(name);
        Stream<String> commonHeaders = COMMON_RESOURCES.stream()
                .filter(common -> common.names.matcher(normalizeName(name)).matches())
                .flatMap(common -> common.headers.stream()
                        .filter(header -> common.name.equals("memory")
                                || header.equals(common.name)
                                || (optionUnit.kind() == Unit.Kind.FREQUENCY)
                                        == HEADER_UNITS.containsKey(normalizeName(header))));
        return Stream.concat(Stream.of(name, vmHeader).filter(Objects::nonNull), commonHeaders)
                .filter(header ->
                        table.hasUnusedColumn(header) && !RuleColumns.isIgnored(table.getHeaderText(header), reading))
                .findFirst()
                .orElse(null);
    }

    /** Returns null for each host that accepts no VMs, whose cell is not read, or that has no value. */
    private List<@Nullable Quantity> readQuantities(String name, String header, boolean allowsBlanks) {
        String headerText = table.getHeaderText(header);
        OptionValues units = new OptionValues("--hosts-unit", reading.hostsUnits());
        Unit declaredUnit = Unit.findUnit(Objects.requireNonNullElse(
                units.findValue(name), HEADER_UNITS.getOrDefault(normalizeName(headerText), "")));
        if (declaredUnit == null) {
            throw units.createError(name, "is an unknown unit. " + Unit.EXAMPLES);
        }
        Unit columnUnit = declaredUnit.orElse(Header.parseHeader(headerText).unit());
        List<Cell> cells = table.readColumn(header, headerText);
        NumberParser numbers = new NumberParser(
                options.decimalMark() != null || reading.rvtools()
                        ? options.decimalMark()
                        : NumberParser.inferDecimalMark(
                                cells.stream().filter(cell -> !cell.isNumeric()).toList(), table.getDelimiter()));
        List<@Nullable Quantity> quantities = new ArrayList<>();
        for (Cell cell : cells) {
            boolean isUsable = states.get(quantities.size()).compareTo(Host.State.MAINTENANCE) < 0;
            Quantity quantity = null;
            try {
                if (isUsable && !LabelChecker.isEmpty(cell.text(), reading)) {
                    quantity = parseQuantity(cell, numbers, columnUnit);
                } else if (isUsable && !allowsBlanks) {
                    throw cell.createError("is missing. Fill it in, or give a capacity for " + name + " with --host.");
                }
            } catch (RowException e) {
                errors.addError(e);
            }
            quantities.add(quantity);
        }
        return quantities;
    }

    private Quantity parseQuantity(Cell cell, NumberParser numbers, Unit columnUnit) {
        QuantityText text = QuantityText.splitQuantity(cell.text());
        BigDecimal amount = numbers.parseNumber(cell, text.number(), reading.rvtools() ? 1 : 0);
        Unit unit = Unit.findUnit(text.unit());
        if (unit == null) {
            throw cell.createError("has an unknown unit (" + quoteText(text.unit()) + "). " + Unit.EXAMPLES);
        }
        return new Quantity(cell, amount, unit.orElse(columnUnit));
    }

    private static Unit selectUnit(List<@Nullable Quantity> quantities) {
        Unit unit = Unit.NONE;
        for (Quantity quantity : quantities) {
            unit = quantity == null ? unit : unit.orElse(quantity.unit);
        }
        return unit.kind() == Unit.Kind.CORES ? Unit.CORES : unit;
    }

    /** Where either side has no unit, returns the one in which the column is about as large as --host. */
    private Unit inferPlainUnit(String name, List<@Nullable Quantity> quantities, CapacityPolicy.Capacity limit) {
        Quantity largest = null;
        for (Quantity quantity : quantities) {
            if (quantity != null
                    && quantity.amount.signum() > 0
                    && (quantity.unit.isNone() || limit.unit().isNone())
                    && (largest == null || quantity.amount.compareTo(largest.amount) > 0)) {
                largest = quantity;
            }
        }
        if (largest == null) {
            return limit.unit();
        }
        Unit vmUnit = Unit.findUnit(Strings.nullToEmpty(new OptionValues("--unit", options.units()).findValue(name)));
        for (Unit unit : List.of(limit.unit(), Objects.requireNonNullElse(vmUnit, Unit.NONE), Unit.CORES)) {
            BigDecimal amount = unit.kind() != limit.unit().kind()
                    ? BigDecimal.ZERO
                    : largest.amount.multiply(unit.computeFactorTo(limit.unit(), reading.kilobyte())
                            .orElse(BigDecimal.ZERO));
            if (amount.max(limit.amount()).compareTo(amount.min(limit.amount()).multiply(MAX_SIZE_RATIO)) < 0) {
                return unit;
            }
        }
        errors.addError(largest.cell.createError("seems to have another unit than --host " + name + " ("
                + Resource.formatNumber(limit.amount()) + limit.unit().symbol()
                + "). Give that a unit and state the column's with --hosts-unit "
                + name + "=UNIT, or pass --ignore-column " + quoteText(largest.cell.column()) + "."));
        return limit.unit();
    }

    private @Nullable BigDecimal convertQuantity(
            String name, Quantity quantity, Unit plainUnit, Unit target, boolean hasOption) {
        Unit unit = quantity.unit.orElse(plainUnit);
        if (quantity.amount.signum() == 0 || (hasOption && target.isNone() && !unit.equals(Unit.MILLICORES))) {
            return quantity.amount;
        }
        if (unit.kind() != target.kind()) {
            errors.addError(quantity.cell.createError("does not convert to the unit of " + name + " ("
                    + (target.isNone() ? "none" : target.symbol()) + "). State units in --host and --hosts-unit."));
            return null;
        }
        Optional<BigDecimal> factor = unit.computeFactorTo(target, reading.kilobyte());
        if (factor.isEmpty()) {
            errors.addError(quantity.cell.createError(unit.describeAmbiguity(target)));
        }
        return factor.map(quantity.amount::multiply).orElse(null);
    }
}
