package io.roundpack.verifier.certificate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Enumerates the feasible patterns that no rule prunes, depth-first, and reports those above the threshold. */
final class KnapsackSearch {
    private static final int NONE = -1;
    /** Subtree sizes are heavy-tailed, so each shard needs many of them for the shards to take similar time. */
    private static final int SUBTREES_PER_SHARD = 256;

    private static final int NODES_PER_CHECKPOINT = 256;
    /** A node costs about as much as this many cells of a {@link SuffixTable}. */
    private static final int CELLS_PER_NODE = 64;

    private final Knapsack knapsack;
    private final PatternSink sink;
    private final LinearTests tests;
    private final ChildFilter filter;
    private final Frame root;
    private @Nullable SuffixTable suffixTable;
    private long nodeCount;

    @FunctionalInterface
    interface PatternSink {
        /** Receives a pattern above the threshold. With one shard, it receives each exactly once. */
        void addPattern(int[] types, long dualValue);
    }

    /** The node at one depth of the current path. Its pattern is feasible. */
    private final class Frame {
        final Frame parent;
        final int depth;
        final long[] residuals = knapsack.capacities.clone();
        final int[] slacks = tests.initialSlacks.clone();
        /** A bitset of the children that the filter keeps. */
        final long[] candidates = filter.createBitset();

        final long[] compatibleBuffer = filter.createBitset();
        /** A bitset of the cuts of which the pattern holds an odd number of copies. */
        final long[] oddCuts = new long[(knapsack.penalties.length + Long.SIZE - 1) / Long.SIZE];

        /** A bitset of the positions that do not conflict with the pattern: this frame's buffer or an ancestor's. */
        long[] compatible = compatibleBuffer;

        @Nullable
        Frame child;

        long dualValue;
        int lastPosition = NONE;
        int lastCopyCount;
        int nextPosition;

        Frame(@Nullable Frame parent) {
            this.parent = parent == null ? this : parent;
            depth = parent == null ? 0 : parent.depth + 1;
        }

        void resetChildren(int firstPosition) {
            boolean hasCandidates = filter.filterPositions(slacks, firstPosition, compatible, candidates);
            nextPosition = hasCandidates ? firstPosition : Integer.MAX_VALUE;
        }

        int[] copyPath() {
            int[] path = new int[depth];
            for (Frame frame = this; frame.depth > 0; frame = frame.parent) {
                path[frame.depth - 1] = frame.lastPosition;
            }
            return path;
        }
    }

    KnapsackSearch(Knapsack knapsack, PatternSink sink) {
        this.sink = sink;
        this.knapsack = knapsack;
        tests = new LinearTests(knapsack);
        filter = new ChildFilter(tests, knapsack.getPositionCount());
        root = new Frame(null);
        for (int position = 0; position < knapsack.getPositionCount(); position++) {
            root.compatible[position / Long.SIZE] |= 1L << position;
        }
    }

    /**
     * Every shard repeats the same breadth-first expansion of the top of the tree, and searches every
     * {@code shardCount}-th of the resulting subtrees. So shards need no coordination.
     */
    @CanIgnoreReturnValue
    long searchShard(int shardIndex, int shardCount) {
        Queue<int[]> paths = new ArrayDeque<>();
        paths.add(new int[0]);
        while (!paths.isEmpty() && paths.size() < (shardCount - 1L) * SUBTREES_PER_SHARD) {
            Frame frame = followPath(paths.remove());
            for (int position = findNextChild(frame); position != NONE; position = findNextChild(frame)) {
                paths.add(enterChild(frame, position).copyPath());
            }
        }
        for (int index = 0; !paths.isEmpty(); index++) {
            int[] path = paths.remove();
            if (index % shardCount == shardIndex) {
                searchSubtree(followPath(path));
            }
        }
        return nodeCount;
    }

    private Frame followPath(int[] path) {
        root.resetChildren(0);
        Frame frame = root;
        for (int position : path) {
            frame = enterChild(frame, position);
        }
        return frame;
    }

    private void searchSubtree(Frame top) {
        Frame frame = top;
        while (true) {
            int position = findNextChild(frame);
            if (position != NONE) {
                frame = enterChild(frame, position);
                if (++nodeCount % NODES_PER_CHECKPOINT == 0) {
                    runCheckpoint();
                }
            } else if (frame == top) {
                return;
            } else {
                frame = frame.parent;
            }
        }
    }

    private void runCheckpoint() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("The knapsack search was interrupted.");
        }
        if (suffixTable == null
                && knapsack.capacities.length == 1
                && nodeCount * CELLS_PER_NODE > SuffixTable.countCells(knapsack)) {
            suffixTable = new SuffixTable(knapsack);
        }
    }

    private int findNextChild(Frame frame) {
        while (true) {
            int position = findNextBit(frame.candidates, frame.nextPosition);
            if (position == NONE
                    || (suffixTable != null
                            && suffixTable.getBestDualValue(position, frame.residuals[0])
                                    <= knapsack.threshold - frame.dualValue)) {
                return NONE;
            }
            frame.nextPosition = position + 1;
            if (!tests.isChildPruned(frame.slacks, position) && fitsExactly(frame, position)) {
                return position;
            }
        }
    }

    private boolean fitsExactly(Frame frame, int position) {
        long[] demands = knapsack.demands[position];
        long signs = 0;
        for (int dimension = 0; dimension < demands.length; dimension++) {
            signs |= frame.residuals[dimension] - demands[dimension];
        }
        return signs >= 0;
    }

    private Frame enterChild(Frame parent, int position) {
        Frame frame = parent.child;
        if (frame == null) {
            frame = new Frame(parent);
            parent.child = frame;
        }
        frame.lastPosition = position;
        frame.lastCopyCount = position == parent.lastPosition ? parent.lastCopyCount + 1 : 1;
        frame.dualValue = parent.dualValue + knapsack.prices[position];
        if (frame.oddCuts.length > 0) {
            deductPenalties(frame);
        }
        if (frame.dualValue > knapsack.threshold) {
            int[] types = frame.copyPath();
            Arrays.setAll(types, index -> knapsack.types[types[index]]);
            sink.addPattern(types, frame.dualValue);
        }
        excludeConflicts(frame);
        tests.computeChildSlacks(parent.slacks, parent.dualValue, position, frame.slacks, frame.dualValue);
        long[] demands = knapsack.demands[position];
        for (int dimension = 0; dimension < demands.length; dimension++) {
            frame.residuals[dimension] = parent.residuals[dimension] - demands[dimension];
        }
        frame.resetChildren(frame.lastCopyCount < knapsack.copyLimits[position] ? position : position + 1);
        return frame;
    }

    private void excludeConflicts(Frame frame) {
        long[] conflicts = knapsack.conflicts[frame.lastPosition];
        frame.compatible = frame.parent.compatible;
        if (conflicts.length > 0) {
            System.arraycopy(frame.compatible, 0, frame.compatibleBuffer, 0, frame.compatible.length);
            frame.compatible = frame.compatibleBuffer;
            for (int word = 0; word < conflicts.length; word++) {
                frame.compatible[word] &= ~conflicts[word];
            }
        }
    }

    private void deductPenalties(Frame frame) {
        System.arraycopy(frame.parent.oddCuts, 0, frame.oddCuts, 0, frame.oddCuts.length);
        for (int cut : knapsack.cutIndexes[frame.lastPosition]) {
            frame.dualValue -= ((frame.oddCuts[cut / Long.SIZE] >>> cut) & 1) * knapsack.penalties[cut];
            frame.oddCuts[cut / Long.SIZE] ^= 1L << cut;
        }
    }

    /** Equivalent to {@link BitSet#nextSetBit}, whose words the filters could not access as vectors. */
    private static int findNextBit(long[] words, int start) {
        long mask = -1L << start;
        for (int word = start / Long.SIZE; word < words.length; word++, mask = -1L) {
            if ((words[word] & mask) != 0) {
                return word * Long.SIZE + Long.numberOfTrailingZeros(words[word] & mask);
            }
        }
        return NONE;
    }
}
