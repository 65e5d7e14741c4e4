package io.roundpack.packing.count;

import com.google.common.collect.Lists;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Searches subtrees of a count tree, and lowers the prices of each pattern above the threshold on the spot. Lower prices keep the
 * searched part valid, so the minima of the prices of several searches hold for all their subtrees.
 */
public final class SubtreeRepair {
    /** The deepest node that a repair visits. */
    public static final int MAX_DEPTH = CountSearch.MAX_DESCENT;

    private static final int UNDISCOUNTED_NODE_COUNT = 50;
    private static final int NODES_PER_DISCOUNT = 12;

    /** A discount reaches a few dozen types, so more types need more and smaller ones. */
    private static final int TYPES_PER_DISCOUNT = 8;

    private static final int MIN_DISCOUNT_COUNT = 100;

    private static final double MIN_EXCESS = 1e-5;

    /** Child 0 forces an item into the pattern, which leaves it fewer choices. */
    private static final double FIRST_CHILD_SHARE = 0.4;

    private final PriceVector prices;
    private final CountSearch search;
    private final long threshold;
    private final long repairedValue;
    private final double discount;
    private int remainingDiscountCount;
    private long nextDiscountNode;

    /**
     * The parameters of a repair.
     *
     * @param hostValue about the dual value of a full host
     * @param maxDiscount how much of the price total a long search may give up to get shorter. The discounts go to the types in
     *     the LP solutions of its nodes, since noise in their prices is what keeps those nodes open
     */
    public record Goal(long threshold, long hostValue, long maxDiscount) {}

    /** @param estimatedSize in proportion to the guessed work of the subtree */
    public record OpenNode(List<Step> path, double estimatedSize) {}

    /** Creates one of {@code partCount} repairs that share the discount of {@code goal}. It modifies the prices of {@code knapsack}. */
    public SubtreeRepair(Knapsack knapsack, CountBranching branching, Goal goal, int partCount) {
        this(new CountSearch(new CountModel(knapsack, branching)), goal, partCount);
    }

    SubtreeRepair(CountSearch search, Goal goal, int partCount) {
        this.search = search;
        prices = search.model.knapsack.priceVector;
        threshold = goal.threshold;
        // A pattern left exactly at the threshold would keep the nodes of all similar ones open.
        repairedValue = threshold - Math.max(0, threshold - goal.hostValue) / 2;
        int discountCount = Math.max(MIN_DISCOUNT_COUNT, search.model.size() / TYPES_PER_DISCOUNT);
        discount = (double) goal.maxDiscount / discountCount;
        remainingDiscountCount = 1 + (discountCount - 1) / partCount;
        nextDiscountNode = search.nodeCount + UNDISCOUNTED_NODE_COUNT;
        search.moveToRoot(threshold);
    }

    /** Replaces the discounts of the goal by {@link LeadingDiscounts}. */
    public void useLeadingDiscounts(double discountPerWork) {
        remainingDiscountCount = 0;
        search.discountTest = new LeadingDiscounts(search.model, threshold, discountPerWork)::applyDiscount;
    }

    /**
     * Repairs the subtree at {@code path}, which omits the step to the root node. Calls in depth-first order share their ancestors.
     *
     * @param minSize the children of a node stay open if its estimated size is below this
     * @return the open nodes, in depth-first order
     */
    public List<OpenNode> repairSubtree(
            List<Step> path, double minSize, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        List<OpenNode> open = new ArrayList<>();
        boolean isOpen = moveToNode(path, violatedPatterns);
        while (isOpen && search.depth < MAX_DEPTH && !budget.isExhausted()) {
            CountSearch.Outcome outcome = search.evaluateNode();
            boolean isBranched = outcome == CountSearch.Outcome.BRANCHED;
            if (outcome == CountSearch.Outcome.REFUTED) {
                repairCounterexample(violatedPatterns);
            } else if (outcome == CountSearch.Outcome.DISCOUNTED) {
                search.model.priceVersion++;
            } else if (isBranched && search.nodeCount >= nextDiscountNode && remainingDiscountCount > 0) {
                applyDiscount();
            } else if (isBranched && minSize > 0 && estimateSize(search.depth) < minSize) {
                open.add(createChild(search.depth, 0));
                open.add(createChild(search.depth, 1));
                isOpen = search.moveToNext(CountSearch.Outcome.CLOSED, path.size());
            } else {
                isOpen = search.moveToNext(outcome, path.size());
            }
            search.chargeWork(budget);
        }
        search.chargeWork(budget);
        if (isOpen) {
            open.add(new OpenNode(copyPath(search.depth), estimateSize(search.depth)));
            for (int depth = search.depth - 1; depth >= path.size(); depth--) {
                if (search.getFrame(depth).childIndex == 0) {
                    open.add(createChild(depth, 1));
                }
            }
        }
        return open;
    }

    /** Returns false if an ancestor is closed. */
    private boolean moveToNode(List<Step> path, Consumer<Pattern> violatedPatterns) {
        List<Step> fullPath = Lists.newArrayList(CountTree.ROOT_STEP);
        fullPath.addAll(path);
        CountSearch.Outcome outcome = search.moveToNode(fullPath);
        for (; outcome == CountSearch.Outcome.REFUTED; outcome = search.moveToNode(fullPath)) {
            repairCounterexample(violatedPatterns);
        }
        return outcome == CountSearch.Outcome.BRANCHED;
    }

    private void repairCounterexample(Consumer<Pattern> violatedPatterns) {
        violatedPatterns.accept(search.counterexample);
        prices.repairPrices(search.counterexample, repairedValue);
        search.model.priceVersion++;
    }

    private void applyDiscount() {
        LpSolution solution = search.solution;
        double copyCount = 0;
        for (int index = 0; index < solution.size; index++) {
            copyCount += solution.values[index];
        }
        for (int index = 0; index < solution.size; index++) {
            int type = search.model.knapsack.types[solution.positions[index]];
            prices.lowerPrice(
                    type, (long) (discount * solution.values[index] / copyCount / prices.node.getCount(type)));
        }
        search.model.priceVersion++;
        remainingDiscountCount--;
        nextDiscountNode = search.nodeCount + NODES_PER_DISCOUNT;
    }

    /** Returns a child of the current path's node at {@code depth}. */
    private OpenNode createChild(int depth, int childIndex) {
        List<Step> path = copyPath(depth + 1);
        path.set(depth, path.get(depth).withChildIndex(childIndex));
        return new OpenNode(path, estimateSize(depth) * (childIndex == 0 ? FIRST_CHILD_SHARE : 1));
    }

    /** The work of a subtree grows with the types that are left, and with the excess of its LP over the threshold. */
    private double estimateSize(int depth) {
        if (search.getFrame(depth).leadingRange.size() > 0) {
            return search.getFrame(depth).leadingRange.size();
        }
        NodeLp lp = search.getFrame(depth).lp;
        double excess = lp.objective - (double) threshold / PriceVector.HOST_DUAL_VALUE;
        return (1 + lp.columns.size()) * Math.sqrt(excess > MIN_EXCESS ? excess : MIN_EXCESS);
    }

    private List<Step> copyPath(int length) {
        List<Step> path = new ArrayList<>();
        for (int depth = 0; depth < length; depth++) {
            CountSearch.Frame frame = search.getFrame(depth);
            path.add(new Step(frame.branching.encode(), Branching.CHILD_COUNT, frame.childIndex));
        }
        return path;
    }
}
