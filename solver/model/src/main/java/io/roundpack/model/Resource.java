package io.roundpack.model;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/**
 * One dimension of a host.
 *
 * @param unit the unit of {@code hostCapacity}; empty for plain numbers
 * @param scale a quantity in {@code unit} times this is the integer that the solver uses; divides a power of ten
 * @param headroom the reserved fraction, in [0, 1)
 * @param reserved headroom as a quantity in {@code unit}, which is subtracted before overcommit
 */
public record Resource(
        String name,
        String unit,
        BigInteger scale,
        BigDecimal hostCapacity,
        BigDecimal overcommit,
        BigDecimal headroom,
        BigDecimal reserved) {

    /** Creates a resource without a reserved quantity. */
    public Resource(
            String name,
            String unit,
            BigInteger scale,
            BigDecimal hostCapacity,
            BigDecimal overcommit,
            BigDecimal headroom) {
        this(name, unit, scale, hostCapacity, overcommit, headroom, BigDecimal.ZERO);
    }

    /** Returns (hostCapacity - reserved) * overcommit * (1 - headroom), in {@code unit}. */
    public BigDecimal computeUsableQuantity() {
        return hostCapacity.subtract(reserved).multiply(overcommit).multiply(BigDecimal.ONE.subtract(headroom));
    }

    /**
     * Returns the usable capacity as a scaled integer. Demands are integers, so rounding down excludes no placement.
     *
     * @throws ArithmeticException if it exceeds the {@code long} range
     */
    public long computeUsableCapacity() {
        return scaleQuantity(computeUsableQuantity()).longValueExact();
    }

    /** Returns hostCapacity * overcommit as a scaled integer: the load that a host may have while VMs move. */
    public BigInteger computeLoadLimit() {
        return scaleQuantity(hostCapacity.multiply(overcommit));
    }

    /** Returns floor(quantity * scale). */
    public BigInteger scaleQuantity(BigDecimal quantity) {
        return quantity.multiply(new BigDecimal(scale))
                .setScale(0, RoundingMode.FLOOR)
                .toBigInteger();
    }

    /** Converts a scaled integer to the exact quantity in {@code unit}. */
    public BigDecimal toQuantity(BigInteger scaledAmount) {
        return new BigDecimal(scaledAmount).divide(new BigDecimal(scale));
    }

    /** Formats a quantity exactly, with the unit. */
    public String formatQuantity(BigDecimal quantity) {
        return (formatNumber(quantity) + " " + unit).strip();
    }

    /** Rounds a total for display: a unit conversion can give it ten or more decimal places. */
    public static BigDecimal roundTotal(BigDecimal total) {
        return total.setScale(3, RoundingMode.CEILING);
    }

    public static String formatNumber(BigDecimal quantity) {
        return quantity.stripTrailingZeros().toPlainString();
    }

    public Resource withScale(BigInteger newScale) {
        return new Resource(name, unit, newScale, hostCapacity, overcommit, headroom, reserved);
    }
}
