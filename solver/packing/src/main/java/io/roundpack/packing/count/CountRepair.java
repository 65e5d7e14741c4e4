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
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds a count tree for some prices and {@linkplain SubtreeRepair repairs} all of it, so that no pattern refutes them. */
public final class CountRepair {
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
     * @param maxDiscount see {@link SubtreeRepair.Goal}
     */
    public boolean repairPrices(
            long threshold, long maxDiscount, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        return new SubtreeRepair(search, new SubtreeRepair.Goal(threshold, hostValue, maxDiscount), 1)
                .repairSubtree(List.of(), 0, budget, violatedPatterns)
                .isEmpty();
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

    /** Returns the claim that the repaired prices prove {@code bound}, with the rows of this search if they still apply. */
    public BoundCertificate createCertificate(int bound, WorkBudget budget) {
        return createCertificate(prices, bound, describeTree(), budget);
    }

    /** Returns the claim that {@code prices} prove {@code bound}, with the order and rows of {@code tree} if they still apply. */
    public static BoundCertificate createCertificate(
            PriceVector prices, int bound, PriceArgument tree, WorkBudget budget) {
        return tree.getOrderList().stream().allMatch(type -> prices.getPrice(type) > 0)
                ? toCertificate(prices, bound, tree.toBuilder())
                : createCertificate(prices, bound, budget);
    }

    /** Returns the claim that {@code prices} prove {@code bound}, with the rows of its count tree. */
    public static BoundCertificate createCertificate(PriceVector prices, int bound, WorkBudget budget) {
        return toCertificate(prices, bound, describeTree(new SizeClasses(prices, HOST_DUAL_VALUE, null, budget)));
    }

    private static BoundCertificate toCertificate(PriceVector prices, int bound, PriceArgument.Builder argument) {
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
