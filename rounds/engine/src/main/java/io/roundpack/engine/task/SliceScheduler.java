package io.roundpack.engine.task;

import com.google.common.collect.Lists;
import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.Cover;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Divides the budget of one task among its input subtrees and the subtrees that their searches return.
 *
 * <p>A task first widens, if the plan asks for it, by searching its largest subtrees for a slice each. It then searches
 * its smallest subtrees first. An interrupted search returns siblings at every level, most of them tiny, and each would
 * cost the driver more to handle than the worker to search. So the task reserves part of its budget to close them, and
 * stops between two subtrees.
 */
final class SliceScheduler {
    /** The engine's own cost of one search. It also makes the loop end if a problem charges nothing. */
    private static final long UNITS_PER_SEARCH = 500;
    /** The part of the budget that the widening slices share. */
    private static final double WIDENING_SHARE = 0.7;
    /** One part in this many of the remaining budget is reserved for the subtrees that a search returns. */
    private static final int RESERVE_DIVISOR = 16;
    /** The same where subtrees have estimates. The reserve then goes only to subtrees that should fit it. */
    private static final int ESTIMATE_RESERVE_DIVISOR = 4;
    /** A task stops once it has used this part of a reserve: the next, larger subtree might not fit the rest. */
    private static final int STOP_DIVISOR = 8;

    private static final Comparator<Pending> BY_SIZE =
            Comparator.comparingInt(pending -> pending.open().getSizeRank());

    private final RangeSearcher searcher;
    private final List<OpenRange> inputs;
    private final WorkBudget budget;
    private final List<Cover> covers = new ArrayList<>();
    private final Deque<Pending> queue = new ArrayDeque<>();
    private boolean refuted;

    /** An open subtree below the input at {@code inputIndex}, or that input itself before its first search. */
    private record Pending(int inputIndex, OpenRange open, boolean isInput) {}

    SliceScheduler(RangeSearcher searcher, List<OpenRange> inputs, WorkBudget budget) {
        this.searcher = searcher;
        this.inputs = inputs;
        this.budget = budget;
        inputs.forEach(input -> covers.add(new Cover(new ArrayList<>(), new ArrayList<>())));
        IntStream.range(0, inputs.size())
                .mapToObj(index -> new Pending(index, inputs.get(index), true))
                .sorted(BY_SIZE)
                .forEachOrdered(queue::add);
    }

    /** Returns one cover for each input, or nothing if the tree was refuted. Searches at least once. */
    Optional<List<Cover>> searchInputs(TaskInput input) {
        if (input.getMaxSubtreeWork() > 0) {
            searchByEstimates(input.getMaxSubtreeWork());
        } else {
            searchByRanks(input.getWideningSliceCount(), input.getClosesSmallSubtrees());
        }
        return refuted ? Optional.empty() : Optional.of(finishCovers());
    }

    /** Splits the subtrees above {@code maxSubtreeWork} node by node, and then searches depth-first. */
    private void searchByEstimates(double maxSubtreeWork) {
        long reserveUnits = budget.getRemaining() / ESTIMATE_RESERVE_DIVISOR;
        while (canContinue()) {
            Pending largest = Collections.max(queue, BY_SIZE);
            boolean isRoot = largest.isInput() && largest.open().getDepth() == 0;
            if (isRoot || largest.open().getEstimatedWork() > maxSubtreeWork) {
                searchPending(largest, 1);
            } else if (budget.getRemaining() > reserveUnits) {
                searchPending(queue.getFirst(), budget.getRemaining() - reserveUnits);
            } else if (queue.getFirst().open().getEstimatedWork() <= budget.getRemaining()) {
                searchPending(queue.getFirst(), budget.getRemaining());
            } else {
                return;
            }
        }
    }

    private void searchByRanks(int wideningSliceCount, boolean closesSmallSubtrees) {
        long wideningUnits = (long) (budget.getRemaining() * WIDENING_SHARE);
        for (int slice = 0; slice < wideningSliceCount && canContinue(); slice++) {
            Pending largest = Collections.max(queue, BY_SIZE);
            searchPending(largest, Math.max(1, wideningUnits / wideningSliceCount));
        }
        long stopUnits = Long.MAX_VALUE;
        while (canContinue() && budget.getUsed() < stopUnits) {
            long reserveUnits = closesSmallSubtrees ? budget.getRemaining() / RESERVE_DIVISOR : 0;
            List<OpenRange> remainder = searchPending(queue.getFirst(), budget.getRemaining() - reserveUnits);
            if (!remainder.isEmpty() && budget.getRemaining() <= reserveUnits) {
                stopUnits = budget.getUsed() + reserveUnits / STOP_DIVISOR;
            }
        }
    }

    private boolean canContinue() {
        return !refuted && !queue.isEmpty() && (budget.getUsed() == 0 || !budget.isExhausted());
    }

    /** Searches one subtree and returns what is left of it. That part precedes all other subtrees in the queue. */
    private List<OpenRange> searchPending(Pending pending, long units) {
        queue.remove(pending);
        Optional<RangeSearcher.Outcome> outcome = searcher.searchRange(pending.open(), budget.createSlice(units));
        budget.charge(UNITS_PER_SEARCH);
        if (outcome.isEmpty()) {
            refuted = true;
            return List.of();
        }
        Cover cover = covers.get(pending.inputIndex());
        cover.closed().addAll(outcome.get().closed());
        cover.open().addAll(outcome.get().blocked());
        for (OpenRange open : Lists.reverse(classifyRanges(outcome.get().open()))) {
            queue.addFirst(new Pending(pending.inputIndex(), open, false));
        }
        return outcome.get().open();
    }

    /** Sets the size class of each subtree without an estimate to its height above the deepest one. */
    private static List<OpenRange> classifyRanges(List<OpenRange> ranges) {
        int maxDepth = ranges.stream().mapToInt(OpenRange::getDepth).max().orElse(0);
        return ranges.stream()
                .map(open -> open.hasEstimate() ? open : open.withSizeClass(maxDepth - open.getDepth()))
                .toList();
    }

    private List<Cover> finishCovers() {
        for (Pending pending : queue) {
            if (!pending.isInput()) {
                covers.get(pending.inputIndex()).open().add(pending.open());
            }
        }
        return IntStream.range(0, inputs.size())
                .mapToObj(index ->
                        normalizeCover(covers.get(index), inputs.get(index).range()))
                .toList();
    }

    private static Cover normalizeCover(Cover cover, NodeRange input) {
        if (!cover.isSearched()) {
            return cover;
        }
        cover.closed().sort(Comparator.comparing(closed -> closed.range().path(), TreePath::compareDepthFirst));
        cover.open().sort(Comparator.comparing(OpenRange::getPath, TreePath::compareDepthFirst));
        cover.checkCovers(input);
        return new Cover(
                ClosedRange.coalesceRanges(cover.closed(), input.path().getDepth()), classifyRanges(cover.open()));
    }
}
