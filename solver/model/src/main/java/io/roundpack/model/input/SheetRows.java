package io.roundpack.model.input;

import java.util.List;
import java.util.function.Predicate;

/** The non-empty rows of a sheet, in memory. */
record SheetRows(String name, List<Row> rows) implements RowSource {
    @Override
    public char getDelimiter() {
        return NO_DELIMITER;
    }

    @Override
    public void visitRows(Predicate<Row> visitor) {
        for (Row row : rows) {
            if (!visitor.test(row)) {
                return;
            }
        }
    }
}
