package io.roundpack.packing.tasks;

import com.google.common.primitives.Doubles;
import io.roundpack.packing.dive.LpRounding;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hosts.HostCountSearch;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;

/** Local search from the rounded root LP, or without prices where they say little. See docs/design/local-search.md. */
final class LocalSearchTasks implements TaskKind {
    /** Up to this ratio of the LP estimate to the volume, the prices are hardly more than a weighted volume. */
    private static final double MAX_TIGHT_VOLUME_RATIO = 1.0005;

    private static final double TIGHT_VOLUME_ROUNDING_SHARE = 0.3;

    @Override
    public String getName() {
        return "local_search";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addLongTasks(TaskInput.newBuilder().setLocalSearch(NoInput.getDefaultInstance()), slotCount, 0);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        boolean hasPrices = task.getHints().getPhase() == Phase.SEARCH;
        boolean isVolumeTight = isVolumeTight(task.root, task.getHints());
        if (hasPrices) {
            double share = isVolumeTight ? TIGHT_VOLUME_ROUNDING_SHARE : 1;
            WorkBudget slice = budget.createSlice((long) (share * budget.getRemaining()));
            LpRounding.searchPlacement(task.root, task.getRootStart(), task.incumbent, task.random, slice);
        }
        if (!hasPrices || isVolumeTight) {
            task.runLocalSearch(budget);
        }
    }

    static boolean isVolumeTight(PackingNode root, SearchHints hints) {
        return hints.getPhase() == Phase.SEARCH
                && hints.getRootLp().getObjective()
                        < MAX_TIGHT_VOLUME_RATIO
                                * (root.hasHostTypes()
                                        ? HostCountSearch.estimateVolume(root)
                                        : Doubles.max(root.computeVolumes()));
    }
}
