package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.CountProver;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.NoInput;
import io.roundpack.packing.hints.Phase;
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
    /** Each LP gets this many times the work of the one before, and its proof this share of it. */
    private static final double LP_GROWTH = 1.3;

    private static final double PROOF_SHARE = 0.8;

    @Override
    public String getName() {
        return "count_prover";
    }

    @Override
    public double getWeight(PlanningContext context) {
        CountProverRecord history = context.hints().getCountProver();
        // Longer rounds and better prices may still make a tree fit.
        boolean isPromising = !history.getHasUnfinishedTree() || history.getRoundCount() < 3 || context.isRetryRound();
        boolean hasWork = RootTreeTasks.needsProposal(context)
                && (context.getPhase() == Phase.RELAXATION || context.isBoundShort());
        return hasWork && isPromising ? context.parameters().getProofWeight() : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        int maxCount = context.hints().getCountProver().getRoundCount() > 1
                ? 1
                : context.parameters().getMaxCountProverCount();
        round.addTasks(
                TaskInput.newBuilder().setCountProver(NoInput.getDefaultInstance()), Math.min(slotCount, maxCount));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        proveBound(task, budget.getRemaining() / 4, budget);
    }

    /**
     * Improves the root LP, rounds it and proves its bound, until placement and bound meet. Unconverged prices have huge
     * trees, so each attempt gets less work than the LP before it.
     */
    static void proveBound(TaskContext task, long firstLpWork, WorkBudget budget) {
        RootLpSolver solver = new RootLpSolver(task);
        CountProver prover = new CountProver(
                task.root,
                Math.max(
                        task.incumbent.getLowerBound(),
                        task.getHints().getProof().getCertificate().getBound()));
        boolean isFinished;
        boolean isLast;
        double lpWork = (double) firstLpWork;
        do {
            solver.improveSolution(budget.createSlice((long) Math.min(lpWork, 0.6 * budget.getRemaining())));
            solver.roundSolution(budget);
            long proofWork = (long) (PROOF_SHARE * lpWork);
            lpWork *= LP_GROWTH;
            isLast = budget.getRemaining() < proofWork + lpWork;
            isFinished = prover.attemptProof(
                    solver.lp, task.incumbent.getHostCount(), isLast ? budget : budget.createSlice(proofWork));
        } while (!isLast && !budget.isExhausted() && prover.getBound() < task.incumbent.getHostCount());
        solver.reportSolution();
        task.summary.getCountProverBuilder().setRoundCount(1).setHasUnfinishedTree(!isFinished);
        prover.createProposal(budget).ifPresent(proposal -> RootTreeTasks.reportProposal(task, proposal));
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasCountProver)
                .forEach(summary -> combined.mergeCountProver(summary.getCountProver()));
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasCountProver()) {
            int roundCount = conclusion.hints.getCountProver().getRoundCount() + 1;
            conclusion.hints.setCountProver(summary.getCountProver().toBuilder().setRoundCount(roundCount));
        }
    }
}
