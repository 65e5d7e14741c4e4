package io.roundpack.verifier.ledger;

import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.verifier.certificate.PackingRules;

/** The number of children of a tree's root, and of each of its other nodes. */
record TreeShape(int rootChildCount, int innerChildCount) {
    static final TreeShape BINARY = new TreeShape(2, 2);

    static TreeShape deriveShape(BoundTreeRecord tree) {
        int rootChildCount = tree.getRootChildCount();
        int treeCount = PackingRules.countCountTrees(tree.getDefinition());
        return treeCount > 0 ? createCountTreeShape(treeCount) : new TreeShape(rootChildCount, rootChildCount);
    }

    /** Returns the shape whose root has one child for each of {@code treeCount} count trees. */
    static TreeShape createCountTreeShape(int treeCount) {
        return new TreeShape(treeCount, 2);
    }

    int getChildCount(int depth) {
        return depth == 0 ? rootChildCount : innerChildCount;
    }
}
