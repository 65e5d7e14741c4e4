package io.roundpack.engine.tree;

import io.roundpack.search.OpenSubtree;

/**
 * An unsearched subtree.
 *
 * @param treeId {@link #MAIN_TREE_ID} or the id of a bound tree
 * @param visitCount see {@link OpenSubtree#visitCount()}; 0 in a bound tree
 * @param sizeClass an estimate of the subtree's size, for scheduling only
 */
public record OpenRange(int treeId, NodeRange range, int visitCount, int sizeClass) {
    public static final int MAIN_TREE_ID = 0;

    public OpenRange withRange(NodeRange newRange) {
        return new OpenRange(treeId, newRange, visitCount, sizeClass);
    }

    public TreePath getPath() {
        return range.path();
    }

    public int getDepth() {
        return range.path().getDepth();
    }
}
