package io.roundpack.packing.tasks;

import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskKind;

/** Searches the packing tree and the pricing trees of its nodes. Given time, this alone proves any instance. */
final class PackingTreeTasks implements TaskKind {
    @Override
    public String getName() {
        return "packing_tree";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTreeSlots(context, slotCount);
    }
}
