package io.roundpack.packing.count;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.Step;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first search of a count tree for patterns with a dual value above a threshold. With path-local gains, a node's LP and
 * branching are a function of its path, so every division of the search visits the same tree. Not thread-safe.
 */
final class CountSearch {
    private static final int MAX_ITERATION_COUNT = 200;
    /** A search that descends this far stops, because its frames and the paths of its open nodes would take too much memory. */
    static final int MAX_DESCENT = 400;

    private static final int MAX_SOLVED_RANGE_SIZE = 600;

    private static final double MIN_GROUP_COUNT = 1.01;

    /** The LP must be this far below the threshold, so that rounding its duals keeps the node closed. */
    private static final double CUTOFF_MARGIN = 1e-6;

    enum Outcome {
        CLOSED,
        BRANCHED,
        /** {@link #counterexample} is above the threshold. The node is evaluated again when the search continues. */
        REFUTED,
        /** {@link #discountTest} has accepted the node instead of a branching. It is evaluated again, as after {@code REFUTED}. */
        DISCOUNTED
    }

    /** One node of the current path. */
    static final class Frame {
        /** Valid until the last child is entered, which takes it over. */
        NodeLp lp;

        double objective;
        Branching branching = new Branching(0, 0);
        int childIndex;

        /** Present if the selector chose {@link #branching}, so that it learns from the children. */
        BranchSelector.@Nullable Choice choice;

        LeadingRange leadingRange = LeadingRange.NONE;

        /** The leading position whose subtree holds the node, or -1. */
        int leadingPosition = -1;

        boolean isEmpty;
        int pendingCount;
        int trailLength;

        /** Valid if the node was evaluated with a proof sink. */
        CountProofStep step = CountProofStep.getDefaultInstance();

        private Frame(NodeLp lp) {
            this.lp = lp;
        }
    }

    final CountModel model;
    private final int maxGroupRowCount;
    private final ColumnSet allColumns;
    private final RatioTest ratioTest;
    private final ExactBound exactBound;
    private final LoadPropagator propagator;
    private final BranchGains gains;
    private final BranchSelector selector;
    final LpSolution solution;
    private final NodeLp root;
    private final List<Frame> frames = new ArrayList<>();
    private final List<NodeLp> lps = new ArrayList<>();
    private long threshold;
    private double cutoff;
    int depth;

    /** Whether the node at {@link #depth} has been entered, but not evaluated. */
    private boolean isUnevaluated;

    long nodeCount;
    Pattern counterexample = Pattern.of();

    @Nullable
    Consumer<CountProofStep> proofSink;

    /** May lower the prices so that a node closes, and returns whether it has. */
    Predicate<Frame> discountTest = frame -> false;

    CountSearch(CountModel model) {
        this(model, CountTree.MAX_GROUP_ROW_COUNT);
    }

    /** A {@code maxGroupRowCount} of 0 is no limit. */
    CountSearch(CountModel model, int maxGroupRowCount) {
        this(model, new BranchGains(model.listedRowCount + model.size(), /* isPathLocal= */ true), maxGroupRowCount);
    }

    /** {@code gains} may come from the searches of similar models. */
    CountSearch(CountModel model, BranchGains gains, int maxGroupRowCount) {
        this.model = model;
        this.maxGroupRowCount = maxGroupRowCount > 0 ? maxGroupRowCount : Integer.MAX_VALUE;
        allColumns = new ColumnSet(model, IntStream.range(0, model.size()).toArray());
        ratioTest = new RatioTest(model.size());
        exactBound = new ExactBound(model.size());
        propagator = new LoadPropagator(model.dimensionCount, exactBound);
        this.gains = gains;
        selector = new BranchSelector(model, createLp(), createLp(), gains);
        solution = new LpSolution(model);
        root = createLp();
        root.solve(Double.NEGATIVE_INFINITY, MAX_ITERATION_COUNT);
        ratioTest.work += 500L * model.size();
    }

    private NodeLp createLp() {
        return new NodeLp(model, allColumns, ratioTest);
    }

    /** Returns the LP for a node with {@code pendingCount} ancestors whose last child is still to come. */
    private NodeLp getLp(int pendingCount) {
        if (pendingCount == lps.size()) {
            lps.add(createLp());
        }
        return lps.get(pendingCount);
    }

    Frame getFrame(int frameDepth) {
        if (frameDepth == frames.size()) {
            frames.add(new Frame(getLp(0)));
        }
        return frames.get(frameDepth);
    }

    /** Below the root, only a threshold that does not fall keeps the searched part valid. */
    void setThreshold(long newThreshold) {
        threshold = newThreshold;
        cutoff = (double) (threshold + 1) / PriceVector.HOST_DUAL_VALUE - CUTOFF_MARGIN;
    }

    void moveToRoot(long newThreshold) {
        setThreshold(newThreshold);
        gains.backtrack(0);
        depth = 0;
        isUnevaluated = true;
        getFrame(0).lp.copyFrom(root);
        getFrame(0).isEmpty = false;
        getFrame(0).leadingRange = LeadingRange.createRoot(model);
    }

    /** Moves from the current node, which has a branching, to one of its children. */
    void enterChild(int childIndex) {
        Frame parent = getFrame(depth);
        Frame child = getFrame(++depth);
        parent.childIndex = childIndex;
        parent.lp.updatePrices();
        parent.objective = parent.lp.objective;
        child.pendingCount = parent.pendingCount + (childIndex == 0 ? 1 : 0);
        child.lp = getLp(child.pendingCount);
        if (childIndex == 0) {
            child.lp.copyFrom(parent.lp);
        } else {
            gains.backtrack(parent.trailLength);
        }
        isUnevaluated = true;
        child.leadingRange = parent.leadingRange.createChild(model, parent.branching, childIndex);
        child.leadingPosition = parent.leadingRange.size() > 0 && child.leadingRange.size() == 0 && childIndex == 0
                ? parent.leadingRange.start()
                : parent.leadingPosition;
        child.isEmpty = !parent.branching.applyChild(model, child.lp, childIndex);
    }

    /** Moves on from a node that closed or branched, and returns whether a node below {@code baseDepth} is left. */
    boolean moveToNext(Outcome outcome, int baseDepth) {
        if (outcome == Outcome.BRANCHED) {
            enterChild(0);
            return true;
        }
        while (depth > baseDepth) {
            if (getFrame(--depth).childIndex == 0) {
                enterChild(1);
                return true;
            }
        }
        return false;
    }

    /**
     * Moves to the node at {@code path}, whose first step leads to the root. It evaluates only the ancestors that are not on
     * the current path, unless the node precedes the current one. Returns {@code BRANCHED}, or the outcome of the ancestor
     * that ends the path.
     */
    Outcome moveToNode(List<Step> path) {
        return moveToNode(path, Long.MAX_VALUE);
    }

    /**
     * As {@link #moveToNode(List)}, but once its work exceeds {@code maxWork}, further ancestors only apply their
     * branchings. The node then lacks their tightenings, which makes its subtree larger and no less exhaustive.
     */
    Outcome moveToNode(List<Step> path, long maxWork) {
        List<Step> steps = path.subList(1, path.size());
        moveToSharedAncestor(steps);
        for (int ancestor = 0; proofSink != null && ancestor < depth; ancestor++) {
            proofSink.accept(getFrame(ancestor).step);
        }
        long initialWork = sumWork();
        while (depth < steps.size()) {
            Step step = steps.get(depth);
            Branching branching = Branching.decode(step.branching());
            Outcome outcome = sumWork() - initialWork > maxWork ? skipNode(branching) : evaluateNode(branching);
            if (outcome != Outcome.BRANCHED) {
                return outcome;
            }
            enterChild(step.childIndex());
        }
        return Outcome.BRANCHED;
    }

    private Outcome skipNode(Branching branching) {
        Frame frame = getFrame(depth);
        isUnevaluated = false;
        frame.branching = branching;
        frame.choice = null;
        frame.trailLength = gains.getTrailLength();
        return frame.isEmpty ? Outcome.CLOSED : Outcome.BRANCHED;
    }

    /** Enters the deepest node on {@code steps} that needs no evaluation of an ancestor. */
    private void moveToSharedAncestor(List<Step> steps) {
        for (int shared = 0; shared < Math.min(depth, steps.size()); shared++) {
            Frame frame = getFrame(shared);
            Step step = steps.get(shared);
            if (frame.branching.encode() != step.branching() || frame.childIndex > step.childIndex()) {
                moveToRoot(threshold);
                return;
            }
            if (frame.childIndex < step.childIndex()) {
                depth = shared;
                enterChild(1);
                return;
            }
        }
        if (depth > steps.size() || !isUnevaluated) {
            moveToRoot(threshold);
        }
    }

    Outcome evaluateNode() {
        nodeCount++;
        return evaluateNode(null);
    }

    /** A node that does not close gets {@code pathBranching}, if present. It differs only if another build or other demands gave the path. */
    private Outcome evaluateNode(@Nullable Branching pathBranching) {
        Frame frame = getFrame(depth);
        Frame parent = getFrame(Math.max(0, depth - 1));
        WorkBudget.checkInterrupt();
        isUnevaluated = false;
        CountProofStep.Builder step = proofSink == null ? null : CountProofStep.newBuilder();
        exactBound.step = step;
        solution.size = 0;
        if (depth > 0 && parent.branching.excludesRow(model, parent.childIndex)) {
            exactBound.writeExclusion(model.dimensionCount + parent.branching.index());
        }
        boolean isClosed = frame.isEmpty
                || (depth > 0 && parent.childIndex == 0 && propagator.closeOrTighten(frame.lp))
                || (needsLp(frame) && boundNode(frame.lp));
        if (!isClosed && pathBranching == null && discountTest.test(frame)) {
            return Outcome.DISCOUNTED;
        }
        Outcome outcome = isClosed ? Outcome.CLOSED : branchNode(frame);
        if (depth > 0 && parent.choice != null) {
            double objective = outcome == Outcome.CLOSED ? cutoff : frame.lp.objective;
            selector.recordGain(parent.choice, parent.childIndex, parent.objective - objective);
        }
        if (pathBranching != null && !pathBranching.equals(frame.branching)) {
            frame.branching = pathBranching;
            frame.choice = null;
        }
        frame.trailLength = gains.getTrailLength();
        if (proofSink != null && step != null && outcome != Outcome.REFUTED) {
            frame.step = (outcome == Outcome.CLOSED ? step : step.setBranching(frame.branching.encode())).build();
            proofSink.accept(frame.step);
        }
        return outcome;
    }

    /** The LP of a wide leading range closes nothing, and has nearly all columns. */
    private static boolean needsLp(Frame frame) {
        return frame.leadingRange.size() <= MAX_SOLVED_RANGE_SIZE;
    }

    /** Solves the LP, and returns whether its duals close the node. Otherwise {@link #solution} is that of the LP. */
    private boolean boundNode(NodeLp lp) {
        lp.dropExcludedColumns();
        NodeLp.Status status = lp.solve(cutoff, MAX_ITERATION_COUNT);
        solution.size = 0;
        for (int rowCount = 0; status == NodeLp.Status.OPTIMAL && rowCount < lp.rowCount; ) {
            WorkBudget.checkInterrupt();
            rowCount = lp.rowCount;
            solution.readFrom(lp);
            ratioTest.work += lp.columns.size() / 2 + 20L * solution.size;
            if (lp.countGroupRows() >= maxGroupRowCount) {
                break;
            }
            ratioTest.work += 20L * solution.countMemberships();
            int group = solution.findViolatedGroup(MIN_GROUP_COUNT);
            if (model.hasGroupRow(group)) {
                lp.restrictRow(model.toGroupRowId(group), 0, 1);
                solution.size = 0;
                status = lp.solve(cutoff, MAX_ITERATION_COUNT);
            }
        }
        if (exactBound.closeOrTighten(lp, status, threshold)) {
            return true;
        }
        lp.dropExcludedColumns();
        if (status != NodeLp.Status.OPTIMAL) {
            // The integers do not confirm the LP, so its basis is numerically unsound.
            lp.resetBasis();
        }
        return false;
    }

    private Outcome branchNode(Frame frame) {
        if (frame.leadingRange.size() > 0) {
            frame.lp.dropExcludedColumns();
            frame.choice = null;
            frame.branching = frame.leadingRange.selectBranching(model, frame.lp, solution);
            return Outcome.BRANCHED;
        }
        frame.choice = selector.selectBranching(frame.lp, solution, cutoff);
        if (frame.choice != null && frame.choice.branching().narrowsBothChildren(model, frame.lp)) {
            frame.branching = frame.choice.branching();
            return Outcome.BRANCHED;
        }
        frame.choice = null;
        return findCounterexample() ? Outcome.REFUTED : branchOnColumn(frame);
    }

    private boolean findCounterexample() {
        counterexample = solution.roundDown();
        ratioTest.work += 1000;
        return model.knapsack.priceVector.computeDualValue(counterexample) > threshold
                && model.node.isFeasible(counterexample);
    }

    /** Makes progress where the LP offers no branching, as after a rounding error, so that every search ends. */
    private Outcome branchOnColumn(Frame frame) {
        NodeLp lp = frame.lp;
        int selected = -1;
        for (int index = 0; index < solution.size && selected < 0; index++) {
            int column = lp.columns.findColumn(solution.positions[index]);
            selected = column >= 0
                            && lp.lowerBounds[column]
                                    < Math.min(lp.upperBounds[column], Math.rint(solution.values[index]))
                    ? column
                    : -1;
        }
        for (int column = 0; column < lp.columns.size() && selected < 0; column++) {
            selected = lp.lowerBounds[column] < lp.upperBounds[column] ? column : -1;
        }
        solution.readLowerBounds(lp);
        if (findCounterexample()) {
            return Outcome.REFUTED;
        }
        if (selected < 0 || !model.node.isFeasible(counterexample)) {
            return Outcome.CLOSED;
        }
        frame.branching =
                new Branching(model.listedRowCount + lp.columns.positions[selected], lp.lowerBounds[selected]);
        return Outcome.BRANCHED;
    }

    /** Makes {@link #computeUpperBound} record its steps. */
    void setRecorder(StepRecorder recorder) {
        exactBound.recorder = recorder;
    }

    /** See {@link CountKnapsacks.Tree#computeUpperBound}. */
    long computeUpperBound(
            long minValue, long margin, long workPerMargin, WorkBudget budget, Consumer<Pattern> patterns) {
        long bestValue = minValue;
        long currentMargin = margin;
        long nextDoublingWork = budget.getUsed() + workPerMargin;
        moveToRoot(bestValue + currentMargin);
        for (boolean isOpen = true; isOpen; ) {
            Outcome outcome = evaluateNode();
            chargeWork(budget);
            if (outcome == Outcome.REFUTED) {
                patterns.accept(counterexample);
                bestValue = model.knapsack.priceVector.computeDualValue(counterexample);
            } else if (outcome == Outcome.BRANCHED && (budget.getUsed() >= nextDoublingWork || depth >= MAX_DESCENT)) {
                currentMargin *= 2;
                nextDoublingWork = budget.getUsed() + workPerMargin;
            } else {
                if (exactBound.recorder != null) {
                    exactBound.recorder.endStep(outcome == Outcome.BRANCHED ? getFrame(depth).branching : null);
                }
                isOpen = moveToNext(outcome, 0);
            }
            setThreshold(bestValue + currentMargin);
        }
        return bestValue + currentMargin;
    }

    private long sumWork() {
        return ratioTest.work + exactBound.work + propagator.work + selector.work;
    }

    void chargeWork(WorkBudget budget) {
        budget.charge(sumWork());
        ratioTest.work = 0;
        exactBound.work = 0;
        propagator.work = 0;
        selector.work = 0;
    }
}
