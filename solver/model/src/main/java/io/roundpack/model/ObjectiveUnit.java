package io.roundpack.model;

import java.math.BigDecimal;

/**
 * Converts the integer objective of the rounds to the user's terms.
 *
 * @param value what an objective of 1 stands for: one host, or the greatest common divisor of the hosts' costs. Its scale is
 *     the number of decimal places of the costs
 * @param zeroCostHostCount the hosts with a cost of 0. They stay on, and each adds 1 to every objective. A bound also
 *     holds for a placement that powers one off, because that placement has the same cost with the host on
 */
public record ObjectiveUnit(Objective objective, BigDecimal value, int zeroCostHostCount) {
    public static final ObjectiveUnit HOSTS = new ObjectiveUnit(Objective.HOSTS, BigDecimal.ONE, 0);

    /** Parses the result of {@link #formatCostUnit}. */
    public static ObjectiveUnit parseCostUnit(String text) {
        if (text.isEmpty()) {
            return HOSTS;
        }
        String[] parts = text.split(" ", 2);
        return new ObjectiveUnit(
                Objective.COST, new BigDecimal(parts[0]), parts.length > 1 ? Integer.parseInt(parts[1]) : 0);
    }

    /** Returns {@link #value} and any {@link #zeroCostHostCount} after a space for a cost, and otherwise an empty text. */
    public String formatCostUnit() {
        return isCost() ? value.toPlainString() + (zeroCostHostCount > 0 ? " " + zeroCostHostCount : "") : "";
    }

    public boolean isCost() {
        return objective == Objective.COST;
    }

    /** Returns the hosts or the cost that an objective of {@code amount} stands for. */
    public BigDecimal toQuantity(long amount) {
        return scaleAmount(amount - zeroCostHostCount);
    }

    /** As {@link #toQuantity}, for a fractional objective. */
    public double toEstimate(double amount) {
        return (amount - zeroCostHostCount) * value.doubleValue();
    }

    /** Returns the hosts or the cost that a difference of two objectives stands for. */
    public BigDecimal scaleAmount(long difference) {
        return value.multiply(BigDecimal.valueOf(difference));
    }

    public String formatQuantity(long amount) {
        return toQuantity(amount).toPlainString();
    }

    /** As {@link #toQuantity}, but a number of hosts is an {@link Integer}. */
    public Number toNumber(int amount) {
        return isCost() ? toQuantity(amount) : Integer.valueOf(amount);
    }

    /** Returns {@link #scaleAmount} without its decimal point, which is the unit of a gap. */
    public int toScaledInteger(int amount) {
        return Math.multiplyExact(amount, value.unscaledValue().intValueExact());
    }

    /** Returns the name of the JSON field for a lower bound. That for the objective itself is {@link Objective#formatName}. */
    public String getBoundField() {
        return isCost() ? "cost_lower_bound" : "lower_bound";
    }
}
