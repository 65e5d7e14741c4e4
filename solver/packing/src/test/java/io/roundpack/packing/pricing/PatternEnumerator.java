package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.function.Consumer;

/** Lists the feasible patterns of a node that reach a given dual value. */
public final class PatternEnumerator {
    private PatternEnumerator() {}

    /**
     * Reports the non-empty feasible patterns with a dual value of at least {@code minDualValue} by decreasing dual value, or the best {@code
     * maxCount} if there are more. Types with price 0 take part, and patterns need not be maximal. Prices are rounded up
     * to multiples of 2^-24, so a pattern may be reported that is below {@code minDualValue} by that much per entry.
     *
     * @param prices indexed by type; a full host has a dual value of about 1, and a negative price counts as 0
     * @return whether every such pattern was reported: false if there are more than {@code maxCount} or {@code budget} ran
     *     out
     */
    public static boolean enumeratePatterns(
            PackingNode node,
            double[] prices,
            double minDualValue,
            int maxCount,
            WorkBudget budget,
            Consumer<Pattern> consumer) {
        long[] integerPrices = new long[node.getTypeCount()];
        Arrays.setAll(integerPrices, type -> (long) Math.ceil(Math.max(0, prices[type]) * PriceVector.HOST_DUAL_VALUE));
        long threshold = (long) Math.ceil(Math.max(0, minDualValue) * PriceVector.HOST_DUAL_VALUE) - 1;
        Knapsack knapsack = Knapsack.sortByPrice(new PriceVector(node, integerPrices), 0);
        PatternStack stack = new PatternStack(knapsack, MultiplierSelector.selectInitial(knapsack, budget));
        stack.reset(threshold);
        BestPatterns patterns = new BestPatterns(stack, maxCount);
        boolean isFinished = patterns.collectPatterns(knapsack.size(), budget);
        patterns.reportPatterns(consumer);
        return isFinished && !patterns.isTruncated();
    }
}
