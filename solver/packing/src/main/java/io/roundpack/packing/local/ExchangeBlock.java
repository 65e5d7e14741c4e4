package io.roundpack.packing.local;

import java.util.Arrays;

/**
 * The subsets of a few consecutive hosts, laid out so that one outgoing subset is scored against all of them at once.
 * The loops are element-wise, which the JIT compiler vectorizes with the same result at any vector width. Unlike the
 * Vector API, they are also fast enough before they are compiled.
 */
public final class ExchangeBlock {
    /** Makes the overload penalty concave, so that the search concentrates overload on few hosts. */
    private static final float SURCHARGE_SLOPE = 16;

    private static final float SURCHARGE_RANGE = ScaledItems.CAPACITY / 2048f;

    /** By dimension, then entry. */
    final float[][] demands;
    /** The excess of the entry's host without the entry's items, by dimension, then entry. */
    final float[][] remainingExcesses;
    /** The weights of the entry's host, by dimension, then entry. */
    final float[][] weights;
    /** The negated current cost of the entry's host, or infinity for an unused entry. */
    final float[] initialScores;

    public ExchangeBlock(int dimensionCount, int entryCount) {
        demands = new float[dimensionCount][entryCount];
        remainingExcesses = new float[dimensionCount][entryCount];
        weights = new float[dimensionCount][entryCount];
        initialScores = new float[entryCount];
        Arrays.fill(initialScores, Float.POSITIVE_INFINITY);
    }

    /** Returns zero for an excess up to zero. It has no branch: {@code x + |x|} is twice the positive part of x. */
    static float computePenalty(float excess) {
        float beyondRange = excess - SURCHARGE_RANGE;
        return (1 + SURCHARGE_SLOPE) * (excess + Math.abs(excess))
                - SURCHARGE_SLOPE * (beyondRange + Math.abs(beyondRange));
    }

    /** Adds to each score the cost of the entry's host in {@code dimension} after it receives {@code demand}. */
    public void addTargetCosts(int dimension, float demand, float[] scores) {
        float[] excesses = remainingExcesses[dimension];
        float[] entryWeights = weights[dimension];
        for (int entry = 0; entry < excesses.length; entry++) {
            scores[entry] += entryWeights[entry] * computePenalty(excesses[entry] + demand);
        }
    }

    /** Adds to each score the cost in {@code dimension} of a host at {@code excess} after it receives the entry. */
    public void addSourceCosts(int dimension, float excess, float weight, float[] scores) {
        float[] entryDemands = demands[dimension];
        for (int entry = 0; entry < entryDemands.length; entry++) {
            scores[entry] += weight * computePenalty(entryDemands[entry] + excess);
        }
    }

    /** Returns the first entry from {@code fromEntry} on whose score is below {@code limit}, or -1. */
    int findScoreBelow(float[] scores, int fromEntry, float limit) {
        for (int entry = fromEntry; entry < initialScores.length; entry++) {
            if (scores[entry] < limit) {
                return entry;
            }
        }
        return -1;
    }
}
