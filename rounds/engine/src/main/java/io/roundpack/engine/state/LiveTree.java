package io.roundpack.engine.state;

import io.roundpack.engine.tree.TreePath;
import io.roundpack.search.BoundTree;

/**
 * A bound tree that has not ended.
 *
 * @param blocksNode whether the tree's node is withheld from the search until the tree ends
 * @param workUnits the work spent on the tree so far
 */
public record LiveTree(int id, BoundTree tree, int openedRound, boolean blocksNode, long workUnits) {
    public TreePath getNode() {
        return TreePath.fromSteps(tree.nodePath());
    }

    public LiveTree addWork(long units) {
        return new LiveTree(id, tree, openedRound, blocksNode, workUnits + units);
    }
}
