package io.roundpack.formats.vms;

import static java.util.Objects.requireNonNullElse;

import io.roundpack.formats.table.Cell;
import io.roundpack.formats.table.QuantityText;
import io.roundpack.formats.table.RowException;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Finds the demands whose {@code mark}, which {@code parser} reads as the decimal mark, may separate thousands. {@code capacity} is in
 * the unit of the parser's results.
 */
record ThousandsPoints(DemandParser parser, String mark, Unit columnUnit, BigDecimal capacity) {
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern SHORT_INTEGER = Pattern.compile("[1-9]\\d{0,2}");

    /** Returns the cells that have two readings. */
    List<Cell> listAmbiguousCells(List<Cell> cells) {
        return cells.stream()
                .filter(cell -> !cell.isNumeric()
                        && cell.text().contains(mark)
                        && AMBIGUOUS_NUMBER.matcher(splitCell(cell).number()).matches())
                .toList();
    }

    /** Returns whether some cells have two readings, each would exceed a host as thousands, and no other is a number such as 500. */
    boolean requiresFractions(List<Cell> cells) {
        List<Cell> ambiguousCells = listAmbiguousCells(cells);
        return !ambiguousCells.isEmpty()
                && ambiguousCells.stream().noneMatch(this::fitsHost)
                && !hasShortInteger(cells, splitCell(ambiguousCells.get(0)).unit());
    }

    /** Returns whether the cells that have two readings are plausible as thousands. If the file {@code hasFractions}, their magnitude does not suffice. */
    boolean suggestsThousands(List<Cell> cells, boolean hasFractions) {
        List<Cell> ambiguousCells = listAmbiguousCells(cells);
        return !ambiguousCells.isEmpty()
                && (hasUsualSizes(ambiguousCells) || hasNegligibleFractions(ambiguousCells, cells, hasFractions));
    }

    /** Returns whether most fractions are usual sizes without their mark. Only megabytes may exceed the capacity. */
    private boolean hasUsualSizes(List<Cell> ambiguousCells) {
        List<Cell> fractions = ambiguousCells.stream()
                .filter(cell -> parseDigits(cell) % 1000 != 0)
                .toList();
        long usualSizeCount = fractions.stream()
                .filter(cell ->
                        parseDigits(cell) % DemandParser.MEBIBYTE_STEP == 0 && (isMegabyte(cell) || fitsHost(cell)))
                .count();
        return 2 * usualSizeCount > fractions.size();
    }

    /**
     * Returns whether all fractions are at most 1/1,000 of a host. Most suffice beside a number such as 500, which a format with
     * three decimals does not write.
     */
    private boolean hasNegligibleFractions(List<Cell> ambiguousCells, List<Cell> cells, boolean hasFractions) {
        long fittingCount = ambiguousCells.stream().filter(this::fitsHost).count();
        return (fittingCount == ambiguousCells.size() && !hasFractions)
                || (2 * fittingCount > ambiguousCells.size()
                        && hasShortInteger(
                                cells, splitCell(ambiguousCells.get(0)).unit()));
    }

    private static boolean hasShortInteger(List<Cell> cells, String unit) {
        return cells.stream()
                .map(ThousandsPoints::splitCell)
                .anyMatch(text -> text.unit().equals(unit)
                        && SHORT_INTEGER.matcher(text.number()).matches());
    }

    private boolean isMegabyte(Cell cell) {
        return requireNonNullElse(Unit.findUnit(splitCell(cell).unit()), Unit.NONE)
                .orElse(columnUnit)
                .isMegabyte();
    }

    /** Returns whether the demand without its mark is at most the capacity. */
    private boolean fitsHost(Cell cell) {
        try {
            return parser.parseDemand(cell.withText(cell.text().replace(mark, "")))
                            .compareTo(capacity)
                    <= 0;
        } catch (RowException exception) {
            // ResourceColumn reports the cell's invalid unit.
            return false;
        }
    }

    private static int parseDigits(Cell cell) {
        return Integer.parseInt(splitCell(cell).number().replace(".", "").replace(",", ""));
    }

    private static QuantityText splitCell(Cell cell) {
        return QuantityText.splitQuantity(cell.text());
    }
}
