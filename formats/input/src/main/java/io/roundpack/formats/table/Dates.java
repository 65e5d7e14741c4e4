package io.roundpack.formats.table;

import java.util.regex.Pattern;

/** Recognizes dates and times in the notations of exports. */
public final class Dates {
    private static final Pattern DATE_OR_TIME = Pattern.compile(
            "(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\w{1,3}\\3(\\d\\d){1,2})([ T,].*)?|.*\\d:\\d\\d.*");

    private Dates() {}

    public static boolean isDateOrTime(String text) {
        return DATE_OR_TIME.matcher(text).matches();
    }
}
