package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.SlotAllocator;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import java.util.List;

/** Searches the packing tree and the pricing trees of its nodes. Given time, this alone proves any instance. */
public final class PackingTreeTasks implements TaskKind {
    @Override
    public String getName() {
        return "packing_tree";
    }

    @Override
    public double getWeight(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        int typeCount = context.root().getTypeCount();
        if (context.getPhase() != Phase.SEARCH) {
            boolean isTiny = typeCount <= parameters.getMaxTinyTypeCount()
                    && context.root().countItems() <= 2 * parameters.getMaxTinyTypeCount();
            return isTiny
                            && context.getPhase() != Phase.PROOF
                            && context.limits().slotCount() > 1
                    ? 1
                    : 0;
        }
        if (context.hints().getProof().hasOpenRoundCount() || PoolTreeTasks.hasRoot(context)) {
            return 0;
        }
        int roundCount = context.hints().getSearchRoundCount();
        if (typeCount <= parameters.getMaxSmallTypeCount()) {
            return roundCount == 0 ? 0 : parameters.getSmallPackingTreeWeight();
        }
        // Each split that is made here before the pool tree starts doubles that tree.
        return Math.min(parameters.getLargePackingTreeWeight(), 2.0 * (roundCount - 20) / typeCount);
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        RoundRequest request = planAlone(context.frontier(), slotCount, context.limits());
        round.addMainTreeSlots(request.mainTreeSlotCount());
        round.addBoundTreeSlots(request.boundTreeSlotCount());
    }

    /** Returns a round of the trees alone, which has work whenever the frontier is not empty. */
    public static RoundRequest planAlone(FrontierSummary frontier, int slotCount, RoundLimits limits) {
        boolean hasBoundTrees = !frontier.boundTrees().isEmpty();
        int mainShare = hasBoundTrees ? SlotAllocator.countSlots(0.5, slotCount, 7 * limits.round()) : slotCount;
        int mainSlotCount = (int) Math.min(frontier.mainSubtreeCount(), mainShare);
        return new RoundRequest(
                Math.max(limits.minBudget(), limits.suggestedBudget()),
                List.of(),
                mainSlotCount,
                hasBoundTrees ? slotCount - mainSlotCount : 0);
    }
}
