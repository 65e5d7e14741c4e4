package io.roundpack.packing.strategy;

import io.roundpack.packing.hints.BoundHeuristic;
import io.roundpack.packing.hints.BoundHints;
import io.roundpack.packing.hints.RepairProgress;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceRepair;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads the repair of a refuted root certificate over tasks and rounds. New prices would have new counterexamples,
 * each of which wastes a search; after one repair pass the next tree closes.
 */
final class RepairPass {
    /** Parts are planned at this share of a task's budget, because their sizes are only estimated. */
    private static final double PLANNED_LOAD = 0.6;

    private RepairPass() {}

    /** Returns at most {@code slotCount} consecutive parts, of which a round may run any prefix. */
    static List<BoundHeuristic> planParts(RootProof proof, int slotCount, long budget) {
        double partShare = Math.min(4.0 / slotCount, PLANNED_LOAD * (double) budget / proof.getWork());
        List<BoundHeuristic> parts = new ArrayList<>();
        for (double start = proof.getRepair().getEndShare();
                start < 1 && parts.size() < slotCount;
                start += partShare) {
            BoundHeuristic.Builder part = BoundHeuristic.newBuilder();
            part.getRepairBuilder().setStartShare(start).setEndShare(start + partShare);
            parts.add(part.build());
        }
        return parts;
    }

    /** Adds a round's {@code progress} to {@code hints}. Returns the repaired proof, or an empty one until the pass ends. */
    static RootProof advancePass(PackingNode root, BoundHints.Builder hints, RepairProgress progress) {
        RootProof proof = hints.getProof();
        RepairProgress total = combineProgress(proof.getRepair(), progress);
        if (total.getEndShare() < 1) {
            hints.getProofBuilder().setRepair(total);
            return RootProof.getDefaultInstance();
        }
        hints.clearProof();
        // If this tree is refuted too, some part exceeded its budget, so the next pass needs smaller parts.
        return RootProof.newBuilder()
                .setCertificate(PriceRepair.finishRepair(root, proof.getCertificate(), total.getRepaired()))
                .setWork(2 * proof.getWork())
                .setRepairCount(proof.getRepairCount() + 1)
                .build();
    }

    static RepairProgress combineProgress(RepairProgress first, RepairProgress second) {
        return RepairProgress.newBuilder()
                .setRepaired(PriceRepair.combineParts(first.getRepaired(), second.getRepaired()))
                .setEndShare(Math.max(first.getEndShare(), second.getEndShare()))
                .build();
    }
}
