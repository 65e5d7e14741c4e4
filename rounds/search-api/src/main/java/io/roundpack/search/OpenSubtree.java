package io.roundpack.search;

/**
 * An unsearched subtree of the main tree.
 *
 * @param visitCount how many searches have returned this subtree without splitting it. A problem must split or close
 *     a subtree after a bounded number of visits, so that the search terminates under any budget.
 */
public record OpenSubtree(Subtree subtree, int visitCount) {}
