package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.RepairPart;
import io.roundpack.packing.hints.RepairProgress;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceRepair;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * Spreads the repair of a refuted root certificate over tasks and rounds. New prices would have new counterexamples,
 * each of which wastes a search; after one repair pass the next tree closes.
 */
final class RepairTasks implements TaskKind {
    /** Parts are planned at this share of a task's budget, because their sizes are only estimated. */
    private static final double PLANNED_BUDGET_SHARE = 0.6;

    @Override
    public String getName() {
        return "repair";
    }

    @Override
    public double getWeight(PlanningContext context) {
        return context.hints().getProof().hasRepair() ? context.parameters().getProofWeight() : 0;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return context.scaleBudget(context.parameters().getMinPricingProverBudget());
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        RootProof proof = context.hints().getProof();
        double partShare = Math.min(2.0 / slotCount, PLANNED_BUDGET_SHARE * round.getBudget() / proof.getWork());
        double start = proof.getRepair().getEndShare();
        for (int part = 0; part < slotCount && start < 1; part++, start += partShare) {
            round.addTasks(
                    TaskInput.newBuilder()
                            .setRepair(
                                    RepairPart.newBuilder().setStartShare(start).setEndShare(start + partShare)),
                    1);
        }
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        RepairPart part = input.getRepair();
        BoundCertificate repaired = PriceRepair.repairPart(
                task.root,
                task.getHints().getProof().getCertificate(),
                part.getStartShare(),
                part.getEndShare(),
                budget,
                task::addRootColumn);
        task.summary.getRepairBuilder().setRepaired(repaired).setEndShare(part.getEndShare());
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasRepair)
                .map(TaskSummary::getRepair)
                .reduce(RepairTasks::combineProgress)
                .ifPresent(combined::setRepair);
    }

    private static RepairProgress combineProgress(RepairProgress first, RepairProgress second) {
        return RepairProgress.newBuilder()
                .setRepaired(PriceRepair.combineParts(first.getRepaired(), second.getRepaired()))
                .setEndShare(Math.max(first.getEndShare(), second.getEndShare()))
                .build();
    }

    /** Adds the round's progress. At the end of the pass, the repaired certificate replaces the proof as a proposal. */
    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (!summary.hasRepair()) {
            return;
        }
        RootProof proof = conclusion.hints.getProof();
        RepairProgress total = combineProgress(proof.getRepair(), summary.getRepair());
        if (total.getEndShare() < 1) {
            conclusion.hints.getProofBuilder().setRepair(total);
            return;
        }
        // If this tree is refuted too, some part exceeded its budget, so the next pass needs smaller parts.
        conclusion.hints.setProof(RootProof.newBuilder()
                .setCertificate(PriceRepair.finishRepair(conclusion.root, proof.getCertificate(), total.getRepaired()))
                .setWork(2 * proof.getWork())
                .setRepairCount(proof.getRepairCount() + 1));
    }
}
