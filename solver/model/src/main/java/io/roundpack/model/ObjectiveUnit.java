package io.roundpack.model;

import java.math.BigDecimal;

/**
 * Converts the integer objective of the rounds to the user's terms.
 *
 * @param value what an objective of 1 stands for: one host, or the greatest common divisor of the hosts' costs. Its scale is
 *     the number of decimal places of the costs
 */
public record ObjectiveUnit(Objective objective, BigDecimal value) {
    public static final ObjectiveUnit HOSTS = new ObjectiveUnit(Objective.HOSTS, BigDecimal.ONE);

    /** Parses the result of {@link #formatCostUnit}. */
    public static ObjectiveUnit parseCostUnit(String text) {
        return text.isEmpty() ? HOSTS : new ObjectiveUnit(Objective.COST, new BigDecimal(text));
    }

    /** Returns {@link #value} for a cost, and otherwise an empty text. */
    public String formatCostUnit() {
        return isCost() ? value.toPlainString() : "";
    }

    public boolean isCost() {
        return objective == Objective.COST;
    }

    /** Returns the hosts or the cost that an objective of {@code amount} stands for. */
    public BigDecimal toQuantity(long amount) {
        return value.multiply(BigDecimal.valueOf(amount));
    }

    public String formatQuantity(long amount) {
        return toQuantity(amount).toPlainString();
    }

    /** As {@link #toQuantity}, but a number of hosts is an {@link Integer}. */
    public Number toNumber(int amount) {
        return isCost() ? toQuantity(amount) : Integer.valueOf(amount);
    }

    /** Returns {@link #toQuantity} without its decimal point, which is the unit of a gap. */
    public int toScaledInteger(int amount) {
        return Math.multiplyExact(amount, value.unscaledValue().intValueExact());
    }

    /** Returns the name of the JSON field for a lower bound. That for the objective itself is {@link Objective#formatName}. */
    public String getBoundField() {
        return isCost() ? "cost_lower_bound" : "lower_bound";
    }
}
