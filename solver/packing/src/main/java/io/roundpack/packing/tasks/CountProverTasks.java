package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.CountProver;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.Phase;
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
import java.util.Optional;

/** Alternates the root LP with exact pricing by a count tree, and proposes the highest bound whose tree it has searched. */
final class CountProverTasks implements TaskKind {
    /** Each LP of a task gets this many times the work of the one before. */
    private static final double LP_GROWTH = 1.3;

    /** A task that starts from the shared LP spends this share of its budget on its first LP, and more on the proof. */
    private static final double FIRST_LP_SHARE = 0.2;

    private static final double PROOF_WORK_RATIO = 2;

    @Override
    public String getName() {
        return "count_prover";
    }

    @Override
    public double getWeight(PlanningContext context) {
        // With size classes, longer rounds and better prices make a tree fit in the end. Without, the search for
        // classes may have been wrong.
        boolean isPromising = !context.hints().getCountProver().getLacksCatalogue()
                || (context.hints().getPricingProver().getFailedRoundCount() > 1 && context.isRetryRound());
        boolean hasWork = context.getPhase() == Phase.RELAXATION
                || (context.getPhase() == Phase.SEARCH && context.getLpEstimate() > selectMinBound(context) - 1);
        return hasWork && isPromising ? context.parameters().getProofWeight() : 0;
    }

    /** A searched count tree may replace a large open tree of the same bound. */
    private static int selectMinBound(PlanningContext context) {
        return context.getClaimedBound() + (RootTreeTasks.needsProposal(context) ? 1 : 0);
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        int maxCount = context.hints().getCountProver().getFailedRoundCount() > 2
                ? 1
                : Math.max(context.parameters().getMinCountProverCount(), slotCount / 4);
        round.addTasks(
                TaskInput.newBuilder().setCountProver(ProofGoal.newBuilder().setMinBound(selectMinBound(context))),
                Math.min(slotCount, maxCount));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        proveBound(
                task,
                input.getCountProver().getMinBound(),
                FIRST_LP_SHARE * budget.getRemaining(),
                PROOF_WORK_RATIO,
                budget);
    }

    /**
     * Improves the root LP, rounds it and proves its bound, until placement and bound meet. Unconverged prices have huge
     * trees, so an attempt gets only {@code proofWorkRatio} times the work of the LP before it. Without size classes, a small
     * pricing tree is tried instead.
     */
    static void proveBound(
            TaskContext task, int minBound, double firstLpWork, double proofWorkRatio, WorkBudget budget) {
        RootLpSolver solver = new RootLpSolver(task);
        CountProver prover = new CountProver(task.root, minBound - 1, task.random);
        boolean isFinished;
        boolean isLast;
        boolean lacksCatalogue;
        double lpWork = firstLpWork;
        do {
            solver.improveSolution(budget.createSlice((long) Math.min(lpWork, 0.6 * budget.getRemaining())));
            solver.roundSolution(budget);
            long proofWork = (long) (proofWorkRatio * lpWork);
            lpWork *= LP_GROWTH;
            isLast = budget.getRemaining() < proofWork + 1.5 * lpWork;
            isFinished = prover.attemptProof(
                    solver.lp, task.incumbent.getHostCount(), isLast ? budget : budget.createSlice(proofWork));
            lacksCatalogue = !isFinished && !prover.hasCatalogue();
        } while (!isLast
                && !lacksCatalogue
                && !budget.isExhausted()
                && prover.getBound() < task.incumbent.getHostCount());
        Optional<Proposal> proposal = prover.createProposal(budget);
        if (lacksCatalogue && !budget.isExhausted()) {
            solver.improveSolution(budget.createSlice(budget.getRemaining() / 2));
            solver.roundSolution(budget);
            RootProver.Goal goal = new RootProver.Goal(
                    prover.getBound() + 1, task.incumbent.getHostCount(), (double) budget.getRemaining());
            RootProver pricingProver = new RootProver(task.root, goal, task.random, solver.lp::addColumn);
            pricingProver.attemptProof(solver.lp, budget);
            proposal = pricingProver.getProposal().isPresent() ? pricingProver.getProposal() : proposal;
        }
        solver.reportSolution();
        proposal.ifPresent(found -> RootTreeTasks.reportProposal(task, found));
        task.summary
                .getCountProverBuilder()
                .setHasUnfinishedTree(!isFinished)
                .setLacksCatalogue(lacksCatalogue)
                .setFailedRoundCount(proposal.isPresent() ? 0 : 1);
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
