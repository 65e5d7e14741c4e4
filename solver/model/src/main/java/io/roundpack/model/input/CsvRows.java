package io.roundpack.model.input;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import io.roundpack.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The rows of a text under one delimiter. */
record CsvRows(String text, char delimiter) implements RowSource {
    private static final String DELIMITERS = ",;\t|";

    /** Returns the match of the first delimiter that yields all required columns, or else the closest match. */
    static HeaderMatch findHeader(String text, List<List<String>> requiredColumns) {
        List<HeaderMatch> candidates = new ArrayList<>();
        BadInputException failure = new BadInputException("the file has no header and no rows.");
        for (int index = 0;
                index < DELIMITERS.length() && candidates.stream().noneMatch(HeaderMatch::isComplete);
                index++) {
            try {
                HeaderMatch.findHeader(new CsvRows(text, DELIMITERS.charAt(index)), requiredColumns)
                        .ifPresent(candidates::add);
            } catch (BadInputException e) {
                failure = e;
            }
        }
        if (candidates.isEmpty()) {
            throw failure;
        }
        HeaderMatch best = Collections.min(candidates, HeaderMatch.BEST_FIRST);
        if (!best.isComplete()) {
            UnsupportedFormats.checkNotAligned(text, requiredColumns, best);
        }
        return best;
    }

    @Override
    public char getDelimiter() {
        return delimiter;
    }

    @Override
    public void visitRows(Predicate<Row> visitor) {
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
                if (!isEmpty && !visitor.test(new Row(rowNumber, fields))) {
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
}
