package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.dhatim.fastexcel.reader.ExcelReaderException;
import org.dhatim.fastexcel.reader.Sheet;
import org.jspecify.annotations.Nullable;

/** The sheets of an .xlsx file. Reading CSV never loads this class or the workbook library. */
public final class Workbook {
    private interface PartsReader<T> {
        T readParts() throws IOException, XMLStreamException;
    }

    private WorkbookParts parts;
    private List<Sheet> sheets = List.of();
    private boolean isConverted;
    private final Map<String, SheetRows> rowsByName = new HashMap<>();
    private final Map<String, MergedCells> mergedCellsByName = new HashMap<>();

    Workbook(byte[] content) {
        parts = reportDamage(() -> new WorkbookParts(content));
        sheets = readOrConvert(() -> parts.listSheets());
    }

    List<String> listSheetNames() {
        return sheets.stream().map(Sheet::getName).toList();
    }

    public boolean hasContent(String name) {
        return !readTexts(name, /* minCount= */ 1).isEmpty();
    }

    /** Returns the distinct texts of a sheet's rows until there are {@code minCount} or, without a row, those of its comments. */
    public List<String> readTexts(String name, int minCount) {
        return readOrConvert(() -> {
            Set<String> texts = new LinkedHashSet<>();
            streamSheet(name).visitRows(row -> {
                texts.addAll(row.fields());
                texts.remove("");
                return texts.size() < minCount;
            });
            if (texts.isEmpty()) {
                readSheet(name).annotations().forEach(annotation -> texts.add(annotation.text()));
                texts.remove("");
            }
            return List.copyOf(texts);
        });
    }

    /**
     * Returns the match of the sheet {@code sheetName} or, if that is null, of the only sheet with the columns. If any name matches {@code
     * preferredSheets}, only those sheets are candidates.
     */
    HeaderMatch findHeader(@Nullable String sheetName, Pattern preferredSheets, List<List<String>> requiredColumns) {
        List<String> preferred = listSheetNames().stream()
                .filter(preferredSheets.asMatchPredicate())
                .toList();
        List<HeaderMatch> matches = readOrConvert(() -> {
            List<HeaderMatch> found = new ArrayList<>();
            for (String name : sheetName == null && !preferred.isEmpty() ? preferred : listSheetNames()) {
                if (sheetName == null || name.equalsIgnoreCase(sheetName)) {
                    HeaderMatch.findHeader(streamSheet(name), requiredColumns).ifPresent(found::add);
                }
            }
            return found;
        });
        if (matches.isEmpty()) {
            throw new BadInputException(
                    "the workbook has no sheet " + (sheetName == null ? "" : quoteText(sheetName) + " ")
                            + "with rows. Its sheets, which --sheet selects, are " + joinNames(listSheetNames()) + ".");
        }
        List<String> completeSheets = matches.stream()
                .filter(HeaderMatch::isComplete)
                .map(Workbook::getName)
                .toList();
        if (completeSheets.size() > 1) {
            throw new BadInputException("the sheets " + joinNames(completeSheets)
                    + " all have the required columns. Select one with --sheet.");
        }
        HeaderMatch best = Collections.min(matches, HeaderMatch.BEST_FIRST);
        SheetRows sheet = readOrConvert(() -> readSheet(getName(best)));
        HeaderMatch match = HeaderMatch.findHeader(sheet, requiredColumns).orElseThrow();
        List<Row> rows =
                requireNonNull(mergedCellsByName.get(sheet.name())).markCoveredCells(sheet.rows(), match.header());
        return new HeaderMatch(
                new SheetRows(sheet.name(), rows, sheet.annotations()), match.header(), match.missingColumns());
    }

    private static String getName(HeaderMatch match) {
        return ((XlsxRows) match.source()).sheet().getName();
    }

    private XlsxRows streamSheet(String name) throws IOException, XMLStreamException {
        return new XlsxRows(
                getSheet(name), new XlsxCells(parts.classifySavedValues(/* sheetRequiresCalculation= */ false)));
    }

    private SheetRows readSheet(String name) throws IOException, XMLStreamException {
        SheetRows sheet = rowsByName.get(name);
        if (sheet == null) {
            SheetScanner scanner = parts.scanSheet(getSheet(name));
            if (scanner.hasPhoneticRuns()) {
                convertParts();
            }
            MergedCells mergedCells = new MergedCells(scanner.listMergedRanges());
            List<Row> rows = new ArrayList<>();
            new XlsxRows(getSheet(name), new XlsxCells(parts.classifySavedValues(scanner.requiresCalculation())))
                    .visitRows(row -> rows.add(mergedCells.fillRow(row)));
            Map<Integer, Row> rowsByNumber = Maps.uniqueIndex(rows, Row::number);
            // A format on an empty cell shows nothing.
            Stream<SheetRows.Annotation> struckCells = scanner.listStruckCells().stream()
                    .filter(cell -> cell.kind() != SheetRows.Annotation.Kind.STRIKETHROUGH
                            || Optional.ofNullable(rowsByNumber.get(cell.row()))
                                    .filter(row ->
                                            !row.getField(cell.columnIndex()).isEmpty())
                                    .isPresent());
            sheet = new SheetRows(
                    name,
                    rows,
                    Stream.concat(parts.readComments(getSheet(name)).stream(), struckCells)
                            .toList());
            rowsByName.put(name, sheet);
            mergedCellsByName.put(name, mergedCells);
        }
        return sheet;
    }

    private Sheet getSheet(String name) {
        return sheets.get(listSheetNames().indexOf(name));
    }

    private void convertParts() throws IOException {
        if (!isConverted) {
            isConverted = true;
            parts = parts.convertToTransitional();
            sheets = parts.listSheets();
        }
    }

    /** The conversion rewrites every sheet, so only a workbook that the library rejects pays for it. */
    private <T> T readOrConvert(PartsReader<T> reader) {
        return reportDamage(() -> {
            try {
                return reader.readParts();
            } catch (ExcelReaderException | IllegalStateException e) {
                convertParts();
                return reader.readParts();
            }
        });
    }

    private static <T> T reportDamage(PartsReader<T> reader) {
        try {
            return reader.readParts();
        } catch (BadInputException e) {
            throw e;
        } catch (IOException | XMLStreamException | RuntimeException e) {
            throw new BadInputException(
                    "the file is not an intact, unencrypted .xlsx workbook. Save it as .xlsx or CSV. Cause: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    private static String joinNames(List<String> names) {
        return joinEntries(names.stream().map(BadInputException::quoteText).toList());
    }
}
