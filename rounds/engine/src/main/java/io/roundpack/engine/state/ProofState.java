package io.roundpack.engine.state;

import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.FrontierSummary;
import java.util.BitSet;
import java.util.List;

/**
 * The unfinished part of the proof. Its size does not depend on how much has been closed.
 *
 * @param liveTrees by ascending id
 * @param provenBounds those below the incumbent that still apply to an open subtree
 */
public record ProofState(Frontier frontier, List<LiveTree> liveTrees, List<ProvenBound> provenBounds, int nextTreeId) {
    /** Returns the frontier indexes of the main-tree nodes that wait for a bound tree. */
    public BitSet findBlockedNodes() {
        BitSet blocked = new BitSet();
        for (LiveTree tree : liveTrees) {
            if (tree.blocksNode()) {
                Frontier.Interval interval = frontier.findDescendants(tree.getNode());
                blocked.set(interval.start(), interval.end());
            }
        }
        return blocked;
    }

    public FrontierSummary summarizeFrontier() {
        return new FrontierSummary(
                frontier.findTree(OpenRange.MAIN_TREE_ID).getSize()
                        - (long) findBlockedNodes().cardinality(),
                liveTrees.stream().map(LiveTree::tree).toList());
    }
}
