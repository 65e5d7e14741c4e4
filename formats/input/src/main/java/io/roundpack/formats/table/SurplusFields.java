package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.formats.binding.VmFields;
import io.roundpack.model.Names;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Checks the CSV rows that end in empty fields beyond the last header. A trailing delimiter gives such a row, and so does an
 * unquoted delimiter in a row whose last value is empty.
 */
public final class SurplusFields {
    private static final Pattern QUANTITY = Pattern.compile("\\d+(\\.\\d+)? ?\\p{L}*");

    private SurplusFields() {}

    /** Refuses the rows that may be shifted. No row has an empty value under {@code requiredHeaders}. */
    public static void checkRows(Table table, List<String> requiredHeaders, InputErrors errors) {
        if (table.getDelimiter() == RowSource.NO_DELIMITER) {
            return;
        }
        Row header = table.getOriginalHeader();
        List<Row> rows = table.getOriginalRows();
        int headerWidth = header.fields().size();
        int namedCount = countFields(header);
        int requiredCount = requiredHeaders.stream()
                .flatMap(name -> header.findColumns(name).stream())
                .mapToInt(index -> index + 1)
                .max()
                .orElse(0);
        int minWidth = rows.stream().mapToInt(row -> row.fields().size()).min().orElse(0);
        // A few rows without the trailing delimiter of the header and all others do not make those suspect.
        long matchingCount =
                rows.stream().filter(row -> row.fields().size() == headerWidth).count();
        int usualWidth = 2 * matchingCount > rows.size() ? headerWidth : minWidth;
        Predicate<Row> differsByShift =
                usualWidth > Math.max(minWidth, namedCount) ? createShiftPredicate(table) : row -> false;
        boolean areAllShifted = minWidth > headerWidth
                && namedCount > Math.max(1, requiredCount)
                && !VmFields.isCanonical(header.getField(namedCount - 1))
                && rows.stream().allMatch(row -> continuesValue(header, row, namedCount - 1, table.getDelimiter()));
        for (Row row : rows) {
            int filledCount = countFields(row);
            // A shift moves a value past the last required column. One that has no header there is undeclared.
            if (areAllShifted
                    || ((row.fields().size() > usualWidth
                                    || (row.fields().size() == usualWidth && differsByShift.test(row)))
                            && filledCount > requiredCount
                            && (filledCount <= namedCount || row.fields().size() > headerWidth))) {
                errors.addError(new RowException(
                        row.number(),
                        "too many fields",
                        quoteText(String.join(String.valueOf(table.getDelimiter()), row.fields())) + " has "
                                + row.fields().size() + " fields, but the header has " + namedCount
                                + ". A value that contains the delimiter must be quoted. If none does, give the header"
                                + " and all rows the same number of delimiters."));
            }
        }
    }

    /**
     * Returns a test of a row that ends in a delimiter, as the header does, against the rows that do not. It passes if the row
     * has a number in a column where those have none, or may continue a value in a column that is the last or empty in those.
     */
    private static Predicate<Row> createShiftPredicate(Table table) {
        Row header = table.getOriginalHeader();
        int namedCount = countFields(header);
        BitSet filledColumns = new BitSet();
        BitSet numericColumns = new BitSet();
        for (Row row : table.getOriginalRows()) {
            for (int index = 0; row.fields().size() < header.fields().size() && index < namedCount; index++) {
                filledColumns.set(
                        index, filledColumns.get(index) || !row.getField(index).isEmpty());
                numericColumns.set(index, numericColumns.get(index) || isQuantity(row.getField(index)));
            }
        }
        return row -> IntStream.range(1, namedCount)
                .filter(index -> continuesValue(header, row, index, table.getDelimiter()))
                .anyMatch(index -> index == namedCount - 1
                        || !filledColumns.get(index)
                        || IntStream.range(index, namedCount)
                                .anyMatch(later -> !numericColumns.get(later) && isQuantity(row.getField(later))));
    }

    private static boolean isQuantity(String text) {
        return QUANTITY.matcher(text).matches();
    }

    /** Returns the number of fields up to the last one that is not empty. */
    private static int countFields(Row row) {
        int count = row.fields().size();
        while (count > 0 && row.getField(count - 1).isEmpty()) {
            count--;
        }
        return count;
    }

    /** Returns whether a field may be the rest of the number or the list of groups before it. */
    private static boolean continuesValue(Row header, Row row, int index, char delimiter) {
        return Names.simplifyText(header.getField(index - 1)).matches(".*(affinity|group|tag|label).*")
                ? !row.getField(index).isEmpty()
                : delimiter == ','
                        && NumberParser.isInteger(row.getField(index - 1))
                        && NumberParser.isInteger(row.getField(index));
    }
}
