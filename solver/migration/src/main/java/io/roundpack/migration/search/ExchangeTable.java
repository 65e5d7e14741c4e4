package io.roundpack.migration.search;

/**
 * Consecutive entries of a {@link Block}, laid out so that one outgoing set is scored against all of them at once. The
 * loops are element-wise, which the JIT compiler vectorizes with the same result at any vector width.
 */
final class ExchangeTable {
    /** Makes the penalty concave, so that overload concentrates on few hosts and exact fits last. */
    private static final float ROOT_COEFFICIENT = 0.05f;

    final int firstEntry;
    /** This and the next three are indexed by dimension, then by position. */
    final float[][] demands;
    /** What the entry contributes to the weight of its bin. */
    final float[][] weights;
    /** The excess of the entry's bin without the entry. */
    final float[][] remainingExcesses;
    /** The weight of the entry's bin without the entry. */
    final float[][] remainingWeights;
    /** The entry's cost of leaving its bin minus that bin's penalty, or infinity for a pinned entry. */
    final float[] initialScores;

    final float[] scores;

    ExchangeTable(int dimensionCount, int firstEntry, int size) {
        this.firstEntry = firstEntry;
        demands = new float[dimensionCount][size];
        weights = new float[dimensionCount][size];
        remainingExcesses = new float[dimensionCount][size];
        remainingWeights = new float[dimensionCount][size];
        initialScores = new float[size];
        scores = new float[size];
    }

    /** Returns zero for an excess up to zero. It has no branch: {@code x + |x|} is twice the positive part of x. */
    static float computePenalty(float excess) {
        float overload = excess + Math.abs(excess);
        return overload + ROOT_COEFFICIENT * (float) Math.sqrt(overload);
    }

    /** Returns the overload for which {@link #computePenalty} gives {@code penalty}. */
    static float computeOverload(float penalty) {
        float root = (float) Math.sqrt(ROOT_COEFFICIENT * ROOT_COEFFICIENT / 4 + penalty) - ROOT_COEFFICIENT / 2;
        return root * root / 2;
    }

    void resetScores() {
        System.arraycopy(initialScores, 0, scores, 0, scores.length);
    }

    /** Adds the penalty of each entry's bin once a set of this demand and weight has replaced the entry. */
    void addTargetPenalties(int dimension, float demand, float weight) {
        addPenalties(scores, remainingExcesses[dimension], demand, remainingWeights[dimension], weight);
    }

    /** Adds the penalty of a bin with this excess and weight once it has received each entry. */
    void addSourcePenalties(int dimension, float excess, float weight) {
        addPenalties(scores, demands[dimension], excess, weights[dimension], weight);
    }

    private static void addPenalties(float[] scores, float[] excesses, float excess, float[] weights, float weight) {
        for (int position = 0; position < scores.length; position++) {
            scores[position] += (weights[position] + weight) * computePenalty(excesses[position] + excess);
        }
    }

    /** As {@link #addTargetPenalties(int, float, float)}, for the first {@code count} of {@code positions}. */
    void addTargetPenalties(int dimension, float demand, float weight, int[] positions, int count) {
        addPenalties(remainingExcesses[dimension], demand, remainingWeights[dimension], weight, positions, count);
    }

    void addSourcePenalties(int dimension, float excess, float weight, int[] positions, int count) {
        addPenalties(demands[dimension], excess, weights[dimension], weight, positions, count);
    }

    private void addPenalties(
            float[] excesses, float excess, float[] entryWeights, float weight, int[] positions, int count) {
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            scores[position] += (entryWeights[position] + weight) * computePenalty(excesses[position] + excess);
        }
    }

    /** Writes the positions whose score is below {@code limit} to {@code positions}, and returns their number. */
    int listPositions(int[] positions, float limit) {
        int count = 0;
        for (int position = 0; position < scores.length; position++) {
            positions[count] = position;
            count += Float.floatToRawIntBits(scores[position] - limit) >>> 31;
        }
        return count;
    }

    /** Keeps those of the first {@code count} of {@code positions} whose score is below {@code limit}, and returns their number. */
    int filterPositions(int[] positions, int count, float limit) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int position = positions[index];
            positions[keptCount] = position;
            keptCount += Float.floatToRawIntBits(scores[position] - limit) >>> 31;
        }
        return keptCount;
    }

    /** Adds {@code change} to the scores of those of the first {@code count} of {@code entries} that are in this table. */
    void addToScores(int[] entries, int count, float change) {
        for (int index = 0; index < count; index++) {
            addToScore(entries[index], change);
        }
    }

    void addToScore(int entry, float change) {
        int position = entry - firstEntry;
        if (position >= 0 && position < scores.length) {
            scores[position] += change;
        }
    }

    /** Returns the first position from {@code fromPosition} on whose score is below {@code limit}, or -1. */
    int findScoreBelow(int fromPosition, float limit) {
        for (int position = fromPosition; position < scores.length; position++) {
            if (scores[position] < limit) {
                return position;
            }
        }
        return -1;
    }
}
