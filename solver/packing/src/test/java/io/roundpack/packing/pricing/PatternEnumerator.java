package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Lists the feasible loads of a node that reach a given worth. */
public final class PatternEnumerator {
    private PatternEnumerator() {}

    /**
     * Reports the non-empty feasible loads worth at least {@code minWorth} by decreasing worth, or the best {@code
     * maxCount} if there are more. Types with price 0 take part, and loads need not be maximal. Prices are rounded up
     * to multiples of 2^-24, so a load may be reported that is below {@code minWorth} by that much per entry.
     *
     * @param prices indexed by type; a full host is worth about 1, and a negative price counts as 0
     * @return whether every such load was reported: false if there are more than {@code maxCount} or {@code budget} ran
     *     out
     */
    public static boolean enumerateLoads(
            PackingNode node,
            double[] prices,
            double minWorth,
            int maxCount,
            WorkBudget budget,
            Consumer<Pattern> consumer) {
        long[] integerPrices = new long[node.getTypeCount()];
        Arrays.setAll(integerPrices, type -> (long) Math.ceil(Math.max(0, prices[type]) * PriceVector.HOST_WORTH));
        long threshold = (long) Math.ceil(Math.max(0, minWorth) * PriceVector.HOST_WORTH) - 1;
        Knapsack knapsack = Knapsack.sortByPrice(new PriceVector(node, integerPrices, List.of()), 0);
        LoadStack stack = new LoadStack(knapsack, MultiplierSelector.selectInitial(knapsack, budget));
        stack.reset(threshold);
        BestLoads loads = new BestLoads(stack, maxCount);
        boolean isFinished = loads.collectLoads(knapsack.size(), budget);
        loads.reportLoads(consumer);
        return isFinished && !loads.isTruncated();
    }
}
