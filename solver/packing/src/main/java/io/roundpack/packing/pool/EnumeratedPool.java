package io.roundpack.packing.pool;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PoolEnumerator;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PoolDefinition;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The patterns of a node whose dual value reaches a threshold.
 *
 * @param gap the gap of the definition, in hosts
 * @param argument why a placement on the target uses no other pattern, or null if it may
 */
record EnumeratedPool(
        List<Pattern> patterns,
        LpStart start,
        double gap,
        @Nullable PoolArgument argument) {
    static final int MAX_SIZE = 400_000;

    static long computeMinDualValue(double maxReducedCost) {
        return Math.max(1, (long) ((1 - maxReducedCost) * PriceVector.HOST_DUAL_VALUE));
    }

    /** Returns the definition of the patterns with a reduced cost of at most {@code maxReducedCost} hosts. */
    static PoolDefinition createDefinition(PriceArgument prices, double maxReducedCost) {
        return PoolDefinition.newBuilder()
                .setPrices(prices)
                .setMinDualValue(computeMinDualValue(maxReducedCost))
                .build();
    }

    /** Enumerates as far as {@code budget} and {@link #MAX_SIZE} allow. The new start has the basis of {@code previous}. */
    static EnumeratedPool enumeratePool(
            PackingNode root,
            PoolDefinition definition,
            List<PairDecision> decisions,
            LpStart previous,
            int target,
            WorkBudget budget) {
        PoolPrices prices = PoolPrices.fromArgument(definition.getPrices());
        PoolEnumerator.Enumeration enumeration = PoolEnumerator.enumeratePatterns(
                root,
                definition.getPrices(),
                definition.getMinDualValue(),
                MAX_SIZE,
                prices.createPenalties(),
                pattern -> decisions.stream().allMatch(decision -> decision.admitsPattern(pattern)),
                budget);
        LpStart start = previous.replacePatterns(enumeration.patterns(), new int[0], budget);
        long gap = prices.evaluatePatterns(start.pool(), start.patterns(), target, budget)
                .gap();
        long maxGap = PriceVector.HOST_DUAL_VALUE - enumeration.minDualValue();
        PoolArgument argument = PoolArgument.newBuilder()
                .setDefinition(definition.toBuilder().setMinDualValue(enumeration.minDualValue()))
                .build();
        boolean isComplete = enumeration.isComplete() && Math.max(0, gap) <= maxGap;
        return new EnumeratedPool(
                enumeration.patterns(),
                start,
                (double) gap / PriceVector.HOST_DUAL_VALUE,
                isComplete ? argument : null);
    }
}
