package io.roundpack.model;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;

/** Quotes the arguments that a message advises, so that a POSIX shell passes a user's text on unchanged. */
public final class ShellArguments {
    /** A shell interprets these between double quotes. */
    private static final CharMatcher SPECIAL_CHARACTERS = CharMatcher.anyOf("\"$`\\!");

    /** Holds a header and a name of the maximum length. */
    private static final int MAX_ARGUMENT_LENGTH = 1200;

    private ShellArguments() {}

    /** Returns {@code text} in double quotes, or in single ones if it has a character that requires them. */
    public static String quoteArgument(String text) {
        String argument = sanitizeText(text);
        return SPECIAL_CHARACTERS.matchesAnyOf(argument) ? addSingleQuotes(argument) : '"' + argument + '"';
    }

    /** Returns {@code text}, in single quotes unless it is a plain word. */
    public static String formatArgument(String text) {
        return text.matches("[\\w@+=:,./-]+") ? text : addSingleQuotes(text);
    }

    public static String addSingleQuotes(String text) {
        return "'" + text.replace("'", "'\\''") + "'";
    }

    /** Bounds the length of {@code text}, and replaces its control characters. A header also matches with spaces for its line breaks. */
    public static String sanitizeText(String text) {
        return BadInputException.CONTROL_CHARACTERS.replaceFrom(
                CharMatcher.anyOf("\t\r\n").replaceFrom(Ascii.truncate(text, MAX_ARGUMENT_LENGTH, "..."), ' '), '?');
    }
}
