package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.packing.tree.NodePricing;
import io.roundpack.records.packing.SolverParameters;
import java.util.Optional;

/** Searches the packing tree and the pricing trees of its nodes. Given time, this alone proves any instance. */
public final class PackingTreeTasks implements TaskKind {
    /** A few levels of strong branching move the LP by about this many hosts. */
    private static final double MAX_STRONG_BRANCHING_DISTANCE = 0.04;
    /** With more types, a node with count trees takes longer than a round. */
    private static final int MAX_COUNT_TREE_TYPE_COUNT = 3000;

    PackingTreeTasks() {}

    /** Returns how strong branching prices the nodes below an incumbent of {@code hostCount}, or nothing for plain nodes. */
    public static Optional<NodePricing> selectNodePricing(
            PackingNode root, SolverParameters parameters, SearchHints hints, int hostCount) {
        double distance = Math.abs(hostCount - 1 - hints.getRootLp().getObjective());
        if (root.hasHostTypes() || distance > MAX_STRONG_BRANCHING_DISTANCE) {
            return Optional.empty();
        }
        if (root.getTypeCount() <= parameters.getMaxSmallTypeCount()) {
            return PlanningContext.hasManyPatterns(root, hostCount)
                    ? Optional.of(NodePricing.TUNED_PRICING_TREES)
                    : Optional.empty();
        }
        return hints.getCountProver().getHasProofOnClasses() && root.getTypeCount() <= MAX_COUNT_TREE_TYPE_COUNT
                ? Optional.of(NodePricing.COUNT_TREES)
                : Optional.empty();
    }

    static boolean usesStrongBranching(PlanningContext context) {
        return selectNodePricing(context.root(), context.parameters(), context.hints(), context.getHostCount())
                .isPresent();
    }

    @Override
    public String getName() {
        return "packing_tree";
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        round.addTreeSlots(context, slotCount);
    }
}
