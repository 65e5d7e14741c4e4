package io.roundpack.verifier.certificate;

import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.verifier.VerificationException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;

/** Every feasible pattern above the threshold of a knapsack. Immutable outside this class. */
final class PatternPool {
    /** Twice the size of the solver's largest pool. It limits the memory that a forged definition can take. */
    private static final int MAX_PATTERN_COUNT = 1 << 22;

    /** The root type of each copy in each pattern. Pattern i has the indexes from starts[i] to starts[i + 1], exclusive. */
    final int[] types;

    final int[] starts;
    /** For each root type, the ascending indexes of the patterns that hold it, once for each copy. */
    private final int[][] patternsByType;

    PatternPool(Knapsack knapsack, int typeCount) {
        ImmutableIntArray.Builder typesBuilder = ImmutableIntArray.builder();
        ImmutableIntArray.Builder lengths = ImmutableIntArray.builder().add(0);
        AtomicInteger patternCount = new AtomicInteger();
        KnapsackSearch.PatternSink sink = (patternTypes, dualValue) -> {
            if (patternCount.incrementAndGet() > MAX_PATTERN_COUNT) {
                throw new VerificationException("the pool has more than %d patterns", MAX_PATTERN_COUNT);
            }
            typesBuilder.addAll(patternTypes);
            lengths.add(patternTypes.length);
        };
        new KnapsackSearch(knapsack, sink).searchShard(0, 1);
        types = typesBuilder.build().toArray();
        starts = lengths.build().toArray();
        for (int index = 1; index < starts.length; index++) {
            starts[index] += starts[index - 1];
        }
        int[] copyCounts = new int[typeCount];
        Arrays.stream(types).forEach(type -> copyCounts[type]++);
        patternsByType = Arrays.stream(copyCounts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int pattern = getPatternCount() - 1; pattern >= 0; pattern--) {
            for (int index = starts[pattern]; index < starts[pattern + 1]; index++) {
                patternsByType[types[index]][--copyCounts[types[index]]] = pattern;
            }
        }
    }

    int getPatternCount() {
        return starts.length - 1;
    }

    /** Clears the patterns that violate a decision on two markers, which no pattern holds more than once. */
    void removeViolations(PoolClaim.Decision decision, BitSet patterns) {
        int[] left = patternsByType[decision.firstMarker()];
        int[] right = patternsByType[decision.secondMarker()];
        for (int leftIndex = 0, rightIndex = 0; leftIndex < left.length || rightIndex < right.length; ) {
            int leftPattern = leftIndex < left.length ? left[leftIndex] : Integer.MAX_VALUE;
            int rightPattern = rightIndex < right.length ? right[rightIndex] : Integer.MAX_VALUE;
            if ((leftPattern == rightPattern) != decision.isTogether()) {
                patterns.clear(Math.min(leftPattern, rightPattern));
            }
            leftIndex += leftPattern <= rightPattern ? 1 : 0;
            rightIndex += rightPattern <= leftPattern ? 1 : 0;
        }
    }
}
