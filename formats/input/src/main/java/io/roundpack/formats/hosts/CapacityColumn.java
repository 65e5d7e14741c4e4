package io.roundpack.formats.hosts;

import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.ShellArguments.formatArgument;
import static java.util.Objects.requireNonNullElse;

import io.roundpack.formats.binding.BoundColumn;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.FormatUnits;
import io.roundpack.formats.table.Header;
import io.roundpack.formats.table.NumberParser;
import io.roundpack.formats.table.OptionValues;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.RowException;
import io.roundpack.formats.vms.CapacityPolicy.Capacity;
import io.roundpack.model.BadInputException;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputOptions.DecimalMark;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses the capacities of one resource in a hosts table. */
final class CapacityColumn {
    static final String UNIT_OPTION = "--hosts-unit";

    /** Units differ by a factor of at least 1,000, so capacities that are further apart than this have different ones. */
    private static final double MAX_SIZE_RATIO = 100;

    /** Above this multiple of --host, the reading in the next smaller unit is within {@link #MAX_SIZE_RATIO} too. */
    private static final double MAX_UNAMBIGUOUS_RATIO = 10;

    /** Above this multiple of --host, the reading in the next smaller unit is the closer one. */
    private static final double MAX_CLOSEST_RATIO = 32;

    private static final BigDecimal PREFIX_FACTOR = BigDecimal.valueOf(1000);

    private final String name;
    private final InputOptions options;
    private final List<Cell> cells;
    private final Unit columnUnit;
    private final Unit ownUnit;
    private final boolean isUnitDeclared;
    private final @Nullable DecimalMark shownMark;

    /** Whether any mark before three digits separates thousands, as in the sizes of RVTools. */
    private final boolean hasWholeNumbers;

    /** {@code cells} are those of {@code column} in {@code hosts}, in any order. */
    CapacityColumn(HostsTable hosts, BoundColumn column, List<Cell> cells, InputOptions options) {
        name = column.field().name();
        this.options = options;
        this.cells = cells;
        String unitText = requireNonNullElse(
                new OptionValues(UNIT_OPTION, options.reading().hostsUnits()).findValue(name), column.unit());
        Unit declaredUnit = Unit.findUnit(unitText);
        if (declaredUnit == null) {
            throw new BadInputException("the unit " + quoteText(unitText) + " of the column "
                    + quoteText(column.header()) + " is unknown. " + Unit.EXAMPLES);
        }
        isUnitDeclared = !declaredUnit.isNone();
        columnUnit = declaredUnit.orElse(Header.findUnit(column.header()));
        ownUnit = findOwnUnit(cells, columnUnit);
        FormatUnits.checkColumn(hosts.table(), column.index(), columnUnit, hosts.errors());
        shownMark = hosts.inferDecimalMark(column.field());
        hasWholeNumbers = column.origin() == BoundColumn.Origin.SOURCE_FORMAT;
    }

    List<Cell> getCells() {
        return cells;
    }

    /** Returns the unit in which the column is read if --host gives none for it. */
    Unit getOwnUnit() {
        return ownUnit;
    }

    private static Unit findOwnUnit(List<Cell> cells, Unit columnUnit) {
        Unit unit = cells.stream()
                .filter(cell -> QuantityText.isQuantity(cell.text()))
                .map(cell -> requireNonNullElse(
                                Unit.findUnit(
                                        QuantityText.splitQuantity(cell.text()).unit()),
                                Unit.NONE)
                        .orElse(columnUnit))
                .filter(candidate -> !candidate.isNone())
                .findFirst()
                .orElse(columnUnit);
        // Kubernetes writes whole cores as plain numbers beside fractions of a core.
        return unit.kind() == Unit.Kind.CORES ? Unit.CORES : unit;
    }

    /**
     * Returns the capacity of a cell in the unit of {@code limit}, or else in {@link #getOwnUnit()}. A side without a unit has that of the
     * other, and a plain {@code limit} first that of the demands.
     *
     * @throws RowException if the cell is invalid, or so far from {@code limit} that the assumed unit is in doubt
     */
    BigDecimal parseCapacity(Cell cell, @Nullable Capacity limit, Unit demandUnit) {
        QuantityText text = QuantityText.splitQuantity(cell.text());
        BigDecimal amount = parseAmount(cell, text.number());
        Unit cellUnit = Unit.findUnit(text.unit());
        if (cellUnit == null) {
            throw cell.createError("has an unknown unit (" + quoteText(text.unit()) + "). " + Unit.EXAMPLES);
        }
        if (amount.signum() == 0) {
            return BigDecimal.ZERO;
        }
        Unit statedUnit = cellUnit.orElse(columnUnit).orElse(ownUnit.equals(Unit.CORES) ? ownUnit : Unit.NONE);
        Unit target = limit == null ? ownUnit : limit.unit().orElse(demandUnit).orElse(ownUnit);
        Unit unit = statedUnit.orElse(
                ownUnit.isNone() ? (target.kind() == Unit.Kind.CORES ? Unit.CORES : target) : Unit.NONE);
        if (unit.kind() != target.kind()) {
            throw cell.createError("does not convert to the unit of " + name + " (" + target.symbol()
                    + "). State the column's with " + UNIT_OPTION + ".");
        }
        Optional<BigDecimal> factor =
                unit.computeFactorTo(target, options.reading().kilobyte());
        BigDecimal capacity =
                amount.multiply(factor.orElseThrow(() -> cell.createError(unit.describeAmbiguity(target))));
        if (limit != null) {
            boolean isAssumed =
                    statedUnit.isNone() || limit.unit().orElse(demandUnit).isNone();
            checkRatio(cell, capacity, limit, isAssumed, cellUnit.isNone() && !isUnitDeclared);
        }
        return capacity;
    }

    private BigDecimal parseAmount(Cell cell, String number) {
        DecimalMark optionMark = options.decimalMark();
        if (hasWholeNumbers) {
            return new NumberParser(optionMark).parseNumber(cell, number, 1);
        }
        BigDecimal amount = new NumberParser(optionMark == null ? shownMark : optionMark).parseNumber(cell, number, 0);
        // --decimal-mark may be meant for the VM table alone, and must not make a host 1,000 times as large.
        if (shownMark != null
                && new NumberParser(shownMark).parseNumber(cell, number, 0).compareTo(amount) < 0) {
            throw cell.createError(
                    "is ambiguous: --decimal-mark contradicts the notation of this file.",
                    " Write it as " + amount.toPlainString()
                            + " without a separator, or with the decimal mark of the option.");
        }
        return amount;
    }

    /** A cell that is read in too large a unit would silently get the capacity of --host. */
    private void checkRatio(
            Cell cell, BigDecimal capacity, Capacity limit, boolean isAssumed, boolean dependsOnHeader) {
        double ratio = capacity.doubleValue() / limit.amount().doubleValue();
        double maxRatio = dependsOnHeader ? MAX_SIZE_RATIO : Double.POSITIVE_INFINITY;
        if (isAssumed) {
            boolean hasSmallerReading = capacity.compareTo(PREFIX_FACTOR) >= 0
                    || limit.unit().factor().compareTo(PREFIX_FACTOR.pow(4)) >= 0;
            maxRatio = hasSmallerReading
                    ? MAX_UNAMBIGUOUS_RATIO
                    : name.equalsIgnoreCase("cpu") ? MAX_SIZE_RATIO : MAX_CLOSEST_RATIO;
        }
        if (ratio > maxRatio || (isAssumed && ratio < 1 / MAX_SIZE_RATIO)) {
            throw cell.createError("seems to have another unit than --host " + name + " ("
                    + Resource.formatNumber(limit.amount()) + limit.unit().symbol()
                    + "). Give that a unit, and state the column's with " + UNIT_OPTION + " " + formatArgument(name)
                    + "=UNIT.");
        }
    }
}
