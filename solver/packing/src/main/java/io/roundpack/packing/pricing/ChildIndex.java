package io.roundpack.packing.pricing;

import java.util.Arrays;
import java.util.List;

/**
 * The capacity, Lagrangian and conflict rules of one knapsack, precomputed for all positions.
 *
 * <p>Each dimension and each multiplier vector is one <em>lane</em> with a capacity and a weight per position. A pattern's
 * <em>slack</em> in a lane is its residual capacity, minus, in a multiplier lane, the dual value that it lacks to exceed the
 * threshold. A position can extend the pattern only if the slack reaches the position's requirement in every lane. For
 * each lane and level of slack, one bitset holds the positions that may pass, so that the children of a pattern are the
 * intersection of one bitset per lane.
 */
final class ChildIndex {
    /** Rows are padded to 512 bits, so that the layout and the results are equal for every vector width. */
    static final int LANE_ALIGNMENT = 16;

    static final int WORD_ALIGNMENT = 8;
    private static final int MAX_LEVEL_COUNT = 256;

    final int laneCount;
    final int laneStride;
    final int wordStride;
    final int levelCount;
    final int[] capacities;
    /** All bits set in multiplier lanes, 0 in the others. */
    final int[] dualValueMasks;
    /** Indexed by position * laneStride + lane, like {@link #requirements}. A last row of zeros serves the root. */
    final int[] weights;

    final int[] requirements;
    /** The level of a slack is (slack - levelOrigin) >> levelShift, clamped to the range of levels. */
    final int[] levelOrigins;

    final int[] levelShifts;
    /** The offset in {@link #bitsets} of each lane's level 0. */
    final int[] laneOffsets;
    /** The offset in {@link #bitsets} of the positions compatible with each position, or -1 if all are. */
    final int[] compatibleOffsets;

    final boolean hasConflicts;
    final long[] bitsets;
    private final Knapsack knapsack;

    ChildIndex(Knapsack knapsack, List<LagrangianBound> bounds) {
        this.knapsack = knapsack;
        int size = knapsack.size();
        int dimensionCount = knapsack.capacities.length;
        laneCount = dimensionCount + bounds.size();
        laneStride = roundUp(laneCount, LANE_ALIGNMENT);
        wordStride = roundUp(size, Long.SIZE * WORD_ALIGNMENT) / Long.SIZE;
        levelCount = Math.min(MAX_LEVEL_COUNT, 2 + size / 2);
        capacities = new int[laneStride];
        dualValueMasks = new int[laneStride];
        weights = new int[(size + 1) * laneStride];
        requirements = new int[size * laneStride];
        levelOrigins = new int[laneStride];
        levelShifts = new int[laneStride];
        laneOffsets = new int[laneStride];
        compatibleOffsets = new int[size];
        int rowCount = 1 + laneCount * levelCount;
        for (int position = 0; position < size; position++) {
            boolean hasConflict = knapsack.node.hasAnyConflict(knapsack.types[position]);
            compatibleOffsets[position] = hasConflict ? wordStride * rowCount++ : -1;
        }
        hasConflicts = rowCount > 1 + laneCount * levelCount;
        bitsets = new long[Math.multiplyExact(rowCount, wordStride)];
        // The lanes that pad a row select bitset 0.
        Arrays.fill(bitsets, 0, wordStride, -1L);
        for (int lane = 0; lane < dimensionCount; lane++) {
            fillLane(lane, knapsack.capacities[lane], knapsack.demands[lane], knapsack.demands[lane]);
        }
        for (int lane = dimensionCount; lane < laneCount; lane++) {
            LagrangianBound bound = bounds.get(lane - dimensionCount);
            dualValueMasks[lane] = -1;
            fillLane(lane, bound.capacity, bound.weights, bound.requirements);
        }
        fillCompatibleRows();
    }

    /** Returns the work units that the constructor took. */
    long getSetupWork() {
        return bitsets.length + 12L * knapsack.size() * laneCount;
    }

    /** Returns the work units of testing one position exactly. */
    int getCandidateWork() {
        return 8 + laneStride / 8;
    }

    /** Returns the work units of creating a node whose children start at {@code firstChild}. */
    int getNodeWork(int firstChild) {
        return 30 + laneStride / 2 + laneCount * (wordStride - (firstChild >> 6) + 4) / 10;
    }

    private void fillLane(int lane, int capacity, int[] laneWeights, int[] laneRequirements) {
        // Most requirements of a multiplier lane are near 0, so its levels span only a quarter of a host's dual value.
        boolean isMultiplierLane = dualValueMasks[lane] != 0;
        int origin = isMultiplierLane ? -PriceVector.HOST_DUAL_VALUE / 8 : 0;
        int shift = Knapsack.computeShift(isMultiplierLane ? -2 * origin - 1 : capacity * 2 / 3, levelCount - 1);
        int offset = (1 + lane * levelCount) * wordStride;
        capacities[lane] = capacity;
        levelOrigins[lane] = origin;
        levelShifts[lane] = shift;
        laneOffsets[lane] = offset;
        for (int position = 0; position < laneWeights.length; position++) {
            weights[position * laneStride + lane] = laneWeights[position];
            requirements[position * laneStride + lane] = laneRequirements[position];
            int level = Math.min(levelCount - 1, Math.max(0, laneRequirements[position] - origin) >> shift);
            bitsets[offset + level * wordStride + (position >> 6)] |= 1L << position;
        }
        for (int word = offset + wordStride; word < offset + levelCount * wordStride; word++) {
            bitsets[word] |= bitsets[word - wordStride];
        }
    }

    private void fillCompatibleRows() {
        int[] positionByType = new int[knapsack.node.getTypeCount()];
        Arrays.fill(positionByType, -1);
        for (int position = 0; position < knapsack.size(); position++) {
            positionByType[knapsack.types[position]] = position;
        }
        for (int position = 0; position < knapsack.size(); position++) {
            int offset = compatibleOffsets[position];
            if (offset < 0) {
                continue;
            }
            Arrays.fill(bitsets, offset, offset + wordStride, -1L);
            int type = knapsack.types[position];
            for (int other = knapsack.node.findNextConflict(type, 0);
                    other >= 0;
                    other = knapsack.node.findNextConflict(type, other + 1)) {
                if (positionByType[other] >= 0) {
                    bitsets[offset + (positionByType[other] >> 6)] &= ~(1L << positionByType[other]);
                }
            }
        }
    }

    private static int roundUp(int value, int multiple) {
        return (value + multiple - 1) / multiple * multiple;
    }
}
