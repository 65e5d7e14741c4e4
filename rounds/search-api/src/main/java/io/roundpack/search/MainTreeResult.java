package io.roundpack.search;

import java.util.List;

/**
 * The outcome of searching one subtree of the main tree. {@code closed} and {@code open} together form a complete,
 * prefix-free cover of it.
 *
 * @param open the unsearched subtrees, in depth-first order
 * @param boundTrees bound proofs that did not fit the budget. Each belongs to a node in {@code open}, which is not
 *     searched again until the bound tree is complete or abandoned.
 */
public record MainTreeResult(
        List<ClosedSubtree> closed, List<OpenSubtree> open, List<BoundTree> boundTrees, long nodeCount) {}
