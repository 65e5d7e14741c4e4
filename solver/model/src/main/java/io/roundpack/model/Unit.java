package io.roundpack.model;

import com.google.common.base.Ascii;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A unit of measurement.
 *
 * @param factor its size in the base unit of its kind. It has only the prime factors 2 and 5, so every conversion is
 *     a finite decimal.
 * @param binaryFactor its size if KB to PB are powers of 1024, as they are in most inventory tools
 */
public record Unit(String symbol, Kind kind, BigDecimal factor, BigDecimal binaryFactor) {
    public static final String EXAMPLES = "Units include GiB, MB, Gbit/s, MB/s, MHz, IOPS, cores and m (millicores).";

    /** The unit of a plain number. */
    public static final Unit NONE = new Unit("", Kind.NONE, BigDecimal.ONE);

    public static final Unit CORES = new Unit("cores", Kind.CORES, BigDecimal.ONE);
    public static final Unit MILLICORES = new Unit("m", Kind.CORES, new BigDecimal("0.001"));
    public static final Unit MILLIBYTES = new Unit("m", Kind.SIZE, new BigDecimal("0.001"));
    public static final Unit MEBIBYTES = new Unit("MiB", Kind.SIZE, BigDecimal.valueOf(1 << 20));

    private static final BigDecimal BYTES_PER_BIT = new BigDecimal("0.125");
    private static final Map<String, Unit> UNITS_BY_SPELLING = new HashMap<>();

    /** An exact division takes microseconds, and there are few units. */
    private static final Map<List<BigDecimal>, BigDecimal> QUOTIENTS = new ConcurrentHashMap<>();

    /** Units convert only within a kind. */
    public enum Kind {
        NONE,
        CORES,
        FREQUENCY,
        SIZE,
        DATA_RATE,
        OPERATION_RATE
    }

    Unit(String symbol, Kind kind, BigDecimal factor) {
        this(symbol, kind, factor, factor);
    }

    static {
        registerUnit(CORES, "core", "Cores", "vCPU", "vCPUs", "vcpu", "vcpus");
        registerUnit(MILLICORES, "millicores");
        registerUnit(new Unit("u", Kind.CORES, new BigDecimal("1e-6")));
        registerUnit(new Unit("n", Kind.CORES, new BigDecimal("1e-9")), "nanocores");
        List<String> prefixes = List.of("", "K", "M", "G", "T", "P");
        for (int power = 0; power < prefixes.size(); power++) {
            String prefix = prefixes.get(power);
            BigDecimal binaryFactor = BigDecimal.valueOf(1024).pow(power);
            registerPrefix(prefix, BigDecimal.valueOf(1000).pow(power), binaryFactor);
            if (power > 0) {
                registerPrefix(prefix + "i", binaryFactor, binaryFactor);
            }
        }
        registerPrefix("k", BigDecimal.valueOf(1000), BigDecimal.valueOf(1024));
    }

    private static void registerPrefix(String prefix, BigDecimal factor, BigDecimal binaryFactor) {
        // In "MB/s" and "Mb/s" the case separates bytes from bits, so "mb/s" is not a spelling of either.
        registerUnit(new Unit(prefix + "B/s", Kind.DATA_RATE, factor, binaryFactor), prefix + "Bps");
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
            registerInAnyCase(new Unit(prefix + "B", Kind.SIZE, factor, binaryFactor));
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
    public static @Nullable Unit findUnit(String spelling) {
        return spelling.isEmpty() ? NONE : UNITS_BY_SPELLING.get(spelling);
    }

    /**
     * Returns the factor that converts to {@code target}, which has the same kind. It is empty if it depends on the size
     * of a kilobyte and {@code kilobyte} is null.
     */
    public Optional<BigDecimal> computeFactorTo(Unit target, @Nullable Integer kilobyte) {
        BigDecimal decimalReading = divideFactors(factor, target.factor);
        BigDecimal binaryReading = divideFactors(binaryFactor, target.binaryFactor);
        if (kilobyte == null) {
            return decimalReading.compareTo(binaryReading) == 0 ? Optional.of(decimalReading) : Optional.empty();
        }
        return Optional.of(kilobyte == 1024 ? binaryReading : decimalReading);
    }

    private static BigDecimal divideFactors(BigDecimal dividend, BigDecimal divisor) {
        return QUOTIENTS.computeIfAbsent(List.of(dividend, divisor), unused -> dividend.divide(divisor));
    }

    /** Explains an empty result of {@link #computeFactorTo}. */
    public String describeAmbiguity(Unit target) {
        String ambiguousSymbol = factor.equals(binaryFactor) ? target.symbol : symbol;
        return "cannot be converted from " + symbol + " to " + target.symbol + ", because " + ambiguousSymbol
                + " may mean "
                + Ascii.toUpperCase(ambiguousSymbol.charAt(0)) + "i" + ambiguousSymbol.substring(1)
                + ". Pass --kilobyte 1024 if it does, as in VMware, OpenStack, Azure and Windows, or --kilobyte 1000.";
    }

    /** Returns whether this is MB or MiB. */
    public boolean isMegabyte() {
        return kind == Kind.SIZE && binaryFactor.compareTo(MEBIBYTES.factor) == 0;
    }

    public boolean isNone() {
        return kind == Kind.NONE;
    }

    public Unit orElse(Unit fallback) {
        return isNone() ? fallback : this;
    }
}
