package io.roundpack.cli;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.TypeConversionException;

/** Durations on the command line. */
final class Durations {
    private static final Duration MAX_DURATION = Duration.ofDays(365);

    private Durations() {}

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
