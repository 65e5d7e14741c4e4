package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * A filter for "which types fit this residual capacity", 64 types per query. It has false positives but no false
 * negatives. Quantities of the five fullest dimensions are rounded down to 11 bits and packed into one {@code long}.
 */
public final class FitIndex {
    private static final int LANE_COUNT = 5;
    private static final int LANE_BITS = 12;
    private static final int MAX_LANE_VALUE = (1 << (LANE_BITS - 1)) - 1;
    private static final long GUARD_BITS = 0x800800800800800L;
    private static final int LEVEL_SHIFT = 4;
    private static final int LEVEL_MASK = MAX_LANE_VALUE >> LEVEL_SHIFT;
    private static final int LEVEL_COUNT = LEVEL_MASK + 1;

    private final int[] laneDimensions = new int[LANE_COUNT];
    private final double[] laneScales = new double[LANE_COUNT];
    private final long[] packedDemands;
    /** One row of bits for each lane and level: the ranks whose demand is at that level or lower. */
    private final long[] rows;

    private final int rowLength;

    /** Indexes {@code types}; the position of a type in that array is its rank. */
    public FitIndex(PackingNode node, int[] types) {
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
        rowLength = types.length / 64 + 1;
        rows = new long[LANE_COUNT * LEVEL_COUNT * rowLength];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int dimension = dimensions[lane % dimensions.length];
            laneDimensions[lane] = dimension;
            laneScales[lane] = (double) MAX_LANE_VALUE / node.getCapacity(dimension);
            int laneStart = lane * LEVEL_COUNT * rowLength;
            for (int rank = 0; rank < types.length; rank++) {
                int value = (int) (node.getDemand(types[rank], dimension) * laneScales[lane]);
                packedDemands[rank] |= (long) value << (lane * LANE_BITS);
                rows[laneStart + (value >> LEVEL_SHIFT) * rowLength + rank / 64] |= 1L << rank;
            }
            for (int offset = laneStart + rowLength; offset < laneStart + LEVEL_COUNT * rowLength; offset++) {
                rows[offset] |= rows[offset - rowLength];
            }
        }
    }

    /** Removes the type at {@code rank} from all later results. */
    void removeType(int rank) {
        for (int level = 0; level < LEVEL_COUNT; level++) {
            rows[level * rowLength + rank / 64] &= ~(1L << rank);
        }
    }

    public long packResidual(long[] residual) {
        long packed = 0;
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            // The offset keeps rounding errors from excluding an exact fit.
            packed |= (long) (residual[laneDimensions[lane]] * laneScales[lane] + 1e-6) << (lane * LANE_BITS);
        }
        return packed;
    }

    /** Returns the packed residual after adding the type at {@code rank}. */
    public long subtractDemand(long packedResidual, int rank) {
        return (packedResidual | GUARD_BITS) - packedDemands[rank];
    }

    /** Returns whether no lane of a result of {@link #subtractDemand} is negative. */
    public static boolean isValid(long difference) {
        return (difference & GUARD_BITS) == GUARD_BITS;
    }

    /** Returns which of the 64 ranks from {@code firstRank}, a multiple of 64, may fit {@code packedResidual}. */
    public long findCandidates(long packedResidual, int firstRank) {
        int word = firstRank >> 6;
        return rows[findRow(packedResidual, 0) + word]
                & rows[findRow(packedResidual, 1) + word]
                & rows[findRow(packedResidual, 2) + word]
                & rows[findRow(packedResidual, 3) + word]
                & rows[findRow(packedResidual, 4) + word];
    }

    /** Returns whether a rank below {@code endRank}, in the last {@code wordCount} words, may fit {@code packedResidual}. */
    boolean hasCandidateBelow(long packedResidual, int endRank, int wordCount) {
        int row0 = findRow(packedResidual, 0);
        int row1 = findRow(packedResidual, 1);
        int row2 = findRow(packedResidual, 2);
        int row3 = findRow(packedResidual, 3);
        int row4 = findRow(packedResidual, 4);
        long mask = ~(-1L << endRank);
        int firstWord = Math.max(0, (endRank >> 6) - wordCount + 1);
        for (int word = endRank >> 6; word >= firstWord; word--, mask = -1L) {
            long candidates = mask
                    & rows[row0 + word]
                    & rows[row1 + word]
                    & rows[row2 + word]
                    & rows[row3 + word]
                    & rows[row4 + word];
            for (; candidates != 0; candidates &= candidates - 1) {
                if (isValid(subtractDemand(packedResidual, 64 * word + Long.numberOfTrailingZeros(candidates)))) {
                    return true;
                }
            }
        }
        return false;
    }

    private int findRow(long packedResidual, int lane) {
        int level = (int) (packedResidual >>> (lane * LANE_BITS + LEVEL_SHIFT)) & LEVEL_MASK;
        return (lane * LEVEL_COUNT + level) * rowLength;
    }
}
