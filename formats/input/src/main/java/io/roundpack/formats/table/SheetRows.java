package io.roundpack.formats.table;

import java.util.List;
import java.util.function.Predicate;

/** The non-empty rows of a sheet, in memory, and its annotations. */
public record SheetRows(String name, List<Row> rows, List<Annotation> annotations) implements RowSource {
    /**
     * Something that a sheet shows at a cell beside its value.
     *
     * @param row from 1
     * @param columnIndex from 0
     * @param text empty unless it is a {@link Kind#COMMENT}
     */
    public record Annotation(Kind kind, int row, int columnIndex, String text) {
        public enum Kind {
            /** A note, a threaded comment or a text box. */
            COMMENT,
            STRIKETHROUGH,
            /** At the first cell of the format's range. Its condition is not evaluated. */
            CONDITIONAL_STRIKETHROUGH
        }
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
