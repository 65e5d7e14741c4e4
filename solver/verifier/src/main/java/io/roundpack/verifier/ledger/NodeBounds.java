package io.roundpack.verifier.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds of the main tree. A node's is the maximum of its own, its ancestors' and the minimum of its children's. */
final class NodeBounds {
    private final Node root = new Node();

    private static final class Node {
        final Map<Step, Node> children = new HashMap<>(2);
        /** The bound that follows from this node and its descendants. */
        int bound;

        int getMinChildBound(Step firstStep, int siblingCount) {
            int minBound = Integer.MAX_VALUE;
            for (int offset = 0; offset < siblingCount; offset++) {
                Node child = children.get(new Step(firstStep.branching(), firstStep.childIndex() + offset));
                minBound = Math.min(minBound, child == null ? 0 : child.bound);
            }
            return minBound;
        }
    }

    void addBound(List<Step> path, int bound) {
        List<Node> nodes = new ArrayList<>(List.of(root));
        for (Step step : path) {
            nodes.add(nodes.get(nodes.size() - 1).children.computeIfAbsent(step, key -> new Node()));
        }
        for (int depth = path.size(); depth >= 0 && bound > nodes.get(depth).bound; depth--) {
            nodes.get(depth).bound = bound;
            if (depth > 0) {
                Step firstStep = new Step(path.get(depth - 1).branching(), 0);
                bound = nodes.get(depth - 1).getMinChildBound(firstStep, Step.MAIN_TREE_CHILD_COUNT);
            }
        }
    }

    int getRootBound() {
        return root.bound;
    }

    /** Returns the bound that holds for all siblings of the cursor's current subtree; 0 if none is known. */
    int getSubtreeBound(SubtreeCursor subtree) {
        List<Step> path = subtree.getPath();
        int bound = root.bound;
        Node parent = root;
        for (int depth = 0; parent != null && depth < path.size(); depth++) {
            int siblingCount = depth == path.size() - 1 ? subtree.getSiblingCount() : 1;
            bound = Math.max(bound, parent.getMinChildBound(path.get(depth), siblingCount));
            parent = parent.children.get(path.get(depth));
        }
        return bound;
    }
}
