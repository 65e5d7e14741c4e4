package io.roundpack.formats.vms;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.formatArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.InputErrors;
import io.roundpack.formats.table.LabelChecker;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts the cells of one resource column to quantities in the host's unit. */
final class DemandParser {
    /** One megabyte. Kubernetes prints a size in millibytes only if it is no whole number of bytes, as 2.3Gi is. */
    private static final BigDecimal MIN_MILLIBYTES = new BigDecimal("1e9");

    /** Memory is allocated in multiples of this many MiB, so "4,096" in such a column is not 4.096. */
    static final int MEBIBYTE_STEP = 128;

    /** A lower capacity is a number of whole units. */
    private static final int MIN_PERCENT_CAPACITY = 10;

    private static final int MAX_LONG_DIGITS = 18;

    private final Resource resource;
    private final Unit hostUnit;
    private final Unit columnUnit;
    private final NumberParser numbers;
    private final ContainerLists lists;
    private final ReadOptions options;
    private final boolean readsBlankAsZero;

    /** An exact division costs more than parsing a cell. Units are interned, and a record's hashCode is slow to link. */
    private final Map<Unit, Optional<BigDecimal>> conversionFactors = new IdentityHashMap<>();

    /** A plain number has {@code columnUnit}. */
    DemandParser(
            Resource resource,
            Unit hostUnit,
            Unit columnUnit,
            NumberParser numbers,
            ContainerLists lists,
            ReadOptions options) {
        this.resource = resource;
        this.hostUnit = hostUnit;
        this.columnUnit = columnUnit;
        this.numbers = numbers;
        this.lists = lists;
        this.options = options;
        readsBlankAsZero = OptionValues.containsName(options.blankAsZero(), resource.name());
    }

    Unit getColumnUnit() {
        return columnUnit;
    }

    BigDecimal parseDemand(Cell cell) {
        if (NumberParser.isInteger(cell.text()) && cell.text().length() <= MAX_LONG_DIGITS) {
            return convertAmount(cell, BigDecimal.valueOf(Long.parseLong(cell.text())), columnUnit);
        }
        if (cell.isNumeric() && cell.text().endsWith("%")) {
            return parsePercentage(cell);
        }
        if (cell.text().equals(LabelChecker.KUBERNETES_NONE)) {
            return BigDecimal.ZERO;
        }
        if (LabelChecker.isEmpty(cell.text(), options)) {
            if (!readsBlankAsZero) {
                throw cell.createError(
                        "is missing. Write 0 for no demand, pass --blank-as-zero " + formatArgument(resource.name())
                                + ", or remove the row with --exclude. If it is not running, pass --stopped.");
            }
            return BigDecimal.ZERO;
        }
        if (lists.isAmbiguous(cell.text())) {
            throw cell.createError("is ambiguous. Pass --sum-lists if it lists the requests of several containers, or"
                    + " --decimal-mark comma or point if it is one number.");
        }
        if (lists != ContainerLists.PRESENT) {
            return parseQuantity(cell, cell.text());
        }
        return Splitter.on(',')
                .trimResults()
                .splitToStream(cell.text())
                .map(part -> {
                    if (part.matches("0\\d.*")) {
                        throw cell.createError(
                                "has a comma inside a number, but commas separate containers in this file.");
                    }
                    return parseQuantity(cell, part);
                })
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    /** A workbook stores 45% as 0.45, which is a hundredth of what was meant if the capacity is in percent too. */
    private BigDecimal parsePercentage(Cell cell) {
        if (hostUnit.isNone() && resource.hostCapacity().stripTrailingZeros().scale() <= -2) {
            throw createPercentageError(cell);
        }
        return parseQuantity(cell, cell.text().replace("%", "")).movePointLeft(2);
    }

    /** Refuses percentages up to 100% if, with a capacity in percent such as 80, most would fit a host but not all together. */
    void checkPercentages(List<Cell> cells, InputErrors errors) {
        List<Cell> percentages = cells.stream()
                .filter(cell -> cell.isNumeric() && cell.text().endsWith("%"))
                .toList();
        double[] amounts = percentages.stream()
                .mapToDouble(
                        cell -> requireNonNullElse(Doubles.tryParse(cell.text().replace("%", "")), 0.0))
                .sorted()
                .toArray();
        double capacity = resource.hostCapacity().doubleValue();
        if (hostUnit.isNone()
                && capacity >= MIN_PERCENT_CAPACITY
                && Arrays.stream(amounts).sum() > capacity
                && amounts[amounts.length - 1] <= 100
                && amounts[amounts.length / 2] <= capacity) {
            errors.addError(createPercentageError(percentages.get(0)));
        }
    }

    private RowException createPercentageError(Cell cell) {
        return cell.createError("is a percentage, which a workbook stores as a fraction of 1. Give the capacity"
                + " that way, as in --host " + formatArgument(resource.name())
                + "=1 for 100%, or format the cells as numbers.");
    }

    private BigDecimal parseQuantity(Cell cell, String quantity) {
        QuantityText text = QuantityText.splitQuantity(quantity);
        Unit ownUnit = Unit.findUnit(text.unit());
        Unit unit = ownUnit == null ? Unit.NONE : ownUnit.orElse(columnUnit);
        BigDecimal amount =
                numbers.parseNumber(cell, text.number(), options.rvtools() ? 1 : unit.isMegabyte() ? MEBIBYTE_STEP : 0);
        if (ownUnit == null) {
            throw cell.createError("has an unknown unit (" + quoteText(text.unit()) + "). " + Unit.EXAMPLES);
        }
        return convertAmount(cell, amount, unit);
    }

    private BigDecimal convertAmount(Cell cell, BigDecimal amount, Unit statedUnit) {
        Unit unit = statedUnit;
        // Zero is the same quantity in every unit.
        if (amount.signum() == 0) {
            return BigDecimal.ZERO;
        }
        if (hostUnit.kind() == Unit.Kind.SIZE && unit.symbol().equals(Unit.MILLIBYTES.symbol())) {
            if (amount.compareTo(MIN_MILLIBYTES) < 0) {
                throw cell.createError("is ambiguous: m means thousandths of a byte in Kubernetes and MiB elsewhere."
                        + " Write Mi or M.");
            }
            unit = Unit.MILLIBYTES;
        }
        if (unit.kind() != hostUnit.kind()) {
            throw cell.createError(describeUnitMismatch(unit));
        }
        Optional<BigDecimal> factor = conversionFactors.get(unit);
        if (factor == null) {
            factor = unit.computeFactorTo(hostUnit, options.kilobyte());
            conversionFactors.put(unit, factor);
        }
        if (factor.isEmpty()) {
            throw cell.createError(unit.describeAmbiguity(hostUnit));
        }
        return amount.multiply(factor.get());
    }

    private String describeUnitMismatch(Unit cellUnit) {
        String capacity = "the --host capacity (" + resource.formatQuantity(resource.hostCapacity()) + ")";
        if (hostUnit.isNone()) {
            Unit exampleUnit = cellUnit.kind() == Unit.Kind.CORES ? Unit.CORES : cellUnit;
            return "has a unit (" + cellUnit.symbol() + "), but " + capacity
                    + " has none. Add the host's unit, as in --host " + formatArgument(resource.name()) + "="
                    + resource.hostCapacity().toPlainString() + exampleUnit.symbol() + ".";
        }
        if (cellUnit.isNone()) {
            return "has no unit, but " + capacity + " has one. State the column's unit with --unit "
                    + formatArgument(resource.name()) + "=UNIT, or give the capacity as a plain number in that unit.";
        }
        return "has a unit (" + cellUnit.symbol() + ") that does not convert to the unit of " + capacity + ".";
    }
}
