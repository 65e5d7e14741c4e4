package io.roundpack.engine.tree;

import static com.google.common.base.Preconditions.checkArgument;

import io.roundpack.search.Subtree;

/** A {@link Subtree} with a prefix-shared path: a node and its next {@code siblingCount - 1} siblings. */
public record NodeRange(TreePath path, int siblingCount) {
    public static final NodeRange ROOT = new NodeRange(TreePath.ROOT, 1);

    public NodeRange {
        checkArgument(
                siblingCount >= 1 && siblingCount <= path.getChildCount() - path.getChildIndex(),
                "siblingCount (%s) does not fit the last step of path (%s).",
                siblingCount,
                path);
    }

    /** Converts {@code subtree}, sharing its common prefix with {@code reference}. */
    public static NodeRange fromSubtree(Subtree subtree, TreePath reference) {
        return new NodeRange(TreePath.fromSteps(subtree.path(), reference), subtree.siblingCount());
    }

    public Subtree toSubtree() {
        return new Subtree(path.toSteps(), siblingCount);
    }

    /** Returns the siblings from {@code startOffset} to {@code endOffset}, exclusive, counted from the first one. */
    public NodeRange getSubrange(int startOffset, int endOffset) {
        return new NodeRange(path.getSibling(path.getChildIndex() + startOffset), endOffset - startOffset);
    }

    /** Returns the child index after the last sibling. */
    int getEndIndex() {
        return path.getChildIndex() + siblingCount;
    }
}
