package io.roundpack.search;

/**
 * An unsearched subtree of the main tree.
 *
 * @param visitCount how many searches have returned this subtree without splitting it. A problem must split or close
 *     a subtree after a bounded number of visits, so that the search terminates under any budget.
 * @param estimatedWork the expected work units of its search, or 0 if unknown; for scheduling only
 */
public record OpenSubtree(Subtree subtree, int visitCount, double estimatedWork) {
    public OpenSubtree(Subtree subtree, int visitCount) {
        this(subtree, visitCount, 0);
    }
}
