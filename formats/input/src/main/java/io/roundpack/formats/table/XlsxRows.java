package io.roundpack.formats.table;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dhatim.fastexcel.reader.Sheet;

/** The rows of one sheet, as a stream. */
record XlsxRows(Sheet sheet, XlsxCells cells) implements RowSource {
    @Override
    public char getDelimiter() {
        return NO_DELIMITER;
    }

    @Override
    public void visitRows(Predicate<Row> visitor) {
        long size = 0;
        int rowNumber = 0;
        int rowCount = 0;
        try (Stream<org.dhatim.fastexcel.reader.Row> stream = sheet.openStream()) {
            for (Iterator<org.dhatim.fastexcel.reader.Row> rows = stream.iterator(); rows.hasNext(); ) {
                org.dhatim.fastexcel.reader.Row storedRow = rows.next();
                // A row without a number follows the previous one. The library gives it its zero-based index.
                rowNumber = Math.max(rowNumber + 1, storedRow.getRowNum());
                Row row = cells.convertRow(storedRow, rowNumber);
                long textLength = 0;
                for (String field : row.fields()) {
                    textLength += field.length();
                }
                size += textLength + row.fields().size();
                SizeLimits.checkFileSize("the sheet's text", size);
                if (textLength > 0) {
                    SizeLimits.checkRowCount(rowNumber, rowCount++ - HeaderMatch.MAX_HEADER_ROW);
                    if (!visitor.test(row)) {
                        return;
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
