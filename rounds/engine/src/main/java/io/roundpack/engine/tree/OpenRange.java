package io.roundpack.engine.tree;

import com.google.common.math.IntMath;
import io.roundpack.search.OpenSubtree;
import java.math.RoundingMode;

/**
 * An unsearched subtree.
 *
 * @param treeId {@link #MAIN_TREE_ID} or the id of a bound tree
 * @param visitCount see {@link OpenSubtree#visitCount()}; 0 in a bound tree
 * @param sizeClass its height above the deepest subtree that was returned with it; for scheduling only
 */
public record OpenRange(int treeId, NodeRange range, int visitCount, int sizeClass) {
    public static final int MAIN_TREE_ID = 0;
    public static final int MAX_SIZE_RANK = 1023;

    /** One level of a tree counts as a factor of 2 to this power. */
    private static final int HEIGHT_WEIGHT = 3;

    public OpenRange withRange(NodeRange newRange) {
        return new OpenRange(treeId, newRange, visitCount, sizeClass);
    }

    public OpenRange withSizeClass(int newSizeClass) {
        return new OpenRange(treeId, range, visitCount, newSizeClass);
    }

    /** Returns a number in [0, {@link #MAX_SIZE_RANK}] that grows with the logarithm of the estimated size. */
    public int getSizeRank() {
        return Math.min(
                MAX_SIZE_RANK, HEIGHT_WEIGHT * sizeClass + IntMath.log2(range.siblingCount(), RoundingMode.FLOOR));
    }

    public TreePath getPath() {
        return range.path();
    }

    public int getDepth() {
        return range.path().getDepth();
    }
}
