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

/** Runs the {@link PoolSolver} on nodes of the packing tree, whose steps it translates by the markers of docs/pool.md. */
final class PoolBrancher {
    private static final int NO_MARKER = -1;
    /** Another task would first solve the subtree's LP from the root's basis, at about the cost of this many levels. */
    private static final double MAX_SMALL_LEVEL_COUNT = 4;

    /** The start of an open node whose parent this task has solved. */
    private record Start(PoolNode node, double parentGap) {}

    private final int rootTypeCount;
    private final double maxSmallGap;
    private final PoolSolver solver;
    private final Map<List<Step>, Start> startsByPath = new HashMap<>();
    private final OpenGaps gapChanges = new OpenGaps();
    private final PoolRootRecord rootRecord;
    private final OpenGaps committedGaps;
    private final Map<Long, PlannedSplit> splitsByNode = new HashMap<>();
    private final NodeSamples samples = new NodeSamples();
    private double usedWork;

    PoolBrancher(PackingNode root, PoolTreeRecord record) {
        rootTypeCount = root.getTypeCount();
        rootRecord = record.getRoot();
        record.getSplitsList().forEach(split -> splitsByNode.put(split.getNode(), split));
        committedGaps = OpenGaps.fromRecord(record.getOpenGaps());
        // Without the root's pool, that task would enumerate one too.
        maxSmallGap = (MAX_SMALL_LEVEL_COUNT + (record.getRoot().hasDefinition() ? 0 : 1))
                * record.getRoot().getLevelGain();
        solver = new PoolSolver(root, record.getRoot(), record.getPseudoCosts());
    }

    int getTarget() {
        return solver.getTarget();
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

    /** Returns whether the open node at {@code path} is cheaper to search now than to return. */
    boolean isSmallSubtree(List<Step> path) {
        Start start = startsByPath.get(path);
        return start != null && start.node().hasCompletePool() && start.parentGap() < maxSmallGap;
    }

    PoolSolver.Outcome solveNode(List<Step> path, WorkBudget budget) {
        gapChanges.removeNode(path);
        Start start = startsByPath.remove(path);
        long initialWork = budget.getUsed();
        PoolSolver.Outcome outcome = solver.solveNode(start != null ? start.node() : followPath(path), budget);
        long work = budget.getUsed() - initialWork;
        usedWork += (double) work;
        OptionalDouble gap = outcome instanceof PoolSolver.Branched branched
                ? OptionalDouble.of(branched.gap())
                : OptionalDouble.empty();
        Optional.ofNullable(start)
                .map(Start::parentGap)
                .or(() -> committedGaps.findGap(path))
                .ifPresent(parentGap -> samples.addNode(rootRecord, parentGap, gap, work));
        return outcome;
    }

    /** Selects the node's pair in about {@code work} units. */
    PoolSolver.Outcome splitNode(List<Step> path, long work, WorkBudget budget) {
        Start start = startsByPath.remove(path);
        return solver.splitNode(start != null ? start.node() : followPath(path), work, budget);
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

    private PoolNode followPath(List<Step> path) {
        List<Integer> markers = computeMarkers(path);
        List<PairDecision> decisions = path.stream()
                .map(step -> toDecision(step, markers))
                .filter(decision -> decision.firstType() != NO_MARKER && decision.secondType() != NO_MARKER)
                .toList();
        return solver.getRootNode().addDecisions(decisions);
    }

    /** Returns the node's types that hold the two root types of {@code branched}. */
    TypePair findPair(List<Step> path, PoolSolver.Branched branched) {
        // A composite has a higher id than its members, and the marker of one of them.
        List<Integer> markers = computeMarkers(path);
        int first = markers.lastIndexOf(branched.firstType());
        int second = markers.lastIndexOf(branched.secondType());
        return new TypePair(Math.min(first, second), Math.max(first, second));
    }

    /** Keeps the starts of both children of the node at {@code path}, which is split on {@code pair}. */
    void addChildren(List<Step> path, TypePair pair, PoolSolver.Branched branched) {
        List<Integer> markers = computeMarkers(path);
        for (int childIndex : new int[] {TypePair.TOGETHER, TypePair.APART}) {
            PairDecision decision = toDecision(pair.toStep(childIndex), markers);
            PoolNode child = decision.isTogether() ? branched.together() : branched.apart();
            List<Step> childPath = pair.extendPath(path, childIndex);
            startsByPath.put(childPath, new Start(child.addDecisions(List.of(decision)), branched.gap()));
            gapChanges.addNode(childPath, branched.gap());
        }
    }

    private static PairDecision toDecision(Step step, List<Integer> markers) {
        TypePair pair = TypePair.decodeBranching(step.branching());
        return new PairDecision(
                markers.get(pair.first()), markers.get(pair.second()), step.childIndex() == TypePair.TOGETHER);
    }

    /** Returns the marker of each type of the node at {@code path}. */
    private List<Integer> computeMarkers(List<Step> path) {
        List<Integer> markers = new ArrayList<>();
        for (int type = 0; type < rootTypeCount; type++) {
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
