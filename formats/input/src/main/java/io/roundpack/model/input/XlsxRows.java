package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.Throwables;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.Sheet;
import org.jspecify.annotations.Nullable;

/** The rows of one sheet, as a stream. Reading CSV never loads this class or the workbook library. */
record XlsxRows(Sheet sheet, XlsxCells cells) implements RowSource {
    /** Returns the match of the sheet {@code sheetName} or, if that is null, of the only sheet with the columns. If any name matches {@code preferredSheets}, only those sheets are candidates. */
    static HeaderMatch findHeader(
            byte[] content, @Nullable String sheetName, Pattern preferredSheets, List<List<String>> requiredColumns) {
        return readWorkbook(content, parts -> selectSheet(parts, sheetName, preferredSheets, requiredColumns));
    }

    /** Returns the problems that {@code checker} finds, given the name and the rows of each sheet but {@code sheetName}. */
    static List<String> checkOtherSheets(
            byte[] content, String sheetName, BiFunction<String, RowSource, Optional<String>> checker) {
        return readWorkbook(content, parts -> {
            XlsxCells cells = new XlsxCells(parts.classifySavedValues());
            return parts.listSheets().stream()
                    .filter(sheet -> !sheet.getName().equals(sheetName))
                    .flatMap(sheet -> checker.apply(sheet.getName(), new XlsxRows(sheet, cells)).stream())
                    .toList();
        });
    }

    private interface WorkbookReader<T> {
        T readParts(WorkbookParts parts) throws IOException, XMLStreamException;
    }

    private static <T> T readWorkbook(byte[] content, WorkbookReader<T> reader) {
        try {
            WorkbookParts parts = new WorkbookParts(content);
            try {
                return reader.readParts(parts);
            } catch (ExcelReaderException | IllegalStateException e) {
                // The conversion rewrites every sheet, so only a workbook that the library rejects pays for it.
                return reader.readParts(parts.convertToTransitional());
            }
        } catch (BadInputException e) {
            throw e;
        } catch (IOException | XMLStreamException | RuntimeException e) {
            throw new BadInputException(
                    "the file is not an intact, unencrypted .xlsx workbook. Save it as .xlsx or CSV. Cause: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static HeaderMatch selectSheet(
            WorkbookParts parts,
            @Nullable String sheetName,
            Pattern preferredSheets,
            List<List<String>> requiredColumns)
            throws IOException, XMLStreamException {
        List<Sheet> sheets = parts.listSheets();
        XlsxCells cells = new XlsxCells(parts.classifySavedValues());
        List<Sheet> preferred = sheets.stream()
                .filter(sheet -> preferredSheets.matcher(sheet.getName()).matches())
                .toList();
        List<HeaderMatch> matches = (sheetName == null && !preferred.isEmpty() ? preferred : sheets)
                .stream()
                        .filter(sheet -> sheetName == null || sheet.getName().equalsIgnoreCase(sheetName))
                        .flatMap(sheet -> HeaderMatch.findHeader(new XlsxRows(sheet, cells), requiredColumns).stream())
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
                    + " all have the required columns. Select one with --sheet.");
        }
        HeaderMatch best = Collections.min(matches, HeaderMatch.BEST_FIRST);
        if (!best.isComplete()) {
            return best;
        }
        Sheet bestSheet = ((XlsxRows) best.source()).sheet;
        WorkbookParts.SheetSettings settings = parts.readSettings(bestSheet);
        XlsxRows source = new XlsxRows(
                settings.hasPhoneticRuns()
                        ? parts.convertToTransitional().listSheets().get(sheets.indexOf(bestSheet))
                        : bestSheet,
                new XlsxCells(settings.savedValues()));
        MergedCells mergedCells = new MergedCells(settings.mergedRanges());
        List<Row> rows = new ArrayList<>();
        source.visitRows(row -> rows.add(mergedCells.fillRow(row)));
        HeaderMatch match = HeaderMatch.findHeader(new SheetRows(bestSheet.getName(), rows), requiredColumns)
                .orElseThrow();
        return new HeaderMatch(
                new SheetRows(
                        bestSheet.getName(),
                        mergedCells.markCoveredCells(rows, match.header()),
                        settings.struckCells(),
                        settings.comments()),
                match.header(),
                match.missingColumns());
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
