package io.roundpack.engine.testing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/** A tree that is generated from a seed. Every leaf is a solution whose objective is the leaf's bound. */
public sealed interface SyntheticTree {
    /**
     * One node.
     *
     * @param bound at most the bound of each descendant
     * @param size the number of nodes in the subtree if a search visits them all, otherwise 0
     */
    record Node(long seed, int depth, int bound, long size) {}

    Node getRoot();

    List<Node> createChildren(Node parent);

    boolean isLeaf(Node node);

    /**
     * A tree of exactly {@code nodeCount} nodes in which nothing can be pruned.
     *
     * @param skew the size ratio of each node's largest and smallest child; the other sizes are log-uniform in between
     */
    record KnownSize(long seed, long nodeCount, int childCount, double skew) implements SyntheticTree {
        @Override
        public Node getRoot() {
            return createNode(seed, 0, nodeCount);
        }

        @Override
        public List<Node> createChildren(Node parent) {
            int count = (int) Math.min(childCount, parent.size - 1);
            if (count == 0) {
                return List.of();
            }
            SplittableRandom random = new SplittableRandom(parent.seed);
            int largestIndex = random.nextInt(count);
            double logSkew = StrictMath.log(skew);
            double[] weights = new double[count];
            double totalWeight = 0;
            for (int offset = 0; offset < count; offset++) {
                weights[offset] = offset == 0 ? skew : offset == 1 ? 1 : StrictMath.exp(logSkew * random.nextDouble());
                totalWeight += weights[offset];
            }
            Node[] children = new Node[count];
            long remaining = parent.size - 1;
            for (int offset = count - 1; offset >= 0; offset--) {
                long size = offset == 0
                        ? remaining
                        : 1 + (long) (weights[offset] / totalWeight * (parent.size - 1 - count));
                children[(largestIndex + offset) % count] = createNode(random.nextLong(), parent.depth + 1, size);
                remaining -= size;
            }
            return Arrays.asList(children);
        }

        @Override
        public boolean isLeaf(Node node) {
            return node.size == 1;
        }

        private static Node createNode(long nodeSeed, int depth, long size) {
            return new Node(nodeSeed, depth, size == 1 ? 1 : 0, size);
        }
    }

    /**
     * A complete tree in which each edge adds a random cost below {@code edgeCostLimit} to the bound. The cheapest
     * child comes first, and the incumbent improves throughout a depth-first search.
     */
    record RandomCosts(long seed, int depth, int childCount, int edgeCostLimit) implements SyntheticTree {
        @Override
        public Node getRoot() {
            return new Node(seed, 0, 0, 0);
        }

        @Override
        public List<Node> createChildren(Node parent) {
            List<Node> children = new ArrayList<>(childCount);
            SplittableRandom random = new SplittableRandom(parent.seed);
            while (parent.depth < depth && children.size() < childCount) {
                children.add(
                        new Node(random.nextLong(), parent.depth + 1, parent.bound + random.nextInt(edgeCostLimit), 0));
            }
            children.sort(Comparator.comparingInt(Node::bound));
            return children;
        }

        @Override
        public boolean isLeaf(Node node) {
            return node.depth == depth;
        }

        /** Returns the least objective by enumerating every leaf. */
        public int computeOptimum() {
            return computeOptimum(getRoot());
        }

        private int computeOptimum(Node node) {
            return createChildren(node).stream()
                    .mapToInt(this::computeOptimum)
                    .min()
                    .orElse(node.bound);
        }
    }
}
