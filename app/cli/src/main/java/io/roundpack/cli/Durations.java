package io.roundpack.cli;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Durations on the command line. */
public final class Durations {
    private static final Duration MAX_DURATION = Duration.ofDays(365);

    /** A plain number may mean days, M may mean months, and a comma may separate thousands. */
    private static final Pattern UNAMBIGUOUS_DURATION =
            Pattern.compile("0|\\d+(?i:d|ms)|\\d+[hH]\\d+M|(\\d+[hH])?(\\d+m)?(\\d+(\\.\\d+)?[sS])?");

    private Durations() {}

    /** Parses the age at which data is deleted, and refuses a text that has a second reading. */
    public static final class AgeConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            if (!UNAMBIGUOUS_DURATION.matcher(text).matches()) {
                throw new TypeConversionException("'" + text + "' must be a whole number with the unit d (days), h"
                        + " (hours), m (minutes) or s (seconds), such as 30d. Give months as days.");
            }
            return parseDuration(text);
        }
    }

    /** Parses 500ms, 1.5s, 30m, 1h30m or 30d. A plain number is in seconds. */
    static Duration parseDuration(String text) {
        String value = Ascii.toLowerCase(text);
        try {
            Duration duration = value.endsWith("ms")
                    ? Duration.ofMillis(Long.parseLong(value.substring(0, value.length() - 2)))
                    : Duration.parse(
                            (value.endsWith("d") ? "P" : "PT") + value + (value.matches("[0-9.]+") ? "s" : ""));
            if (duration.isNegative() || duration.compareTo(MAX_DURATION) > 0) {
                throw new TypeConversionException(
                        "'" + text + "' must be between 0s and " + MAX_DURATION.toHours() + "h.");
            }
            return duration;
        } catch (DateTimeParseException | NumberFormatException e) {
            throw new TypeConversionException(
                    "'" + text + "' is not a duration such as 500ms, 90s, 30m, 1h30m or 30d.");
        }
    }
}
