package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * One kind of work in a round. A kind has no state of its own: what it needs in the next round goes into the hints. Only
 * {@link #runTask} runs in a task, and {@link #combineSummaries} on the driver or a worker.
 */
public interface TaskKind {
    /** Returns the name in reports and in {@code disabled_kinds}. It is also that of its case of {@link TaskInput}. */
    String getName();

    /** Returns the shortest round in which this kind is useful. Called only if a {@link Rule} gives it a positive weight. */
    default long getMinBudget(PlanningContext context) {
        return 0;
    }

    /**
     * Returns whether this kind's work ends in a result within the run's horizon. It then gets the slots that the other kinds
     * lose when they stall. Called only if a {@link Rule} gives it a positive weight.
     */
    default boolean isWithinReach(PlanningContext context) {
        return false;
    }

    /** Adds work for at most {@code slotCount} slots, at least 1. The slots that it leaves go to the later kinds. */
    void planTasks(PlanningContext context, int slotCount, RoundDraft round);

    /** Runs one of the heuristic tasks that {@link #planTasks} added. */
    default void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        throw new UnsupportedOperationException("The kind " + getName() + " has no heuristic tasks.");
    }

    /** Combines this kind's fields of {@code summaries}, which are in task order. The result may be combined again. */
    default void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {}

    /** Updates this kind's state. Called after every round, whether or not the kind ran in it. */
    default void concludeRound(TaskSummary summary, Conclusion conclusion) {}
}
