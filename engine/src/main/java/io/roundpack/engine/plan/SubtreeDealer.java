package io.roundpack.engine.plan;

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

    /** Makes about {@code splitCount} more subtrees by splitting sibling ranges, the largest first. */
    static List<RoundPlan.Input> splitRanges(List<RoundPlan.Input> window, long splitCount) {
        long[] possibleSplits = new long[OpenRange.MAX_SIZE_RANK + 1];
        for (RoundPlan.Input input : window) {
            possibleSplits[input.open().getSizeRank()] += input.open().range().siblingCount() - 1;
        }
        double[] splitShares = new double[possibleSplits.length];
        long remaining = splitCount;
        for (int rank = OpenRange.MAX_SIZE_RANK; rank >= 0 && remaining > 0; rank--) {
            splitShares[rank] = Math.min(1, (double) remaining / possibleSplits[rank]);
            remaining -= possibleSplits[rank];
        }
        List<RoundPlan.Input> parts = new ArrayList<>();
        for (RoundPlan.Input input : window) {
            int siblingCount = input.open().range().siblingCount();
            int partCount = 1 + (int) Math.ceil(splitShares[input.open().getSizeRank()] * (siblingCount - 1));
            addParts(input, partCount, parts);
        }
        return parts;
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
