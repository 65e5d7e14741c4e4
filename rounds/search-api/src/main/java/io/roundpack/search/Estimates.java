package io.roundpack.search;

import java.util.Optional;
import java.util.OptionalDouble;

/**
 * What a problem reports about its optimum, for users. The engine stores these values and decides nothing by them.
 *
 * @param relaxationValue the approximate value of a relaxation, such as an LP. It is no bound.
 * @param treeProgress that of the open tree that would close or narrow the gap
 */
public record Estimates(OptionalDouble relaxationValue, Optional<TreeProgress> treeProgress) {
    public static final Estimates NONE = new Estimates(OptionalDouble.empty());

    public Estimates(OptionalDouble relaxationValue) {
        this(relaxationValue, Optional.empty());
    }
}
