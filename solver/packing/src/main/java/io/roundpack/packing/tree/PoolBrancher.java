package io.roundpack.packing.tree;

import io.roundpack.packing.hints.PlannedSplit;
import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolTreeRecord;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pool.NodeSamples;
import io.roundpack.packing.pool.OpenGaps;
import io.roundpack.packing.pool.PairDecision;
import io.roundpack.packing.pool.PoolNode;
import io.roundpack.packing.pool.PoolSolver;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.DoubleUnaryOperator;

/** Runs the {@link PoolSolver} on nodes of the packing tree, whose steps it translates by the markers of docs/design/pool.md. */
final class PoolBrancher {
    private static final int NO_MARKER = -1;

    private final PackingNode root;
    private final PoolSolver solver;
    /** The starts of the open nodes whose parents this task has solved. */
    private final Map<List<Step>, PoolNode> startsByPath = new HashMap<>();

    private final OpenGaps gapChanges = new OpenGaps();
    private final PoolRootRecord rootRecord;
    private final OpenGaps committedGaps;
    private final Map<Long, PlannedSplit> splitsByNode = new HashMap<>();
    private final NodeSamples samples = new NodeSamples();
    private final DoubleUnaryOperator estimator;
    private double usedWork;

    PoolBrancher(PackingNode root, PoolTreeRecord record) {
        this.root = root;
        rootRecord = record.getRoot();
        record.getSplitsList().forEach(split -> splitsByNode.put(split.getNode(), split));
        committedGaps = OpenGaps.combineRecords(List.of(record.getOpenGaps()));
        estimator = NodeSamples.createEstimator(rootRecord, record.getSamples());
        solver = new PoolSolver(root, record.getRoot(), record.getPseudoCosts());
    }

    int getTarget() {
        return rootRecord.getTarget();
    }

    /** Returns what this task has learned. */
    PoolTreeRecord buildSummary() {
        return PoolTreeRecord.newBuilder()
                .setPseudoCosts(solver.getNewScores())
                .setUsedWork(usedWork)
                .setSamples(samples.toRecord())
                .setOpenGaps(gapChanges.toRecord())
                .build();
    }

    /** Returns the expected work units of the subtree at {@code path}, or 0 if this task has not opened it. */
    double estimateWork(List<Step> path) {
        return gapChanges.findGap(path).map(estimator::applyAsDouble).orElse(0.0);
    }

    PoolSolver.Outcome solveNode(List<Step> path, WorkBudget budget) {
        Optional<Double> parentGap = gapChanges.findGap(path).or(() -> committedGaps.findGap(path));
        gapChanges.removeNode(path);
        long initialWork = budget.getUsed();
        PoolSolver.Outcome outcome = solver.solveNode(takeStart(path), budget);
        long work = budget.getUsed() - initialWork;
        usedWork += (double) work;
        OptionalDouble gap = outcome instanceof PoolSolver.Branched branched
                ? OptionalDouble.of(branched.gap())
                : OptionalDouble.empty();
        parentGap.ifPresent(known -> samples.addNode(rootRecord, known, gap, work));
        return outcome;
    }

    /** Selects the node's pair in about {@code work} units. */
    PoolSolver.Outcome splitNode(List<Step> path, long work, WorkBudget budget) {
        return solver.splitNode(takeStart(path), work, budget);
    }

    /** Returns the pair that {@link PlannedSplits} chose for the node, if any, and then counts its children as open. */
    Optional<TypePair> applyPlannedSplit(List<Step> path) {
        PlannedSplit split = splitsByNode.isEmpty() ? null : splitsByNode.remove(OpenGaps.hashPath(path));
        if (split == null) {
            return Optional.empty();
        }
        TypePair pair = TypePair.decodeBranching(split.getBranching());
        gapChanges.removeNode(path);
        gapChanges.addNode(pair.extendPath(path, TypePair.TOGETHER), split.getGap());
        gapChanges.addNode(pair.extendPath(path, TypePair.APART), split.getGap());
        return Optional.of(pair);
    }

    private PoolNode takeStart(List<Step> path) {
        PoolNode start = startsByPath.remove(path);
        if (start != null) {
            return start;
        }
        List<Integer> markers = computeMarkers(path);
        List<PairDecision> decisions = path.stream()
                .map(step -> toDecision(step, markers))
                .filter(decision -> decision.firstType() != NO_MARKER && decision.secondType() != NO_MARKER)
                .toList();
        return solver.getRootNode().addDecisions(decisions);
    }

    /** Returns the node's types that hold the two root types of {@code branched}, and keeps the starts of both children. */
    Optional<TypePair> addChildren(List<Step> path, PoolSolver.Branched branched) {
        // A composite has a higher id than its members, and the marker of one of them.
        List<Integer> markers = computeMarkers(path);
        int first = markers.lastIndexOf(branched.firstType());
        int second = markers.lastIndexOf(branched.secondType());
        TypePair pair = new TypePair(Math.min(first, second), Math.max(first, second));
        // Steps that the pool ignores may have made the pair infeasible.
        if (!TreeNode.createRoot(root).followPath(path).admitsPair(pair)) {
            return Optional.empty();
        }
        for (int childIndex : new int[] {TypePair.TOGETHER, TypePair.APART}) {
            PairDecision decision = toDecision(pair.toStep(childIndex), markers);
            PoolNode child = decision.isTogether() ? branched.together() : branched.apart();
            List<Step> childPath = pair.extendPath(path, childIndex);
            startsByPath.put(childPath, child.addDecisions(List.of(decision)));
            gapChanges.addNode(childPath, branched.gap());
        }
        return Optional.of(pair);
    }

    private static PairDecision toDecision(Step step, List<Integer> markers) {
        TypePair pair = TypePair.decodeBranching(step.branching());
        return new PairDecision(
                markers.get(pair.first()), markers.get(pair.second()), step.childIndex() == TypePair.TOGETHER);
    }

    /** Returns the marker of each type of the node at {@code path}. */
    private List<Integer> computeMarkers(List<Step> path) {
        List<Integer> markers = new ArrayList<>();
        for (int type = 0; type < root.getTypeCount(); type++) {
            markers.add(solver.isMarker(type) ? type : NO_MARKER);
        }
        for (Step step : path) {
            PairDecision decision = toDecision(step, markers);
            if (decision.isTogether()) {
                markers.add(decision.firstType() != NO_MARKER ? decision.firstType() : decision.secondType());
            }
        }
        return markers;
    }
}
