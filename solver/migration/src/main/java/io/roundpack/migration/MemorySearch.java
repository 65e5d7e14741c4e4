package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.BlockSearch;
import io.roundpack.search.WorkBudget;

/** Anneals with a cost for each VM's memory, to lower what the moves of a plan copy. See journal/memory-moved.md. */
record MemorySearch(Findings findings) {
    private static final int ATTEMPT_COUNT = 6;
    /** The rest of an attempt's budget is for the order. */
    private static final double SEARCH_SHARE = 0.85;
    /** What the search pays for the memory of the plan's mean move, in moves, is drawn from this range. */
    private static final double MIN_GUIDE_COST = 0.1;

    private static final double MAX_GUIDE_COST = 1;

    /** Looks for a better plan on at most {@code hostCount} hosts, of which there must be one. */
    void reduceMemory(int hostCount, WorkBudget budget) {
        for (int attempt = 0; attempt < ATTEMPT_COUNT && !budget.isExhausted(); attempt++) {
            PlanRecord plan = findings.getPlans().findPlan(hostCount).orElseThrow();
            double memory = findings.getPlans().goal().sumMemory(plan);
            if (memory == 0) {
                return;
            }
            WorkBudget slice = budget.createSlice(budget.getRemaining() / (ATTEMPT_COUNT - attempt));

            MigrationInstance migrationInstance = weighMemory(plan, memory);
            // A repair may empty other hosts, and the annealing of the plan keeps what is hard to find again.
            if (attempt % 2 == 0) {
                new AnnealingSearch(findings).repairPlacement(migrationInstance, hostCount, 0, slice);
            } else {
                WorkBudget searchBudget = slice.createSlice((long) (SEARCH_SHARE * slice.getRemaining()));
                int[] hostByItem = findings.findPlacement(hostCount);
                int[] hosts = BlockSearch.selectHosts(migrationInstance, hostByItem, hostCount);
                BlockSearch.improvePlacement(migrationInstance, hostByItem, hosts, 0, findings.random, searchBudget);
                findings.offerPlacement(hostByItem, slice);
            }
        }
    }

    /** A weight that only breaks ties is too small to guide the annealing, so it follows a larger one. */
    private MigrationInstance weighMemory(PlanRecord plan, double memory) {
        double meanMemory = memory / plan.getMovesCount();
        double cost = findings.migrationInstance.getRecord().getGoal().getMemoryCost();
        double guideCost =
                MIN_GUIDE_COST * StrictMath.pow(MAX_GUIDE_COST / MIN_GUIDE_COST, findings.random.nextDouble());
        double guide = Math.max(cost, guideCost / meanMemory);
        // The annealer's temperatures suit a mean move that costs 1.
        double moveWeight = 1 / (1 + guide * meanMemory);
        return findings.migrationInstance.withWeights(
                new MigrationInstance.Weights(moveWeight, moveWeight * guide, cost > 0 ? cost : 0.5 / memory));
    }
}
