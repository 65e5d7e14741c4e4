package io.roundpack.packing.pool;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What an LP is solved over, and from which basis.
 *
 * @param patterns the admitted patterns, ascending; the basis may hold others
 */
@SuppressWarnings("ArrayRecordComponent")
record LpStart(PatternPool pool, int[] patterns, Basis basis) {
    /** Returns this basis over the distinct {@code newPatterns} and {@code keptPatterns} of this pool. */
    LpStart replacePatterns(List<Pattern> newPatterns, int[] keptPatterns, WorkBudget budget) {
        Map<Pattern, Integer> indexes = new LinkedHashMap<>(2 * (newPatterns.size() + keptPatterns.length));
        newPatterns.forEach(pattern -> indexes.put(pattern, indexes.size()));
        Arrays.stream(keptPatterns).forEach(pattern -> indexes.putIfAbsent(pool.getPattern(pattern), indexes.size()));
        int[] admitted = IntStream.range(0, indexes.size()).toArray();
        int[] variables = Arrays.stream(basis.variables())
                .map(variable -> variable < 0
                        ? variable
                        : indexes.computeIfAbsent(pool.getPattern(variable), unused -> indexes.size()))
                .toArray();
        budget.charge(200L * indexes.size());
        return new LpStart(
                new PatternPool(pool.counts, indexes.keySet()),
                admitted,
                new Basis(basis.prices(), variables, basis.weights()));
    }
}
