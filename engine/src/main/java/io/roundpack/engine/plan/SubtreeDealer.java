package io.roundpack.engine.plan;

import com.google.common.primitives.Ints;
import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** Selects the subtrees of one tree for a round, splits their sibling ranges and deals them to tasks. */
final class SubtreeDealer {
    /** A range gets twice the parts of one that is this many ranks smaller. The estimate deserves no more trust. */
    private static final int RANKS_PER_DOUBLING = 4;

    private static final int MAX_DOUBLING_COUNT = 30;

    private SubtreeDealer() {}

    /** Returns the leftmost {@code maxCount} subtrees of {@code interval} whose indexes are not in {@code blocked}. */
    static List<RoundPlan.Input> selectWindow(
            Frontier frontier, Frontier.Interval interval, BitSet blocked, long maxCount) {
        List<RoundPlan.Input> window = new ArrayList<>();
        for (int index = interval.start(); index < interval.end() && window.size() < maxCount; index++) {
            if (!blocked.get(index)) {
                window.add(new RoundPlan.Input(index, frontier.getRange(index)));
            }
        }
        return window;
    }

    /** Makes up to {@code splitCount} more subtrees by splitting sibling ranges, the larger ones into more parts. */
    static List<RoundPlan.Input> splitRanges(List<RoundPlan.Input> window, long splitCount) {
        int[] ranks =
                window.stream().mapToInt(input -> input.open().getSizeRank()).toArray();
        int[] siblingCounts = window.stream()
                .mapToInt(input -> input.open().range().siblingCount())
                .toArray();
        // Binary search for the least rank that can stay unsplit.
        int low = -RANKS_PER_DOUBLING * MAX_DOUBLING_COUNT;
        int high = OpenRange.MAX_SIZE_RANK;
        while (low < high) {
            int middle = (low + high) >> 1;
            long partCount = 0;
            for (int index = 0; index < ranks.length; index++) {
                partCount += countParts(ranks[index] - middle, siblingCounts[index]);
            }
            if (partCount <= window.size() + splitCount) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        List<RoundPlan.Input> parts = new ArrayList<>();
        for (int index = 0; index < ranks.length; index++) {
            addParts(window.get(index), countParts(ranks[index] - low, siblingCounts[index]), parts);
        }
        return parts;
    }

    private static int countParts(int excessRank, int siblingCount) {
        return Math.min(
                siblingCount, 1 << Ints.constrainToRange(excessRank / RANKS_PER_DOUBLING, 0, MAX_DOUBLING_COUNT));
    }

    private static void addParts(RoundPlan.Input input, int partCount, List<RoundPlan.Input> parts) {
        if (partCount == 1) {
            parts.add(input);
            return;
        }
        NodeRange range = input.open().range();
        long siblingCount = range.siblingCount();
        for (int part = 0; part < partCount; part++) {
            NodeRange subrange = range.getSubrange(
                    (int) (siblingCount * part / partCount), (int) (siblingCount * (part + 1) / partCount));
            parts.add(new RoundPlan.Input(input.frontierIndex(), input.open().withRange(subrange)));
        }
    }

    /** Returns the task of each subtree. Each of the first {@code min(taskCount, window.size())} tasks gets one. */
    static int[] assignTasks(List<RoundPlan.Input> window, int taskCount, boolean bySize, SplittableRandom random) {
        // The sort key is (size rank, random number, index).
        long[] keys = new long[window.size()];
        for (int index = 0; index < keys.length; index++) {
            long rank =
                    bySize ? OpenRange.MAX_SIZE_RANK - window.get(index).open().getSizeRank() : 0;
            keys[index] = rank << 52 | (random.nextLong() >>> 44) << 32 | index;
        }
        Arrays.parallelSort(keys);
        int[] tasks = new int[keys.length];
        for (int position = 0; position < keys.length; position++) {
            tasks[(int) keys[position]] = position % taskCount;
        }
        return tasks;
    }
}
