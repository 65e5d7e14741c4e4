package io.roundpack.packing.count;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A linear form with non-negative integer weights over the indexes from {@code start} to {@code end}, exclusive. */
final class Row {
    final int start;
    final int end;

    /** For every index, also outside the range. Null if every weight in the range is 1. */
    private final int @Nullable [] weights;

    /** The weights times {@link #scale}. Empty without weights. */
    final double[] coefficients;

    final int maxWeight;

    /** The LP's coefficient of a weight of 1. */
    final double scale;

    Row(int start, int end, int @Nullable [] weights, double scale) {
        this.start = start;
        this.end = end;
        this.weights = weights;
        this.scale = scale;
        int highestWeight = 1;
        coefficients = new double[weights == null ? 0 : weights.length];
        if (weights != null) {
            for (int index = start; index < end; index++) {
                coefficients[index] = scale * weights[index];
                highestWeight = Math.max(highestWeight, weights[index]);
            }
        }
        maxWeight = highestWeight;
    }

    boolean isWeighted() {
        return weights != null;
    }

    int getWeight(int index) {
        if (index < start || index >= end) {
            return 0;
        }
        return weights == null ? 1 : weights[index];
    }

    double getCoefficient(int index) {
        return scale * getWeight(index);
    }

    /** Returns this row over the ascending {@code indexes}, renumbered from 0. */
    Row selectIndexes(int[] indexes) {
        int selectedStart = countBelow(indexes, start);
        int selectedEnd = countBelow(indexes, end);
        int[] selectedWeights = null;
        if (weights != null) {
            selectedWeights = new int[indexes.length];
            for (int index = selectedStart; index < selectedEnd; index++) {
                selectedWeights[index] = weights[indexes[index]];
            }
        }
        return new Row(selectedStart, selectedEnd, selectedWeights, scale);
    }

    private static int countBelow(int[] values, int limit) {
        int index = Arrays.binarySearch(values, limit);
        return index < 0 ? ~index : index;
    }

    /** Subtracts {@code multiplier} times the weights from {@code target}. The caller excludes overflow. */
    void subtractWeights(long[] target, long multiplier) {
        int[] source = weights;
        if (source == null) {
            for (int index = start; index < end; index++) {
                target[index] -= multiplier;
            }
        } else {
            for (int index = start; index < end; index++) {
                target[index] -= multiplier * source[index];
            }
        }
    }
}
