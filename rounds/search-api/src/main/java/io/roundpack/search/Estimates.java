package io.roundpack.search;

import java.util.OptionalDouble;

/**
 * What a problem reports about its optimum, for users. The engine stores these values and decides nothing by them.
 *
 * @param relaxationValue the approximate value of a relaxation, such as an LP. It is no bound.
 * @param fractionalBound the proven bound before rounding up, which shows progress between two integers
 */
public record Estimates(OptionalDouble relaxationValue, OptionalDouble fractionalBound) {
    public static final Estimates NONE = new Estimates(OptionalDouble.empty(), OptionalDouble.empty());
}
