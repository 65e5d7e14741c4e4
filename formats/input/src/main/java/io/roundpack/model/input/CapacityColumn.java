package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.Names.normalizeName;
import static io.roundpack.model.ShellArguments.formatArgument;
import static io.roundpack.model.ShellArguments.quoteArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import io.roundpack.model.input.CapacityPolicy.Capacity;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The capacities of one resource in a hosts file. */
final class CapacityColumn {
    static final String UNIT_OPTION = "--hosts-unit";

    /** Units differ by a factor of at least 1,000, so capacities that are further apart than this have different ones. */
    private static final double MAX_SIZE_RATIO = 100;

    /** Above this multiple of --host, the reading in the next smaller unit is within {@link #MAX_SIZE_RATIO} too. */
    private static final double MAX_UNAMBIGUOUS_RATIO = 10;

    /** Above this multiple of --host, the reading in the next smaller unit is the closer one. */
    private static final double MAX_CLOSEST_RATIO = 32;

    private static final BigDecimal TERABYTE = BigDecimal.TEN.pow(12);

    /** Stands for an invalid cell of a host that accepts no VMs. No other host may have it. */
    private static final String UNKNOWN = "unknown";

    /** The units of RVTools and PowerCLI, by normalized header. */
    private static final Map<String, String> HEADER_UNITS =
            Map.of("#memory", "MiB", "memorytotalgb", "GiB", "memorytotalmb", "MiB", "cputotalmhz", "MHz");

    private static final List<String> USUAL_UNITS = List.of("cores", "GiB", "MiB", "TiB", "KiB", "B");

    private record Quantity(Cell cell, BigDecimal amount, Unit unit) {}

    /** How the cells are read: a plain number has {@code plainUnit}, and all are converted to {@code target}. */
    private record Conversion(
            Unit plainUnit, Unit target, @Nullable Integer kilobyte) {
        Optional<BigDecimal> convertQuantity(Quantity quantity) {
            if (quantity.amount.signum() == 0) {
                return Optional.of(BigDecimal.ZERO);
            }
            Unit unit = quantity.unit.orElse(plainUnit);
            return unit.kind() == target.kind()
                    ? unit.computeFactorTo(target, kilobyte).map(quantity.amount::multiply)
                    : Optional.empty();
        }
    }

    private final String name;
    private final InputOptions options;
    private final ReadOptions reading;

    /** Whether any mark before three digits separates thousands, as in the sizes of RVTools. */
    private final boolean hasWholeSizes;

    private final InputErrors errors;
    /** By the index of the host. */
    private final Map<Integer, Quantity> quantities = new LinkedHashMap<>();

    /** The same for the hosts that accept no VMs. They do not affect the plan, so none of their cells is refused. */
    private final Map<Integer, Quantity> closedQuantities = new HashMap<>();

    private final Map<Integer, String> formattedCells = new HashMap<>();

    private Unit firstUnit = Unit.NONE;

    /** A host whose index passes {@code isUsable} needs a valid cell, which may be empty only with {@code allowsBlanks}. */
    CapacityColumn(
            String name,
            Table table,
            String header,
            IntPredicate isUsable,
            boolean allowsBlanks,
            InputOptions options,
            InputErrors errors) {
        this.name = name;
        this.options = options;
        this.errors = errors;
        reading = options.reading();
        String headerText = table.getHeaderText(header);
        Unit columnUnit = findColumnUnit(headerText);
        FormatUnits.checkColumn(table, header, columnUnit, errors);
        List<Cell> cells = table.readColumn(header, headerText);
        DecimalMark inferredMark = NumberParser.inferDecimalMark(
                cells.stream().filter(cell -> !cell.isNumeric()).toList(), table.getDelimiter());
        hasWholeSizes = reading.rvtools() && holdsMebibytes(name, cells, columnUnit);
        NumberParser numbers =
                new NumberParser(options.decimalMark() != null || hasWholeSizes ? options.decimalMark() : inferredMark);
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            try {
                // --empty-value 0 is about the names of groups and hosts.
                if (LabelChecker.isEmpty(cell.text(), reading) && !QuantityText.isQuantity(cell.text())) {
                    if (!allowsBlanks && isUsable.test(index)) {
                        throw cell.createError(
                                "is missing. Fill it in, or give a capacity for " + name + " with --host.");
                    }
                    continue;
                }
                Quantity quantity = parseQuantity(cell, numbers, columnUnit);
                checkDecimalMark(quantity, inferredMark);
                if (isUsable.test(index)) {
                    quantities.put(index, quantity);
                    firstUnit = firstUnit.orElse(quantity.unit);
                } else {
                    closedQuantities.put(index, quantity);
                }
            } catch (RowException e) {
                formattedCells.put(index, UNKNOWN);
                if (isUsable.test(index)) {
                    errors.addError(e);
                }
            }
        }
    }

    /** The hosts file beside a vInfo sheet need not be from RVTools, and a size in a larger unit may have three decimal places. */
    private static boolean holdsMebibytes(String name, List<Cell> cells, Unit columnUnit) {
        Unit assumedUnit = columnUnit.orElse(RvTools.getUnit(name));
        return cells.stream()
                .filter(cell -> QuantityText.isQuantity(cell.text()))
                .map(cell -> requireNonNullElse(
                                Unit.findUnit(
                                        QuantityText.splitQuantity(cell.text()).unit()),
                                Unit.NONE)
                        .orElse(assumedUnit))
                .allMatch(
                        unit -> unit.kind() == Unit.Kind.SIZE && unit.factor().compareTo(Unit.MEBIBYTES.factor()) <= 0);
    }

    /** --decimal-mark may be meant for the VM table alone, and must not make a host 1,000 times as large. */
    private void checkDecimalMark(Quantity quantity, @Nullable DecimalMark inferredMark) {
        if (inferredMark != null && options.decimalMark() != null && !hasWholeSizes) {
            BigDecimal amount = parseQuantity(quantity.cell, new NumberParser(inferredMark), Unit.NONE).amount;
            if (amount.compareTo(quantity.amount) < 0) {
                throw quantity.cell.createError(
                        "is ambiguous: --decimal-mark contradicts the notation of this file.",
                        " Write it as " + quantity.amount.toPlainString()
                                + " without a separator, or with the decimal mark of the option.");
            }
        }
    }

    private Unit findColumnUnit(String headerText) {
        OptionValues units = new OptionValues(UNIT_OPTION, reading.hostsUnits());
        Unit unit = Unit.findUnit(
                requireNonNullElse(units.findValue(name), HEADER_UNITS.getOrDefault(normalizeName(headerText), "")));
        if (unit == null) {
            throw units.createError(name, "is an unknown unit. " + Unit.EXAMPLES);
        }
        return unit.orElse(Header.parseHeader(headerText).unit());
    }

    private Quantity parseQuantity(Cell cell, NumberParser numbers, Unit columnUnit) {
        QuantityText text = QuantityText.splitQuantity(cell.text());
        BigDecimal amount = numbers.parseNumber(cell, text.number(), hasWholeSizes ? 1 : 0);
        Unit unit = Unit.findUnit(text.unit());
        if (unit == null) {
            throw cell.createError("has an unknown unit (" + quoteText(text.unit()) + "). " + Unit.EXAMPLES);
        }
        return new Quantity(cell, amount, unit.orElse(columnUnit));
    }

    /** Returns the unit in which the column is read if --host gives none for it. */
    Unit getOwnUnit() {
        return firstUnit.kind() == Unit.Kind.CORES ? Unit.CORES : firstUnit;
    }

    /** Returns the capacities by the index of their host, in the unit of {@code limit} or else in {@link #getOwnUnit()}. */
    Map<Integer, BigDecimal> convertCapacities(@Nullable Capacity limit) {
        Conversion conversion = limit == null
                ? new Conversion(getPlainUnit(), getOwnUnit(), reading.kilobyte())
                : selectConversion(limit);
        closedQuantities.forEach((index, quantity) -> formattedCells.put(
                index,
                conversion
                        .convertQuantity(quantity)
                        .filter(amount -> limit == null || !exceedsLimit(quantity, amount, limit))
                        .map(Resource::formatNumber)
                        .orElse(UNKNOWN)));
        Map<Integer, BigDecimal> capacities = new HashMap<>();
        quantities.forEach((index, quantity) -> {
            Optional<BigDecimal> capacity = conversion.convertQuantity(quantity);
            if (limit != null && capacity.isPresent() && exceedsLimit(quantity, capacity.get(), limit)) {
                errors.addError(createUnitError(quantity.cell, limit));
            }
            Unit unit = quantity.unit.orElse(conversion.plainUnit);
            capacity.ifPresentOrElse(
                    amount -> capacities.put(index, amount),
                    () -> errors.addError(quantity.cell.createError(
                            unit.kind() == conversion.target.kind()
                                    ? unit.describeAmbiguity(conversion.target)
                                    : "does not convert to the unit of " + name + " (" + conversion.target.symbol()
                                            + "). State the column's with " + UNIT_OPTION + ".")));
        });
        capacities.forEach((index, amount) -> formattedCells.put(index, Resource.formatNumber(amount)));
        return capacities;
    }

    /** Returns a host's cell after {@link #convertCapacities}: a number that --host does not cap, empty, or unknown. */
    String formatCell(int index) {
        return formattedCells.getOrDefault(index, "");
    }

    /** Returns whether {@code amount}, the converted {@code quantity}, is so far above {@code limit} that its unit is in doubt. */
    private boolean exceedsLimit(Quantity quantity, BigDecimal amount, Capacity limit) {
        double ratio = amount.doubleValue() / limit.amount().doubleValue();
        if (quantity.unit.isNone() || limit.unit().isNone()) {
            boolean hasSmallerReading = amount.compareTo(BigDecimal.valueOf(1000)) >= 0
                    || limit.unit().factor().compareTo(TERABYTE) >= 0;
            if (hasSmallerReading) {
                return ratio > MAX_UNAMBIGUOUS_RATIO;
            }
            boolean isCpu = ResourceFamily.findByMention(name).equals(Optional.of(ResourceFamily.CPU));
            return ratio > (isCpu ? MAX_SIZE_RATIO : MAX_CLOSEST_RATIO);
        }
        // Only the header gives the unit.
        return ratio > MAX_SIZE_RATIO
                && QuantityText.splitQuantity(quantity.cell.text()).unit().isEmpty()
                && new OptionValues(UNIT_OPTION, reading.hostsUnits()).findValue(name) == null;
    }

    /** Kubernetes writes whole cores as plain numbers beside fractions of a core. */
    private Unit getPlainUnit() {
        return firstUnit.kind() == Unit.Kind.CORES ? Unit.CORES : Unit.NONE;
    }

    /** Where either side has no unit, assumes the one that brings the column closest to {@code limit}. */
    private Conversion selectConversion(Capacity limit) {
        Conversion best =
                new Conversion(getPlainUnit().orElse(limit.unit()), limit.unit().orElse(firstUnit), reading.kilobyte());
        Quantity sample = quantities.values().stream()
                .filter(quantity -> quantity.amount.signum() > 0)
                .findFirst()
                .orElse(null);
        if (sample == null || (!firstUnit.isNone() && !limit.unit().isNone())) {
            return best;
        }
        List<Conversion> candidates = new ArrayList<>(List.of(best));
        int kilobyte = requireNonNullElse(reading.kilobyte(), 1024);
        // ResourceReader gives a plain --host the unit of a header that the options spell out.
        Unit impliedUnit =
                Header.parseHeader(new ColumnHeaders(options).getHeader(name)).unit();
        if (limit.unit().isNone() && !impliedUnit.isNone() && !firstUnit.isNone()) {
            candidates.set(0, new Conversion(getPlainUnit(), impliedUnit, kilobyte));
        } else if (limit.unit().isNone()) {
            streamUnits(USUAL_UNITS.stream())
                    .forEach(unit -> candidates.add(new Conversion(getPlainUnit(), unit, kilobyte)));
        } else {
            String vmUnit = Strings.nullToEmpty(new OptionValues("--unit", options.units()).findValue(name));
            streamUnits(Stream.of(vmUnit, Unit.CORES.symbol()))
                    .forEach(unit -> candidates.add(new Conversion(unit, limit.unit(), reading.kilobyte())));
        }
        double bestRatio = Double.POSITIVE_INFINITY;
        for (Conversion candidate : candidates) {
            double quotient =
                    candidate.convertQuantity(sample).orElse(BigDecimal.ZERO).doubleValue()
                            / limit.amount().doubleValue();
            double ratio = Math.max(quotient, 1 / quotient);
            if (ratio < bestRatio) {
                best = candidate;
                bestRatio = ratio;
            }
        }
        if (bestRatio > MAX_SIZE_RATIO) {
            errors.addError(createUnitError(sample.cell, limit));
        }
        return best;
    }

    private RowException createUnitError(Cell cell, Capacity limit) {
        return cell.createError("seems to have another unit than --host " + name + " ("
                + Resource.formatNumber(limit.amount()) + limit.unit().symbol()
                + "). Give that a unit and state the column's with " + UNIT_OPTION + " " + formatArgument(name)
                + "=UNIT. If the column is no capacity, pass " + IgnoredHostColumns.OPTION + " "
                + quoteArgument(cell.column()) + ".");
    }

    private static Stream<Unit> streamUnits(Stream<String> spellings) {
        return spellings.map(Unit::findUnit).filter(Objects::nonNull);
    }
}
