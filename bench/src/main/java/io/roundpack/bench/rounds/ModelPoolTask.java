package io.roundpack.bench.rounds;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.hints.PlannedSplit;
import io.roundpack.packing.hints.PoolRootPart;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.packing.pool.NodeSamples;
import io.roundpack.packing.pool.OpenGaps;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;

/**
 * Replaces the tasks of a pool tree with a model that charges their work and returns their hints. Gaps are in levels. The
 * gains and costs are fitted to the nodes of {@code new_class1_1000_5_04}, whose tree is like one of 19 levels.
 */
final class ModelPoolTask extends ForwardingTask {
    private static final double LEVEL_GAIN = 0.01;
    private static final double CORE_LEVEL_COUNT = 8;
    private static final double ENUMERATION_SECONDS = 0.9;
    private static final double ROOT_SECONDS = 4;
    private static final double RESTART_SECONDS = 0.15;

    private final boolean isStalled;
    private final PoolTreeRecord tree;
    private final double rootGap;
    private final TaskSummary.Builder summary = TaskSummary.newBuilder();
    private final OpenGaps gapChanges = new OpenGaps();
    private final NodeSamples samples = new NodeSamples();
    private final Set<List<Step>> openedNodes = new HashSet<>();

    /** @param isStalled whether the other heuristics only charge their budgets */
    ModelPoolTask(SearchTask task, boolean isStalled, PoolTreeRecord tree, double rootGap) {
        super(task);
        this.isStalled = isStalled;
        this.tree = tree;
        this.rootGap = rootGap;
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        TaskInput input = PackingRecords.parseMessage(TaskInput.parser(), heuristic);
        if (input.hasPoolTree() && !tree.hasRoot()) {
            solveRoot(input.getPoolTree().getTarget());
            chargeSeconds(ROOT_SECONDS, budget);
        } else if (input.hasPoolTree() || isStalled) {
            planPath(input.getPoolTree());
            chargeSeconds((double) budget.getRemaining() / WorkBudget.UNITS_PER_SECOND, budget);
        } else {
            task.runHeuristic(heuristic, budget);
        }
    }

    private void solveRoot(int target) {
        PoolRootRecord.Builder root = summary.getPoolTreeBuilder()
                .setAttemptedTarget(target)
                .getRootBuilder()
                .setTarget(target)
                .setGap(rootGap * LEVEL_GAIN)
                .setLevelGain(LEVEL_GAIN)
                .setCoreGap(CORE_LEVEL_COUNT * LEVEL_GAIN)
                .setEnumerationWork((long) (ENUMERATION_SECONDS * WorkBudget.UNITS_PER_SECOND))
                .addBasis(0);
        root.getPricingBuilder().addAllPrices(Collections.nCopies(1000, 1L));
    }

    private void planPath(PoolRootPart part) {
        List<Step> path = List.of();
        int index = part.getPartIndex();
        for (int count = part.getPartCount(); count > 0 && computeGap(path) > 3; ) {
            summary.getPoolTreeBuilder()
                    .setHasSplitAttempt(true)
                    .addSplitsBuilder()
                    .setNode(OpenGaps.hashPath(path));
            int togetherCount = (int) Math.round(0.42 * count);
            boolean isTogether = index < togetherCount;
            path = extendPath(path, isTogether ? 0 : 1);
            index -= isTogether ? 0 : togetherCount;
            count = count == 1 ? 0 : isTogether ? togetherCount : count - togetherCount;
        }
    }

    @Override
    public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
        Set<Long> plannedNodes =
                tree.getSplitsList().stream().map(PlannedSplit::getNode).collect(Collectors.toSet());
        DoubleUnaryOperator estimator = NodeSamples.createEstimator(tree.getRoot(), tree.getSamples());
        List<ClosedSubtree> closed = new ArrayList<>();
        List<OpenSubtree> leaves = new ArrayList<>();
        Deque<OpenSubtree> stack = new ArrayDeque<>(List.of(subtree));
        long nodeCount = 0;
        do {
            OpenSubtree open = stack.pop();
            List<Step> path = open.subtree().path();
            if (!plannedNodes.isEmpty() && !plannedNodes.contains(OpenGaps.hashPath(path))) {
                leaves.add(open);
                continue;
            }
            double gap = computeGap(path);
            gapChanges.removeNode(path);
            if (plannedNodes.isEmpty()) {
                solveNode(path, gap, budget);
                nodeCount++;
            }
            if (gap < 0) {
                closed.add(new ClosedSubtree(open.subtree(), tree.getRoot().getTarget() + 1));
            }
            for (int childIndex = 1; childIndex >= 0 && gap >= 0; childIndex--) {
                List<Step> child = extendPath(path, childIndex);
                openedNodes.add(child);
                gapChanges.addNode(child, gap * LEVEL_GAIN);
                stack.push(new OpenSubtree(Subtree.ofNode(child), 0, estimator.applyAsDouble(gap * LEVEL_GAIN)));
            }
        } while (!stack.isEmpty() && !budget.isExhausted());
        leaves.addAll(stack);
        summary.getPoolTreeBuilder().setOpenGaps(gapChanges.toRecord()).setSamples(samples.toRecord());
        return new MainTreeResult(closed, leaves, List.of(), nodeCount);
    }

    private void solveNode(List<Step> path, double gap, WorkBudget budget) {
        boolean isRestart = !openedNodes.remove(path);
        double parentGap = computeGap(path.subList(0, Math.max(0, path.size() - 1)));
        double seconds =
                (gap < 0 ? 0.005 : Math.min(1.6, 0.035 * Math.pow(1.45, gap))) + (isRestart ? RESTART_SECONDS : 0);
        if (gap <= CORE_LEVEL_COUNT && (isRestart || parentGap > CORE_LEVEL_COUNT)) {
            seconds += ENUMERATION_SECONDS * (0.25 + 0.75 * Math.max(0, gap) / CORE_LEVEL_COUNT);
        }
        long work = chargeSeconds(seconds, budget);
        summary.getPoolTreeBuilder().setUsedWork(summary.getPoolTreeBuilder().getUsedWork() + (double) work);
        samples.addNode(
                tree.getRoot(),
                parentGap * LEVEL_GAIN,
                gap < 0 ? OptionalDouble.empty() : OptionalDouble.of(gap * LEVEL_GAIN),
                work);
    }

    /** Together gains more than Apart, and both gain less next to the leaves. */
    private double computeGap(List<Step> path) {
        double gap = rootGap;
        long seed = 1;
        for (Step step : path) {
            seed = new SplittableRandom(seed + step.childIndex()).nextLong();
            double meanGain = (step.childIndex() == 0 ? 1.35 : 0.85) * Math.min(1, 0.6 + 0.1 * gap);
            gap -= meanGain * Math.exp(0.4 * new SplittableRandom(~seed).nextGaussian());
        }
        return gap;
    }

    private static List<Step> extendPath(List<Step> path, int childIndex) {
        return ImmutableList.<Step>builder()
                .addAll(path)
                .add(new Step(0, 2, childIndex))
                .build();
    }

    private long chargeSeconds(double seconds, WorkBudget budget) {
        long work = (long) (seconds * WorkBudget.UNITS_PER_SECOND);
        budget.charge(work);
        summary.setWork(summary.getWork() + work);
        return work;
    }

    @Override
    public ByteString getSummary() {
        return isStalled || summary.hasPoolTree() ? summary.build().toByteString() : task.getSummary();
    }
}
