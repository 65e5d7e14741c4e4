package io.roundpack.packing.pool;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.Collection;

/** An immutable list of patterns in compressed form, and the copies of each type that a placement must hold. */
final class PatternPool {
    /** Zero for the types that are left out. */
    final int[] counts;
    /** Pattern {@code j} holds the ascending types from {@code types[starts[j]]} to {@code types[starts[j + 1] - 1]}. */
    final int[] starts;

    final int[] types;

    /** From 0 to 1, a function of the pattern and not of its index, so that it is the same in every pool. */
    final float[] tieBreakers;

    /** A bit for each type of a pattern, by its id modulo 64, which rules most types out without a search. */
    private final long[] signatures;

    PatternPool(int[] counts, Collection<Pattern> patterns) {
        this.counts = counts;
        starts = new int[patterns.size() + 1];
        types = new int[patterns.stream().mapToInt(Pattern::size).sum()];
        tieBreakers = new float[patterns.size()];
        signatures = new long[patterns.size()];
        int patternCount = 0;
        for (Pattern pattern : patterns) {
            tieBreakers[patternCount] = (float) new SeededRandom(pattern.hashCode()).nextDouble();
            int end = starts[patternCount++];
            for (int index = 0; index < pattern.size(); index++) {
                signatures[patternCount - 1] |= 1L << pattern.getType(index);
                types[end++] = pattern.getType(index);
            }
            starts[patternCount] = end;
        }
    }

    int size() {
        return starts.length - 1;
    }

    Pattern getPattern(int pattern) {
        return Pattern.of(Arrays.copyOfRange(types, starts[pattern], starts[pattern + 1]));
    }

    boolean containsType(int pattern, int type) {
        if ((signatures[pattern] >>> type & 1) == 0) {
            return false;
        }
        for (int entry = starts[pattern]; entry < starts[pattern + 1]; entry++) {
            if (types[entry] == type) {
                return true;
            }
        }
        return false;
    }

    /** Returns the least count of the types of {@code pattern}, which limits the hosts that can hold it. */
    int computeHostLimit(int pattern) {
        int limit = Integer.MAX_VALUE;
        for (int entry = starts[pattern]; entry < starts[pattern + 1]; entry++) {
            limit = Math.min(limit, counts[types[entry]]);
        }
        return limit;
    }
}
