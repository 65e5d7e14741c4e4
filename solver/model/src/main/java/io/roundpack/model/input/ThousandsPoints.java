package io.roundpack.model.input;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Refuses a column of demands whose points may separate thousands. {@code capacity} is in the unit of {@code parser}'s results. */
record ThousandsPoints(DemandParser parser, Unit columnUnit, BigDecimal capacity) {
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[1-9]\\d{0,2}\\.\\d{3}");
    private static final Pattern SHORT_INTEGER = Pattern.compile("[1-9]\\d{0,2}");

    void checkColumn(List<Cell> cells, InputErrors errors) {
        List<Cell> ambiguousCells = cells.stream()
                .filter(cell -> !cell.isNumeric()
                        && cell.text().contains(".")
                        && AMBIGUOUS_NUMBER.matcher(splitCell(cell).number()).matches())
                .toList();
        findUsualSize(ambiguousCells)
                .or(() -> findTrailingZero(ambiguousCells, cells))
                .ifPresent(cell -> errors.addError(cell.createError("is ambiguous. Pass --decimal-mark comma if its"
                        + " point separates thousands, or else --decimal-mark point.")));
    }

    /** Returns a cell if most fractions are usual sizes without their point. Only megabytes may exceed the capacity. */
    private Optional<Cell> findUsualSize(List<Cell> ambiguousCells) {
        List<Cell> fractions = ambiguousCells.stream()
                .filter(cell -> parseDigits(cell) % 1000 != 0)
                .toList();
        List<Cell> usualSizes = fractions.stream()
                .filter(cell ->
                        parseDigits(cell) % DemandParser.MEBIBYTE_STEP == 0 && (isMegabyte(cell) || fitsHost(cell)))
                .toList();
        return 2 * usualSizes.size() > fractions.size() ? Optional.of(usualSizes.get(0)) : Optional.empty();
    }

    /** Returns a cell such as 1.500 beside one such as 500. A decimal format would write either 1.5 or 500.000. */
    private Optional<Cell> findTrailingZero(List<Cell> ambiguousCells, List<Cell> cells) {
        return ambiguousCells.stream()
                .filter(cell -> parseDigits(cell) % 10 == 0)
                .findFirst()
                .filter(cell -> hasShortInteger(cells, splitCell(cell).unit())
                        && ambiguousCells.stream().allMatch(this::fitsHost));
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

    /** Returns whether the demand without its point is at most the capacity. */
    private boolean fitsHost(Cell cell) {
        try {
            return parser.parseDemand(cell.withText(cell.text().replace(".", "")))
                            .compareTo(capacity)
                    <= 0;
        } catch (RowException exception) {
            // ResourceColumn reports the cell's invalid unit.
            return false;
        }
    }

    private static int parseDigits(Cell cell) {
        return Integer.parseInt(splitCell(cell).number().replace(".", ""));
    }

    private static QuantityText splitCell(Cell cell) {
        return QuantityText.splitQuantity(cell.text());
    }
}
