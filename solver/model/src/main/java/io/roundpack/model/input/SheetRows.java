package io.roundpack.model.input;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The non-empty rows of a sheet, in memory, and the addresses of its cells that are struck through. */
record SheetRows(String name, List<Row> rows, Set<String> struckCells) implements RowSource {
    SheetRows(String name, List<Row> rows) {
        this(name, rows, Set.of());
    }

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
