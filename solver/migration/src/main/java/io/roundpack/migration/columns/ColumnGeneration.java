package io.roundpack.migration.columns;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** Alternates the master and the heuristic pricing of a {@link Relaxation}, while the temperature falls. */
public final class ColumnGeneration {
    private static final double COLD_START_TEMPERATURE = 0.1;
    private static final double WARM_START_TEMPERATURE = 0.04;
    private static final double FINAL_TEMPERATURE = 0.02;
    private static final double PROXIMITY = 0.25;
    /** The last step stays near the prices that were priced, where the estimate is right. */
    private static final double FINAL_PROXIMITY = 1;

    private static final double ADJUSTMENT_PROXIMITY = 3;

    private static final int MASTER_STEP_COUNT = 30;
    private static final int MIN_PRICING_STEP_COUNT = 30;
    private static final int MAX_PRICING_STEP_COUNT = 1000;
    /** A budget with this much work for each item has one iteration, and their number grows with its root. */
    private static final double ITERATION_WORK = 500;

    private static final int MIN_ITERATION_COUNT = 10;
    private static final double PRICING_SHARE = 0.75;

    /** The first columns are poor, so the prices would overshoot. The price of a host only grows step by step. */
    private static final double MAX_HOST_PRICE_GROWTH = 1.4;

    private static final double MIN_HOST_PRICE_LIMIT = 5;

    private ColumnGeneration() {}

    /** Moves the prices just far enough that the columns which exact pricing has added gain little. */
    public static void adjustPrices(Relaxation relaxation, SeededRandom random, WorkBudget budget) {
        relaxation.improvePrices(FINAL_TEMPERATURE, ADJUSTMENT_PROXIMITY, MASTER_STEP_COUNT, budget);
        relaxation.generateColumns(MIN_PRICING_STEP_COUNT, FINAL_TEMPERATURE, random, budget);
    }

    /** Uses up about {@code totalBudget}. */
    public static void improveRelaxation(Relaxation relaxation, SeededRandom random, WorkBudget totalBudget) {
        WorkBudget budget = totalBudget.createSlice(totalBudget.getRemaining());
        double totalWork = (double) budget.getRemaining();
        double iterationWork = totalWork
                / Math.max(MIN_ITERATION_COUNT, Math.sqrt(totalWork / ITERATION_WORK / relaxation.items.length));
        boolean isCold = relaxation.hostPrice == 0;
        double firstTemperature = isCold ? COLD_START_TEMPERATURE : WARM_START_TEMPERATURE;
        int stepCount = MIN_PRICING_STEP_COUNT;
        if (isCold) {
            relaxation.addCurrentPatterns();
        }
        double limit = relaxation.maxHostPrice;
        while (!budget.isExhausted()) {
            relaxation.maxHostPrice =
                    Math.min(limit, Math.max(MIN_HOST_PRICE_LIMIT, MAX_HOST_PRICE_GROWTH * relaxation.hostPrice));
            double progress = (double) budget.getUsed() / totalWork;
            double temperature = firstTemperature * StrictMath.pow(FINAL_TEMPERATURE / firstTemperature, progress);
            relaxation.improvePrices(temperature, PROXIMITY, MASTER_STEP_COUNT, budget);
            long initialWork = budget.getUsed();
            relaxation.generateColumns(stepCount, temperature, random, budget);
            stepCount = Ints.constrainToRange(
                    (int) (stepCount
                            * Math.min(2, PRICING_SHARE * iterationWork / (double) (budget.getUsed() - initialWork))),
                    MIN_PRICING_STEP_COUNT,
                    MAX_PRICING_STEP_COUNT);
        }
        relaxation.improvePrices(FINAL_TEMPERATURE, FINAL_PROXIMITY, 2 * MASTER_STEP_COUNT, budget);
        relaxation.generateColumns(stepCount, FINAL_TEMPERATURE, random, budget);
        relaxation.maxHostPrice = limit;
    }
}
