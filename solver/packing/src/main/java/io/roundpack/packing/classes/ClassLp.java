package io.roundpack.packing.classes;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An approximate solution of the pattern LP of some classes. Immutable. */
record ClassLp(ItemClasses classes, WarmStart solution) {
    private static final double COLD_STEP_SIZE = 0.25;
    private static final double WARM_STEP_SIZE = 0.1;
    private static final double FINAL_STEP_SIZE = 0.001;
    private static final double POLISHING_STEP_SIZE = 0.02;
    private static final int WARM_MOVE_COUNT = 3;
    private static final int POLISHING_MOVE_COUNT = 6;
    private static final int MAX_ITERATION_COUNT = 400;
    private static final int MAX_MOVE_COUNT = 10;
    private static final int MIN_UPDATE_COUNT = 8;
    private static final int MAX_UPDATE_COUNT = 12;
    private static final int COLUMNS_PER_CLASS = 3;
    private static final int COPY_COUNT = 2;
    private static final int ENTRY_WORK = 100;

    static ClassLp createCold(ItemClasses classes) {
        return new ClassLp(classes, WarmStart.createCold(classes.node));
    }

    static ClassLp fromColumns(ItemClasses classes, ColumnGeneration lp) {
        return new ClassLp(classes, lp.createSnapshot(COLUMNS_PER_CLASS));
    }

    double computeObjective() {
        return solution.computeObjective(classes.node);
    }

    /** Runs column generation with a falling step size. Few classes stop before {@code budget} is exhausted. */
    ClassLp improveSolution(SeededRandom random, WorkBudget budget) {
        return solution.getColumns().isEmpty()
                ? generateColumns(COLD_STEP_SIZE, 1, random, budget)
                : generateColumns(WARM_STEP_SIZE, WARM_MOVE_COUNT, random, budget);
    }

    /** Like {@link #improveSolution}, for a solution that lacks only rare patterns. */
    ClassLp polishSolution(SeededRandom random, WorkBudget budget) {
        return generateColumns(POLISHING_STEP_SIZE, POLISHING_MOVE_COUNT, random, budget);
    }

    private ClassLp generateColumns(double firstStepSize, int firstMoveCount, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(classes.node, solution, random);
        double totalWork = Math.max(1, budget.getRemaining());
        int iteration = 0;
        do {
            double progress = Math.max(1 - budget.getRemaining() / totalWork, (double) iteration / MAX_ITERATION_COUNT);
            lp.generateColumns(Math.min(MAX_MOVE_COUNT, firstMoveCount + iteration / 30), budget);
            lp.solveMaster(
                    firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress),
                    Math.min(MAX_UPDATE_COUNT, MIN_UPDATE_COUNT + iteration / 10),
                    budget);
        } while (++iteration < MAX_ITERATION_COUNT && !budget.isExhausted());
        return fromColumns(classes, lp);
    }

    /**
     * Returns a start for {@code newClasses}. Each item keeps its price. Each column is copied a few times, with the new class of a
     * random item of each entry, as far as those fit.
     */
    ClassLp transferSolution(ItemClasses newClasses, SeededRandom random, WorkBudget budget) {
        PackingNode node = newClasses.node;
        double[] oldPrices = solution.copyPrices();
        double[] prices = new double[node.getTypeCount()];
        for (int item = 0; item < classes.classByItem.length; item++) {
            int type = newClasses.classByItem[item];
            prices[type] += oldPrices[classes.classByItem[item]] / node.getCount(type);
        }
        int[][] itemsByClass = ItemClasses.groupItems(classes.classByItem);
        int copyCount = COPY_COUNT * (1 + (prices.length - 1) / oldPrices.length);
        List<WarmStart.Column> columns = new ArrayList<>();
        for (WarmStart.Column column : solution.getColumns()) {
            for (int copy = 0; copy < (column.value() > 0 ? copyCount : 1); copy++) {
                int[] entries = column.pattern().toArray();
                Arrays.setAll(entries, index -> {
                    int[] items = itemsByClass[entries[index]];
                    return newClasses.classByItem[items[random.nextInt(items.length)]];
                });
                random.shuffle(entries, entries.length);
                Pattern pattern = findFeasiblePrefix(node, column.pattern(), entries);
                if (pattern.size() > 0) {
                    columns.add(new WarmStart.Column(pattern, column.value() / copyCount));
                }
                budget.charge((long) ENTRY_WORK * entries.length);
            }
        }
        return new ClassLp(newClasses, new WarmStart(columns, prices, solution.copyThresholds()));
    }

    /** Returns the longest prefix of {@code entries} that fits the host of {@code original}. A part of a feasible pattern is feasible. */
    private static Pattern findFeasiblePrefix(PackingNode node, Pattern original, int[] entries) {
        Pattern feasible = original.withEntries(entries, 0);
        int maxLength = entries.length;
        for (int length = maxLength; feasible.size() < maxLength; length = (feasible.size() + maxLength + 1) / 2) {
            Pattern candidate = original.withEntries(entries, length);
            if (node.isFeasible(candidate)) {
                feasible = candidate;
            } else {
                maxLength = length - 1;
            }
        }
        return feasible;
    }
}
