package io.roundpack.verifier.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairwise disjoint subtrees of one tree, stored as a trie. Subtrees are compared by path, never by count. No method
 * recurses, because a path can be longer than the call stack.
 */
final class SubtreeSet {
    /** The step from {@link #sentinel} to the root, which makes the root an ordinary child. */
    private static final Step ROOT_STEP = new Step(0, 0);

    private final TreeShape shape;
    private final Node sentinel = new Node(null, 0, ROOT_STEP.branching());
    /** All nodes but the sentinel, parents before their children. */
    private final List<Node> nodes = new ArrayList<>();

    /** A proper ancestor of a member. Each of its children is contained in the set, split, or absent. */
    private static final class Node {
        final @Nullable Node parent;
        final int depth;
        final int childIndex;
        final long branching;
        final BitSet containedChildren = new BitSet();
        final Map<Integer, Node> splitChildren = new HashMap<>(2);

        Node(@Nullable Node parent, int childIndex, long branching) {
            this.parent = parent;
            depth = parent == null ? -1 : parent.depth + 1;
            this.childIndex = childIndex;
            this.branching = branching;
        }

        VerificationException createError(int index, String violation) {
            List<Step> steps = new ArrayList<>();
            for (Node node = this; node.parent != null; index = node.childIndex, node = node.parent) {
                steps.add(new Step(node.branching, index));
            }
            return new VerificationException("subtree %s %s", Step.formatPath(Lists.reverse(steps)), violation);
        }
    }

    SubtreeSet(TreeShape shape) {
        this.shape = shape;
    }

    /** Adds the subtree at {@code path}, with the checks of {@link #addSubtrees}. */
    void addPath(List<Step> path) {
        Node parent = sentinel;
        Step step = ROOT_STEP;
        for (Step nextStep : path) {
            parent = splitChild(parent, step.childIndex(), nextStep.branching());
            step = nextStep;
        }
        addSiblings(parent, step, 1);
    }

    /** Adds subtrees, and fails if one repeats a member or branches differently at a common ancestor. */
    void addSubtrees(SubtreeList subtrees) {
        // Element i + 1 is the node at the first i steps of the previous path.
        List<Node> ancestors = new ArrayList<>(List.of(sentinel));
        for (SubtreeCursor cursor = new SubtreeCursor(subtrees, shape); cursor.moveToNext(); ) {
            List<Step> path = cursor.getPath();
            int depth = cursor.getSharedLength();
            ancestors.subList(depth + 1, ancestors.size()).clear();
            Step step = depth == 0 ? ROOT_STEP : path.get(depth - 1);
            for (; depth < path.size(); depth++) {
                Step nextStep = path.get(depth);
                ancestors.add(splitChild(ancestors.get(depth), step.childIndex(), nextStep.branching()));
                step = nextStep;
            }
            addSiblings(ancestors.get(depth), step, cursor.getSiblingCount());
        }
    }

    private Node splitChild(Node parent, int childIndex, long branching) {
        Node child = parent.splitChildren.get(childIndex);
        if (child == null) {
            child = new Node(parent, childIndex, branching);
            parent.splitChildren.put(childIndex, child);
            nodes.add(child);
        } else if (child.branching != branching) {
            throw parent.createError(childIndex, "is split by two different branchings");
        }
        return child;
    }

    private static void addSiblings(Node parent, Step firstStep, int siblingCount) {
        int start = firstStep.childIndex();
        int end = start + siblingCount;
        int containedIndex = parent.containedChildren.nextSetBit(start);
        if (containedIndex >= 0 && containedIndex < end) {
            throw parent.createError(containedIndex, "is recorded twice");
        }
        parent.containedChildren.set(start, end);
    }

    /** Removes the members at or below the node at {@code path}. A member above the node stays. */
    void removeDescendants(List<Step> path) {
        Node parent = sentinel;
        int childIndex = ROOT_STEP.childIndex();
        for (Step step : path) {
            parent = parent.splitChildren.get(childIndex);
            if (parent == null || parent.branching != step.branching()) {
                return;
            }
            childIndex = step.childIndex();
        }
        parent.containedChildren.clear(childIndex);
        parent.splitChildren.remove(childIndex);
    }

    /** Checks that both sets are prefix-free and cover the same nodes. Both are unusable afterwards. */
    void checkCoveredBy(SubtreeSet replacement) {
        coalesceSiblings();
        replacement.coalesceSiblings();
        record NodePair(Node expected, Node actual) {}
        Deque<NodePair> pairs = new ArrayDeque<>(List.of(new NodePair(sentinel, replacement.sentinel)));
        while (!pairs.isEmpty()) {
            NodePair pair = pairs.pop();
            BitSet differences = (BitSet) pair.expected.containedChildren.clone();
            differences.xor(pair.actual.containedChildren);
            for (int index : Sets.union(pair.expected.splitChildren.keySet(), pair.actual.splitChildren.keySet())) {
                Node expected = pair.expected.splitChildren.get(index);
                Node actual = pair.actual.splitChildren.get(index);
                if (expected == null || actual == null || expected.branching != actual.branching) {
                    differences.set(index);
                } else {
                    pairs.push(new NodePair(expected, actual));
                }
            }
            int index = differences.nextSetBit(0);
            if (index >= 0) {
                throw pair.expected.createError(index, describeDifference(pair.expected, pair.actual, index));
            }
        }
    }

    private static String describeDifference(Node expected, Node actual, int index) {
        boolean wasClosed = !expected.containedChildren.get(index) && !expected.splitChildren.containsKey(index);
        return wasClosed || actual.containedChildren.get(index)
                ? "is recorded again, although it was not open"
                : "is not covered exactly by the closed and open subtrees";
    }

    /** Replaces each complete set of siblings with its parent and drops empty nodes, which gives a canonical form. */
    private void coalesceSiblings() {
        for (Node node : Lists.reverse(nodes)) {
            Node parent = requireNonNull(node.parent);
            if (parent.containedChildren.get(node.childIndex)) {
                throw parent.createError(node.childIndex, "is recorded together with a descendant");
            }
            int childCount = shape.getChildCount(node.depth);
            int containedCount = node.containedChildren.cardinality();
            if (node.splitChildren.isEmpty()
                    && (containedCount == 0 || containedCount == childCount)
                    && parent.splitChildren.remove(node.childIndex, node)) {
                parent.containedChildren.set(node.childIndex, containedCount == childCount);
            }
        }
    }
}
