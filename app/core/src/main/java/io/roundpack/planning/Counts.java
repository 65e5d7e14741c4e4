package io.roundpack.planning;

import java.util.List;
import java.util.function.ToIntFunction;

/** Totals over the clusters of an input. */
public final class Counts {
    private Counts() {}

    public static <T> int sumCounts(List<T> values, ToIntFunction<T> counter) {
        return values.stream().mapToInt(counter).sum();
    }
}
