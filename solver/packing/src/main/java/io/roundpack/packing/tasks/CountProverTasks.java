package io.roundpack.packing.tasks;

import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Alternates the root LP with exact pricing by a count tree, and proposes the highest bound whose tree it has searched. */
final class CountProverTasks implements TaskKind {

    /** A task that starts from the shared LP spends this share of its budget on its first LP, and more on the proof. */
    private static final double FIRST_LP_SHARE = 0.2;

    private static final double PROOF_WORK_RATIO = 2;
    private static final int MIN_TASK_COUNT = 2;

    /** Most trees fit once the LP has had this many rounds. */
    private static final int NARROW_ROUND_COUNT = 3;

    @Override
    public String getName() {
        return "count_prover";
    }

    /** A searched count tree may replace a large open tree of the same bound. */
    static int selectMinBound(PlanningContext context) {
        return context.getClaimedBound() + (context.needsProposal() ? 1 : 0);
    }

    /** The trees of equal prices differ a hundredfold in size, so more and longer attempts find one that fits. */
    private static boolean needsMoreAttempts(PlanningContext context) {
        CountProverRecord history = context.hints().getCountProver();
        return context.needsProposal()
                && history.getHasUnfinishedTree()
                && !history.getLacksCatalogue()
                && history.getRoundCount() >= NARROW_ROUND_COUNT;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        int failedRoundCount = context.hints().getCountProver().getFailedRoundCount();
        double share = Math.min(1, StrictMath.pow(2, failedRoundCount - NARROW_ROUND_COUNT));
        return needsMoreAttempts(context)
                ? context.scaleBudget(share * context.parameters().getMaxBudget())
                : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        int maxCount = context.hints().getCountProver().getFailedRoundCount() > 2
                ? 1
                : Math.max(MIN_TASK_COUNT, slotCount / 4);
        round.addTasks(
                TaskInput.newBuilder().setCountProver(ProofGoal.newBuilder().setMinBound(selectMinBound(context))),
                needsMoreAttempts(context) ? slotCount : Math.min(slotCount, maxCount));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        new RootLpSolver(task)
                .proveBound(
                        input.getCountProver().getMinBound(),
                        FIRST_LP_SHARE * budget.getRemaining(),
                        PROOF_WORK_RATIO,
                        budget);
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasCountProver)
                .map(TaskSummary::getCountProver)
                .reduce((first, second) -> first.toBuilder()
                        .setHasUnfinishedTree(first.getHasUnfinishedTree() || second.getHasUnfinishedTree())
                        .setLacksCatalogue(first.getLacksCatalogue() && second.getLacksCatalogue())
                        .setFailedRoundCount(Math.min(first.getFailedRoundCount(), second.getFailedRoundCount()))
                        .build())
                .ifPresent(combined::setCountProver);
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasCountProver()) {
            CountProverRecord.Builder history = conclusion.hints.getCountProverBuilder();
            history.setRoundCount(history.getRoundCount() + 1)
                    .setHasUnfinishedTree(summary.getCountProver().getHasUnfinishedTree())
                    .setLacksCatalogue(summary.getCountProver().getLacksCatalogue())
                    .setFailedRoundCount(
                            summary.getCountProver().getFailedRoundCount() * (history.getFailedRoundCount() + 1));
        }
    }
}
