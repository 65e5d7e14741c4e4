package io.roundpack.search;

/**
 * A searched subtree of the main tree.
 *
 * @param bound no solution in the subtree has a lower objective; at least the incumbent's objective after the task
 */
public record ClosedSubtree(Subtree subtree, int bound) {}
