package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.PriceProver;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * Alternates the root LP with exact pricing by a count tree, and proposes the highest bound whose tree it has searched. Once
 * provers have failed, it proposes a tree that it could not finish, which the cluster then searches over several rounds.
 */
final class CountProverTasks implements TaskKind {

    /** A task that starts from the shared LP spends this share of its budget on its first LP, and more on the proof. */
    private static final double FIRST_LP_SHARE = 0.2;
    /** That of a task that starts from the prices of shards. An earlier attempt would spend the budget on a weak bound. */
    private static final double UNSOLVED_LP_SHARE = 0.6;

    private static final double PROOF_WORK_RATIO = 2;

    /** A proof for host types has several trees. */
    private static final double HOST_TYPE_PROOF_WORK_RATIO = 4;
    /** The guessed work of an unfinished tree, relative to the task's. */
    private static final double UNFINISHED_WORK_RATIO = 4;

    private static final int MIN_TASK_COUNT = 2;

    /** The best of this many random trees is about as small as the best of hundreds. */
    private static final int USEFUL_SLOT_COUNT = 8;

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

    /** Returns whether the open count tree has far outlasted its prover's pass, so that another attempt should find a smaller one. */
    static boolean mayReplaceTree(PlanningContext context) {
        RootProof proof = context.hints().getProof();
        return context.hasOpenRootTree()
                && proof.getCertificate().getPrices().hasCountBranching()
                && proof.getCertificate().getItemClassesCount() == 0
                && !proof.hasMaxRoundCount()
                && Strategy.hasTreeOfUnknownSize(proof)
                && proof.getUsedWork()
                        > context.scaleBudget(context.parameters().getMinBudget());
    }

    /** The trees of equal prices differ a hundredfold in size, so more attempts find one that fits. */
    private static boolean needsMoreAttempts(PlanningContext context) {
        CountProverRecord history = context.hints().getCountProver();
        return context.needsProposal()
                && history.getHasUnfinishedTree()
                && !history.getLacksCatalogue()
                && history.getRoundCount() >= NARROW_ROUND_COUNT;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        CountProverRecord history = context.hints().getCountProver();
        ProofGoal.Builder goal = ProofGoal.newBuilder().setMinBound(selectMinBound(context));
        int maxCount = history.getFailedRoundCount() > 2 ? 1 : Math.max(MIN_TASK_COUNT, slotCount / 4);
        if (context.getPhase() == Phase.SEARCH && !context.promisesBound(goal.getMinBound())) {
            // The task only settles the LP, which more tasks would not speed up.
            maxCount = 1;
        } else if (needsMoreAttempts(context)) {
            maxCount = context.limitSlots(slotCount, USEFUL_SLOT_COUNT);
            // The limit grows with the provers' rounds, so a tree of any size is searched in the end.
            goal.setMaxRoundCount(history.getFailedRoundCount() > 0 ? NARROW_ROUND_COUNT + history.getRoundCount() : 0);
        }
        round.addTasks(TaskInput.newBuilder().setCountProver(goal), Math.min(slotCount, maxCount));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        ProofGoal goal = input.getCountProver();
        double work = (double) budget.getRemaining();
        boolean hasSharedLp = task.getHints().getRootLp().getIterationCount() > 0;
        PriceProver prover = new RootLpSolver(task)
                .proveBound(
                        goal.getMinBound(),
                        (hasSharedLp ? FIRST_LP_SHARE : UNSOLVED_LP_SHARE) * work,
                        task.root.hasHostTypes() ? HOST_TYPE_PROOF_WORK_RATIO : PROOF_WORK_RATIO,
                        budget);
        if (goal.getMaxRoundCount() > 0 && !task.summary.hasProposal()) {
            prover.getUnfinishedCertificate()
                    .ifPresent(certificate -> task.summary
                            .getProposalBuilder()
                            .setCertificate(certificate)
                            .setWork(UNFINISHED_WORK_RATIO * work)
                            .setMaxRoundCount(goal.getMaxRoundCount()));
        }
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasCountProver)
                .map(TaskSummary::getCountProver)
                .reduce((first, second) -> first.toBuilder()
                        .setHasUnfinishedTree(first.getHasUnfinishedTree() || second.getHasUnfinishedTree())
                        .setHasProofOnClasses(first.getHasProofOnClasses() || second.getHasProofOnClasses())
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
                    .setHasProofOnClasses(history.getHasProofOnClasses()
                            || summary.getCountProver().getHasProofOnClasses())
                    .setLacksCatalogue(summary.getCountProver().getLacksCatalogue())
                    .setFailedRoundCount(
                            summary.getCountProver().getFailedRoundCount() * (history.getFailedRoundCount() + 1));
        }
        RootProof proof = conclusion.hints.getProof();
        if (proof.hasMaxRoundCount() && proof.getCertificate().getBound() > conclusion.state.lowerBound()) {
            // If that tree fails, a round without unfinished proposals lets the weaker, searched ones through.
            conclusion.hints.getCountProverBuilder().clearFailedRoundCount();
        }
    }
}
