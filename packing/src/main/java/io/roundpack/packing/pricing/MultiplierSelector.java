package io.roundpack.packing.pricing;

import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;

/** Chooses the multiplier vectors of a pricing tree. */
final class MultiplierSelector {
    private static final int INITIAL_COUNT = 11;

    private MultiplierSelector() {}

    /** Returns the LP duals of evenly spaced suffixes, each after one of the types before it. */
    static List<LagrangianBound> selectInitial(Knapsack knapsack, WorkBudget budget) {
        KnapsackRelaxation relaxation = new KnapsackRelaxation(knapsack);
        int count = knapsack.capacities.length == 1 ? 1 : Math.min(INITIAL_COUNT, 1 + knapsack.size() / 3);
        List<LagrangianBound> bounds = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int start = index * knapsack.size() / count;
            bounds.add(relaxation.solve(index == 0 ? new int[0] : new int[] {start / 2}, start, budget));
        }
        return bounds;
    }
}
