package io.roundpack.packing.pricing;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A weighted sample of a pricing tree's nodes, drawn level by level. Nearly all nodes descend from the few paths that
 * still need many VMs, and Knuth's uniform probes miss those. So the children of each level are stratified by how many
 * VMs they need, and each stratum gets an equal share of the sample.
 */
final class TreeSample {
    private static final int STRATUM_COUNT = 16;
    private static final int CHILDREN_PER_SAMPLE = 50;
    private static final int MIN_CHILD_COUNT = 16;
    /** A tree with this many nodes is out of reach, so its deeper levels are not sampled. */
    private static final double MAX_NODE_COUNT = 1e30;
    /** Limits memory and work where patterns hold hundreds of VMs, at the cost of an estimate that is too low. */
    private static final int MAX_PATH_ENTRY_COUNT = 4_000_000;

    /** A node that stands for {@code weight} nodes of the tree. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    record Node(int[] path, double weight) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
    private record Parent(Node node, long deficit, int[] children, double importance) {
        /** A node with many children has much slack, and so have they. */
        Parent(Node node, long deficit, int[] children) {
            this(node, deficit, children, node.weight * children.length);
        }

        /** Returns this parent with evenly spaced children, which stand for the others. */
        Parent limitChildren(int maxCount, SeededRandom random) {
            if (children.length <= maxCount) {
                return this;
            }
            long offset = random.nextInt(children.length);
            int[] kept = new int[maxCount];
            Arrays.setAll(kept, index -> children[(int) ((offset + (long) index * children.length) / maxCount)]);
            double factor = (double) children.length / maxCount;
            return new Parent(new Node(node.path, node.weight * factor), deficit, kept, importance * factor);
        }
    }

    private final Knapsack knapsack;
    private final PatternStack stack;
    private final long threshold;
    private final List<Node> nodes = new ArrayList<>();
    private double nodeCount;
    private double work;
    private long pathEntryCount;

    TreeSample(
            Knapsack knapsack,
            PatternStack stack,
            long threshold,
            int stratumSize,
            SeededRandom random,
            WorkBudget budget) {
        this.knapsack = knapsack;
        this.stack = stack;
        this.threshold = threshold;
        stack.reset(threshold);
        List<Parent> level = List.of(new Parent(new Node(new int[0], 1), threshold, stack.listChildren()));
        while (!level.isEmpty() && nodeCount < MAX_NODE_COUNT && pathEntryCount < MAX_PATH_ENTRY_COUNT) {
            int maxChildCount = Math.max(MIN_CHILD_COUNT, CHILDREN_PER_SAMPLE * stratumSize / level.size());
            level = level.stream()
                    .map(parent -> parent.limitChildren(maxChildCount, random))
                    .toList();
            level = sampleChildren(level, stratumSize, random, budget);
        }
        stack.chargeWork(budget);
    }

    /** Draws about {@code count} of {@code nodes} in proportion to their weights. */
    static List<Node> resampleNodes(List<Node> nodes, int count, SeededRandom random) {
        double interval = 0;
        for (Node node : nodes) {
            interval += node.weight / count;
        }
        double distance = random.nextDouble() * interval;
        List<Node> drawn = new ArrayList<>();
        for (Node node : nodes) {
            distance -= Math.min(node.weight, interval);
            if (distance < 0) {
                distance += interval;
                drawn.add(new Node(node.path, Math.max(node.weight, interval)));
            }
        }
        return drawn;
    }

    List<Node> getNodes() {
        return nodes;
    }

    /** Returns the estimated work units of searching the whole tree, without the descendants of counterexamples. */
    double getWork() {
        return work;
    }

    private List<Parent> sampleChildren(List<Parent> parents, int stratumSize, SeededRandom random, WorkBudget budget) {
        double[] intervals = new double[STRATUM_COUNT];
        for (Parent parent : parents) {
            for (int child : parent.children) {
                intervals[findStratum(parent, child)] += parent.importance / stratumSize;
            }
            budget.charge(100 + 12L * parent.children.length);
        }
        // Systematic sampling: a child is drawn whenever its stratum's cumulative weight passes a multiple of the
        // interval.
        double[] distances = new double[STRATUM_COUNT];
        Arrays.setAll(distances, stratum -> random.nextDouble() * intervals[stratum]);
        List<Parent> sampled = new ArrayList<>();
        for (Parent parent : parents) {
            for (int child : parent.children) {
                int stratum = findStratum(parent, child);
                distances[stratum] -= Math.min(parent.importance, intervals[stratum]);
                if (distances[stratum] < 0) {
                    distances[stratum] += intervals[stratum];
                    int[] path = Arrays.copyOf(parent.node.path, parent.node.path.length + 1);
                    path[path.length - 1] = child;
                    visitNode(
                            new Node(path, parent.node.weight * Math.max(1, intervals[stratum] / parent.importance)),
                            sampled,
                            budget);
                }
            }
        }
        return sampled;
    }

    private void visitNode(Node node, List<Parent> sampled, WorkBudget budget) {
        int parentDepth = node.path.length - 1;
        stack.moveTo(node.path, parentDepth);
        stack.chargeWork(budget);
        long workBefore = budget.getUsed();
        boolean isOpen = stack.push(node.path[parentDepth]);
        stack.chargeWork(budget);
        work += node.weight * (double) (budget.getUsed() - workBefore);
        budget.charge(60);
        if (isOpen && !stack.isAboveThreshold()) {
            nodeCount += node.weight;
            nodes.add(node);
            pathEntryCount += node.path.length;
            int[] children = stack.listChildren();
            budget.charge(100L + children.length);
            sampled.add(new Parent(node, threshold - stack.getDualValue(), children));
        }
    }

    /** Returns about twice the binary logarithm of the number of VMs that the parent needs if it takes {@code child}. */
    private int findStratum(Parent parent, int child) {
        float ratio = Math.max(1, (float) parent.deficit / (knapsack.prices[child] + 1));
        return Math.min(STRATUM_COUNT - 1, (Float.floatToRawIntBits(ratio) - Float.floatToRawIntBits(1)) >> 22);
    }
}
