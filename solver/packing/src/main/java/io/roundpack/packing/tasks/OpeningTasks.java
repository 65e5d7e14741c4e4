package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;

/** Round 1. Each task tries the whole night, cheapest step first: local search, the root LP, its rounding and its proof. */
final class OpeningTasks implements TaskKind {
    private static final double PROOF_WORK_RATIO = 0.8;

    @Override
    public String getName() {
        return "opening";
    }

    @Override
    public double getWeight(PlanningContext context) {
        return context.getPhase() == Phase.OPENING ? 1 : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setOpening(NoInput.getDefaultInstance()), slotCount);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        LocalSearchTasks.reduceHosts(task, budget.createSlice(selectLocalSearchBudget(task)));
        if (!task.incumbent.isOptimal()) {
            CountProverTasks.proveBound(
                    task,
                    task.incumbent.getLowerBound() + 1,
                    (double) task.scaleLpBudget(task.parameters.getOpeningLpBudget()),
                    PROOF_WORK_RATIO,
                    budget);
        }
    }

    private static long selectLocalSearchBudget(TaskContext task) {
        SolverParameters parameters = task.parameters;
        long budget = task.scaleBudget(parameters.getOpeningLocalSearchBudget());
        if (task.root.countItems() < parameters.getMinExtendedOpeningPatternSize() * task.incumbent.getLowerBound()) {
            return budget;
        }
        double extension = parameters.getOpeningExtensionBudget();
        return budget + task.scaleLpBudget(extension) - task.scaleBudget(extension);
    }
}
