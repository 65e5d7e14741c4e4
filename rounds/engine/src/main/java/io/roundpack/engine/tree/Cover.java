package io.roundpack.engine.tree;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/** The subtrees that replace one input subtree of a task. Each list is in depth-first order. */
public record Cover(List<ClosedRange> closed, List<OpenRange> open) {
    /** The result for an input that was not searched and stays open as it is. */
    public static final Cover UNSEARCHED = new Cover(List.of(), List.of());

    public boolean isSearched() {
        return !closed.isEmpty() || !open.isEmpty();
    }

    /**
     * Checks by identity that the subtrees form a complete, prefix-free cover of {@code input}: in depth-first order,
     * each must start exactly where the previous one ended.
     *
     * @throws IllegalArgumentException if a subtree is missing, duplicated or outside {@code input}
     */
    public void checkCovers(NodeRange input) {
        int inputDepth = input.path().getDepth();
        TreePath expected = input.path();
        int closedIndex = 0;
        int openIndex = 0;
        while (true) {
            NodeRange range;
            if (closedIndex < closed.size() && startsAt(closed.get(closedIndex).range(), expected)) {
                range = closed.get(closedIndex++).range();
            } else if (openIndex < open.size() && startsAt(open.get(openIndex).range(), expected)) {
                range = open.get(openIndex++).range();
            } else {
                throw new IllegalArgumentException(
                        "The cover of " + input + " has a gap or an overlap at path " + expected + ".");
            }
            TreePath path = range.path();
            int endIndex = range.getEndIndex();
            while (path.getDepth() > inputDepth && endIndex == path.getChildCount()) {
                path = path.getParent();
                endIndex = path.getChildIndex() + 1;
            }
            if (path.getDepth() == inputDepth && endIndex >= input.getEndIndex()) {
                checkArgument(
                        endIndex == input.getEndIndex() && closedIndex == closed.size() && openIndex == open.size(),
                        "The cover of %s has a duplicate subtree or one outside it.",
                        input);
                return;
            }
            expected = path.getSibling(endIndex);
        }
    }

    /** Returns whether {@code range} starts at {@code node} or at one of its leftmost descendants. */
    private static boolean startsAt(NodeRange range, TreePath node) {
        TreePath path = range.path();
        while (path.getDepth() > node.getDepth() && path.getChildIndex() == 0) {
            path = path.getParent();
        }
        return path.getDepth() == node.getDepth() && path.startsWith(node);
    }
}
