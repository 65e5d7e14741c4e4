package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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
    private static final int LEVEL_SHIFT = 4;
    private static final int LEVEL_MASK = MAX_LANE_VALUE >> LEVEL_SHIFT;
    private static final int LEVEL_COUNT = LEVEL_MASK + 1;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final int[] laneDimensions = new int[LANE_COUNT];
    private final double[] laneScales = new double[LANE_COUNT];
    private final long[] packedDemands;
    /** One row of bits for each lane and level: the ranks whose demand is at that level or lower. */
    private final byte[] rows;

    private final int rowLength;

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
        rowLength = (types.length / 64 + 1) * Long.BYTES;
        rows = new byte[LANE_COUNT * LEVEL_COUNT * rowLength];
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int dimension = dimensions[lane % dimensions.length];
            laneDimensions[lane] = dimension;
            laneScales[lane] = (double) MAX_LANE_VALUE / node.getCapacity(dimension);
            int laneStart = lane * LEVEL_COUNT * rowLength;
            for (int rank = 0; rank < types.length; rank++) {
                int value = (int) (node.getDemand(types[rank], dimension) * laneScales[lane]);
                packedDemands[rank] |= (long) value << (lane * LANE_BITS);
                rows[laneStart + (value >> LEVEL_SHIFT) * rowLength + rank / 8] |= (byte) (1 << (rank % 8));
            }
            for (int offset = laneStart + rowLength;
                    offset < laneStart + LEVEL_COUNT * rowLength;
                    offset += Long.BYTES) {
                WORDS.set(rows, offset, (long) WORDS.get(rows, offset) | (long) WORDS.get(rows, offset - rowLength));
            }
        }
    }

    /** Removes the type at {@code rank} from all later results. */
    void removeType(int rank) {
        for (int level = 0; level < LEVEL_COUNT; level++) {
            rows[level * rowLength + rank / 8] &= (byte) ~(1 << (rank % 8));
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

    /** Returns which of the 64 ranks from {@code firstRank}, a multiple of 8, may fit {@code packedResidual}. */
    long findCandidates(long packedResidual, int firstRank) {
        return readRow(packedResidual, 0, firstRank)
                & readRow(packedResidual, 1, firstRank)
                & readRow(packedResidual, 2, firstRank)
                & readRow(packedResidual, 3, firstRank)
                & readRow(packedResidual, 4, firstRank);
    }

    private long readRow(long packedResidual, int lane, int firstRank) {
        int level = (int) (packedResidual >>> (lane * LANE_BITS + LEVEL_SHIFT)) & LEVEL_MASK;
        return (long) WORDS.get(rows, (lane * LEVEL_COUNT + level) * rowLength + (firstRank >> 3));
    }
}
