package io.roundpack.model.input;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A unit of measurement.
 *
 * @param factor its size in the base unit of its kind. It has only the prime factors 2 and 5, so every conversion is
 *     a finite decimal.
 */
record Unit(String symbol, Kind kind, BigDecimal factor) {
    /** The unit of a plain number. */
    static final Unit NONE = new Unit("", Kind.NONE, BigDecimal.ONE);

    static final Unit CORES = new Unit("cores", Kind.CORES, BigDecimal.ONE);
    static final Unit MILLICORES = new Unit("m", Kind.CORES, new BigDecimal("0.001"));

    private static final BigDecimal BYTES_PER_BIT = new BigDecimal("0.125");
    private static final Map<String, Unit> UNITS_BY_SPELLING = new HashMap<>();

    /** Units convert only within a kind. */
    enum Kind {
        NONE,
        CORES,
        FREQUENCY,
        SIZE,
        DATA_RATE,
        OPERATION_RATE
    }

    static {
        registerUnit(CORES, "core", "Cores", "vCPU", "vCPUs", "vcpu", "vcpus");
        registerUnit(MILLICORES, "millicores");
        List<String> prefixes = List.of("", "K", "M", "G", "T", "P");
        for (int power = 0; power < prefixes.size(); power++) {
            String prefix = prefixes.get(power);
            registerPrefix(prefix, BigDecimal.valueOf(1000).pow(power));
            if (power > 0) {
                registerPrefix(prefix + "i", BigDecimal.valueOf(1024).pow(power));
            }
        }
        registerPrefix("k", BigDecimal.valueOf(1000));
    }

    private static void registerPrefix(String prefix, BigDecimal factor) {
        // In "MB/s" and "Mb/s" the case separates bytes from bits, so "mb/s" is not a spelling of either.
        registerUnit(new Unit(prefix + "B/s", Kind.DATA_RATE, factor), prefix + "Bps");
        registerInAnyCase(
                new Unit(prefix + "bit/s", Kind.DATA_RATE, factor.multiply(BYTES_PER_BIT)),
                prefix + "b/s",
                prefix + "bit",
                prefix + "bps",
                prefix.toLowerCase(Locale.ROOT) + "bps");
        registerInAnyCase(new Unit(prefix + "Hz", Kind.FREQUENCY, factor), prefix + "hz");
        registerInAnyCase(new Unit(prefix + "IOPS", Kind.OPERATION_RATE, factor));
        if (prefix.isEmpty()) {
            registerUnit(new Unit("B", Kind.SIZE, factor), "bytes", "Bytes");
        } else {
            registerInAnyCase(new Unit(prefix + "B", Kind.SIZE, factor));
            // Kubernetes writes a size with the prefix alone.
            registerUnit(new Unit(prefix, Kind.SIZE, factor));
        }
    }

    private static void registerInAnyCase(Unit unit, String... aliases) {
        registerUnit(unit, aliases);
        registerUnit(unit, unit.symbol.toLowerCase(Locale.ROOT), unit.symbol.toUpperCase(Locale.ROOT));
    }

    private static void registerUnit(Unit unit, String... aliases) {
        UNITS_BY_SPELLING.put(unit.symbol, unit);
        for (String alias : aliases) {
            UNITS_BY_SPELLING.put(alias, unit);
        }
    }

    /** Returns the unit with this spelling, {@link #NONE} for an empty one, or null for an unknown one. */
    static @Nullable Unit findUnit(String spelling) {
        return spelling.isEmpty() ? NONE : UNITS_BY_SPELLING.get(spelling);
    }

    boolean isNone() {
        return kind == Kind.NONE;
    }

    Unit orElse(Unit fallback) {
        return isNone() ? fallback : this;
    }
}
