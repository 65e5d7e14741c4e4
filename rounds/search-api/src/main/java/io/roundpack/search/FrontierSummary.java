package io.roundpack.search;

import java.util.List;

/**
 * The committed frontier, as far as a problem needs it to plan.
 *
 * @param mainSubtreeCount the open subtrees of the main tree that are not waiting for a bound tree
 * @param boundTrees the unfinished bound trees, oldest first
 */
public record FrontierSummary(long mainSubtreeCount, List<BoundTree> boundTrees) {}
