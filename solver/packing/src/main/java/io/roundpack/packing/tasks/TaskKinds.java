package io.roundpack.packing.tasks;

import io.roundpack.packing.strategy.TaskKind;
import java.util.List;

/** The list of all task kinds. */
public final class TaskKinds {
    /**
     * In the order in which they take slots and conclude a round. Kinds that can use only a few slots come first, and the
     * root tree concludes after all that propose one.
     */
    public static final List<TaskKind> ALL = List.of(
            new CountProverTasks(),
            new PricingProverTasks(),
            new CutProverTasks(),
            new RepairTasks(),
            new RootTreeTasks(),
            new PoolTreeTasks(),
            new PackingTreeTasks(),
            new OpeningTasks(),
            new RootLpTasks(),
            new LocalSearchTasks(),
            new BacktrackingDiveTasks(),
            new RecombinationTasks(),
            new StagedDiveTasks());

    private TaskKinds() {}
}
