package io.roundpack.migration.columns;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** Alternates the master and the heuristic pricing of a {@link Relaxation}, while the temperature falls. */
public final class ColumnGeneration {
    private static final double COLD_START_TEMPERATURE = Tune.d("t0", 0.1);
    private static final double WARM_START_TEMPERATURE = Tune.d("tw", 0.04);
    private static final double FINAL_TEMPERATURE = Tune.d("t1", 0.015);
    private static final double PROXIMITY = Tune.d("prox", 0.25);
    /** The last step stays near the prices that were priced, where the estimate is right. */
    private static final double FINAL_PROXIMITY = 1;

    private static final int MASTER_STEP_COUNT = Tune.i("ms", 40);
    private static final int MIN_PRICING_STEP_COUNT = 10;
    private static final int MAX_PRICING_STEP_COUNT = 400;
    /** A budget is divided into about the root of its work over this, in iterations. */
    private static final double ITERATION_WORK = Tune.d("iw", 3e5);

    private static final int MIN_ITERATION_COUNT = 10;

    private ColumnGeneration() {}

    /** Uses up about {@code totalBudget}. */
    public static void improveRelaxation(Relaxation relaxation, SeededRandom random, WorkBudget totalBudget) {
        WorkBudget budget = totalBudget.createSlice(totalBudget.getRemaining());
        double totalWork = (double) budget.getRemaining();
        double iterationWork = totalWork / Math.max(MIN_ITERATION_COUNT, Math.sqrt(totalWork / ITERATION_WORK / relaxation.items.length * 1000));
        boolean isCold = relaxation.hostPrice == 0;
        double firstTemperature = isCold ? COLD_START_TEMPERATURE : WARM_START_TEMPERATURE;
        int stepCount = MIN_PRICING_STEP_COUNT;
        if (isCold) {
            relaxation.addCurrentPatterns();
        }
        double limit = relaxation.maxHostPrice;
        while (!budget.isExhausted()) {
            relaxation.maxHostPrice = Math.min(limit, Math.max(Tune.d("mu0", 1000), Tune.d("mug", 1.2) * relaxation.hostPrice));
            double progress = (double) budget.getUsed() / totalWork;
            double temperature = firstTemperature * StrictMath.pow(FINAL_TEMPERATURE / firstTemperature, progress);
            relaxation.improvePrices(temperature, PROXIMITY, MASTER_STEP_COUNT, budget);
            long initialWork = budget.getUsed();
            relaxation.generateColumns(stepCount, temperature, random, budget);
            stepCount = Ints.constrainToRange(
                    (int) (stepCount * Math.min(2, 0.75 * iterationWork / (double) (budget.getUsed() - initialWork))),
                    MIN_PRICING_STEP_COUNT,
                    MAX_PRICING_STEP_COUNT);
        }
        relaxation.improvePrices(FINAL_TEMPERATURE, FINAL_PROXIMITY, 2 * MASTER_STEP_COUNT, budget);
        relaxation.generateColumns(stepCount, FINAL_TEMPERATURE, random, budget);
        relaxation.maxHostPrice = limit;
    }
}
