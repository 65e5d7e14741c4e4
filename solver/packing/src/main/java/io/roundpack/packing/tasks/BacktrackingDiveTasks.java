package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.BacktrackingDive;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;

/** Independent LP dives, each within one task. */
final class BacktrackingDiveTasks implements TaskKind {
    @Override
    public String getName() {
        return "backtracking_dive";
    }

    @Override
    public double getWeight(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        if (!context.isPlacementShort() || context.root().getTypeCount() > parameters.getMaxDiveTypeCount()) {
            return 0;
        }
        return context.getPatternSize() < parameters.getSmallPatternSize()
                        || context.hints().getSearchRoundCount() < parameters.getStagedDiveDelay()
                ? parameters.getSmallPatternBacktrackingDiveWeight()
                : parameters.getBacktrackingDiveWeight();
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setBacktrackingDive(NoInput.getDefaultInstance()), slotCount);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        BacktrackingDive.searchPlacement(task.root, task.getRootStart(), task.incumbent, task.random, budget);
    }
}
