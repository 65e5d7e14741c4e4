package io.roundpack.system.exactness;

import io.roundpack.engine.RunLimits;
import io.roundpack.engine.RunOptions;
import io.roundpack.engine.RunOutcome;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.engine.plan.PlanningOptions;
import io.roundpack.engine.testing.InProcessBackend;
import io.roundpack.engine.testing.InProcessBackend.Faults;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.tasks.Escalation;
import io.roundpack.records.packing.ProblemRecord;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.store.RunStore;
import java.io.IOException;
import java.util.Random;
import java.util.Set;

/** Ways to run the real engine and solver in one process. */
enum SolverMode {
    /** Heuristics and trees. */
    WHOLE_SOLVER,
    /** The two trees alone must find and prove the optimum. */
    TREES_ONLY,
    /** The packing tree runs on pattern pools, with no search for placements beside it. */
    POOL_TREE,
    /** The trees alone, with count trees and strong branching at the packing tree's nodes. */
    COUNT_BRANCHING,
    /** Budgets of a few work units make every subtree cross many rounds. */
    TINY_BUDGETS,
    TREES_ONLY_WITH_TINY_BUDGETS,
    /** Like the previous mode, and pricing trees cross rounds too. */
    DEFERRED_PRICING,
    /** Like the previous mode, with duplicated, failed and hanging attempts that cut rounds short. */
    FAULTY;

    /** Enough to solve most of the test instances in one task. */
    private static final long AMPLE_BUDGET = 2_000_000;

    /** Turns a search that does not terminate into a test failure. */
    private static final int MAX_ROUND = 20_000;

    SearchTaskFunction createTaskFunction() {
        if (this == COUNT_BRANCHING) {
            return new SearchTaskFunction("test", problem -> new CountBranchingProblem(PackingProblem.parse(problem)));
        }
        return this == DEFERRED_PRICING || this == FAULTY
                ? new SearchTaskFunction("test", problem -> new DeferredPricingProblem(PackingProblem.parse(problem)))
                : new SearchTaskFunction("test", PackingProblem::parse);
    }

    boolean usesHeuristics() {
        return this == WHOLE_SOLVER || this == TINY_BUDGETS || this == POOL_TREE;
    }

    SolverParameters getParameters() {
        if (this == COUNT_BRANCHING) {
            return SolverParameters.newBuilder().setMaxSmallTypeCount(0).build();
        }
        if (this != POOL_TREE) {
            return SolverParameters.getDefaultInstance();
        }
        return SolverParameters.newBuilder()
                .addAllDisabledKinds(Escalation.getKindNames().stream()
                        .filter(name -> !Set.of("opening", "root_tree", "repair", "pool_tree", "packing_tree")
                                .contains(name))
                        .toList())
                .setOpeningLocalSearchBudget(0)
                .setRoundingBudget(0)
                .setUsableIterationCount(1)
                .setMaxTinyTypeCount(0)
                .setMaxSmallTypeCount(0)
                .setMinPoolGap(-100)
                .setMaxPoolGap(100)
                .setMaxPoolPatternSize(100)
                .setMinPoolSingleTypeShare(0)
                .setPoolRootDelay(0)
                .build();
    }

    RunOutcome solveInstance(Instance instance, Random random, RunStore store)
            throws IOException, InterruptedException {
        ProblemRecord problem = PackingRecords.toRecord(instance).toBuilder()
                .setHeuristicsDisabled(!usesHeuristics())
                .setParameters(getParameters())
                .build();
        long budget = this == WHOLE_SOLVER || this == TREES_ONLY ? AMPLE_BUDGET : 1L << random.nextInt(18);
        PlanningOptions planning =
                this == POOL_TREE ? PlanningOptions.DEFAULT : PlanningOptions.DEFAULT.withBudgetRange(budget, budget);
        Faults faults = this == FAULTY ? new Faults(random.nextLong(), 0.3, 0.2, 0.2) : Faults.NONE;
        int slotCount = 1 + random.nextInt(4);
        return new InProcessBackend(createTaskFunction(), slotCount, faults)
                .createDriver(store)
                .startRun(
                        new RunOptions(problem.toByteString(), random.nextLong(), slotCount, planning),
                        RunLimits.NONE.withMaxRound(MAX_ROUND),
                        report -> {});
    }
}
