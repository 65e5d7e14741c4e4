package io.roundpack.model.input;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** The non-empty rows of a sheet, in memory, the addresses of its cells that are struck through, and its comments. */
record SheetRows(String name, List<Row> rows, Set<String> struckCells, CellComments comments) implements RowSource {
    SheetRows(String name, List<Row> rows) {
        this(name, rows, Set.of(), CellComments.NONE);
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
