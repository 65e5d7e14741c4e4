package io.roundpack.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.roundpack.engine.proto.TaskInput;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.Cover;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Searches a complete binary tree whose estimates are exact. */
class SliceSchedulerTest {
    private static final int LEAF_DEPTH = 12;
    private static final long NODE_WORK = 1_000_000;

    @Test
    void splitsLargeSubtreesBeforeItClosesAny() {
        Cover cover = searchRoot(new WorkBudget(15 * NODE_WORK), 600 * NODE_WORK);

        assertThat(cover.closed()).isEmpty();
        assertThat(cover.open()).hasSize(16).allMatch(open -> open.getDepth() == 4);
    }

    @Test
    void keepsItsBudgetAndReturnsNoSubtreeThatFitsTheRest() {
        for (long nodeCount = 200; nodeCount < 4000; nodeCount += 137) {
            WorkBudget budget = new WorkBudget(nodeCount * NODE_WORK);

            Cover cover = searchRoot(budget, Double.MAX_VALUE);

            assertThat(budget.getUsed()).isBetween(nodeCount * NODE_WORK * 3 / 4, nodeCount * NODE_WORK);
            assertThat(cover.open()).allMatch(open -> open.getEstimatedWork() > budget.getRemaining());
        }
    }

    private static Cover searchRoot(WorkBudget budget, double maxSubtreeWork) {
        return new SliceScheduler(SliceSchedulerTest::searchRange, List.of(createRange(TreePath.ROOT)), budget)
                .searchInputs(
                        TaskInput.newBuilder().setMaxSubtreeWork(maxSubtreeWork).build())
                .orElseThrow()
                .get(0);
    }

    private static Optional<RangeSearcher.Outcome> searchRange(OpenRange input, WorkBudget budget) {
        List<ClosedRange> closed = new ArrayList<>();
        Deque<OpenRange> stack = new ArrayDeque<>(List.of(input));
        do {
            OpenRange node = stack.pop();
            budget.charge(NODE_WORK);
            if (node.getDepth() == LEAF_DEPTH) {
                closed.add(new ClosedRange(node.range(), 1));
            } else {
                stack.push(createRange(node.getPath().appendStep(0, 2, 1)));
                stack.push(createRange(node.getPath().appendStep(0, 2, 0)));
            }
        } while (!stack.isEmpty() && !budget.isExhausted());
        return Optional.of(new RangeSearcher.Outcome(closed, List.copyOf(stack), List.of()));
    }

    private static OpenRange createRange(TreePath path) {
        double work = Math.scalb(2.0 * NODE_WORK, LEAF_DEPTH - path.getDepth());
        return new OpenRange(OpenRange.MAIN_TREE_ID, new NodeRange(path, 1), 0, OpenRange.encodeEstimate(work));
    }
}
