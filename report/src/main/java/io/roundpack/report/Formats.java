package io.roundpack.report;

import java.math.BigDecimal;
import java.time.Duration;

/** Locale-independent number formats. String.format is too slow for a table of 10,000 hosts in a cold JVM. */
final class Formats {
    private Formats() {}

    /** Rounds down to one decimal place, so that 100.0 means completely full. */
    static String formatPercent(double part, double whole) {
        long tenths = whole == 0 ? 0 : (long) (part * 1000 / whole);
        return BigDecimal.valueOf(tenths, 1).toPlainString();
    }

    static String formatSeconds(Duration duration) {
        return BigDecimal.valueOf(duration.toMillis() / 10, 2).toPlainString();
    }
}
