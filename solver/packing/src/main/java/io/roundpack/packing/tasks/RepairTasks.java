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
    private static final double PLANNED_BUDGET_SHARE = 0.7;

    private static final double MIN_PART_BUDGET_SHARE = 0.1;

    /** A pass is overdue at this multiple of its estimated work. */
    private static final double MAX_WORK_RATIO = 8;
    /** Until then an overdue pass is dropped, since later prices have far smaller trees. Then every pass ends. */
    private static final int EARLY_PROVER_ROUND_COUNT = 3;

    @Override
    public String getName() {
        return "repair";
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return context.scaleBudget(context.parameters().getMinPricingProverBudget());
    }

    /** A pass is as large as the tree that it repairs. */
    @Override
    public boolean isWithinReach(PlanningContext context) {
        return true;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        RootProof proof = context.hints().getProof();
        RepairProgress progress = proof.getRepair();
        int resumedCount = Math.min(slotCount, progress.getRemaindersCount());
        for (int index = 0; index < resumedCount; index++) {
            round.addTasks(
                    TaskInput.newBuilder()
                            .setRepair(progress.getRemainders(index).toBuilder().setResumedCount(index + 1)),
                    1);
        }
        double start = progress.getEndShare();
        double work = start > 0 ? Math.max(1, progress.getWork()) / start : proof.getWork();
        double partShare = Math.min(
                1.0001 * (1 - start) / Math.max(1, slotCount - resumedCount),
                PLANNED_BUDGET_SHARE * round.getMaxTaskBudget() / work);
        partShare = Math.max(partShare, MIN_PART_BUDGET_SHARE * round.getMaxTaskBudget() / work);
        for (int part = resumedCount; part < slotCount && start < 1; part++, start += partShare) {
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
        PriceRepair.Result result = PriceRepair.repairPart(
                task.root, task.getHints().getProof().getCertificate(), part, budget, task::addRootColumn);
        task.summary
                .getRepairBuilder()
                .setRepaired(result.repaired())
                .setEndShare(part.getEndShare())
                .setWork((double) budget.getUsed())
                .setResumedCount(part.getResumedCount());
        result.remainder().ifPresent(task.summary.getRepairBuilder()::addRemainders);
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
                .setWork(first.getWork() + second.getWork())
                .addAllRemainders(first.getRemaindersList())
                .addAllRemainders(second.getRemaindersList())
                .setResumedCount(Math.max(first.getResumedCount(), second.getResumedCount()))
                .build();
    }

    /** Adds the round's progress. At the end of the pass, the repaired certificate replaces the proof as a proposal. */
    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (!summary.hasRepair()) {
            return;
        }
        RootProof proof = conclusion.hints.getProof();
        List<RepairPart> remainders = proof.getRepair().getRemaindersList();
        RepairProgress previous = proof.getRepair().toBuilder()
                .clearRemainders()
                .addAllRemainders(remainders.subList(summary.getRepair().getResumedCount(), remainders.size()))
                .build();
        RepairProgress total = combineProgress(previous, summary.getRepair());
        if (isOverdue(proof, total) && conclusion.hints.getPricingProver().getRoundCount() < EARLY_PROVER_ROUND_COUNT) {
            conclusion.hints.clearProof();
            return;
        }
        BoundCertificate repaired =
                PriceRepair.finishRepair(conclusion.root, proof.getCertificate(), total.getRepaired());
        // A pass that has lost its use stops early. Its patterns are in the root LP, so the next prices are better.
        if ((total.getEndShare() < 1 || total.getRemaindersCount() > 0)
                && repaired.getBound() > conclusion.state.lowerBound()) {
            conclusion.hints.getProofBuilder().setRepair(total);
            return;
        }
        conclusion.hints.setProof(RootProof.newBuilder()
                .setCertificate(repaired)
                .setWork(total.getWork())
                .setRepairCount(proof.getRepairCount() + 1));
    }

    /** Returns whether a pass that was to be one short task is unfinished. Its rest would take one slot for many rounds. */
    private static boolean isOverdue(RootProof proof, RepairProgress total) {
        return total.getRemaindersCount() == 1
                && total.getEndShare() >= 1
                && proof.getWork() < WorkBudget.UNITS_PER_SECOND
                && total.getWork() > MAX_WORK_RATIO * proof.getWork();
    }
}
