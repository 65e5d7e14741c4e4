package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.BacktrackingDive;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;

/** Independent LP dives, each within one task. */
final class BacktrackingDiveTasks implements TaskKind {
    /** Enough for one dive that needs no coarse steps. */
    private static final long MIN_DIVIDED_WORK_PER_TYPE = 1_500_000;

    @Override
    public String getName() {
        return "backtracking_dive";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addDividedTasks(
                TaskInput.newBuilder().setBacktrackingDive(NoInput.getDefaultInstance()),
                slotCount,
                MIN_DIVIDED_WORK_PER_TYPE * context.root().getTypeCount());
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        BacktrackingDive.searchPlacement(task.root, task.getRootStart(), task.incumbent, task.random, budget);
    }
}
