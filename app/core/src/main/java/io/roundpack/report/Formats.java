package io.roundpack.report;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;

/** Locale-independent number formats. */
final class Formats {
    private Formats() {}

    /** Rounds down to one decimal place, so that 100.0 means completely full. */
    static String formatPercent(double part, double whole) {
        long tenths = whole == 0 ? 0 : (long) (part * 1000 / whole);
        return BigDecimal.valueOf(tenths, 1).toPlainString();
    }

    static String groupDigits(Number integer) {
        return String.format(Locale.ROOT, "%,d", integer);
    }

    static String formatSeconds(Duration duration) {
        return BigDecimal.valueOf(duration.toMillis() / 10, 2).toPlainString();
    }
}
