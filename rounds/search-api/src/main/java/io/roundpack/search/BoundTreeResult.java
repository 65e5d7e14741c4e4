package io.roundpack.search;

import java.util.List;

/** The outcome of searching one subtree of a {@link BoundTree}. */
public sealed interface BoundTreeResult {
    long nodeCount();

    /**
     * No counterexample is in {@code closed}. The two lists together form a complete, prefix-free cover of the input.
     *
     * @param open the unsearched subtrees, in depth-first order
     */
    record Searched(List<Subtree> closed, List<Subtree> open, long nodeCount) implements BoundTreeResult {}

    /** The subtree contains a counterexample. */
    record Refuted(long nodeCount) implements BoundTreeResult {}
}
