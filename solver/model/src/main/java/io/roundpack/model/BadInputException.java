package io.roundpack.model;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.List;

/** An input file or option that its user must correct. The message is complete: commands print it and exit with 2. */
public final class BadInputException extends IllegalArgumentException {
    /** Includes the Unicode line separators, and the controls that reorder the text after them. */
    public static final CharMatcher CONTROL_CHARACTERS = CharMatcher.javaIsoControl()
            .or(CharMatcher.inRange((char) 0x2028, (char) 0x202E))
            .or(CharMatcher.inRange((char) 0x2066, (char) 0x2069));

    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 120;
    private static final int MAX_LISTED_COUNT = 20;

    public BadInputException(String message) {
        super(message);
    }

    public BadInputException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Creates an exception for a row, numbered from 1 as in a spreadsheet. */
    public static BadInputException forRow(long row, String message) {
        return new BadInputException("row " + row + ": " + message);
    }

    /** Throws all {@code problems} as one exception, one a line, if there are any. */
    public static void checkNoProblems(List<String> problems) {
        if (!problems.isEmpty()) {
            throw new BadInputException(String.join("\n", problems));
        }
    }

    /** Quotes a user's text for a terminal, with a bounded length and without control characters. */
    public static String quoteText(String text) {
        String shortened = Ascii.truncate(text, MAX_QUOTED_LENGTH, "...");
        return '"' + CONTROL_CHARACTERS.replaceFrom(shortened, '?') + '"';
    }

    /** Joins the first entries of a list and counts the rest. */
    public static String joinEntries(List<String> entries) {
        return entries.size() <= MAX_LISTED_COUNT
                ? String.join(", ", entries)
                : joinEntries(entries.subList(0, MAX_LISTED_COUNT)) + " and " + (entries.size() - MAX_LISTED_COUNT)
                        + " more";
    }
}
