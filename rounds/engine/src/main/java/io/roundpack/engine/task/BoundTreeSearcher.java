package io.roundpack.engine.task;

import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Searches one bound tree, and adds node counts and a refutation to {@code result}. */
record BoundTreeSearcher(SearchTask task, BoundTree tree, TaskResult.Builder result) implements RangeSearcher {
    @Override
    public Optional<Outcome> searchRange(OpenRange input, WorkBudget budget) {
        BoundTreeResult treeResult = task.searchBoundTree(tree, input.range().toSubtree(), budget);
        result.setNodeCount(result.getNodeCount() + treeResult.nodeCount());
        if (!(treeResult instanceof BoundTreeResult.Searched searched)) {
            result.setRefuted(true);
            return Optional.empty();
        }
        Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>(), List.of());
        for (Subtree closed : searched.closed()) {
            outcome.closed().add(new ClosedRange(NodeRange.fromSubtree(closed, input.getPath()), 0));
        }
        for (Subtree open : searched.open()) {
            outcome.open().add(input.withRange(NodeRange.fromSubtree(open, input.getPath())));
        }
        return Optional.of(outcome);
    }
}
