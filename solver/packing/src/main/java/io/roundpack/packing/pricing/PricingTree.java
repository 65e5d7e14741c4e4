package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The bound tree of one price certificate, as defined in docs/design/proofs.md. Not thread-safe. */
public final class PricingTree {
    private static final int MAX_COUNTEREXAMPLE_COUNT = 64;
    private static final long MIN_COUNTEREXAMPLE_WORK = 200_000;

    private final int childCount;
    private final long threshold;
    private final PatternStack stack;

    /** Builds the search tables. Their cost is charged to the first search, so keep the tree between searches. */
    public PricingTree(PackingNode node, BoundCertificate certificate) {
        this(
                PriceCertificates.readKnapsack(node, certificate),
                certificate.getPrices(),
                PriceCertificates.readPrices(node, certificate).computeThreshold(certificate.getBound()));
    }

    /** Creates the tree of the claim that no pattern of {@code knapsack} exceeds {@code threshold}, with the multipliers of {@code argument}. */
    public PricingTree(Knapsack knapsack, PriceArgument argument, long threshold) {
        childCount = knapsack.size();
        this.threshold = threshold;
        stack = new PatternStack(knapsack, PriceCertificates.readBounds(knapsack, argument));
    }

    public Subtree getRootChildren() {
        return getRootChildren(childCount);
    }

    /** Returns the children of the root of a tree whose order has {@code childCount} types. */
    public static Subtree getRootChildren(int childCount) {
        return new Subtree(List.of(new Step(0, childCount, 0)), childCount);
    }

    /**
     * Searches {@code subtree} depth-first until it is closed, a pattern exceeds the threshold or {@code budget} runs out.
     * Even with an exhausted budget, it closes or splits the subtree's first node.
     *
     * @param counterexamples receives patterns above the threshold if the result is a refutation
     */
    public BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples) {
        List<Step> path = subtree.path();
        if (path.isEmpty()) {
            return search(getRootChildren(), budget, counterexamples);
        }
        int baseDepth = path.size() - 1;
        int start = path.get(baseDepth).childIndex();
        int end = start + subtree.siblingCount();
        long initialWork = budget.getUsed();
        stack.reset(threshold);
        boolean isOpen = true;
        while (isOpen && stack.getDepth() < baseDepth && !stack.isAboveThreshold()) {
            isOpen = stack.enterChild(path.get(stack.getDepth()).childIndex());
        }
        long initialNodeCount = stack.getNodeCount();
        if (isOpen && !stack.isAboveThreshold()) {
            stack.skipChildrenBelow(start);
            do {
                isOpen = stack.advance(baseDepth, end, Math.min(BestPatterns.WORK_QUANTUM, budget.getRemaining()));
                stack.chargeWork(budget);
            } while (isOpen && !stack.isAboveThreshold() && !budget.isExhausted());
        }
        stack.chargeWork(budget);
        long nodeCount = stack.getNodeCount() - initialNodeCount;
        if (!isOpen) {
            return new BoundTreeResult.Searched(List.of(subtree), List.of(), nodeCount);
        }
        if (!stack.isAboveThreshold()) {
            return splitAtCurrentPattern(baseDepth, start, end, nodeCount);
        }
        BestPatterns patterns = new BestPatterns(stack, MAX_COUNTEREXAMPLE_COUNT);
        patterns.addCurrent();
        patterns.collectPatterns(
                childCount, budget.createSlice(MIN_COUNTEREXAMPLE_WORK + (budget.getUsed() - initialWork)));
        patterns.reportPatterns(counterexamples);
        return new BoundTreeResult.Refuted(nodeCount);
    }

    /** Divides the children from {@code start} to {@code end} at {@code baseDepth} into searched and unsearched. */
    private BoundTreeResult splitAtCurrentPattern(int baseDepth, int start, int end, long nodeCount) {
        List<Subtree> closed = new ArrayList<>();
        List<Subtree> open = new ArrayList<>();
        int deepest = stack.getDepth();
        while (deepest > baseDepth && stack.peekChild(deepest) == NodeTable.NO_CHILD) {
            deepest--;
        }
        for (int depth = deepest; depth >= baseDepth; depth--) {
            int first = depth == baseDepth ? start : 0;
            int limit = depth == baseDepth ? end : childCount;
            int next = Math.min(limit, stack.peekChild(depth));
            if (depth == deepest) {
                addRange(closed, depth, first, next);
                addRange(open, depth, next, limit);
            } else {
                addRange(closed, depth, first, stack.getPosition(depth));
                addRange(next < limit ? open : closed, depth, stack.getPosition(depth) + 1, limit);
            }
        }
        return new BoundTreeResult.Searched(closed, open, nodeCount);
    }

    private void addRange(List<Subtree> subtrees, int depth, int start, int end) {
        if (start < end) {
            List<Step> path = new ArrayList<>(depth + 1);
            for (int pathIndex = 0; pathIndex < depth; pathIndex++) {
                path.add(new Step(0, childCount, stack.getPosition(pathIndex)));
            }
            path.add(new Step(0, childCount, start));
            subtrees.add(new Subtree(path, end - start));
        }
    }
}
