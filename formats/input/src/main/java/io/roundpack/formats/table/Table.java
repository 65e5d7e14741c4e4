package io.roundpack.formats.table;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.base.CharMatcher;
import io.roundpack.model.BadInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The header and data rows of a CSV file or a sheet.  */
public final class Table {
    private Row header;
    private final char delimiter;
    private final List<Row> rows = new ArrayList<>();
    private final Row originalHeader;
    private final List<Row> originalRows;
    private final InputErrors errors;
    private int excludedRowCount;

    /** Reads the rows below the header of {@code match}. Those of another width go to {@code errors}, and a repeated header, as in concatenated exports, is skipped. */
    public Table(HeaderMatch match, InputErrors errors) {
        this.errors = errors;
        header = match.header();
        originalHeader = header;
        delimiter = match.source().getDelimiter();
        Set<String> headerFields = Set.copyOf(header.fields());
        match.source().visitRows(row -> {
            if (row.number() > header.number()
                    && !repeatsHeader(row)
                    && checkFieldCount(row)
                    && checkColumnOrder(row, headerFields)) {
                rows.add(row);
                SizeLimits.checkRowCount(row.number(), rows.size());
            }
            return true;
        });
        header = nameColumns(header, rows);
        originalRows = List.copyOf(rows);
    }

    /** Calls each column that has values but no header "column N".  */
    private static Row nameColumns(Row header, List<Row> rows) {
        Row named = header;
        for (Row row : rows) {
            for (int index = 0; index < row.fields().size(); index++) {
                String text = row.getField(index);
                if (!text.isEmpty() && named.getField(index).isEmpty()) {
                    named = named.withField(index, "column " + (index + 1));
                }
            }
        }
        return named;
    }

    private Table(Table table) {
        header = table.header;
        delimiter = table.delimiter;
        originalHeader = table.originalHeader;
        originalRows = table.originalRows;
        errors = table.errors;
    }

    /** Returns a table of the rows whose number passes {@code condition}. */
    public Table selectRows(IntPredicate condition) {
        Table selected = new Table(this);
        rows.stream().filter(row -> condition.test(row.number())).forEach(selected.rows::add);
        return selected;
    }

    /** Replaces the text of one column in the rows whose cell passes {@code condition}. */
    public void replaceCells(int index, Predicate<Cell> condition, String text) {
        rows.replaceAll(row -> condition.test(row.getCell(index, "")) ? row.withField(index, text) : row);
    }

    /** Each of several concatenated files may start with a byte order mark. */
    private boolean repeatsHeader(Row row) {
        return (row.getField(0).startsWith("\uFEFF")
                        ? row.withField(0, CharMatcher.anyOf("\uFEFF\"").trimFrom(row.getField(0)))
                        : row)
                .fields()
                .equals(header.fields());
    }

    /** A CSV row of another width is truncated or has shifted values, so no field of it can be trusted. */
    private boolean checkFieldCount(Row row) {
        List<String> headers = header.fields();
        List<String> fields = row.fields();
        int namedCount = headers.size();
        while (headers.get(namedCount - 1).isEmpty()) {
            namedCount--;
        }
        boolean isShort = fields.size() < namedCount;
        if (delimiter == RowSource.NO_DELIMITER
                || fields.size() == headers.size()
                || (!isShort
                        && String.join("", fields.subList(Math.min(headers.size(), fields.size()), fields.size()))
                                .isEmpty())) {
            return true;
        }
        errors.addError(new RowException(
                row.number(),
                isShort ? "too few fields" : "too many fields",
                quoteText(String.join(String.valueOf(delimiter), fields))
                        + " has " + fields.size() + " fields, but the header has " + namedCount + ". "
                        + (isShort
                                ? "The value of " + quoteText(headers.get(fields.size()))
                                        + " is missing, or the file is truncated."
                                : "A value that contains the delimiter must be quoted.")));
        return false;
    }

    /** The rows below a repeated header in another order would be misread, so no filter may remove it. */
    private boolean checkColumnOrder(Row row, Set<String> headerFields) {
        if (!headerFields.containsAll(row.fields())
                || row.fields().stream()
                                .filter(text -> !text.isEmpty())
                                .distinct()
                                .count()
                        < 2
                || IntStream.range(0, row.fields().size())
                        .allMatch(index -> row.getField(index).isEmpty()
                                || row.getField(index).equals(header.getField(index)))) {
            return true;
        }
        errors.addColumnError("row " + row.number() + ": the header of row " + header.number()
                + " is repeated with its columns in another order. Give all rows one order.");
        return false;
    }

    /** Returns the header as the file has it. */
    public Row getOriginalHeader() {
        return originalHeader;
    }

    /** Returns the rows as the file has them, including those that were removed. */
    List<Row> getOriginalRows() {
        return originalRows;
    }

    public char getDelimiter() {
        return delimiter;
    }

    public int getExcludedRowCount() {
        return excludedRowCount;
    }

    public boolean hasColumn(String name) {
        return header.hasColumn(name);
    }

    /** Returns the file's spelling of a header. */
    public String getHeaderText(String name) {
        return header.fields().get(getColumnIndex(name));
    }

    /** Removes the rows with these numbers, which count as excluded. */
    public void removeRows(Set<Integer> rowNumbers) {
        if (!rowNumbers.isEmpty()) {
            rows.removeIf(row -> rowNumbers.contains(row.number()));
        }
        excludedRowCount += rowNumbers.size();
    }

    /** Applies {@link MergedCells#unmergeCaption} to every row. */
    public void unmergeCaptions(List<Integer> resourceColumns) {
        rows.replaceAll(row -> MergedCells.unmergeCaption(row, resourceColumns));
    }

    public List<String> listHeaders() {
        return header.fields();
    }

    public boolean hasValue(int index) {
        return rows.stream().anyMatch(row -> !row.getField(index).isEmpty());
    }

    /** Returns the texts of a column in file order, each once, without the empty one. */
    public List<String> listDistinctTexts(int index) {
        return rows.stream()
                .map(row -> row.getField(index))
                .filter(text -> !text.isEmpty())
                .distinct()
                .toList();
    }

    public List<Row> getRows() {
        return rows;
    }

    public String getHeaderText(int index) {
        return header.getField(index);
    }

    /** Appends a column whose text {@code formatter} gives for each row's number. */
    public void addColumn(String name, IntFunction<String> formatter) {
        int index = header.fields().size();
        header = header.withField(index, name);
        rows.replaceAll(row -> row.withField(index, formatter.apply(row.number())));
    }

    public List<Cell> getCells(int index, String label) {
        List<Cell> cells = new ArrayList<>(rows.size());
        for (Row row : rows) {
            cells.add(row.getCell(index, label));
        }
        return cells;
    }

    public int getColumnIndex(String name) {
        List<Integer> indexes = header.findColumns(name);
        if (indexes.size() > 1) {
            List<String> matches = indexes.stream()
                    .map(index -> quoteText(header.fields().get(index)) + " (column " + (index + 1) + ")")
                    .toList();
            throw BadInputException.forRow(
                    header.number(),
                    "the column " + quoteText(name) + " is ambiguous: it matches " + joinEntries(matches) + ".");
        }
        return indexes.get(0);
    }
}
