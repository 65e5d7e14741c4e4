package io.roundpack.formats.table;

import java.util.function.Predicate;

/** One way to split a file into rows: a delimiter, or a sheet. */
public interface RowSource {
    /** The delimiter of a sheet, whose rows may omit trailing empty cells. */
    char NO_DELIMITER = '\0';

    char getDelimiter();

    /** Passes each non-empty row to {@code visitor} until it returns false. */
    void visitRows(Predicate<Row> visitor);
}
