package io.roundpack.runtime;

import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.dive.LpRounding;
import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;

/** Runs the kernels of round 1 on a {@link SampleWorkload}, so that the JIT compiler has optimized them when a task needs them. */
final class SolverWarmUp {
    private static final int VM_COUNT = 400;
    private static final int MAX_VMS_PER_HOST = 26;
    private static final long LOCAL_SEARCH_BUDGET = 10_000_000;
    private static final long LP_BUDGET = 25_000_000;
    private static final long ROUNDING_BUDGET = 5_000_000;
    private static final long COUNT_TREE_BUDGET = 30_000_000;

    private SolverWarmUp() {}

    static PackingNode createRoot() {
        return new RootTypes(SampleWorkload.createWorkload(VM_COUNT, MAX_VMS_PER_HOST)
                        .getInstance())
                .getNode();
    }

    static void searchLocally(PackingNode root) {
        var unused = LocalSearch.reduceHosts(
                root, FirstFitDecreasing.packItems(root), 1, 0, new WorkBudget(LOCAL_SEARCH_BUDGET));
    }

    static void proveBound(PackingNode root) {
        SeededRandom random = new SeededRandom(0);
        ColumnGeneration lp = new ColumnGeneration(root, WarmStart.createCold(root), random);
        WorkBudget lpBudget = new WorkBudget(LP_BUDGET);
        for (int iteration = 0; !lpBudget.isExhausted(); iteration++) {
            lp.runIteration(0.1, 1 + iteration % 3, lpBudget);
        }
        WarmStart solution = WarmStartRecords.toWarmStart(WarmStartRecords.toRecord(lp.createSnapshot(2)));
        WorkBudget treeBudget = new WorkBudget(COUNT_TREE_BUDGET);
        while (!treeBudget.isExhausted()) {
            new CountRepair(PriceVector.roundPrices(root, lp.copyPrices()), treeBudget)
                    .repairPrices(
                            PriceVector.HOST_DUAL_VALUE,
                            PriceVector.HOST_DUAL_VALUE / 10,
                            treeBudget.createSlice(COUNT_TREE_BUDGET / 3),
                            lp::addColumn);
        }
        LpRounding.searchPlacement(
                root,
                solution,
                new Incumbent(FirstFitDecreasing.packItems(root), 1),
                random,
                new WorkBudget(ROUNDING_BUDGET));
    }
}
