package io.roundpack.packing.pool;

import io.roundpack.packing.pricing.PriceVector;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Selects the patterns that the simplex sees: those of least reduced cost overall, and those of least reduced cost for
 * each type. Without the latter, the columns of a degenerate LP would not cover all types.
 */
final class ColumnSelector {
    private static final double COLUMNS_PER_TYPE = 3;
    private static final int COVERING_COLUMN_COUNT = 5;
    private static final int SAMPLE_RANK = 200;
    private static final double PERTURBATION = 1e-6;

    private ColumnSelector() {}

    /** Returns how much less than a host {@code pattern} costs in the simplex, which breaks the ties of a degenerate LP. */
    static double computePerturbation(PatternPool pool, int pattern) {
        return PERTURBATION * pool.tieBreakers[pattern];
    }

    /** Adds the selected {@code patterns} to {@code selected}. {@code reducedCosts} is parallel to them. */
    static void selectColumns(PatternPool pool, int[] patterns, long[] reducedCosts, BitSet selected) {
        double[] keys = new double[patterns.length];
        Arrays.setAll(
                keys,
                position -> (double) reducedCosts[position] / PriceVector.HOST_DUAL_VALUE
                        - computePerturbation(pool, patterns[position]));
        double maxKey = findQuantile(keys, (int) (COLUMNS_PER_TYPE * pool.counts.length));
        // For each type, its best keys and patterns so far in descending order of key.
        double[] bestKeys = new double[COVERING_COLUMN_COUNT * pool.counts.length];
        int[] bestPatterns = new int[bestKeys.length];
        Arrays.fill(bestKeys, Double.POSITIVE_INFINITY);
        Arrays.fill(bestPatterns, -1);
        for (int position = 0; position < patterns.length; position++) {
            int pattern = patterns[position];
            double key = keys[position];
            if (key <= maxKey) {
                selected.set(pattern);
            }
            for (int entry = pool.starts[pattern]; entry < pool.starts[pattern + 1]; entry++) {
                int index = COVERING_COLUMN_COUNT * pool.types[entry];
                if (key < bestKeys[index]) {
                    for (int end = index + COVERING_COLUMN_COUNT - 1;
                            index < end && key < bestKeys[index + 1];
                            index++) {
                        bestKeys[index] = bestKeys[index + 1];
                        bestPatterns[index] = bestPatterns[index + 1];
                    }
                    bestKeys[index] = key;
                    bestPatterns[index] = pattern;
                }
            }
        }
        Arrays.stream(bestPatterns).filter(pattern -> pattern >= 0).forEach(selected::set);
    }

    /** Returns about the value of rank {@code rank}, from a sample. */
    private static double findQuantile(double[] values, int rank) {
        if (rank >= values.length) {
            return Double.POSITIVE_INFINITY;
        }
        int stride = Math.max(1, rank / SAMPLE_RANK);
        double[] sample = new double[(values.length + stride - 1) / stride];
        Arrays.setAll(sample, index -> values[index * stride]);
        Arrays.sort(sample);
        return sample[rank / stride];
    }
}
