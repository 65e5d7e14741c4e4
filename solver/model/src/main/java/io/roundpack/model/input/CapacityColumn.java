package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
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

    /** The units of RVTools and PowerCLI, by normalized header. */
    private static final Map<String, String> HEADER_UNITS =
            Map.of("#memory", "MiB", "memorytotalgb", "GiB", "memorytotalmb", "MiB", "cputotalmhz", "MHz");

    private static final List<String> USUAL_UNITS = List.of("cores", "GiB", "MiB", "TiB", "KiB", "B");

    private record Quantity(Cell cell, BigDecimal amount, Unit unit) {}

    /** How the cells are read: a plain number has {@code plainUnit}, and all are converted to {@code target}. */
    private record Conversion(
            Unit plainUnit, Unit target, @Nullable Integer kilobyte) {
        Optional<BigDecimal> convertQuantity(Quantity quantity) {
            Unit unit = quantity.unit.orElse(plainUnit);
            return unit.kind() == target.kind()
                    ? unit.computeFactorTo(target, kilobyte).map(quantity.amount::multiply)
                    : Optional.empty();
        }
    }

    private final String name;
    private final InputOptions options;
    private final ReadOptions reading;
    private final InputErrors errors;
    /** By the index of the host. */
    private final Map<Integer, Quantity> quantities = new LinkedHashMap<>();

    private Unit firstUnit = Unit.NONE;

    /** Reads the cells of the hosts whose index passes {@code isUsable}. Without {@code allowsBlanks}, each needs a value. */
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
        List<Cell> cells = table.readColumn(header, headerText);
        NumberParser numbers = new NumberParser(
                options.decimalMark() != null || reading.rvtools()
                        ? options.decimalMark()
                        : NumberParser.inferDecimalMark(
                                cells.stream().filter(cell -> !cell.isNumeric()).toList(), table.getDelimiter()));
        for (int index = 0; index < cells.size(); index++) {
            Cell cell = cells.get(index);
            try {
                if (isUsable.test(index) && !LabelChecker.isEmpty(cell.text(), reading)) {
                    Quantity quantity = parseQuantity(cell, numbers, columnUnit);
                    quantities.put(index, quantity);
                    firstUnit = firstUnit.orElse(quantity.unit);
                } else if (isUsable.test(index) && !allowsBlanks) {
                    throw cell.createError("is missing. Fill it in, or give a capacity for " + name + " with --host.");
                }
            } catch (RowException e) {
                errors.addError(e);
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
        BigDecimal amount = numbers.parseNumber(cell, text.number(), reading.rvtools() ? 1 : 0);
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
        Map<Integer, BigDecimal> capacities = new HashMap<>();
        quantities.forEach((index, quantity) -> {
            Optional<BigDecimal> capacity =
                    quantity.amount.signum() == 0 ? Optional.of(BigDecimal.ZERO) : conversion.convertQuantity(quantity);
            Unit unit = quantity.unit.orElse(conversion.plainUnit);
            capacity.ifPresentOrElse(
                    amount -> capacities.put(index, amount),
                    () -> errors.addError(quantity.cell.createError(
                            unit.kind() == conversion.target.kind()
                                    ? unit.describeAmbiguity(conversion.target)
                                    : "does not convert to the unit of " + name + " (" + conversion.target.symbol()
                                            + "). State the column's with " + UNIT_OPTION + ".")));
        });
        return capacities;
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
        if (limit.unit().isNone()) {
            int kilobyte = requireNonNullElse(reading.kilobyte(), 1024);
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
            errors.addError(sample.cell.createError("seems to have another unit than --host " + name + " ("
                    + Resource.formatNumber(limit.amount()) + limit.unit().symbol()
                    + "). Give that a unit and state the column's with "
                    + UNIT_OPTION + " " + name + "=UNIT, or pass --ignore-column " + quoteText(sample.cell.column())
                    + "."));
        }
        return best;
    }

    private static Stream<Unit> streamUnits(Stream<String> spellings) {
        return spellings.map(Unit::findUnit).filter(Objects::nonNull);
    }
}
