package io.roundpack.verifier.ledger;

import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.verifier.certificate.PackingRules;

/** The number of children of a tree's root, and of each of its other nodes. */
record TreeShape(int rootChildCount, int innerChildCount) {
    static final TreeShape BINARY = new TreeShape(2, 2);
    static final TreeShape COUNT_TREE = new TreeShape(1, 2);

    static TreeShape deriveShape(BoundTreeRecord tree) {
        int rootChildCount = tree.getRootChildCount();
        return PackingRules.isCountTree(tree.getDefinition())
                ? COUNT_TREE
                : new TreeShape(rootChildCount, rootChildCount);
    }

    int getChildCount(int depth) {
        return depth == 0 ? rootChildCount : innerChildCount;
    }
}
