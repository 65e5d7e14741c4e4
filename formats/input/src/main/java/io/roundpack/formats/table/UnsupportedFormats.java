package io.roundpack.formats.table;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.roundpack.model.BadInputException;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses, by name, the text formats that tools print instead of CSV. */
final class UnsupportedFormats {
    private static final int PREFIX_LENGTH = 4096;

    /** {@code start} matches the beginning of a text in this format. */
    private record Format(String description, Pattern start) {
        Format(String description, String start) {
            this(description, Pattern.compile(start));
        }
    }

    private static final List<Format> FORMATS = List.of(
            new Format(
                    "JSON. Convert it to CSV, for example with jq's @csv filter.",
                    "\\s*(\\{\\s*[\"}]|\\[\\s*[{\\[\\]])"),
            new Format("XML or HTML. Export it as CSV or .xlsx.", "(?i)\\s*<(\\?xml|!doctype|html|table)"),
            new Format("YAML. Export it as CSV.", "\\s*(---\\s+)?(- )?(apiVersion|items|kind):\\s"),
            new Format(
                    "a drawn table, with border lines. Export it as CSV (OpenStack: -f csv), or delete the borders.",
                    "\\s*([^\\n]*\\n){0,2} *([\\u2500-\\u257F]{4}|(?=[^\\n]*[+|])[+|:]? ?:?[-=]{3}[-=+|: ]*\\r?\\n)"),
            new Format(
                    "not text, or is UTF-16 without a byte order mark, which --encoding UTF-16LE or UTF-16BE reads.",
                    "[^\\x00]?\\x00"));

    private UnsupportedFormats() {}

    static void checkFormat(String text) {
        String prefix = getPrefix(text);
        for (Format format : FORMATS) {
            if (format.start.matcher(prefix).lookingAt()) {
                throw new BadInputException("the file is " + format.description);
            }
        }
    }

    /** Throws if spaces separate more of the required columns than the delimiter of {@code best} does. */
    static void checkNotAligned(String text, List<List<String>> requiredColumns, HeaderMatch best) {
        int matchCount = requiredColumns.size() - best.missingColumns().size();
        Splitter splitter = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
        boolean isAligned = best.header().fields().size() == 1
                && getPrefix(text)
                        .lines()
                        .map(line -> new Row(0, splitter.splitToList(line)))
                        .anyMatch(row -> requiredColumns.stream()
                                        .filter(headers -> headers.stream().anyMatch(row::hasColumn))
                                        .count()
                                > matchCount);
        if (isAligned) {
            throw new BadInputException(
                    "the file is a table with space-aligned columns, not CSV. Export it as CSV or, if"
                            + " no value is empty or contains a space, convert it with: awk -v OFS='\\t' '{$1=$1} 1'");
        }
    }

    private static String getPrefix(String text) {
        return text.substring(0, Math.min(text.length(), PREFIX_LENGTH));
    }
}
