package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.CountProver;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.NoInput;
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
    /** The LP work after the first failed proof, as a budget of the parameters. It doubles after each. */
    private static final double INITIAL_LP_BUDGET = 0.05;

    @Override
    public String getName() {
        return "count_prover";
    }

    @Override
    public double getWeight(PlanningContext context) {
        CountProverRecord history = context.hints().getCountProver();
        // Longer rounds and better prices may still make a tree fit.
        boolean isPromising = !history.getHasUnfinishedTree() || history.getRoundCount() < 3 || context.isRetryRound();
        return RootTreeTasks.needsProposal(context) && context.isBoundShort() && isPromising
                ? context.parameters().getProofWeight()
                : 0;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        int maxCount = context.hints().getCountProver().getHasUnfinishedTree()
                ? 1
                : context.parameters().getMaxCountProverCount();
        round.addTasks(
                TaskInput.newBuilder().setCountProver(NoInput.getDefaultInstance()), Math.min(slotCount, maxCount));
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        RootLpSolver solver = new RootLpSolver(task);
        solver.improveSolution(budget.createSlice(budget.getRemaining() / 4));
        proveBound(task, solver, budget);
    }

    /** Rounds and proves the solution of {@code solver}, and improves it until the two meet or a tree is too large. */
    static void proveBound(TaskContext task, RootLpSolver solver, WorkBudget budget) {
        CountProver prover = new CountProver(task.root, task.incumbent.getLowerBound());
        boolean isFinished = true;
        for (long lpWork = task.scaleBudget(INITIAL_LP_BUDGET); isFinished && !budget.isExhausted(); lpWork *= 2) {
            solver.roundSolution(budget);
            isFinished = prover.attemptProof(
                    solver.lp, task.incumbent.getHostCount(), budget.createSlice(budget.getRemaining() * 2 / 3));
            if (!isFinished || prover.getBound() >= task.incumbent.getHostCount() || budget.getRemaining() < lpWork) {
                break;
            }
            solver.improveSolution(budget.createSlice(lpWork));
        }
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
