package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.PriceProver;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;

/** Round 1. Each task tries the whole instance, cheapest step first: local search, the root LP, its rounding and its proof, and a dive. */
final class OpeningTasks implements TaskKind {
    private static final double PROOF_WORK_RATIO = 0.8;
    private static final double LP_BUDGET = 0.1;
    /** The work of the dive, on top of the budget. It runs only where a further round of dives, and of moves, would follow otherwise. */
    private static final double DIVE_SHARE = 0.4;

    /** From this number of VMs per host on, local search also gets {@code opening_extension_budget}. */
    private static final double MIN_EXTENDED_PATTERN_SIZE = 12;

    @Override
    public String getName() {
        return "opening";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setOpening(NoInput.getDefaultInstance()), slotCount);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        long diveWork = (long) (DIVE_SHARE * budget.getRemaining());
        task.runLocalSearch(budget.createSlice(selectLocalSearchBudget(task)));
        if (!task.incumbent.isOptimal()) {
            RootLpSolver solver = new RootLpSolver(task);
            PriceProver prover = solver.proveBound(
                    task.incumbent.getLowerBound() + 1,
                    (double) task.scaleLpBudget(LP_BUDGET),
                    PROOF_WORK_RATIO,
                    budget);
            WorkBudget extra = new WorkBudget(budget.getRemaining() + diveWork);
            solver.diveToBound(prover.getBound(), extra);
            budget.charge(extra.getUsed());
        }
    }

    private static long selectLocalSearchBudget(TaskContext task) {
        SolverParameters parameters = task.parameters;
        long budget = task.scaleBudget(parameters.getOpeningLocalSearchBudget());
        if (task.root.countItems() * task.root.getHosts().getSupply().getMeanCost()
                < MIN_EXTENDED_PATTERN_SIZE * task.incumbent.getLowerBound()) {
            return budget;
        }
        double extension = parameters.getOpeningExtensionBudget();
        return budget + task.scaleLpBudget(extension) - task.scaleBudget(extension);
    }
}
