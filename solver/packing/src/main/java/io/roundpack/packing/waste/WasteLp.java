package io.roundpack.packing.waste;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The pattern LP in which only outliers may exceed their volume price. Its columns are the hosts of the outliers, and all other
 * items count as a fluid. Each task prices the partners in use and its own sample of further ones.
 */
final class WasteLp {
    private static final int COLD_PARTNER_COUNT = 3;
    private static final int WARM_PARTNER_COUNT = 1;
    private static final double COLD_STEP_SIZE = 0.25;
    private static final double WARM_STEP_SIZE = 0.03;
    private static final double FINAL_STEP_SIZE = 0.005;
    private static final int COLD_MOVE_COUNT = 2;
    private static final int WARM_MOVE_COUNT = 4;
    private static final int UPDATE_COUNT = 12;
    private static final int MAX_ITERATION_COUNT = 100;
    private static final int COLUMNS_PER_TYPE = 2;
    private static final int SETUP_WORK_PER_TYPE = 200;

    private WasteLp() {}

    static WarmStart createCold(Outliers outliers) {
        double[] prices = new double[outliers.node.getTypeCount()];
        Arrays.setAll(prices, outliers::getVolumePrice);
        return new WarmStart(List.of(), prices);
    }

    /** Runs column generation with a falling step size. Few outliers stop before {@code budget} is exhausted. */
    static WarmStart improveSolution(Outliers outliers, WarmStart start, SeededRandom random, WorkBudget budget) {
        PackingNode root = outliers.node;
        boolean isCold = start.getColumns().isEmpty();
        int[] types = selectTypes(outliers, start, isCold ? COLD_PARTNER_COUNT : WARM_PARTNER_COUNT, random, budget);
        int[] counts = Arrays.stream(types).map(root::getCount).toArray();
        ColumnGeneration lp = new ColumnGeneration(
                root.selectTypes(types, counts), start.selectTypes(types, counts, root.getHosts()), random);
        lp.limitPrices(Arrays.stream(types).mapToDouble(outliers::getMaxPrice).toArray());
        budget.charge((long) SETUP_WORK_PER_TYPE * root.getTypeCount());
        double firstStepSize = isCold ? COLD_STEP_SIZE : WARM_STEP_SIZE;
        if (!isCold) {
            // The columns of several tasks have not been solved together yet.
            lp.solveMaster(firstStepSize, 2 * UPDATE_COUNT, budget);
        }
        double totalWork = Math.max(1, budget.getRemaining());
        int iteration = 0;
        do {
            double progress = Math.max(1 - budget.getRemaining() / totalWork, (double) iteration / MAX_ITERATION_COUNT);
            lp.generateColumns(isCold ? COLD_MOVE_COUNT : WARM_MOVE_COUNT, budget);
            lp.solveMaster(
                    firstStepSize * StrictMath.pow(FINAL_STEP_SIZE / firstStepSize, progress * progress),
                    UPDATE_COUNT,
                    budget);
        } while (++iteration < MAX_ITERATION_COUNT && !budget.isExhausted());
        return expandSolution(outliers, types, lp.createSnapshot(COLUMNS_PER_TYPE));
    }

    private static int[] selectTypes(
            Outliers outliers, WarmStart start, int partnerCount, SeededRandom random, WorkBudget budget) {
        BitSet selected = new BitSet();
        Arrays.stream(outliers.types).forEach(selected::set);
        double[] prices = start.copyPrices();
        for (WarmStart.Column column : start.getColumns()) {
            if (column.value() > 0 || column.pattern().sumPrices(prices) > 1) {
                Arrays.stream(column.pattern().toArray()).forEach(selected::set);
            }
        }
        PartnerSelector partners = new PartnerSelector(outliers, random, budget);
        for (int pass = 0; pass < partnerCount; pass++) {
            partners.addPartners(selected);
        }
        return selected.stream().toArray();
    }

    /** A type that was not selected is in no column with a value, so it has its volume price. */
    private static WarmStart expandSolution(Outliers outliers, int[] types, WarmStart solution) {
        double[] prices = createCold(outliers).copyPrices();
        double[] selectedPrices = solution.copyPrices();
        for (int index = 0; index < types.length; index++) {
            prices[types[index]] = selectedPrices[index];
        }
        return new WarmStart(
                solution.getColumns().stream()
                        .map(column ->
                                new WarmStart.Column(column.pattern().mapTypes(index -> types[index]), column.value()))
                        .toList(),
                prices);
    }
}
