package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static io.roundpack.model.input.OptionValues.normalizeName;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The header and data rows of a spreadsheet export, found by the headers that the caller requires. */
final class CsvTable {
    private static final String DELIMITERS = ",;\t|";
    private static final int MAX_HEADER_ROW = 100;

    private final Row header;
    private final List<Row> rows = new ArrayList<>();
    private final BitSet usedColumns = new BitSet();

    private record Row(int number, char delimiter, List<String> fields) {
        /** Returns the columns with this header or, if there are none, with this header followed by a unit. */
        List<Integer> findColumns(String name) {
            List<Integer> exactMatches = findColumns(name, UnaryOperator.identity());
            return exactMatches.isEmpty()
                    ? findColumns(name, field -> Header.parseHeader(field).name())
                    : exactMatches;
        }

        private List<Integer> findColumns(String name, UnaryOperator<String> extractName) {
            String key = normalizeName(name);
            return IntStream.range(0, fields.size())
                    .filter(index ->
                            normalizeName(extractName.apply(fields.get(index))).equals(key))
                    .boxed()
                    .toList();
        }

        long countMatches(List<String> names) {
            return names.stream().filter(name -> !findColumns(name).isEmpty()).count();
        }
    }

    CsvTable(String text, List<String> requiredHeaders, int resourceCount) {
        header = findHeader(text, requiredHeaders);
        for (String name : requiredHeaders) {
            if (!hasColumn(name)) {
                throw BadInputException.forRow(
                        header.number,
                        "the header has no column " + quoteText(name)
                                + ". Its columns are "
                                + joinEntries(header.fields.stream()
                                        .map(BadInputException::quoteText)
                                        .toList())
                                + ". Use --column NAME=HEADER to select a column with another header.");
            }
        }
        visitRows(text, header.delimiter, row -> {
            if (row.number > header.number) {
                checkFieldCount(row);
                rows.add(row);
                SizeLimits.checkWorkloadSize(row.number, rows.size(), resourceCount);
            }
            return true;
        });
    }

    /** Returns the first row that has all required headers under some delimiter, or else the closest match. */
    private static Row findHeader(String text, List<String> requiredHeaders) {
        List<Row> candidates = new ArrayList<>();
        BadInputException failure = new BadInputException("the file has no header and no VMs.");
        for (int index = 0; index < DELIMITERS.length(); index++) {
            try {
                visitRows(text, DELIMITERS.charAt(index), row -> {
                    candidates.add(row);
                    return row.number < MAX_HEADER_ROW && row.countMatches(requiredHeaders) < requiredHeaders.size();
                });
            } catch (BadInputException e) {
                // Quoted fields are malformed under any delimiter but the file's own.
                failure = e;
            }
            if (!candidates.isEmpty()) {
                Row lastRow = candidates.get(candidates.size() - 1);
                if (lastRow.countMatches(requiredHeaders) == requiredHeaders.size()) {
                    return lastRow;
                }
            }
        }
        if (candidates.isEmpty()) {
            throw failure;
        }
        return Collections.max(
                candidates,
                Comparator.<Row>comparingLong(row -> row.countMatches(requiredHeaders))
                        .thenComparingInt(row -> row.fields.size()));
    }

    /** Passes each non-empty row to {@code visitor} until it returns false. */
    private static void visitRows(String text, char delimiter, Predicate<Row> visitor) {
        CSVFormat format = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
        int rowNumber = 1;
        try (CSVParser parser = CSVParser.parse(text, format)) {
            for (CSVRecord record : parser) {
                List<String> fields = new ArrayList<>(record.size());
                boolean isEmpty = true;
                for (String value : record.values()) {
                    String field = CharMatcher.whitespace().trimFrom(value);
                    fields.add(field);
                    isEmpty &= field.isEmpty();
                }
                if (!isEmpty && !visitor.test(new Row(rowNumber, delimiter, fields))) {
                    return;
                }
                rowNumber++;
            }
        } catch (IOException | UncheckedIOException e) {
            throw new BadInputException(
                    "row " + rowNumber + ": a quoted field is malformed or truncated: "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    /** A row of another width is truncated or has shifted values, so no field of it can be trusted. */
    private void checkFieldCount(Row row) {
        int namedCount = header.fields.size();
        while (header.fields.get(namedCount - 1).isEmpty()) {
            namedCount--;
        }
        boolean isShort = row.fields.size() < namedCount;
        if (isShort
                || !String.join(
                                "",
                                row.fields.subList(
                                        Math.min(header.fields.size(), row.fields.size()), row.fields.size()))
                        .isEmpty()) {
            throw BadInputException.forRow(
                    row.number,
                    quoteText(String.join(String.valueOf(row.delimiter), row.fields))
                            + " has " + row.fields.size() + " fields, but the header has " + namedCount + ". "
                            + (isShort
                                    ? "The value of " + quoteText(header.fields.get(row.fields.size()))
                                            + " is missing, or the file is truncated."
                                    : "A value that contains the delimiter must be quoted."));
        }
    }

    char getDelimiter() {
        return header.delimiter;
    }

    boolean hasColumn(String name) {
        return !header.findColumns(name).isEmpty();
    }

    /** Returns the file's spelling of a header. */
    String getHeaderText(String name) {
        return header.fields.get(getColumnIndex(name));
    }

    /** Returns the cells under the header {@code name}, which messages will call {@code label}. */
    List<Cell> readColumn(String name, String label) {
        int index = getColumnIndex(name);
        usedColumns.set(index);
        return rows.stream()
                .map(row -> new Cell(row.number, label, row.fields.get(index)))
                .toList();
    }

    private int getColumnIndex(String name) {
        List<Integer> indexes = header.findColumns(name);
        if (indexes.size() > 1) {
            List<String> matches = indexes.stream()
                    .map(index -> quoteText(header.fields.get(index)) + " (column " + (index + 1) + ")")
                    .toList();
            throw BadInputException.forRow(
                    header.number,
                    "the column " + quoteText(name) + " is ambiguous: it matches " + joinEntries(matches) + ".");
        }
        return indexes.get(0);
    }

    List<String> listUnusedHeaders() {
        return IntStream.range(0, header.fields.size())
                .filter(index -> !usedColumns.get(index))
                .mapToObj(header.fields::get)
                .filter(name -> !name.isEmpty())
                .toList();
    }
}
