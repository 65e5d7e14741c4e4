package io.roundpack.migration.search;

import java.util.stream.IntStream;

/**
 * Scales each search cost of a {@link Block} by a power of the item's relative size. Large items then return to their
 * origins first, while the small ones can still make room for them. With equal costs the small ones settle first.
 */
final class SizeBias {
    private static final double MIN_SQUARED_SIZE = 1e-6;
    /** Keeps the cost of the smallest items above the final temperature. */
    private static final double MIN_LOG_RATIO = -1.5;

    private static final int WORK_PER_ENTRY = 50;

    private final Block block;
    /** By entry, the logarithm of its Euclidean norm over the items' geometric mean. */
    private final double[] logRatios;

    private float exponent;

    SizeBias(Block block) {
        this.block = block;
        double[] logSizes = IntStream.range(0, block.entryCount)
                .mapToDouble(entry -> StrictMath.log(MIN_SQUARED_SIZE + block.computeSquaredSize(entry)) / 2)
                .toArray();
        double mean = 0;
        for (int entry = 0; entry < block.entryCount; entry++) {
            mean += block.isVacancy(entry) ? 0 : logSizes[entry] / (block.entryCount - block.binCount);
        }
        logRatios = new double[block.entryCount];
        for (int entry = 0; entry < block.entryCount; entry++) {
            logRatios[entry] = Math.max(MIN_LOG_RATIO, logSizes[entry] - mean);
        }
    }

    /** Returns the work units. */
    long setExponent(float newExponent) {
        if (newExponent == exponent) {
            return 0;
        }
        exponent = newExponent;
        for (int entry = 0; entry < block.entryCount; entry++) {
            block.searchCosts[entry] = block.getBaseCost(entry) * (float) StrictMath.exp(exponent * logRatios[entry]);
        }
        return (long) WORK_PER_ENTRY * block.entryCount;
    }
}
