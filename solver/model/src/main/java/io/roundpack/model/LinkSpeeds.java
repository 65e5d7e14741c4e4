package io.roundpack.model;

import java.math.BigDecimal;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Bandwidths for migrations, in bytes per second. */
public final class LinkSpeeds {
    /** 10 Gbit/s, which an estimate assumes where no speed is stated. No limit ever depends on it. */
    public static final long ASSUMED_SPEED = 1_250_000_000;

    /** Completes a message that names a value for which {@link #convertSpeed} has no result. */
    public static final String REQUIREMENT =
            "must be a bandwidth from 1 Mbit/s to 100 Tbit/s with its unit, such as 10 Gbit/s.";

    static final long MIN_SPEED = 125_000;
    static final long MAX_SPEED = 12_500_000_000_000L;

    private LinkSpeeds() {}

    /** Returns the speed, unless {@code unit} is unknown or no data rate, or the speed is out of range. MB/s is decimal. */
    public static OptionalLong convertSpeed(BigDecimal number, @Nullable Unit unit) {
        if (unit == null || unit.kind() != Unit.Kind.DATA_RATE) {
            return OptionalLong.empty();
        }
        BigDecimal speed = number.multiply(unit.factor());
        return speed.compareTo(BigDecimal.valueOf(MIN_SPEED)) < 0 || speed.compareTo(BigDecimal.valueOf(MAX_SPEED)) > 0
                ? OptionalLong.empty()
                : OptionalLong.of(speed.longValue());
    }
}
