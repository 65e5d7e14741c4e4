package io.roundpack.packing.simplex;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import java.util.Arrays;

/**
 * A sparse matrix as a sequence of steps {@code x[target] += factor * x[source]}. Its vectors have two to five entries, so
 * a loop for each vector would spend most of its time on mispredicted branches.
 */
final class SparseSteps {
    private int[] targets = new int[1024];
    private int[] sources = new int[targets.length];
    private double[] factors = new double[targets.length];
    private int count;

    void addStep(int target, int source, double factor) {
        if (count == targets.length) {
            targets = Arrays.copyOf(targets, 2 * count);
            sources = Arrays.copyOf(sources, 2 * count);
            factors = Arrays.copyOf(factors, 2 * count);
        }
        targets[count] = target;
        sources[count] = source;
        factors[count++] = factor;
    }

    int size() {
        return count;
    }

    void reverseOrder() {
        Ints.reverse(targets, 0, count);
        Ints.reverse(sources, 0, count);
        Doubles.reverse(factors, 0, count);
    }

    /** Adds the product of the matrix and {@code input} to {@code output}. */
    void addProduct(double[] input, double[] output) {
        for (int step = 0; step < count; step++) {
            output[targets[step]] += factors[step] * input[sources[step]];
        }
    }

    /** Applies the steps in place to each of two vectors. */
    void applySteps(double[] first, double[] second) {
        for (int step = 0; step < count; step++) {
            int target = targets[step];
            int source = sources[step];
            double factor = factors[step];
            first[target] += factor * first[source];
            second[target] += factor * second[source];
        }
    }

    /** Applies the transpose of {@link #applySteps}. */
    void applyTransposedSteps(double[] values) {
        for (int step = count - 1; step >= 0; step--) {
            values[sources[step]] += factors[step] * values[targets[step]];
        }
    }
}
