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
 * @param agentDemand the quantity in {@code unit} that per-host agents take from every host that is on
 * @param sample the header of the column if this dimension is one sample of the resource {@code name}, and otherwise empty
 */
public record Resource(
        String name,
        String unit,
        BigInteger scale,
        BigDecimal hostCapacity,
        BigDecimal overcommit,
        BigDecimal headroom,
        BigDecimal reserved,
        BigDecimal agentDemand,
        String sample) {
    /** Creates a resource that is no sample. */
    public Resource(
            String name,
            String unit,
            BigInteger scale,
            BigDecimal hostCapacity,
            BigDecimal overcommit,
            BigDecimal headroom,
            BigDecimal reserved,
            BigDecimal agentDemand) {
        this(name, unit, scale, hostCapacity, overcommit, headroom, reserved, agentDemand, "");
    }

    /** Creates a resource without a reserved quantity or agents. */
    public Resource(
            String name,
            String unit,
            BigInteger scale,
            BigDecimal hostCapacity,
            BigDecimal overcommit,
            BigDecimal headroom) {
        this(name, unit, scale, hostCapacity, overcommit, headroom, BigDecimal.ZERO, BigDecimal.ZERO);
    }

    /** Returns (hostCapacity - reserved) * overcommit * (1 - headroom) - agentDemand, in {@code unit}. */
    public BigDecimal computeUsableQuantity() {
        return hostCapacity
                .subtract(reserved)
                .multiply(overcommit)
                .multiply(BigDecimal.ONE.subtract(headroom))
                .subtract(agentDemand);
    }

    /**
     * Returns the usable capacity as a scaled integer. Demands are integers, so rounding down excludes no placement.
     *
     * @throws ArithmeticException if it exceeds the {@code long} range
     */
    public long computeUsableCapacity() {
        return scaleQuantity(computeUsableQuantity()).longValueExact();
    }

    /** Returns hostCapacity * overcommit - agentDemand, scaled: the load that a host may have while VMs move. */
    public BigInteger computeLoadLimit() {
        return scaleQuantity(computeLimitQuantity());
    }

    /** Returns {@link #computeLoadLimit} exactly, in {@code unit}. */
    public BigDecimal computeLimitQuantity() {
        return hostCapacity.multiply(overcommit).subtract(agentDemand);
    }

    /** Returns {@link #computeLoadLimit}, or the greatest {@code long} if that is lower. */
    public long computeLongLoadLimit() {
        return computeLoadLimit().min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    }

    /** Returns floor(quantity * scale). */
    public BigInteger scaleQuantity(BigDecimal quantity) {
        return quantity.multiply(new BigDecimal(scale))
                .setScale(0, RoundingMode.FLOOR)
                .toBigInteger();
    }

    /** Converts a scaled integer to the exact quantity in {@code unit}. */
    public BigDecimal toQuantity(BigInteger scaledAmount) {
        // An exact division is slow even by 1.
        return scale.equals(BigInteger.ONE)
                ? new BigDecimal(scaledAmount)
                : new BigDecimal(scaledAmount).divide(new BigDecimal(scale));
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
        return (quantity.scale() == 0 ? quantity : quantity.stripTrailingZeros()).toPlainString();
    }

    public boolean isSample() {
        return !sample.isEmpty();
    }

    /** Returns the name of this dimension for a message. */
    public String formatName() {
        return isSample() ? name + " at " + BadInputException.quoteText(sample) : name;
    }

    public Resource withSample(String newSample) {
        return new Resource(name, unit, scale, hostCapacity, overcommit, headroom, reserved, agentDemand, newSample);
    }

    public Resource withScale(BigInteger newScale) {
        return new Resource(name, unit, newScale, hostCapacity, overcommit, headroom, reserved, agentDemand, sample);
    }

    public Resource withHostCapacity(BigDecimal newCapacity) {
        return new Resource(name, unit, scale, newCapacity, overcommit, headroom, reserved, agentDemand, sample);
    }

    public Resource withAgentDemand(BigDecimal newDemand) {
        return new Resource(
                name, unit, scale, hostCapacity, overcommit, headroom, reserved, normalizeQuantity(newDemand), sample);
    }

    /** Returns the one representation of {@code quantity} that has no exponent and no trailing fractional zeros. */
    public static BigDecimal normalizeQuantity(BigDecimal quantity) {
        return new BigDecimal(formatNumber(quantity));
    }
}
