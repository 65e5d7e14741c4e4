package io.roundpack.search;

/**
 * How far the search of an open tree has come, in work units.
 *
 * @param usedWork the work of its committed nodes
 * @param remainingWork the estimated work of its open subtrees; positive and finite
 */
public record TreeProgress(double usedWork, double remainingWork) {
    /** Returns the estimated share of the tree's work that is done, from 0 to 1. */
    public double computeDoneShare() {
        return usedWork / (usedWork + remainingWork);
    }
}
