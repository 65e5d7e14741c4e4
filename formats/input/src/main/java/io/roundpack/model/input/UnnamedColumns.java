package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;

import io.roundpack.model.ReadOptions;
import java.util.List;

/** The columns that have values but no header. They are called "column N", so that all checks and options apply to them. */
final class UnnamedColumns {
    private static final String PREFIX = "column ";

    private UnnamedColumns() {}

    /** Returns {@code header} with a name for each of them. A first column of integers is an index, as pandas writes it. */
    static Row nameColumns(Row header, List<Row> rows) {
        Row named = header;
        for (Row row : rows) {
            for (int index = 0; index < row.fields().size(); index++) {
                String text = row.getField(index);
                if (!text.isEmpty()
                        && named.getField(index).isEmpty()
                        && (index > 0 || !NumberParser.isInteger(text))) {
                    named = named.withField(index, PREFIX + (index + 1));
                }
            }
        }
        return named;
    }

    /** Refuses those that may continue the column before them: a rule under a merged header, or a number with a comma. */
    static void checkColumns(Table table, List<String> ruleHeaders, ReadOptions options, InputErrors errors) {
        for (List<Cell> cells : table.listUnusedColumns(header -> header.startsWith(PREFIX)
                && header.equals(PREFIX + (table.getColumnIndex(header) + 1))
                && !RuleColumns.isIgnored(header, options))) {
            String header = cells.get(0).column();
            int index = table.getColumnIndex(header);
            int namedIndex = index;
            while (namedIndex > 0 && isUnnamed(table, namedIndex)) {
                namedIndex--;
            }
            String namedHeader = table.getHeaderText(namedIndex);
            boolean followsRule = OptionValues.containsName(ruleHeaders, namedHeader);
            for (int row = 0; row < cells.size(); row++) {
                Cell cell = cells.get(row);
                if (followsRule
                        ? !cell.text().isEmpty()
                        : table.getDelimiter() == ','
                                && index > 0
                                && NumberParser.isInteger(cell.text())
                                && !table.getRows().get(row).getField(index - 1).isEmpty()) {
                    errors.addColumnError("row " + cell.row() + ": " + quoteText(cell.text())
                            + " has no header, and may belong to " + quoteText(namedHeader)
                            + ". Put all values of that column in one field, quoted if it contains the delimiter, or"
                            + " pass --ignore-column '" + header + "' if the value is unrelated.");
                    break;
                }
            }
        }
    }

    private static boolean isUnnamed(Table table, int index) {
        return table.getHeaderText(index).isEmpty()
                || table.getHeaderText(index).equals(PREFIX + (index + 1));
    }
}
