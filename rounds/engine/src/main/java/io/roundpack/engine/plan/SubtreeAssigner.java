package io.roundpack.engine.plan;

import com.google.common.primitives.Ints;
import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Selects the subtrees of one tree for a round, splits their sibling ranges and assigns them to tasks. */
final class SubtreeAssigner {
    /** A range gets twice the parts of one that is this many ranks smaller. The estimate deserves no more trust. */
    private static final int RANKS_PER_DOUBLING = 4;

    private static final int MAX_DOUBLING_COUNT = 30;

    private SubtreeAssigner() {}

    /** Returns the leftmost {@code maxCount} subtrees of {@code interval} whose indexes are not in {@code blocked}. */
    static List<RoundSchedule.Input> selectWindow(
            Frontier frontier, Frontier.Interval interval, BitSet blocked, long maxCount) {
        List<RoundSchedule.Input> window = new ArrayList<>();
        for (int index = interval.start(); index < interval.end() && window.size() < maxCount; index++) {
            if (!blocked.get(index)) {
                window.add(new RoundSchedule.Input(index, frontier.getRange(index)));
            }
        }
        return window;
    }

    /** Makes up to {@code splitCount} more subtrees by splitting sibling ranges, the larger ones into more parts. */
    static List<RoundSchedule.Input> splitRanges(List<RoundSchedule.Input> window, long splitCount) {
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
        List<RoundSchedule.Input> parts = new ArrayList<>();
        for (int index = 0; index < ranks.length; index++) {
            addParts(window.get(index), countParts(ranks[index] - low, siblingCounts[index]), parts);
        }
        return parts;
    }

    private static int countParts(int excessRank, int siblingCount) {
        return Math.min(
                siblingCount, 1 << Ints.constrainToRange(excessRank / RANKS_PER_DOUBLING, 0, MAX_DOUBLING_COUNT));
    }

    private static void addParts(RoundSchedule.Input input, int partCount, List<RoundSchedule.Input> parts) {
        if (partCount == 1) {
            parts.add(input);
            return;
        }
        NodeRange range = input.open().range();
        long siblingCount = range.siblingCount();
        for (int part = 0; part < partCount; part++) {
            NodeRange subrange = range.getSubrange(
                    (int) (siblingCount * part / partCount), (int) (siblingCount * (part + 1) / partCount));
            parts.add(
                    new RoundSchedule.Input(input.frontierIndex(), input.open().withRange(subrange)));
        }
    }

    /** Returns the task of each subtree: equal shares, shuffled, because neighbours have similar sizes. */
    static int[] assignTasks(int subtreeCount, int taskCount, Random random) {
        int[] tasks =
                IntStream.range(0, subtreeCount).map(index -> index % taskCount).toArray();
        Collections.shuffle(Ints.asList(tasks), random);
        return tasks;
    }
}
