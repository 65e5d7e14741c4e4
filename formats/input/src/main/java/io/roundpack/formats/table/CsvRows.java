package io.roundpack.formats.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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
        RecentFields recentFields = new RecentFields(text.length());
        try (CSVParser parser = CSVParser.parse(text, format)) {
            for (CSVRecord record : parser) {
                List<String> fields = new ArrayList<>(record.size());
                boolean isEmpty = true;
                for (String value : record.values()) {
                    if (hidesRows(value, record.size())) {
                        throw BadInputException.forRow(
                                rowNumber,
                                "a quoted field spans lines that look like rows, as it does between two stray quotes."
                                        + " Remove those, or the line break if the text is one value.");
                    }
                    String field = CharMatcher.whitespace().trimFrom(value);
                    fields.add(recentFields.intern(field));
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

    /** Lets equal fields share one string. Most cells of a large table repeat another, and a full map would cost more than it saves. */
    private static final class RecentFields {
        private static final int MAX_SLOT_COUNT = 1 << 16;

        private final String[] slots;

        RecentFields(int textLength) {
            slots = new String[Math.min(MAX_SLOT_COUNT, Integer.highestOneBit(textLength / 64 + 1))];
        }

        String intern(String field) {
            int slot = field.hashCode() & (slots.length - 1);
            if (!field.equals(slots[slot])) {
                slots[slot] = field;
            }
            return slots[slot];
        }
    }

    /** Returns whether {@code value} has the delimiters of a whole row for each line break, and a number between two. */
    private boolean hidesRows(String value, int fieldCount) {
        if (value.indexOf(delimiter) < 0 || (value.indexOf('\n') < 0 && value.indexOf('\r') < 0)) {
            return false;
        }
        long lineBreakCount = (value + delimiter).lines().count() - 1;
        return CharMatcher.is(delimiter).countIn(value) == lineBreakCount * (fieldCount - 1)
                && Splitter.on(CharMatcher.anyOf(delimiter + "\r\n"))
                        .splitToStream(value)
                        .anyMatch(QuantityText::isQuantity);
    }
}
