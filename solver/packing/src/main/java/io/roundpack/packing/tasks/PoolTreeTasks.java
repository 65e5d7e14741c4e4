package io.roundpack.packing.tasks;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.hints.Phase;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pool.CutProof;
import io.roundpack.packing.pool.NodeSamples;
import io.roundpack.packing.pool.OpenGaps;
import io.roundpack.packing.pool.PoolRoot;
import io.roundpack.packing.pool.PseudoCosts;
import io.roundpack.packing.strategy.Conclusion;
import io.roundpack.packing.strategy.PlanningContext;
import io.roundpack.packing.strategy.RoundDraft;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.strategy.TaskKind;
import io.roundpack.packing.tree.PlannedSplits;
import io.roundpack.records.packing.SolverParameters;
import io.roundpack.search.TreeProgress;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;

/**
 * Finds or excludes a placement on one host fewer than the incumbent, where the LP is just below that count. One round
 * solves the root and scores its pairs, two more split it for a large cluster, and the later ones search the packing tree over pattern pools. See docs/design/pool-tree.md.
 */
final class PoolTreeTasks implements TaskKind {
    /** The budget for the LP of a subtree from the root's basis, without an enumeration. */
    private static final double START_BUDGET = 0.3;
    /** A task uses under half of its budget, so a round with this multiple of the remaining work should end the tree. */
    private static final double ESTIMATE_MARGIN = 3;
    /** A round is this many times as long as the start of a subtree, at least. */
    private static final int MIN_ROUND_START_COUNT = 3;

    private static final double MIN_ROUND_BUDGET = 2;
    /** Rounds are short until each slot has this many subtrees, which its shorter tasks need. */
    private static final int MIN_SUBTREES_PER_SLOT = 2;
    /** Fewer slots fill as fast by the ordinary rounds. */
    private static final int MIN_SPLIT_TASK_COUNT = 4;
    /** Each task plans two subtrees, unless its path ends early. */
    private static final double SPLIT_TASKS_PER_SLOT = 0.6;

    private static final double SPLIT_BUDGET = 2;

    /** With a larger gap the root waits longer, because a dive is then more likely to find a placement. */
    private static final double MAX_UNDELAYED_GAP = 0.2;

    /** The most that the root's cuts are expected to raise the LP, in hosts. */
    private static final double MAX_CUT_GAIN = 0.07;
    /** Any tree goes on slowly, so that every instance is proven in the end. */
    private static final double MIN_WEIGHT = 0.02;

    /** The weight of a tree that needs all slots for the whole horizon. */
    private static final double HORIZON_WEIGHT = 2.8;

    private static final double MAX_WEIGHT = 20;
    private static final int MAX_ROOT_TASK_COUNT = 32;
    /** Every part solves the root again. */
    private static final int SLOTS_PER_ROOT_TASK = 4;

    private static final int MAX_TYPE_COUNT = 2000;
    private static final double MAX_ESTIMATE_ERROR = 5;

    private static final long EXTENSION_FACTOR = 4;
    private static final int MIN_EXTENSION_SLOT_COUNT = 64;

    /** Returns whether the main tree's slots are this kind's to plan. */
    static boolean hasRoot(PlanningContext context) {
        return context.hints().getPoolTree().hasRoot();
    }

    @Override
    public String getName() {
        return "pool_tree";
    }

    /** Returns the weight of the open tree, which falls with its estimated work. */
    static double computeWeight(PlanningContext context) {
        PoolTreeRecord tree = context.hints().getPoolTree();
        double horizonCount = estimateWork(tree) / context.getHorizonWork();
        double weight = Math.max(MIN_WEIGHT, HORIZON_WEIGHT / (horizonCount * horizonCount));
        // A tree that far outlasts its first estimate gives slots back, whatever the gaps of its open nodes promise.
        double expectedWork =
                estimateWork(PoolTreeRecord.newBuilder().setRoot(tree.getRoot()).build())
                        + context.scaleBudget(context.parameters().getPoolTreeBudget());
        double overrunFactor = Math.max(1, tree.getUsedWork() / (MAX_ESTIMATE_ERROR * expectedWork));
        return Math.min(weight, MAX_WEIGHT / (overrunFactor * overrunFactor) + MIN_WEIGHT);
    }

    @Override
    public boolean isWithinReach(PlanningContext context) {
        return hasRoot(context) && computeWeight(context) >= HORIZON_WEIGHT;
    }

    @Override
    public long getMinBudget(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        if (!hasRoot(context)) {
            // Most roots need only a part of their budget, and the other kinds should not outlast them.
            return context.scaleBudget(parameters.getPoolRootBudget()) / 3;
        }
        if (computeWeight(context) < 1) {
            return 0;
        }
        int slotCount = context.limits().slotCount();
        double minBudget =
                Math.max(context.scaleBudget(MIN_ROUND_BUDGET), MIN_ROUND_START_COUNT * computeStartWork(context));
        double maxBudget = context.frontier().mainSubtreeCount() < (long) MIN_SUBTREES_PER_SLOT * slotCount
                ? 0
                : context.scaleBudget(parameters.getPoolTreeBudget());
        double slotWork = estimateWork(context.hints().getPoolTree()) / slotCount;
        return (long) Math.max(minBudget, Math.min(maxBudget, ESTIMATE_MARGIN * slotWork));
    }

    private static double computeStartWork(PlanningContext context) {
        PoolRootRecord root = context.hints().getPoolTree().getRoot();
        return context.scaleBudget(START_BUDGET) + (root.hasDefinition() ? 0 : root.getEnumerationWork());
    }

    @Override
    public void planTasks(PlanningContext context, int slotCount, RoundDraft round) {
        PoolTreeRecord tree = context.hints().getPoolTree();
        if (!tree.hasRoot()) {
            int partCount = Ints.constrainToRange(slotCount / SLOTS_PER_ROOT_TASK, 1, MAX_ROOT_TASK_COUNT);
            // Where enumerations are slow, only a large cluster can close the tree, and only if the gap is small.
            boolean isExtended = context.getProverSlotCount() >= MIN_EXTENSION_SLOT_COUNT
                    && context.getHostCount() - 1 - context.getLpEstimate() <= MAX_UNDELAYED_GAP;
            long budget = context.scaleBudget(context.parameters().getPoolRootBudget());
            budget = Math.max(round.getBudget(), isExtended ? EXTENSION_FACTOR * budget : budget);
            addParts(context, aimsAtBound(context) ? 0 : partCount, budget, round);
            return;
        }
        boolean isUnsplit = tree.getUsedWork() == 0 && context.frontier().mainSubtreeCount() == 1;
        long splitBudget = (long) Math.max(context.scaleBudget(SPLIT_BUDGET), computeStartWork(context) / 2);
        int splitTaskCount = (int) Math.min(SPLIT_TASKS_PER_SLOT * slotCount, estimateWork(tree) / (4 * splitBudget));
        if (isUnsplit && tree.getSplitsCount() > 0) {
            round.limitToOneNode();
        } else if (isUnsplit && !tree.getHasSplitAttempt() && splitTaskCount >= MIN_SPLIT_TASK_COUNT) {
            addParts(context, splitTaskCount, splitBudget, round);
            // No heuristic may delay the tree.
            round.addIdleSlots(context.limits().slotCount());
        } else {
            int endSlotCount = round.countSlots() + slotCount;
            round.addTreeSlots(context, slotCount);
            // A tree within reach decides the instance, so heuristics do not fill the slots that it cannot use yet.
            if (isWithinReach(context) && !context.parameters().getUseAllWorkers()) {
                round.addIdleSlots(endSlotCount - round.countSlots());
            }
            round.setMainStartShare(Math.min(1, computeStartWork(context) / round.getBudget()));
        }
    }

    private static void addParts(PlanningContext context, int partCount, long budget, RoundDraft round) {
        for (int partIndex = 0; partIndex < Math.max(1, partCount); partIndex++) {
            PoolRootPart.Builder part = PoolRootPart.newBuilder()
                    .setTarget(context.getHostCount() - 1)
                    .setPartIndex(partIndex)
                    .setPartCount(partCount);
            round.addTask(TaskInput.newBuilder().setPoolTree(part), budget);
        }
    }

    @Override
    public void runTask(TaskInput input, TaskContext task, WorkBudget budget) {
        PoolTreeRecord tree = task.getHints().getPoolTree();
        PoolRootPart part = input.getPoolTree();
        PoolTreeRecord result = tree.hasRoot()
                ? PlannedSplits.planPath(task.root, tree, part, budget)
                : PoolRoot.solveRoot(task.root, task.getRootStart(), part, task.random, budget);
        task.summary.setPoolTree(result);
        if (part.getPartCount() == 0 && result.hasRoot()) {
            int claimedBound = Math.max(
                    task.incumbent.getLowerBound(),
                    task.getHints().getProof().getCertificate().getBound());
            CutProof.createCertificate(task.root, result.getRoot(), budget)
                    .filter(certificate -> certificate.getBound() > claimedBound)
                    .ifPresent(certificate -> {
                        task.reportProposal(new Proposal(certificate, 0, false));
                        // Only a failed attempt delays the next one.
                        task.summary.clearPoolTree();
                    });
        }
    }

    @Override
    public void combineSummaries(PackingNode root, List<TaskSummary> summaries, TaskSummary.Builder combined) {
        if (summaries.stream().anyMatch(TaskSummary::hasPoolTree)) {
            combined.setPoolTree(combineRecords(Lists.transform(summaries, TaskSummary::getPoolTree)));
        }
    }

    @Override
    public void concludeRound(TaskSummary summary, Conclusion conclusion) {
        PoolTreeRecord previous = conclusion.hints.getPoolTree();
        if (summary.hasPoolTree()) {
            PoolTreeRecord.Builder next = combineRecords(List.of(previous, summary.getPoolTree()));
            next.getOpenGapsBuilder().clearRemovedNodes();
            if (previous.getSplitsCount() > 0) {
                next.clearSplits();
            }
            if (next.getRoot().getBasisCount() == 0) {
                next.clearRoot();
            }
            if (summary.getPoolTree().getAttemptedTarget() > 0) {
                next.setAttemptRound(conclusion.hints.getSearchRoundCount());
            }
            conclusion.hints.setPoolTree(next);
        }
        PoolTreeRecord tree = conclusion.hints.getPoolTree();
        if (tree.getAttemptedTarget() != conclusion.state.incumbent().objective() - 1) {
            conclusion.hints.clearPoolTree();
        } else if (tree.hasRoot()) {
            double maxGap = tree.getOpenGaps().getGapsList().stream()
                    .max(Comparator.naturalOrder())
                    .orElse((float) tree.getRoot().getGap());
            conclusion.treeEstimate = tree.getAttemptedTarget() - maxGap;
            conclusion.treeProgress = Optional.of(new TreeProgress(tree.getUsedWork(), estimateWork(tree)));
        }
    }

    private static PoolTreeRecord.Builder combineRecords(List<PoolTreeRecord> records) {
        PoolTreeRecord.Builder combined = PoolTreeRecord.newBuilder()
                .setPseudoCosts(PseudoCosts.combineRecords(Lists.transform(records, PoolTreeRecord::getPseudoCosts)))
                .setSamples(NodeSamples.combineRecords(Lists.transform(records, PoolTreeRecord::getSamples)))
                .setOpenGaps(OpenGaps.combineRecords(Lists.transform(records, PoolTreeRecord::getOpenGaps))
                        .toRecord());
        records.stream()
                .flatMap(record -> record.getSplitsList().stream())
                .distinct()
                .forEach(combined::addSplits);
        for (PoolTreeRecord record : records) {
            combined.setAttemptedTarget(Math.max(combined.getAttemptedTarget(), record.getAttemptedTarget()));
            combined.setHasSplitAttempt(combined.getHasSplitAttempt() || record.getHasSplitAttempt());
            combined.setUsedWork(combined.getUsedWork() + record.getUsedWork());
            if (record.hasRoot()) {
                // Only the first part has a basis, and the others may have found a better pair.
                PoolRootRecord root = record.getRoot().getBasisCount() > 0 ? record.getRoot() : combined.getRoot();
                double gain = Math.max(
                        record.getRoot().getLevelGain(), combined.getRoot().getLevelGain());
                combined.setRoot(root.toBuilder().setLevelGain(gain));
            }
        }
        return combined;
    }

    /** Returns whether the instance suits a pool tree and an attempt at its root is due. */
    static boolean needsRoot(PlanningContext context) {
        SolverParameters parameters = context.parameters();
        PackingNode root = context.root();
        PoolTreeRecord tree = context.hints().getPoolTree();
        double gap = (aimsAtBound(context) ? context.getClaimedBound() : context.getHostCount() - 1)
                - context.getLpEstimate();
        // An attempt can fail because the root LP is still rough, so it is repeated ever more rarely.
        double dueRound = tree.getAttemptedTarget() == 0
                ? parameters.getPoolRootDelay() * Math.max(1, StrictMath.pow(Math.min(1, gap) / MAX_UNDELAYED_GAP, 2))
                : 4 * tree.getAttemptRound() + PlanningContext.RETRY_PERIOD;
        long singleTypeCount =
                Arrays.stream(root.copyCounts()).filter(count -> count == 1).count();
        return context.getPhase() == Phase.SEARCH
                && !tree.hasRoot()
                && context.hints().getSearchRoundCount() >= dueRound
                && gap > parameters.getMinPoolGap()
                && gap <= parameters.getMaxPoolGap()
                && context.getPatternSize() <= parameters.getMaxPoolPatternSize()
                && root.getTypeCount() > parameters.getMaxSmallTypeCount()
                && root.getTypeCount() <= MAX_TYPE_COUNT
                && singleTypeCount >= parameters.getMinPoolSingleTypeShare() * root.getTypeCount();
    }

    /** Returns whether the incumbent is too far above the bound for a tree, while the root's cuts may raise that bound. */
    private static boolean aimsAtBound(PlanningContext context) {
        int lowerBound = context.getClaimedBound();
        return context.getHostCount() > lowerBound + 1 && Math.abs(lowerBound - context.getLpEstimate()) < MAX_CUT_GAIN;
    }

    /** Returns the work units that the open subtrees should take. The tree must have a root. */
    private static double estimateWork(PoolTreeRecord tree) {
        DoubleUnaryOperator estimator = NodeSamples.createEstimator(tree.getRoot(), tree.getSamples());
        return tree.getOpenGaps().getGapsCount() == 0
                ? 2 * estimator.applyAsDouble(tree.getRoot().getGap())
                : tree.getOpenGaps().getGapsList().stream()
                        .map(estimator::applyAsDouble)
                        .reduce(0.0, Double::sum);
    }
}
