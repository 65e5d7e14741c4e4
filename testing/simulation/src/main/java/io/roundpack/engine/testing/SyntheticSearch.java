package io.roundpack.engine.testing;

import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** One budgeted depth-first search of a sibling range of a {@link SyntheticTree}. */
final class SyntheticSearch {
    /** What to do with a node. {@code STOP} leaves it and all later nodes open. */
    enum Action {
        CLOSE,
        EXPAND,
        STOP
    }

    private final SyntheticTree tree;
    private final long nodeCost;
    private final WorkBudget budget;
    private final BiFunction<SyntheticTree.Node, List<Step>, Action> visitor;
    private final List<Step> path = new ArrayList<>();
    private final List<Subtree> closed = new ArrayList<>();
    private final List<Subtree> open = new ArrayList<>();
    private long nodeCount;

    SyntheticSearch(
            SyntheticTree tree,
            long nodeCost,
            WorkBudget budget,
            BiFunction<SyntheticTree.Node, List<Step>, Action> visitor) {
        this.tree = tree;
        this.nodeCost = nodeCost;
        this.budget = budget;
        this.visitor = visitor;
    }

    static SyntheticTree.Node findNode(SyntheticTree tree, SyntheticTree.Node root, List<Step> steps) {
        SyntheticTree.Node node = root;
        for (Step step : steps) {
            node = tree.createChildren(node).get(step.childIndex());
        }
        return node;
    }

    /** Searches {@code subtree}, whose path starts at {@code root}. */
    BoundTreeResult.Searched searchSubtree(SyntheticTree.Node root, Subtree subtree) {
        boolean isClosed;
        if (subtree.path().isEmpty()) {
            isClosed = searchNode(root);
            if (!isClosed && open.isEmpty()) {
                open.add(subtree);
            }
        } else {
            path.addAll(subtree.path());
            int start = path.remove(path.size() - 1).childIndex();
            isClosed = searchChildren(findNode(tree, root, path), start, start + subtree.siblingCount());
        }
        return new BoundTreeResult.Searched(isClosed ? List.of(subtree) : closed, open, nodeCount);
    }

    private boolean searchNode(SyntheticTree.Node node) {
        Action action = nodeCount > 0 && budget.isExhausted() ? Action.STOP : visitor.apply(node, path);
        if (action == Action.STOP) {
            return false;
        }
        // A subtree of known size that fits the budget is counted at once, so that simulated hours take milliseconds.
        boolean fitsBudget = node.size() > 0 && node.size() <= budget.getRemaining() / nodeCost;
        long visitedCount = fitsBudget ? node.size() : 1;
        nodeCount += visitedCount;
        budget.charge(visitedCount * nodeCost);
        return fitsBudget || action == Action.CLOSE || searchChildren(node, 0, Integer.MAX_VALUE);
    }

    private boolean searchChildren(SyntheticTree.Node parent, int start, int maxEnd) {
        List<SyntheticTree.Node> children = tree.createChildren(parent);
        int end = Math.min(maxEnd, children.size());
        for (int index = start; index < end; index++) {
            Step step = new Step(0, children.size(), index);
            path.add(step);
            boolean isClosed = searchNode(children.get(index));
            path.remove(path.size() - 1);
            if (!isClosed) {
                addRange(closed, step, start, index);
                addRange(open, step, open.isEmpty() ? index : index + 1, end);
                return false;
            }
        }
        return true;
    }

    private void addRange(List<Subtree> subtrees, Step sibling, int start, int end) {
        if (start < end) {
            path.add(sibling.withChildIndex(start));
            subtrees.add(new Subtree(path, end - start));
            path.remove(path.size() - 1);
        }
    }
}
