package io.roundpack.packing.count;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a count tree and lowers the prices of each pattern above the threshold on the spot. Lower prices keep the
 * searched part valid, so one pass yields prices that no pattern refutes.
 */
public final class CountRepair {
    private static final int UNDISCOUNTED_NODE_COUNT = 50;
    private static final int NODES_PER_DISCOUNT = 12;

    /** A discount reaches a few dozen types, so more types need more and smaller ones. */
    private static final int TYPES_PER_DISCOUNT = 8;

    private static final int MIN_DISCOUNT_COUNT = 100;

    private final PriceVector prices;
    private final CountSearch search;
    private final SizeClasses classes;
    private final long hostValue;

    /** Creates a repair that modifies {@code prices}, which must have a positive total. */
    public CountRepair(PriceVector prices, WorkBudget budget) {
        this(prices, null, budget);
    }

    /** With {@code random}, the tree has a random subset of the rows. The sizes of such trees differ a hundredfold. */
    public CountRepair(PriceVector prices, @Nullable SeededRandom random, WorkBudget budget) {
        this(prices, HOST_DUAL_VALUE, random, budget);
    }

    /** @param hostValue about the dual value of a full host; positive and not far above {@link PriceVector#HOST_DUAL_VALUE} */
    public CountRepair(PriceVector prices, long hostValue, @Nullable SeededRandom random, WorkBudget budget) {
        this.prices = prices;
        this.hostValue = hostValue;
        classes = new SizeClasses(prices, hostValue, random, budget);
        search = new CountSearch(new CountModel(new Knapsack(prices, classes.order), classes.rows));
    }

    /**
     * Returns whether the pass finished, so that no pattern has a dual value above {@code threshold} any more.
     *
     * @param maxDiscount how much of the price total a long pass may give up to get shorter. The discounts go to the types
     *     in the LP solutions of its nodes, since noise in their prices is what keeps those nodes open.
     */
    public boolean repairPrices(
            long threshold, long maxDiscount, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        long nextDiscountNode = search.nodeCount + UNDISCOUNTED_NODE_COUNT;
        int maxDiscountCount = Math.max(MIN_DISCOUNT_COUNT, search.model.size() / TYPES_PER_DISCOUNT);
        int discountCount = 0;
        // A pattern left exactly at the threshold would keep the nodes of all similar ones open.
        long repairedValue = threshold - Math.max(0, threshold - hostValue) / 2;
        search.moveToRoot(threshold);
        boolean isOpen = true;
        while (isOpen && search.depth < CountSearch.MAX_DESCENT && !budget.isExhausted()) {
            CountSearch.Outcome outcome = search.evaluateNode();
            if (outcome == CountSearch.Outcome.REFUTED) {
                violatedPatterns.accept(search.counterexample);
                prices.repairPrices(search.counterexample, repairedValue);
                search.model.priceVersion++;
            } else if (outcome == CountSearch.Outcome.BRANCHED
                    && search.nodeCount >= nextDiscountNode
                    && discountCount < maxDiscountCount) {
                applyDiscount((double) maxDiscount / maxDiscountCount);
                discountCount++;
                nextDiscountNode = search.nodeCount + NODES_PER_DISCOUNT;
            } else {
                isOpen = search.moveToNext(outcome, 0);
            }
            search.chargeWork(budget);
        }
        return !isOpen;
    }

    /** Raises the threshold instead of lowering prices. See {@link CountKnapsacks.Tree#computeUpperBound}. */
    public long computeUpperBound(
            long minValue, long margin, long workPerMargin, WorkBudget budget, Consumer<Pattern> patterns) {
        return search.computeUpperBound(minValue, margin, workPerMargin, budget, patterns);
    }

    /** Returns the order and the rows of this search, without prices. */
    public PriceArgument describeTree() {
        return describeTree(classes).build();
    }

    /** Returns whether the last pass stopped at the limit on its depth. */
    public boolean isTooDeep() {
        return search.depth >= CountSearch.MAX_DESCENT;
    }

    /** Returns whether the VMs have the size classes that make a count tree small. */
    public boolean hasCatalogue() {
        return classes.hasCatalogue;
    }

    private void applyDiscount(double discount) {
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
    }

    /** Returns the claim that the repaired prices prove {@code bound}, with the rows of this search if they still apply. */
    public BoundCertificate createCertificate(int bound, WorkBudget budget) {
        return Arrays.stream(classes.order).allMatch(type -> prices.getPrice(type) > 0)
                ? toCertificate(prices, bound, classes)
                : createCertificate(prices, bound, budget);
    }

    /** Returns the claim that {@code prices} prove {@code bound}, with the rows of its count tree. */
    public static BoundCertificate createCertificate(PriceVector prices, int bound, WorkBudget budget) {
        return toCertificate(prices, bound, new SizeClasses(prices, budget));
    }

    private static BoundCertificate toCertificate(PriceVector prices, int bound, SizeClasses classes) {
        PriceArgument.Builder argument = describeTree(classes);
        for (int type = 0; type < prices.node.getTypeCount(); type++) {
            argument.addPrices(prices.getPrice(type));
        }
        return BoundCertificate.newBuilder().setBound(bound).setPrices(argument).build();
    }

    private static PriceArgument.Builder describeTree(SizeClasses classes) {
        PriceArgument.Builder argument = PriceArgument.newBuilder().addAllOrder(Ints.asList(classes.order));
        argument.getCountBranchingBuilder().addAllRows(classes.rows).setMaxGroupRowCount(CountTree.MAX_GROUP_ROW_COUNT);
        return argument;
    }
}
