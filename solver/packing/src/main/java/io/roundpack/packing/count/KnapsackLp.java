package io.roundpack.packing.count;

import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The LP relaxation of a knapsack's suffix, in which a capacity and a host's dual value are both 1. */
public final class KnapsackLp {
    private static final int MAX_ITERATION_COUNT = 200;

    private final Knapsack knapsack;
    private final RatioTest ratioTest;
    private final NodeLp root;
    private final NodeLp lp;

    public KnapsackLp(Knapsack knapsack) {
        this.knapsack = knapsack;
        CountModel model = new CountModel(knapsack, List.of());
        ColumnSet columns =
                new ColumnSet(model, IntStream.range(0, model.size()).toArray());
        ratioTest = new RatioTest(model.size());
        root = new NodeLp(model, columns, ratioTest);
        lp = new NodeLp(model, columns, ratioTest);
        root.solve(Double.NEGATIVE_INFINITY, MAX_ITERATION_COUNT);
    }

    /** Returns the duals of the capacities for extending the pattern {@code path} with positions from {@code start} on. */
    public double[] computeDuals(int[] path, int start, WorkBudget budget) {
        lp.copyFrom(root);
        for (int position = 0; position < start; position++) {
            lp.restrictColumn(position, 0, 0);
        }
        for (int dimension = 0; dimension < knapsack.capacities.length; dimension++) {
            int[] demands = knapsack.demands[dimension];
            long used =
                    Arrays.stream(path).mapToLong(position -> demands[position]).sum();
            lp.restrictRow(dimension, 0, Math.max(0, knapsack.capacities[dimension] - used));
        }
        lp.solve(Double.NEGATIVE_INFINITY, MAX_ITERATION_COUNT);
        budget.charge(ratioTest.work);
        ratioTest.work = 0;
        return Arrays.copyOf(lp.duals, knapsack.capacities.length);
    }
}
