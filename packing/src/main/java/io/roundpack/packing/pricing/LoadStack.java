package io.roundpack.packing.pricing;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** The kernel of exact pricing: the current path of a depth-first search, with the unvisited children of each prefix. */
final class LoadStack {
    static final int NO_CHILD = Integer.MAX_VALUE;

    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.vectorBitSize() > 512 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

    /** Vector k has all bits from k on set. */
    private static final long[] SUFFIX_MASKS = IntStream.range(0, LONGS.vectorBitSize() * LONGS.length())
            .map(index -> index / LONGS.length() - index % LONGS.length() * Long.SIZE)
            .mapToLong(clearedCount -> clearedCount >= Long.SIZE ? 0 : -1L << Math.max(0, clearedCount))
            .toArray();

    private final Knapsack knapsack;
    private final ChildIndex index;
    private final @Nullable CompletionTable completions;
    private final int laneStride;
    private final int wordStride;
    /** The bitsets to intersect: one per lane, then one per path entry that has conflicts. */
    private int[] rowOffsets = new int[0];

    private int[] path = new int[0];
    /** Entry k: how many copies of path[k] the first k + 1 entries of the path hold. */
    private int[] copyCounts = new int[0];
    // Entry or row k of the following arrays describes the prefix of length k.
    private long[] worths = new long[0];
    /** The deficit that {@link #slacks} accounts for. It is too low, and so still valid, after the threshold rises. */
    private int[] deficits = new int[0];

    private int[] slacks = new int[0];
    private long[] children = new long[0];
    /** The first word of {@link #children} that may hold an unvisited child. */
    private int[] cursors = new int[0];

    private int depth;
    private long threshold;
    private long nodeCount;
    private long unchargedWork;

    LoadStack(Knapsack knapsack, List<LagrangianBound> bounds) {
        this.knapsack = knapsack;
        index = new ChildIndex(knapsack, bounds);
        completions = knapsack.capacities.length == 1 ? new CompletionTable(knapsack) : null;
        laneStride = index.laneStride;
        wordStride = index.wordStride;
        resize(16);
        unchargedWork = index.getSetupWork() + (completions == null ? 0 : completions.getSetupWork());
    }

    /** Empties the path and starts a search for loads worth more than {@code newThreshold}. */
    void reset(long newThreshold) {
        threshold = newThreshold;
        depth = 0;
        System.arraycopy(index.capacities, 0, slacks, 0, laneStride);
        updateSlacks(0, knapsack.size() * laneStride, 0);
        findChildren(0);
    }

    /** Raises the threshold for the rest of the search. */
    void raiseThreshold(long newThreshold) {
        threshold = Math.max(threshold, newThreshold);
    }

    int getDepth() {
        return depth;
    }

    int getPosition(int pathIndex) {
        return path[pathIndex];
    }

    int[] copyPath() {
        return Arrays.copyOf(path, depth);
    }

    /** Lowers the current load's worth to the threshold. The bounds of the earlier prices remain valid. */
    void lowerPathPrices() {
        knapsack.priceVector.repair(toPattern(), threshold);
        for (int pathIndex = 0; pathIndex < depth; pathIndex++) {
            int position = path[pathIndex];
            knapsack.prices[position] = knapsack.priceVector.getPrice(knapsack.types[position]);
            worths[pathIndex + 1] = worths[pathIndex] + knapsack.prices[position];
        }
    }

    /** Returns the current load's worth net of penalties. The pruning rules ignore penalties. */
    long getWorth() {
        return knapsack.priceVector.cuts.isEmpty() ? worths[depth] : knapsack.priceVector.computeWorth(toPattern());
    }

    boolean isAboveThreshold() {
        return worths[depth] > threshold && getWorth() > threshold;
    }

    /** Returns the number of successful calls of {@link #push}. */
    long getNodeCount() {
        return nodeCount;
    }

    Pattern toPattern() {
        return toPattern(depth);
    }

    /** Charges the work done since the previous call. */
    void chargeWork(WorkBudget budget) {
        budget.charge(unchargedWork);
        unchargedWork = 0;
    }

    /** Returns the lowest unvisited child of the prefix of length {@code prefixLength}, or {@link #NO_CHILD}. */
    int peekChild(int prefixLength) {
        int row = prefixLength * wordStride;
        for (int word = cursors[prefixLength]; word < wordStride; word++) {
            long bits = children[row + word];
            if (bits != 0) {
                cursors[prefixLength] = word;
                return (word << 6) + Long.numberOfTrailingZeros(bits);
            }
        }
        return NO_CHILD;
    }

    /** Marks the children of the current load below {@code position} as visited. */
    void skipChildrenBelow(int position) {
        int word = position >> 6;
        if (word >= cursors[depth]) {
            cursors[depth] = word;
            if (word < wordStride) {
                children[depth * wordStride + word] &= -1L << position;
            }
        }
    }

    /**
     * Continues the search among the descendants of the prefix of length {@code baseDepth} whose next position is below
     * {@code endPosition}. Pauses at a load above the threshold, or after about {@code workLimit} units.
     *
     * @return false if no such descendant is left
     */
    boolean advance(int baseDepth, int endPosition, long workLimit) {
        long endWork = unchargedWork + workLimit;
        while (true) {
            int position = peekChild(depth);
            if (depth == baseDepth && position >= endPosition) {
                return false;
            }
            if (position == NO_CHILD) {
                depth--;
                continue;
            }
            children[depth * wordStride + (position >> 6)] ^= 1L << position;
            if (push(position) && (isAboveThreshold() || unchargedWork >= endWork)) {
                return true;
            }
        }
    }

    /** Appends {@code position}, which {@link #peekChild} returned, unless an exact rule prunes it. */
    boolean push(int position) {
        unchargedWork += 8 + laneStride / 8;
        if (!meetsRequirements(position)) {
            return false;
        }
        int copyCount = depth > 0 && path[depth - 1] == position ? copyCounts[depth - 1] + 1 : 1;
        int firstChild = copyCount < knapsack.copyLimits[position] ? position : position + 1;
        long worth = Math.addExact(worths[depth], knapsack.prices[position]);
        if (completions != null
                && !completions.canExceed(
                        firstChild, slacks[depth * laneStride] - knapsack.demands[0][position], threshold - worth)) {
            return false;
        }
        path[depth] = position;
        if (knapsack.isRelaxed && isNearCapacity(position) && !knapsack.node.isFeasible(toPattern(depth + 1))) {
            return false;
        }
        copyCounts[depth] = copyCount;
        worths[++depth] = worth;
        nodeCount++;
        if (depth + 1 == worths.length) {
            resize(2 * worths.length);
        }
        updateSlacks((depth - 1) * laneStride, position * laneStride, deficits[depth - 1]);
        findChildren(firstChild);
        return true;
    }

    /** Makes the first {@code length} entries of {@code target}, which were pushed before, the current path. */
    void moveTo(int[] target, int length) {
        int sharedLength = Arrays.mismatch(path, 0, depth, target, 0, length);
        depth = sharedLength < 0 ? length : sharedLength;
        for (int pathIndex = depth; pathIndex < length; pathIndex++) {
            push(target[pathIndex]);
        }
    }

    /** Returns the unvisited children of the current load. */
    int[] listChildren() {
        int row = depth * wordStride;
        int count = 0;
        for (int word = cursors[depth]; word < wordStride; word++) {
            count += Long.bitCount(children[row + word]);
        }
        int[] positions = new int[count];
        count = 0;
        for (int word = cursors[depth]; word < wordStride; word++) {
            for (long bits = children[row + word]; bits != 0; bits &= bits - 1) {
                positions[count++] = (word << 6) + Long.numberOfTrailingZeros(bits);
            }
        }
        return positions;
    }

    private boolean meetsRequirements(int position) {
        IntVector differences = IntVector.zero(INTS);
        for (int lane = 0; lane < laneStride; lane += INTS.length()) {
            differences = differences.or(IntVector.fromArray(INTS, slacks, depth * laneStride + lane)
                    .sub(IntVector.fromArray(INTS, index.requirements, position * laneStride + lane)));
        }
        return !differences.lt(0).anyTrue();
    }

    /** Each shifted demand is less than one unit too low, so a residual of one unit per entry proves a fit. */
    private boolean isNearCapacity(int position) {
        for (int dimension = 0; dimension < knapsack.capacities.length; dimension++) {
            if (slacks[depth * laneStride + dimension] - knapsack.demands[dimension][position] <= depth) {
                return true;
            }
        }
        return false;
    }

    /** Returns a lower limit on the worth that the current load must gain to exceed the threshold. */
    private int computeDeficit() {
        return (int) Math.max(0, Math.min(Knapsack.MAX_LANE_VALUE - 1, threshold - worths[depth]) + 1);
    }

    private void findChildren(int firstChild) {
        int rowCount = index.laneCount;
        for (int pathIndex = 0; index.hasConflicts && pathIndex < depth; pathIndex++) {
            int offset = index.compatibleOffsets[path[pathIndex]];
            if (offset >= 0) {
                rowOffsets[rowCount++] = offset;
            }
        }
        int firstWord = firstChild >> 6;
        cursors[depth] = intersectRows(rowCount, firstChild);
        unchargedWork += 30 + laneStride / 2 + (long) rowCount * (wordStride - firstWord + 4) / 10;
    }

    /** Derives the current slacks from those at {@code parentRow}, and selects the bitset of each lane. */
    private void updateSlacks(int parentRow, int weightRow, int parentDeficit) {
        deficits[depth] = computeDeficit();
        IntVector gain = IntVector.broadcast(INTS, parentDeficit - deficits[depth]);
        for (int lane = 0; lane < laneStride; lane += INTS.length()) {
            IntVector slack = IntVector.fromArray(INTS, slacks, parentRow + lane)
                    .sub(IntVector.fromArray(INTS, index.weights, weightRow + lane))
                    .add(gain.and(IntVector.fromArray(INTS, index.worthMasks, lane)));
            slack.intoArray(slacks, depth * laneStride + lane);
            slack.sub(IntVector.fromArray(INTS, index.levelOrigins, lane))
                    .max(0)
                    .lanewise(VectorOperators.ASHR, IntVector.fromArray(INTS, index.levelShifts, lane))
                    .min(index.levelCount - 1)
                    .mul(wordStride)
                    .add(IntVector.fromArray(INTS, index.laneOffsets, lane))
                    .intoArray(rowOffsets, lane);
        }
    }

    /** Stores the intersection of the selected bitsets as the children, and returns a word up to which it is empty. */
    private int intersectRows(int rowCount, int firstChild) {
        int cursor = wordStride;
        long[] bitsets = index.bitsets;
        for (int word = (firstChild >> 6) & -LONGS.length(); word < wordStride; word += LONGS.length()) {
            LongVector bits =
                    LongVector.fromArray(LONGS, SUFFIX_MASKS, Math.max(0, firstChild - (word << 6)) * LONGS.length());
            int row = 0;
            for (; row + 8 <= rowCount; row += 8) {
                bits = bits.and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row] + word)
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 1] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 2] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 3] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 4] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 5] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 6] + word))
                        .and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row + 7] + word)));
                if (!bits.compare(VectorOperators.NE, 0).anyTrue()) {
                    row = rowCount;
                    break;
                }
            }
            for (; row < rowCount; row++) {
                bits = bits.and(LongVector.fromArray(LONGS, bitsets, rowOffsets[row] + word));
            }
            bits.intoArray(children, depth * wordStride + word);
            if (bits.compare(VectorOperators.NE, 0).anyTrue()) {
                cursor = Math.min(cursor, word);
            }
        }
        return cursor;
    }

    private Pattern toPattern(int length) {
        int[] types = new int[length];
        Arrays.setAll(types, pathIndex -> knapsack.types[path[pathIndex]]);
        return Pattern.of(types);
    }

    private void resize(int rowCount) {
        rowOffsets = new int[laneStride + rowCount];
        path = Arrays.copyOf(path, rowCount);
        copyCounts = Arrays.copyOf(copyCounts, rowCount);
        worths = Arrays.copyOf(worths, rowCount);
        deficits = Arrays.copyOf(deficits, rowCount);
        slacks = Arrays.copyOf(slacks, rowCount * laneStride);
        children = Arrays.copyOf(children, rowCount * wordStride);
        cursors = Arrays.copyOf(cursors, rowCount);
    }
}
