package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.WorkBudget;

/** Improves the incumbent without prices. See docs/local-search.md. */
final class LocalSearchTasks implements TaskKind {
    @Override
    public String getName() {
        return "local_search";
    }

    @Override
    public double getWeight(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        if (context.getPhase() != Phase.RELAXATION && !context.isPlacementShort()) {
            return 0;
        }
        return context.getPatternSize() < parameters.getLargePatternSize()
                ? parameters.getLocalSearchWeight()
                : parameters.getLargePatternLocalSearchWeight();
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTasks(TaskInput.newBuilder().setLocalSearch(NoInput.getDefaultInstance()), slotCount);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        reduceHosts(task, budget);
    }

    static void reduceHosts(TaskContext task, WorkBudget budget) {
        Incumbent incumbent = task.incumbent;
        LocalSearch.reduceHosts(
                        task.root, incumbent.getHosts(), incumbent.getLowerBound(), task.random.nextLong(), budget)
                .ifPresent(incumbent::offer);
    }
}
