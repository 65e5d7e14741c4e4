package io.roundpack.migration.search;

import java.util.Arrays;

/**
 * Scores an {@link ExchangeTable} in many dimensions, the binding ones first. Penalties are not negative, so a partial score
 * is a lower bound. Once few exchanges remain below the limit, only those get the other dimensions. See journal/time-series.md.
 */
final class BindingDimensions {
    /** The dimensions that are scored for the whole table between two counts of the remaining exchanges. */
    private static final int BATCH_SIZE = 3;
    /** From this share of the table on, the vectorized loops over all of it are faster than those over the remainder. */
    private static final double MAX_REMAINING_SHARE = 0.12;

    private final Block block;
    private final OverloadPenalties penalties;
    private final int dimensionCount;
    private final float[] demands;
    private final float[] weights;
    /** Each holds the bits of a positive tightness above the dimension, so that sorting orders the dimensions. */
    private final long[] sourceKeys;

    private final long[] targetKeys;
    private final float[] meanExcesses;
    private final int[] positions;

    BindingDimensions(Block block, OverloadPenalties penalties) {
        this.block = block;
        this.penalties = penalties;
        dimensionCount = block.dimensionCount;
        demands = new float[dimensionCount];
        weights = new float[dimensionCount];
        sourceKeys = new long[dimensionCount];
        targetKeys = new long[dimensionCount];
        meanExcesses = new float[dimensionCount];
        for (int index = 0; index < block.binCount * dimensionCount; index++) {
            meanExcesses[index % dimensionCount] +=
                    block.getExcess(index / dimensionCount, index % dimensionCount) / block.binCount;
        }
        positions = new int[block.entryCount];
    }

    /**
     * Adds the penalties of {@link OverloadPenalties#scoreExchanges} to the scores, and returns the work units. A score that ends
     * at or above {@code limit} may lack some.
     */
    long addPenalties(ExchangeTable table, int first, int second, float limit) {
        int bin = block.getBin(first);
        rankDimensions(bin, first, second);
        long work = 40L * dimensionCount;
        int size = table.scores.length;
        int count = size;
        int rank = dimensionCount;
        while (rank > 0 && count > MAX_REMAINING_SHARE * size) {
            for (int end = Math.max(0, rank - BATCH_SIZE); rank > end; ) {
                int target = (int) targetKeys[--rank];
                int source = (int) sourceKeys[rank];
                table.addTargetPenalties(target, demands[target], weights[target]);
                table.addSourcePenalties(
                        source,
                        block.getExcess(bin, source) - demands[source],
                        penalties.getBinWeight(bin, source) - weights[source]);
            }
            count = table.listPositions(positions, limit);
            work += size * (8L + 5 * BATCH_SIZE) / 10;
        }
        while (rank > 0 && count > 0) {
            int target = (int) targetKeys[--rank];
            int source = (int) sourceKeys[rank];
            work += 20 + 6L * count;
            table.addTargetPenalties(target, demands[target], weights[target], positions, count);
            table.addSourcePenalties(
                    source,
                    block.getExcess(bin, source) - demands[source],
                    penalties.getBinWeight(bin, source) - weights[source],
                    positions,
                    count);
            count = table.filterPositions(positions, count, limit);
        }
        return work;
    }

    private void rankDimensions(int bin, int first, int second) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            demands[dimension] = block.demands[first * dimensionCount + dimension];
            weights[dimension] = penalties.getEntryWeight(first, dimension);
            if (second != Block.NONE) {
                demands[dimension] += block.demands[second * dimensionCount + dimension];
                weights[dimension] += penalties.getEntryWeight(second, dimension);
            }
            sourceKeys[dimension] = createKey(block.getExcess(bin, dimension) - demands[dimension], dimension);
            targetKeys[dimension] = createKey(meanExcesses[dimension] + demands[dimension], dimension);
        }
        Arrays.sort(sourceKeys);
        Arrays.sort(targetKeys);
    }

    private static long createKey(float excess, int dimension) {
        return (long) Float.floatToRawIntBits(Math.max(0, excess + 2)) << Integer.SIZE | dimension;
    }
}
