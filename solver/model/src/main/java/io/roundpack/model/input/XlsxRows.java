package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Resource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.dhatim.fastexcel.reader.CellType;
import org.dhatim.fastexcel.reader.ReadableWorkbook;
import org.dhatim.fastexcel.reader.ReadingOptions;
import org.dhatim.fastexcel.reader.Sheet;
import org.jspecify.annotations.Nullable;

/** The rows of one sheet. Reading CSV never loads this class or the workbook library. */
record XlsxRows(Sheet sheet, MergedCells mergedCells, boolean hasUncalculatedFormulas) implements RowSource {
    /** A spreadsheet shows 15 digits, and stores 4.1 as 4.0999999999999996. */
    private static final MathContext DISPLAY_PRECISION = new MathContext(15);

    /** Bounds the length of a number's plain notation. */
    private static final int MAX_EXPONENT = 400;

    /** Returns the match of the sheet {@code sheetName} or, if that is null, of the only sheet with the columns. */
    static HeaderMatch findHeader(byte[] content, @Nullable String sheetName, List<List<String>> requiredColumns) {
        List<Sheet> sheets = openSheets(content);
        List<HeaderMatch> matches = sheets.stream()
                .filter(sheet -> sheetName == null || sheet.getName().equalsIgnoreCase(sheetName))
                .flatMap(sheet ->
                        HeaderMatch.findHeader(
                                new XlsxRows(sheet, new MergedCells(List.of(), 0), false), requiredColumns)
                                .stream())
                .toList();
        if (matches.isEmpty()) {
            throw new BadInputException(
                    "the workbook has no sheet " + (sheetName == null ? "" : quoteText(sheetName) + " ")
                            + "with rows. Its sheets, which --sheet selects, are " + joinNames(sheets) + ".");
        }
        List<Sheet> completeSheets = matches.stream()
                .filter(HeaderMatch::isComplete)
                .map(match -> ((XlsxRows) match.source()).sheet)
                .toList();
        if (completeSheets.size() > 1) {
            throw new BadInputException("the sheets " + joinNames(completeSheets)
                    + " all have the required columns. Select one with --sheet or, for --hosts, save it alone.");
        }
        HeaderMatch best = Collections.min(matches, HeaderMatch.BEST_FIRST);
        Sheet sheet = ((XlsxRows) best.source()).sheet;
        try {
            WorkbookParts parts = new WorkbookParts(content);
            MergedCells mergedCells =
                    new MergedCells(parts.listMergedRanges(sheet), best.header().number());
            return new HeaderMatch(
                    new XlsxRows(sheet, mergedCells, parts.hasUncalculatedFormulas()),
                    best.header(),
                    best.missingColumns());
        } catch (IOException | XMLStreamException | RuntimeException e) {
            throw createDamageError(e);
        }
    }

    private static List<Sheet> openSheets(byte[] content) {
        try {
            // The workbook holds only memory, so it needs no closing.
            return new ReadableWorkbook(
                            new ByteArrayInputStream(content),
                            new ReadingOptions(/* withCellFormat= */ false, /* cellInErrorIfParseError= */ true))
                    .getSheets()
                    .toList();
        } catch (IOException | RuntimeException e) {
            throw createDamageError(e);
        }
    }

    private static BadInputException createDamageError(Exception cause) {
        return new BadInputException(
                "the file is not an intact, unencrypted .xlsx workbook. Save it as .xlsx or CSV. Cause: "
                        + Throwables.getRootCause(cause).getMessage(),
                cause);
    }

    private static String joinNames(List<Sheet> sheets) {
        return joinEntries(
                sheets.stream().map(sheet -> quoteText(sheet.getName())).toList());
    }

    @Override
    public char getDelimiter() {
        return NO_DELIMITER;
    }

    @Override
    public void visitRows(Predicate<Row> visitor) {
        long size = 0;
        try (Stream<org.dhatim.fastexcel.reader.Row> stream = sheet.openStream()) {
            for (Iterator<org.dhatim.fastexcel.reader.Row> rows = stream.iterator(); rows.hasNext(); ) {
                Row row = convertRow(rows.next());
                long textLength =
                        row.fields().stream().mapToLong(String::length).sum();
                size += textLength + row.fields().size();
                SizeLimits.checkFileSize("the sheet's text", size);
                if (textLength > 0 && !visitor.test(mergedCells.fillRow(row))) {
                    return;
                }
            }
        } catch (BadInputException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw createDamageError(e);
        }
    }

    private Row convertRow(org.dhatim.fastexcel.reader.Row row) {
        List<String> fields = new ArrayList<>(row.getCellCount());
        BitSet numericFields = new BitSet();
        for (org.dhatim.fastexcel.reader.Cell cell : row) {
            if (cell == null) {
                fields.add("");
            } else if (cell.getType() == CellType.FORMULA && (hasUncalculatedFormulas || cell.getRawValue() == null)) {
                // Its value is unknown, not empty. Every column refuses the text of an error.
                fields.add("#UNCALCULATED!");
            } else if (cell.getValue() instanceof BigDecimal number && Math.abs(number.scale()) < MAX_EXPONENT) {
                numericFields.set(fields.size());
                fields.add(Resource.formatNumber(number.round(DISPLAY_PRECISION)));
            } else {
                fields.add(CharMatcher.whitespace().trimFrom(cell.getText()));
            }
        }
        return new Row(row.getRowNum(), fields, numericFields);
    }
}
