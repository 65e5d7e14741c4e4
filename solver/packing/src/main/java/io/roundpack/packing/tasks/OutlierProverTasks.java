package io.roundpack.packing.tasks;

import com.google.common.collect.Lists;
import io.roundpack.packing.hints.OutlierProverRecord;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.packing.waste.OutlierLp;
import io.roundpack.packing.waste.OutlierProver;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Proves a bound by prices that are linear in the demands but for the outliers. One task either succeeds early, or hardly ever. */
final class OutlierProverTasks implements TaskKind {
    private static final int ITERATION_COUNT = 24;
    private static final double STEP_SIZE = 0.2;
    private static final double LP_SHARE = 0.4;

    /** In hosts. The root LP selects the outliers, so the first attempt may lack some, and the second gain this much. */
    private static final double MAX_SECOND_GAIN = 0.2;

    /** Later attempts run only in retry rounds. */
    private static final int MAX_CONSECUTIVE_ROUND_COUNT = 4;

    private static final int MAX_ROUND_COUNT = 12;

    @Override
    public String getName() {
        return "outlier_prover";
    }

    /** Returns whether there has been no attempt, or the LP of the last one promised a higher bound. */
    static boolean isPromising(PlanningContext context) {
        OutlierProverRecord history = context.hints().getOutlierProver();
        int roundCount = history.getRoundCount();
        double objective = history.getObjective() + (roundCount == 1 ? MAX_SECOND_GAIN : 0);
        return roundCount == 0
                || (objective - OutlierProver.MIN_SLACK > context.getClaimedBound()
                        && roundCount < (context.isRetryRound() ? MAX_ROUND_COUNT : MAX_CONSECUTIVE_ROUND_COUNT));
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        ProofGoal.Builder goal = ProofGoal.newBuilder().setMinBound(context.getClaimedBound() + 1);
        round.addTasks(TaskInput.newBuilder().setOutlierProver(goal), 1);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        OutlierLp lp = new OutlierLp(task.root, task.getRootStart(), task.random, budget);
        lp.improveSolution(STEP_SIZE, ITERATION_COUNT, budget.createSlice((long) (LP_SHARE * budget.getRemaining())));
        OutlierProver prover =
                new OutlierProver(lp, input.getOutlierProver().getMinBound(), task.incumbent.getHostCount());
        prover.proveBound(budget).ifPresent(task::reportProposal);
        Lists.reverse(lp.getViolatedPatterns()).forEach(task::addRootColumn);
        task.summary.getOutlierProverBuilder().setObjective(lp.getObjective());
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream()
                .filter(TaskSummary::hasOutlierProver)
                .findFirst()
                .ifPresent(summary -> combined.setOutlierProver(summary.getOutlierProver()));
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasOutlierProver()) {
            conclusion.hints.setOutlierProver(summary.getOutlierProver().toBuilder()
                    .setRoundCount(conclusion.hints.getOutlierProver().getRoundCount() + 1));
        }
    }
}
