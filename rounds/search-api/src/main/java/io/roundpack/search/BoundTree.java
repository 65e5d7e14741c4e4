package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A claim that no solution under a node of the main tree has an objective below {@code bound}, with the tree of
 * candidate counterexamples. The bound takes effect once every subtree has been searched without a counterexample.
 * One counterexample refutes the claim, and the tree is abandoned.
 *
 * @param nodePath the node of the main tree
 * @param definition the immutable, problem-specific description of the tree; stored in the ledger
 * @param rootChildren all children of the tree's root, which form its initial frontier
 */
public record BoundTree(List<Step> nodePath, int bound, ByteString definition, Subtree rootChildren) {
    public BoundTree {
        nodePath = List.copyOf(nodePath);
        if (rootChildren.path().size() != 1
                || rootChildren.siblingCount() != rootChildren.path().get(0).childCount()) {
            throw new IllegalArgumentException("rootChildren (" + rootChildren + ") must span the root's children.");
        }
    }
}
