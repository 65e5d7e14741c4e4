package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.Unit;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the units that a workbook displays through number formats, although it stores plain numbers. */
public final class FormatUnits {
    private FormatUnits() {}

    /** Refuses the numbers of a column that display another unit than {@code columnUnit} or, if that is none, than each other. */
    public static void checkColumn(Table table, int column, Unit columnUnit, InputErrors errors) {
        if (table.getDelimiter() != RowSource.NO_DELIMITER) {
            return;
        }
        Set<Integer> keptRows = table.getRows().stream().map(Row::number).collect(Collectors.toSet());
        // Of the removed rows, stopped VMs and agents still count. A total has a formula, or often no format.
        List<Row> rows = table.getOriginalRows().stream()
                .filter(row -> row.numericFields().get(column)
                        && !row.getField(column).equals("0")
                        && (keptRows.contains(row.number())
                                || (row.formatUnits().containsKey(column)
                                        && !row.formulas().containsKey(column))))
                .toList();
        // A word that is no known unit, such as To for terabytes, is compared with the other rows alone.
        String expected = !columnUnit.isNone()
                        && rows.stream().allMatch(row -> Unit.findUnit(getUnitText(row, column, "")) != null)
                ? columnUnit.symbol()
                : rows.stream()
                        .map(row -> getUnitText(row, column, ""))
                        .filter(text -> !text.isEmpty())
                        .findFirst()
                        .orElse("");
        for (Row row : rows) {
            String unit = getUnitText(row, column, columnUnit.isNone() ? "" : expected);
            if (!isSameUnit(unit, expected)) {
                errors.addError(
                        row.getCell(column, table.getHeaderText(column))
                                .createError(
                                        "has a number format with another unit than its column",
                                        " (" + quoteText(unit) + ", expected " + quoteText(expected)
                                                + "). Use one unit for the column, or enter each value as text with its unit."));
            }
        }
    }

    private static String getUnitText(Row row, int column, String fallback) {
        return row.formatUnits().getOrDefault(column, fallback);
    }

    /** In a format, MB may mean MiB. */
    private static boolean isSameUnit(String first, String second) {
        Unit firstUnit = Unit.findUnit(first);
        Unit secondUnit = Unit.findUnit(second);
        return (firstUnit == null || secondUnit == null)
                ? first.equals(second)
                : firstUnit.kind() == secondUnit.kind()
                        && firstUnit.binaryFactor().compareTo(secondUnit.binaryFactor()) == 0;
    }
}
