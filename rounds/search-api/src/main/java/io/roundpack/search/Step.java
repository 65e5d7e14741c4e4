package io.roundpack.search;

/**
 * One edge of a tree.
 *
 * @param branching how the parent was split, in the problem's own encoding; equal for all siblings
 * @param childCount the number of children of the parent; equal for all siblings
 * @param childIndex the child that this edge leads to
 */
public record Step(long branching, int childCount, int childIndex) {
    public Step {
        if (childIndex < 0 || childIndex >= childCount) {
            throw new IllegalArgumentException(
                    "childIndex (" + childIndex + ") must be in [0, childCount (" + childCount + ")).");
        }
    }

    public Step withChildIndex(int siblingIndex) {
        return new Step(branching, childCount, siblingIndex);
    }
}
