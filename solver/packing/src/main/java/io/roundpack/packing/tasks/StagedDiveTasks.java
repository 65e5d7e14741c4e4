package io.roundpack.packing.tasks;

import io.roundpack.packing.dive.StagedDive;
import io.roundpack.packing.hints.DiveCheckpoint;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.List;

/** One dive that all tasks share. Each continues from the same checkpoint, and the merge keeps the lowest estimate. */
final class StagedDiveTasks implements TaskKind {
    private static final double MIN_BUDGET = 1;

    /** The estimate of a checkpoint may be too high by this many hosts, up to 1. */
    private static final double MIN_ESTIMATE_ERROR = 0.04;

    private static final double ESTIMATE_ERROR_PER_TYPE = 0.0005;

    @Override
    public String getName() {
        return "staged_dive";
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return context.scaleBudget(MIN_BUDGET);
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addLongTasks(
                TaskInput.newBuilder().setStagedDive(NoInput.getDefaultInstance()), slotCount, getMinBudget(context));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        task.summary.setCheckpoint(StagedDive.advanceCheckpoint(
                task.root, task.getRootStart(), task.getHints().getCheckpoint(), task.incumbent, task.random, budget));
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasCheckpoint)
                .map(TaskSummary::getCheckpoint)
                .min(Comparator.comparingDouble(DiveCheckpoint::getEstimate))
                .ifPresent(combined::setCheckpoint);
    }

    /** Restarts a dive that cannot improve the incumbent. */
    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasCheckpoint()) {
            DiveCheckpoint reached = summary.getCheckpoint();
            double error = Math.min(
                    1,
                    MIN_ESTIMATE_ERROR
                            + ESTIMATE_ERROR_PER_TYPE * reached.getWarmStart().getPricesCount());
            boolean mayImprove = reached.getEstimate()
                            - error * conclusion.root.getHosts().getSupply().getMeanCost()
                    < conclusion.state.incumbent().objective() - 1;
            conclusion.hints.setCheckpoint(mayImprove ? reached : DiveCheckpoint.getDefaultInstance());
        }
    }
}
