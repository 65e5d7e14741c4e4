package io.roundpack.packing.count;

import com.google.common.collect.Lists;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.CountProofStep;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** The bound tree of a price certificate with count branching, as defined in docs/count-tree.md. Not thread-safe. */
public final class CountTree {
    private static final Step ROOT_STEP = new Step(0, 1, 0);
    public static final Subtree ROOT_CHILDREN = Subtree.ofNode(List.of(ROOT_STEP));

    private final CountSearch search;
    private final long threshold;

    /** Builds the search tables. Keep the tree between searches: it also learns which branchings work. */
    public CountTree(PackingNode root, BoundCertificate certificate) {
        Knapsack knapsack = PriceCertificates.readKnapsack(root, certificate);
        threshold = knapsack.priceVector.computeThreshold(certificate.getBound());
        search = new CountSearch(new CountModel(
                knapsack, certificate.getPrices().getCountBranching().getRowsList()));
    }

    /**
     * Searches {@code subtree} depth-first until it is closed, a pattern exceeds the threshold or {@code budget} runs out.
     * Even with an exhausted budget, it closes or splits the subtree's first node.
     */
    public BoundTreeResult search(Subtree subtree, WorkBudget budget, Consumer<Pattern> counterexamples) {
        List<Step> path = subtree.path().isEmpty() ? ROOT_CHILDREN.path() : subtree.path();
        // The root node has depth 0, and two siblings are searched as their parent.
        int baseDepth = path.size() - subtree.siblingCount();
        long initialNodeCount = search.nodeCount;
        boolean isOpen = search.moveToNode(path, threshold);
        search.chargeWork(budget);
        while (isOpen) {
            CountSearch.Outcome outcome = search.evaluateNode();
            search.chargeWork(budget);
            if (outcome == CountSearch.Outcome.REFUTED) {
                counterexamples.accept(search.counterexample);
                return new BoundTreeResult.Refuted(search.nodeCount - initialNodeCount);
            }
            isOpen = search.moveToNext(outcome, baseDepth);
            if (isOpen && budget.isExhausted()) {
                return splitAtCurrentNode(baseDepth, search.nodeCount - initialNodeCount);
            }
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
     * Returns the paths of nodes that cover the root, in no particular order. It splits breadth-first until {@code
     * openCount} of them are open, so a small tree has fewer.
     */
    public List<List<Step>> splitRoot(int openCount) {
        List<List<Step>> paths = new ArrayList<>();
        Deque<List<Step>> open = new ArrayDeque<>(List.of(ROOT_CHILDREN.path()));
        while (!open.isEmpty() && open.size() < openCount) {
            List<Step> path = open.remove();
            if (search(Subtree.ofNode(path), new WorkBudget(0), pattern -> {})
                            instanceof BoundTreeResult.Searched searched
                    && !searched.open().isEmpty()) {
                searched.open().forEach(child -> open.add(child.path()));
            } else {
                paths.add(path);
            }
        }
        paths.addAll(open);
        return paths;
    }

    /** Writes the proof stream of the node at {@code path}. The stream ends early if a pattern exceeds the threshold. */
    public void writeProof(List<Step> path, Consumer<CountProofStep> sink) {
        search.proofSink = sink;
        try {
            search(Subtree.ofNode(path), new WorkBudget(Long.MAX_VALUE), pattern -> {});
        } finally {
            search.proofSink = null;
        }
    }
}
