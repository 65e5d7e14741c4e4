package io.roundpack.packing.pricing;

import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The kernel of exact pricing: numbered nodes of a pricing tree, each with its slacks and its unvisited children. */
final class NodeTable {
    static final int NO_CHILD = Integer.MAX_VALUE;

    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);
    /** Vector k has all bits from k on set. */
    private static final long[] SUFFIX_MASKS = IntStream.range(0, LONGS.vectorBitSize() * LONGS.length())
            .map(index -> index / LONGS.length() - index % LONGS.length() * Long.SIZE)
            .mapToLong(clearedCount -> clearedCount >= Long.SIZE ? 0 : -1L << Math.max(0, clearedCount))
            .toArray();

    /** The last position of each node's pattern; -1 at the root. */
    int[] positions = new int[0];

    long[] dualValues = new long[0];

    private final Knapsack knapsack;
    private final ChildIndex index;
    private final int laneStride;
    private final int wordStride;
    /** How many copies of its last position each pattern holds. */
    private int[] copyCounts = new int[0];
    /** The deficit that {@link #slacks} accounts for. It is too low, and so still valid, after the threshold rises. */
    private int[] deficits = new int[0];

    private int[] slacks = new int[0];
    /** The offset of the bitset that each slack of the newest node selects. */
    private final int[] bitsetOffsets;

    private long[] children = new long[0];
    /** The first word of {@link #children} that may hold an unvisited child. Earlier words are undefined. */
    private int[] cursors = new int[0];

    NodeTable(Knapsack knapsack, ChildIndex index) {
        this.knapsack = knapsack;
        this.index = index;
        laneStride = index.laneStride;
        wordStride = index.wordStride;
        bitsetOffsets = new int[laneStride];
    }

    void ensureCapacity(int nodeCount) {
        if (nodeCount > positions.length) {
            int capacity = 2 * nodeCount;
            positions = Arrays.copyOf(positions, capacity);
            dualValues = Arrays.copyOf(dualValues, capacity);
            copyCounts = Arrays.copyOf(copyCounts, capacity);
            deficits = Arrays.copyOf(deficits, capacity);
            slacks = Arrays.copyOf(slacks, capacity * laneStride);
            children = Arrays.copyOf(children, capacity * wordStride);
            cursors = Arrays.copyOf(cursors, capacity);
        }
    }

    /** Makes node 0 the empty pattern. */
    void createRoot(long threshold) {
        positions[0] = -1;
        System.arraycopy(index.capacities, 0, slacks, 0, laneStride);
        deficits[0] = 0;
        updateSlacks(0, 0, knapsack.size(), threshold);
        findChildren(0, 0);
    }

    /** Returns whether {@code position} passes the exact test of every lane at {@code node}. */
    boolean admitsChild(int node, int position) {
        IntVector differences = IntVector.zero(INTS);
        for (int lane = 0; lane < laneStride; lane += INTS.length()) {
            differences = differences.or(IntVector.fromArray(INTS, slacks, node * laneStride + lane)
                    .sub(IntVector.fromArray(INTS, index.requirements, position * laneStride + lane)));
        }
        return !differences.lt(0).anyTrue();
    }

    /** Returns the lowest position that may follow the child {@code position} of {@code node}. */
    int findFirstGrandchild(int node, int position) {
        return countCopies(node, position) + 1 < knapsack.copyLimits[position] ? position : position + 1;
    }

    /** Returns the scaled capacity that the child {@code position} of {@code node} leaves. */
    int computeResidual(int node, int position, int dimension) {
        return slacks[node * laneStride + dimension] - knapsack.demands[dimension][position];
    }

    /** Makes {@code node} the admitted child {@code position} of {@code parent}; {@link #findChildren} must follow. */
    void createChild(int node, int parent, int position, long threshold) {
        positions[node] = position;
        copyCounts[node] = countCopies(parent, position) + 1;
        dualValues[node] = Math.addExact(dualValues[parent], knapsack.prices[position]);
        updateSlacks(node, parent, position, threshold);
    }

    /** Intersects the bitsets that the slacks of the newest {@code node} select, from {@code firstChild} on. */
    void findChildren(int node, int firstChild) {
        long[] bitsets = index.bitsets;
        int[] offsets = bitsetOffsets;
        int cursor = wordStride;
        for (int word = (firstChild >> 6) & -LONGS.length(); word < wordStride; word += LONGS.length()) {
            LongVector bits =
                    LongVector.fromArray(LONGS, SUFFIX_MASKS, Math.max(0, firstChild - (word << 6)) * LONGS.length());
            for (int lane = 0; lane < index.laneCount; lane += 8) {
                bits = bits.and(LongVector.fromArray(LONGS, bitsets, offsets[lane] + word)
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 1] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 2] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 3] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 4] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 5] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 6] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, offsets[lane + 7] + word)));
                if (!bits.compare(VectorOperators.NE, 0).anyTrue()) {
                    break;
                }
            }
            bits.intoArray(children, node * wordStride + word);
            cursor = Math.min(cursor, bits.compare(VectorOperators.NE, 0).anyTrue() ? word : wordStride);
        }
        cursors[node] = cursor;
    }

    /** Removes the children of {@code node} that conflict with {@code position}. */
    void removeConflicts(int node, int position) {
        int offset = index.compatibleOffsets[position];
        for (int word = cursors[node]; offset >= 0 && word < wordStride; word++) {
            children[node * wordStride + word] &= index.bitsets[offset + word];
        }
    }

    /** Returns the lowest unvisited child of {@code node}, or {@link #NO_CHILD}. */
    int peekChild(int node) {
        for (int word = cursors[node]; word < wordStride; word++) {
            long bits = children[node * wordStride + word];
            if (bits != 0) {
                cursors[node] = word;
                return (word << 6) + Long.numberOfTrailingZeros(bits);
            }
        }
        return NO_CHILD;
    }

    /** Marks the children of {@code node} below {@code position} as visited. */
    void skipChildrenBelow(int node, int position) {
        int word = position >> 6;
        if (word >= cursors[node]) {
            cursors[node] = word;
            if (word < wordStride) {
                children[node * wordStride + word] &= -1L << position;
            }
        }
    }

    /** Returns the unvisited children of {@code node}. */
    int[] listChildren(int node) {
        int count = 0;
        for (int word = cursors[node]; word < wordStride; word++) {
            count += Long.bitCount(children[node * wordStride + word]);
        }
        int[] childPositions = new int[count];
        count = 0;
        for (int word = cursors[node]; word < wordStride; word++) {
            for (long bits = children[node * wordStride + word]; bits != 0; bits &= bits - 1) {
                childPositions[count++] = (word << 6) + Long.numberOfTrailingZeros(bits);
            }
        }
        return childPositions;
    }

    private int countCopies(int node, int position) {
        return positions[node] == position ? copyCounts[node] : 0;
    }

    private void updateSlacks(int node, int parent, int position, long threshold) {
        // A lower limit on the dual value that the pattern must gain to exceed the threshold.
        int deficit = (int) Math.max(0, Math.min(Knapsack.MAX_LANE_VALUE - 1, threshold - dualValues[node]) + 1);
        IntVector gain = IntVector.broadcast(INTS, deficits[parent] - deficit);
        deficits[node] = deficit;
        for (int lane = 0; lane < laneStride; lane += INTS.length()) {
            IntVector slack = IntVector.fromArray(INTS, slacks, parent * laneStride + lane)
                    .sub(IntVector.fromArray(INTS, index.weights, position * laneStride + lane))
                    .add(gain.and(IntVector.fromArray(INTS, index.dualValueMasks, lane)));
            slack.intoArray(slacks, node * laneStride + lane);
            slack.sub(IntVector.fromArray(INTS, index.levelOrigins, lane))
                    .max(0)
                    .lanewise(VectorOperators.ASHR, IntVector.fromArray(INTS, index.levelShifts, lane))
                    .min(index.levelCount - 1)
                    .mul(wordStride)
                    .add(IntVector.fromArray(INTS, index.laneOffsets, lane))
                    .intoArray(bitsetOffsets, lane);
        }
    }
}
