package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A filter for "which types fit this residual capacity", 64 types per query. It has false positives but no false
 * negatives. Quantities of the five fullest dimensions are rounded down to 11 bits and packed into one {@code long}.
 */
final class FitIndex {
    private static final int LANE_COUNT = 5;
    private static final int LANE_BITS = 12;
    private static final int MAX_LANE_VALUE = (1 << (LANE_BITS - 1)) - 1;
    private static final long GUARD_BITS = 0x800800800800800L;
    private static final int LEVEL_SHIFT = 3;
    private static final int LEVEL_MASK = MAX_LANE_VALUE >> LEVEL_SHIFT;
    private static final int LEVEL_COUNT = LEVEL_MASK + 1;
    private static final int WINDOW_STRIDE = LANE_COUNT * LEVEL_COUNT;

    private final int[] laneDimensions = new int[LANE_COUNT];
    private final double[] laneScales = new double[LANE_COUNT];
    private final long[] packedDemands;
    /** For each window, lane and level: the types whose demand is at that level or lower. */
    private final long[] masks;

    /** Indexes {@code types}; the position of a type in that array is its rank. */
    FitIndex(PackingNode node, int[] types) {
        double[] totals = new double[node.getDimensionCount()];
        for (int type : types) {
            for (int dimension = 0; dimension < totals.length; dimension++) {
                totals[dimension] += node.getCount(type) * node.getRelativeDemand(type, dimension);
            }
        }
        Integer[] dimensions = IntStream.range(0, totals.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -totals[dimension]))
                .toArray(Integer[]::new);
        packedDemands = new long[types.length];
        masks = new long[(types.length / 32 + 1) * WINDOW_STRIDE];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int dimension = dimensions[lane % dimensions.length];
            laneDimensions[lane] = dimension;
            laneScales[lane] = (double) MAX_LANE_VALUE / node.getCapacity(dimension);
            for (int rank = 0; rank < types.length; rank++) {
                int value = (int) (node.getDemand(types[rank], dimension) * laneScales[lane]);
                packedDemands[rank] |= (long) value << (lane * LANE_BITS);
                int slot = (rank / 32) * WINDOW_STRIDE + lane * LEVEL_COUNT + (value >> LEVEL_SHIFT);
                masks[slot] |= 1L << (rank % 32);
                if (rank >= 32) {
                    masks[slot - WINDOW_STRIDE] |= 1L << (32 + rank % 32);
                }
            }
        }
        for (int start = 0; start < masks.length; start += LEVEL_COUNT) {
            for (int level = 1; level < LEVEL_COUNT; level++) {
                masks[start + level] |= masks[start + level - 1];
            }
        }
    }

    long packResidual(long[] residual) {
        long packed = 0;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            // The offset keeps rounding errors from excluding an exact fit.
            packed |= (long) (residual[laneDimensions[lane]] * laneScales[lane] + 1e-6) << (lane * LANE_BITS);
        }
        return packed;
    }

    /** Returns the packed residual after adding the type at {@code rank}. */
    long subtractDemand(long packedResidual, int rank) {
        return (packedResidual | GUARD_BITS) - packedDemands[rank];
    }

    /** Returns whether no lane of a result of {@link #subtractDemand} is negative. */
    static boolean isValid(long difference) {
        return (difference & GUARD_BITS) == GUARD_BITS;
    }

    /** Returns which of the 64 ranks from {@code 32 * window} on may fit {@code packedResidual}. */
    long findCandidates(long packedResidual, int window) {
        int base = window * WINDOW_STRIDE;
        long levels = packedResidual >>> LEVEL_SHIFT;
        return masks[base + ((int) levels & LEVEL_MASK)]
                & masks[base + LEVEL_COUNT + ((int) (levels >>> LANE_BITS) & LEVEL_MASK)]
                & masks[base + 2 * LEVEL_COUNT + ((int) (levels >>> (2 * LANE_BITS)) & LEVEL_MASK)]
                & masks[base + 3 * LEVEL_COUNT + ((int) (levels >>> (3 * LANE_BITS)) & LEVEL_MASK)]
                & masks[base + 4 * LEVEL_COUNT + ((int) (levels >>> (4 * LANE_BITS)) & LEVEL_MASK)];
    }
}
