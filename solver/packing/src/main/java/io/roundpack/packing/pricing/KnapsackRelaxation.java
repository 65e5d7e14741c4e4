package io.roundpack.packing.pricing;

import io.roundpack.packing.count.KnapsackLp;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/** Proposes multipliers, so rounding errors cost pruning power and nothing else. */
final class KnapsackRelaxation {
    private final Knapsack knapsack;
    private final KnapsackLp lp;

    KnapsackRelaxation(Knapsack knapsack) {
        this.knapsack = knapsack;
        lp = new KnapsackLp(knapsack);
    }

    /** Returns the tightest Lagrangian bound on extending the pattern {@code path} with positions from {@code start} on. */
    LagrangianBound computeBound(int[] path, int start, WorkBudget budget) {
        double[] duals = Arrays.stream(lp.computeDuals(path, start, budget))
                .map(dual -> Math.max(0, dual))
                .toArray();
        double total = Arrays.stream(duals).reduce(0, Double::sum);
        double scale = Math.min(PriceVector.HOST_DUAL_VALUE, (Knapsack.MAX_LANE_VALUE - 1.0 - duals.length) / total);
        budget.charge(100 + (long) knapsack.size() * (2 + duals.length / 2));
        return new LagrangianBound(
                knapsack,
                Arrays.stream(duals)
                        .mapToLong(dual -> (long) Math.ceil(dual * scale))
                        .toArray());
    }
}
