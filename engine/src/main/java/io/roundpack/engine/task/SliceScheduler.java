package io.roundpack.engine.task;

import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.Cover;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Divides the budget of one task among its input subtrees and the subtrees that their searches return. */
final class SliceScheduler {
    private static final int WIDENING_SLICE_COUNT = 4;
    /** The engine's own cost of one search. It also makes the loop end if a problem charges nothing. */
    private static final long UNITS_PER_SEARCH = 500;

    private final RangeSearcher searcher;
    private final List<OpenRange> inputs;
    private final boolean widens;
    private final List<Cover> covers = new ArrayList<>();
    private final Queue<Pending> queue;

    /** An open subtree below the input at {@code inputIndex}, or that input itself before its first search. */
    private record Pending(int inputIndex, OpenRange open, boolean isInput) {}

    SliceScheduler(RangeSearcher searcher, List<OpenRange> inputs, boolean widens) {
        this.searcher = searcher;
        this.inputs = inputs;
        this.widens = widens;
        Comparator<Pending> depthFirst = Comparator.comparingInt(Pending::inputIndex)
                .thenComparing(pending -> pending.open().getPath(), TreePath::compareDepthFirst);
        Comparator<Pending> shallowFirst =
                Comparator.comparingInt(pending -> pending.open().getDepth());
        this.queue = new PriorityQueue<>(widens ? shallowFirst.thenComparing(depthFirst) : depthFirst);
    }

    /** Returns one cover for each input, or nothing if the tree was refuted. Searches at least once. */
    Optional<List<Cover>> searchInputs(WorkBudget budget) {
        for (OpenRange input : inputs) {
            queue.add(new Pending(covers.size(), input, true));
            covers.add(new Cover(new ArrayList<>(), new ArrayList<>()));
        }
        long sliceUnits = Math.max(1, budget.getRemaining() / (widens ? WIDENING_SLICE_COUNT : 1));
        do {
            Pending pending = queue.remove();
            Optional<RangeSearcher.Outcome> outcome =
                    searcher.searchRange(pending.open(), budget.createSlice(sliceUnits));
            budget.charge(UNITS_PER_SEARCH);
            if (outcome.isEmpty()) {
                return Optional.empty();
            }
            Cover cover = covers.get(pending.inputIndex());
            cover.closed().addAll(outcome.get().closed());
            cover.open().addAll(outcome.get().blocked());
            for (OpenRange open : outcome.get().open()) {
                queue.add(new Pending(pending.inputIndex(), open, false));
                if (open.visitCount() > 0 && open.getDepth() == pending.open().getDepth()) {
                    // One node takes more than a slice. More interruptions would make the problem split it unsolved.
                    sliceUnits = Long.MAX_VALUE;
                }
            }
        } while (!queue.isEmpty() && !budget.isExhausted());

        for (Pending pending : queue) {
            if (!pending.isInput()) {
                covers.get(pending.inputIndex()).open().add(pending.open());
            }
        }
        return Optional.of(IntStream.range(0, inputs.size())
                .mapToObj(index ->
                        normalizeCover(covers.get(index), inputs.get(index).range()))
                .toList());
    }

    private static Cover normalizeCover(Cover cover, NodeRange input) {
        if (!cover.isSearched()) {
            return cover;
        }
        cover.closed().sort(Comparator.comparing(closed -> closed.range().path(), TreePath::compareDepthFirst));
        cover.open().sort(Comparator.comparing(OpenRange::getPath, TreePath::compareDepthFirst));
        cover.checkCovers(input);
        return new Cover(ClosedRange.coalesceRanges(cover.closed(), input.path().getDepth()), cover.open());
    }
}
