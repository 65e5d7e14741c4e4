package io.roundpack.packing.tasks;

import io.roundpack.packing.bound.RootProver;
import io.roundpack.packing.hints.PricingProverRecord;
import io.roundpack.packing.hints.ProofGoal;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.DiscountShares;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.search.WorkBudget;
import java.util.List;

/**
 * Tunes root prices for a small pricing tree, where the count tree is too large. The first tree may take seconds, and each
 * further attempt admits a larger one, so that weaker bounds come first.
 */
final class PricingProverTasks implements TaskKind {
    private static final int MAX_TASK_COUNT = 3;

    /** Each attempt admits a tree that is this many times larger, up to {@code max_tree_seconds}. */
    private static final double TREE_GROWTH = 3;

    /** A tree may take this many times the work of the run so far. Later prices often have a far smaller one. */
    private static final double MAX_TREE_WORK_RATIO = 3;

    private static final double REBALANCING_BUDGET_FACTOR = 2;

    /** With more hosts between bound and LP, trees grow from the last proposal's size, so that a run ends on a proven step. */
    private static final double MIN_STEPWISE_EXCESS = 2;

    /** While the bound is this share below the LP, only trees that their prover can search itself are admitted. */
    private static final double MAX_INITIAL_GAP = 0.05;

    /** While a round moves the LP estimate by this share of its excess over the bound, a tree must fit in half a round. */
    private static final double MAX_LP_DRIFT_SHARE = 0.05;

    /** The same where trees grow stepwise, since the slack of such a tree is a small part of the excess. */
    private static final double MAX_STEPWISE_LP_DRIFT_SHARE = 0.01;

    /** A proposal replaces an unrefuted tree only if it is this many times cheaper. */
    private static final double REPLACEMENT_SPEEDUP = 4;

    @Override
    public String getName() {
        return "pricing_prover";
    }

    /** Returns whether the open root tree is so large that a prover may find a much smaller one in time. */
    static boolean mayReplaceTree(PlanningContext context) {
        return context.hasOpenRootTree()
                && estimateTreeWork(context) > REPLACEMENT_SPEEDUP * estimateRoundWork(context)
                && (context.limits().slotCount() >= PlanningContext.RETRY_PERIOD || context.isRetryRound());
    }

    /** A tree that outlasts its estimate is taken to need as much again. */
    private static double estimateTreeWork(PlanningContext context) {
        RootProof proof = context.hints().getProof();
        return Math.max(proof.getWork(), proof.getOpenRoundCount() * estimateRoundWork(context) / 4);
    }

    private static double estimateRoundWork(PlanningContext context) {
        long budget = context.scaleBudget(context.parameters().getMaxBudget()) / 2;
        return (double) Math.max(context.limits().minBudget(), budget)
                * context.limits().slotCount();
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        double factor = needsRebalancing(context) ? REBALANCING_BUDGET_FACTOR : 1;
        return context.scaleBudget(factor * context.parameters().getMinPricingProverBudget());
    }

    /** Returns whether discounts alone have had their attempt, and at most the last hosts are left to prove. */
    private static boolean needsRebalancing(PlanningContext context) {
        PricingProverRecord history = context.hints().getPricingProver();
        // With size classes, a pricing tree that has never been small enough is out of reach by far more than
        // rebalancing gains.
        boolean isPromising = context.hints().getCountProver().getLacksCatalogue()
                || history.getFailedRoundCount() < history.getRoundCount();
        return isPromising
                && history.getRoundCount() > 0
                && context.getLpEstimate() - context.state().lowerBound() <= MIN_STEPWISE_EXCESS;
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        ProofGoal.Builder goal = createGoal(context, round);
        int maxCount = Math.min(MAX_TASK_COUNT, 1 + context.getProverSlotCount() / 8);
        if (!context.needsProposal()) {
            goal.setMinBound(context.hints().getProof().getCertificate().getBound())
                    .setMaxWork(estimateTreeWork(context) / REPLACEMENT_SPEEDUP);
            maxCount = 1;
        }
        // Discounts alone are the better choice where one region of small items fills the tree.
        for (int index = 0; index < Math.min(slotCount, maxCount); index++) {
            goal.setRebalancesPrices(
                    needsRebalancing(context) && (index + context.limits().round()) % 2 == 0);
            round.addTasks(TaskInput.newBuilder().setPricingProver(goal), 1);
        }
    }

    /** Returns the goal of any bound above the proven one, with a tree of the size that this attempt admits. */
    private static ProofGoal.Builder createGoal(PlanningContext context, RoundDraft round) {
        PricingProverRecord history = context.hints().getPricingProver();
        int lowerBound = context.getClaimedBound();
        double workPerSlot = round.getMaxTaskBudget() * StrictMath.pow(TREE_GROWTH, history.getRoundCount()) / 2;
        // Prices that still move have trees hundreds of times larger than the final ones, and refuted ones too.
        double excess = context.getLpEstimate() - lowerBound;
        boolean isStepwise = excess > MIN_STEPWISE_EXCESS;
        if (context.getLpDrift() > (isStepwise ? MAX_STEPWISE_LP_DRIFT_SHARE : MAX_LP_DRIFT_SHARE) * excess) {
            workPerSlot = Math.min(workPerSlot, round.getMaxTaskBudget() / 2.0);
        }
        if (isStepwise) {
            double stepWork = history.getStepWork() / context.getProverSlotCount();
            workPerSlot = Math.min(workPerSlot, Math.max(round.getMaxTaskBudget() / 2.0, stepWork));
        }
        boolean needsCheapBound =
                history.getFailedRoundCount() == 0 && context.getLpEstimate() > (1 + MAX_INITIAL_GAP) * lowerBound + 1;
        double maxWork = Math.min(
                context.getProverSlotCount() * workPerSlot,
                context.parameters().getMaxTreeSeconds()
                        * WorkBudget.UNITS_PER_SECOND
                        * context.limits().slotCount());
        if (!context.usesAllSlots()) {
            double earnedWork = MAX_TREE_WORK_RATIO * context.hints().getTotalWork();
            maxWork = Math.min(
                    maxWork, Math.max(earnedWork, context.getProverSlotCount() * round.getMaxTaskBudget() / 2.0));
        }
        return ProofGoal.newBuilder()
                .setMinBound(lowerBound + 1)
                .setMaxBound(context.getHostCount())
                .setMaxWork(needsCheapBound ? round.getMaxTaskBudget() / 4.0 : maxWork);
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        ProofGoal goal = input.getPricingProver();
        DiscountShares shares = new DiscountShares(
                task.root.getTypeCount(), task.getHints().getPricingProver().getDiscountSharesList());
        RootProver prover = new RootProver(
                task.root,
                new RootProver.Goal(goal.getMinBound(), goal.getMaxBound(), goal.getMaxWork()),
                // Rebalanced prices need other discounts, so they neither use nor change the shared ones.
                goal.getRebalancesPrices() ? new DiscountShares(task.root.getTypeCount(), List.of()) : shares,
                task.random,
                task::addRootColumn);
        if (goal.getRebalancesPrices()) {
            prover.runRebalancedLp(task.getRootStart(), budget);
        } else {
            prover.runProximalLp(task.getRootStart(), budget);
        }
        task.summary.addAllDiscountShares(shares.copyShares());
        prover.getProposal().ifPresent(task::reportProposal);
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        List<TaskSummary> attempts =
                summaries.stream().filter(PricingProverTasks::hasAttempt).toList();
        for (int type = 0; !attempts.isEmpty() && type < root.getTypeCount(); type++) {
            float sum = 0;
            for (TaskSummary attempt : attempts) {
                sum += attempt.getDiscountShares(type);
            }
            combined.addDiscountShares(sum);
        }
    }

    static boolean hasAttempt(TaskSummary summary) {
        return summary.getDiscountSharesCount() > 0;
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        if (!hasAttempt(summary)) {
            return;
        }
        PricingProverRecord.Builder history = conclusion.hints.getPricingProverBuilder();
        history.clearDiscountShares().addAllDiscountShares(summary.getDiscountSharesList());
        if (conclusion.hints.getProof().getCertificate().getBound() <= conclusion.state.lowerBound()) {
            double work = summary.hasProposal()
                    ? summary.getProposal().getWork()
                    : Math.max(history.getStepWork(), (double) summary.getWork());
            history.setStepWork(TREE_GROWTH * work)
                    .setRoundCount(history.getRoundCount() + 1)
                    .setFailedRoundCount(history.getFailedRoundCount() + (summary.hasProposal() ? 0 : 1));
        }
    }
}
