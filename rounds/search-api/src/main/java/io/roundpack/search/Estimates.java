package io.roundpack.search;

import java.util.OptionalDouble;

/**
 * What a problem reports about its optimum, for users. The engine stores these values and decides nothing by them.
 *
 * @param relaxationValue the approximate value of a relaxation, such as an LP. It is no bound.
 */
public record Estimates(OptionalDouble relaxationValue) {
    public static final Estimates NONE = new Estimates(OptionalDouble.empty());
}
