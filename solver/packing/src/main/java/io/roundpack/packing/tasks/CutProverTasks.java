package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.CutMaster;
import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.hints.CutLpRecord;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.lp.WarmStartRecords;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.List;

/** Solves the root LP precisely and with subset-row cuts, to prove one host more than the other provers can. */
final class CutProverTasks implements TaskKind {
    /** The precision of the cut LP's objective. */
    private static final double MIN_PROGRESS = 1e-3;

    @Override
    public String getName() {
        return "cut_prover";
    }

    static boolean mayProveBound(PlanningContext context) {
        CutLpRecord cutLp = context.hints().getCutLp();
        int bound = selectBound(context);
        boolean isPromising = cutLp.getStalledRoundCount() < 2
                || (context.isRetryRound() && cutLp.getObjective() > bound - 1 + MIN_PROGRESS);
        return context.needsProposal()
                && context.hints().getSearchRoundCount() >= 2
                && isPromising
                && context.root().getTypeCount() <= CutMaster.MAX_TYPE_COUNT
                && bound <= context.getHostCount();
    }

    /** Aims one host above what the other provers should reach, until they have failed twice. */
    private static int selectBound(PlanningContext context) {
        double objective = context.getLpEstimate();
        int proximalBound = context.hints().getPricingProver().getFailedRoundCount() < 2
                ? (int) Math.ceil(objective - 0.1)
                : (int) objective;
        return Math.max(context.state().lowerBound(), proximalBound) + 1;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        return Math.max(
                4 * CutMaster.estimateSolveWork(context.root()),
                context.scaleBudget(context.parameters().getMinPricingProverBudget()));
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        ProofGoal.Builder goal = PricingProverTasks.createGoal(context, round).setMinBound(selectBound(context));
        round.addTasks(TaskInput.newBuilder().setCutProver(goal), 1);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        CutLpRecord cutLp = task.getHints().getCutLp();
        WarmStart start = task.getRootStart();
        CutMaster master = new CutMaster(
                task.root,
                cutLp.hasSolution() ? WarmStartRecords.toWarmStart(cutLp.getSolution()) : start,
                cutLp.getCutsList());
        start.getColumns().forEach(column -> master.addColumn(column.pattern()));
        RootProver prover = PricingProverTasks.createProver(task, input.getCutProver());
        prover.runCutLp(master, budget);
        task.summary
                .getCutLpBuilder()
                .setSolution(WarmStartRecords.toRecord(master.getSolution()))
                .addAllCuts(master.getCuts())
                .setObjective((double) master.roundPrices().computeTotal() / PriceVector.HOST_DUAL_VALUE);
        prover.getProposal().ifPresent(task::reportProposal);
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        summaries.stream().filter(TaskSummary::hasCutLp).forEach(summary -> combined.setCutLp(summary.getCutLp()));
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (summary.hasCutLp()) {
            CutLpRecord previous = conclusion.hints.getCutLp();
            double objective = summary.getCutLp().getObjective();
            boolean hasProgress = summary.hasProposal()
                    || objective - previous.getObjective() > (Math.ceil(objective) - objective) / 20 + MIN_PROGRESS;
            conclusion.hints.setCutLp(summary.getCutLp().toBuilder()
                    .setStalledRoundCount(hasProgress ? 0 : previous.getStalledRoundCount() + 1));
        }
    }
}
