package io.roundpack.engine.tree;

import com.google.common.math.IntMath;
import io.roundpack.search.OpenSubtree;
import java.math.RoundingMode;

/**
 * An unsearched subtree.
 *
 * @param treeId {@link #MAIN_TREE_ID} or the id of a bound tree
 * @param visitCount see {@link OpenSubtree#visitCount()}; 0 in a bound tree
 * @param sizeClass for scheduling only: the problem's estimate as {@link #encodeEstimate} returns it, or else the
 *     subtree's height above the deepest one that was returned with it
 */
public record OpenRange(int treeId, NodeRange range, int visitCount, int sizeClass) {
    public static final int MAIN_TREE_ID = 0;
    public static final int MAX_SIZE_RANK = 1023;

    /** One level of a tree counts as a factor of 2 to this power. */
    private static final int HEIGHT_WEIGHT = 3;

    /** The size class of an estimate of one work unit, above all heights. */
    private static final int MIN_ESTIMATE_CLASS = 1 << 13;

    private static final int CLASSES_PER_DOUBLING = 4;

    /** Returns the size class of {@code estimatedWork} units, or 0 if that is below 1. */
    public static int encodeEstimate(double estimatedWork) {
        return estimatedWork < 1
                ? 0
                : MIN_ESTIMATE_CLASS
                        + (int) Math.round(CLASSES_PER_DOUBLING * StrictMath.log(estimatedWork) / StrictMath.log(2));
    }

    public boolean hasEstimate() {
        return sizeClass >= MIN_ESTIMATE_CLASS;
    }

    /** Returns the problem's estimate in work units, or 0 if it gave none. */
    public double getEstimatedWork() {
        return hasEstimate() ? StrictMath.pow(2, (double) (sizeClass - MIN_ESTIMATE_CLASS) / CLASSES_PER_DOUBLING) : 0;
    }

    public OpenRange withRange(NodeRange newRange) {
        return new OpenRange(treeId, newRange, visitCount, sizeClass);
    }

    public OpenRange withSizeClass(int newSizeClass) {
        return new OpenRange(treeId, range, visitCount, newSizeClass);
    }

    /** Returns a number in [0, {@link #MAX_SIZE_RANK}] that grows with the logarithm of the estimated size. */
    public int getSizeRank() {
        int rank = hasEstimate()
                ? sizeClass - MIN_ESTIMATE_CLASS
                : HEIGHT_WEIGHT * sizeClass + IntMath.log2(range.siblingCount(), RoundingMode.FLOOR);
        return Math.min(MAX_SIZE_RANK, rank);
    }

    public TreePath getPath() {
        return range.path();
    }

    public int getDepth() {
        return range.path().getDepth();
    }
}
