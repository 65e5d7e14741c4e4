package io.roundpack.packing.count;

import com.google.common.collect.Lists;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The bound tree of a price certificate with count branching, as defined in docs/design/count-tree.md. Not thread-safe. */
public final class CountTree {
    /**
     * The most conflict groups with a row in the LP of one node. A node's work grows with the cube of its rows, and a node cannot
     * stop at its budget. Other groups are enforced by branching. A certificate records the limit of its tree.
     */
    public static final int MAX_GROUP_ROW_COUNT = 128;

    public static final Step ROOT_STEP = new Step(0, 1, 0);
    public static final Subtree ROOT_CHILDREN = Subtree.ofNode(List.of(ROOT_STEP));

    /** The ancestors of a subtree may take this much work, however low the budget is. Only dense groups need more. */
    private static final long MIN_PATH_WORK = WorkBudget.UNITS_PER_SECOND / 10;

    private final CountSearch search;

    /** Builds the search tables. Keep the tree between searches: the next subtree in depth-first order reuses its ancestors. */
    public CountTree(PackingNode root, BoundCertificate certificate) {
        this(
                PriceCertificates.readKnapsack(root, certificate),
                certificate.getPrices().getCountBranching(),
                PriceCertificates.readPrices(root, certificate).computeThreshold(certificate.getBound()));
    }

    /** Creates the tree of the claim that no pattern of {@code knapsack} has a dual value above {@code threshold}. */
    public CountTree(Knapsack knapsack, CountBranching branching, long threshold) {
        search = new CountSearch(new CountModel(knapsack, branching), branching.getMaxGroupRowCount());
        search.setThreshold(threshold);
    }

    /** Returns the step to the patterns with a position of the listed row {@code rowIndex}, or to those without one. */
    public static Step createRowStep(int rowIndex, boolean holdsRow) {
        return new Step(new Branching(rowIndex, 0).encode(), Branching.CHILD_COUNT, holdsRow ? 0 : 1);
    }

    /**
     * Searches {@code subtree} depth-first until it is closed, a pattern exceeds the threshold, {@code budget} runs out or the
     * path has grown too long.
     * Even with an exhausted budget, it closes or splits the subtree's first node.
     */
    public BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples) {
        return search(
                subtree,
                Math.max(MIN_PATH_WORK, budget.getRemaining()),
                CountSearch.MAX_DESCENT,
                budget,
                counterexamples);
    }

    /** See {@link CountSearch#moveToNode(List, long)} for {@code maxPathWork}. */
    BoundTreeResult search(
            Subtree subtree, long maxPathWork, int maxDescent, WorkBudget budget, Consumer<Pattern> counterexamples) {
        List<Step> path = subtree.path().isEmpty() ? ROOT_CHILDREN.path() : subtree.path();
        // The root node has depth 0, and two siblings are searched as their parent.
        int baseDepth = path.size() - subtree.siblingCount();
        long initialNodeCount = search.nodeCount;
        CountSearch.Outcome outcome = search.moveToNode(path, maxPathWork);
        search.chargeWork(budget);
        for (boolean isOpen = outcome == CountSearch.Outcome.BRANCHED; isOpen; ) {
            outcome = search.evaluateNode();
            search.chargeWork(budget);
            isOpen = outcome != CountSearch.Outcome.REFUTED && search.moveToNext(outcome, baseDepth);
            if (isOpen && (budget.isExhausted() || search.depth - baseDepth >= maxDescent)) {
                return splitAtCurrentNode(baseDepth, search.nodeCount - initialNodeCount);
            }
        }
        if (outcome == CountSearch.Outcome.REFUTED) {
            counterexamples.accept(search.counterexample);
            return new BoundTreeResult.Refuted(search.nodeCount - initialNodeCount);
        }
        return new BoundTreeResult.Searched(List.of(subtree), List.of(), search.nodeCount - initialNodeCount);
    }

    /** Divides the subtree at {@code baseDepth} into what precedes the current node and the rest. */
    private BoundTreeResult splitAtCurrentNode(int baseDepth, long nodeCount) {
        List<Subtree> closed = new ArrayList<>();
        List<Subtree> open = new ArrayList<>();
        List<Step> path = new ArrayList<>(List.of(ROOT_STEP));
        for (int depth = 0; depth < search.depth; depth++) {
            CountSearch.Frame frame = search.getFrame(depth);
            path.add(new Step(frame.branching.encode(), Branching.CHILD_COUNT, 1 - frame.childIndex));
            if (depth >= baseDepth) {
                (frame.childIndex == 0 ? open : closed).add(Subtree.ofNode(path));
            }
            path.set(depth + 1, path.get(depth + 1).withChildIndex(frame.childIndex));
        }
        open.add(Subtree.ofNode(path));
        return new BoundTreeResult.Searched(closed, Lists.reverse(open), nodeCount);
    }

    /**
     * Writes the proof stream of the node at {@code path}. The stream ends early if a pattern exceeds the threshold. A tree
     * that writes proofs must not also {@link #search}, which keeps no steps of the ancestors.
     */
    public void writeProof(List<Step> path, Consumer<CountProofStep> sink) {
        search.proofSink = sink;
        search(Subtree.ofNode(path), Long.MAX_VALUE, Integer.MAX_VALUE, new WorkBudget(Long.MAX_VALUE), pattern -> {});
    }
}
