package io.roundpack.engine.merge;

import static java.util.Objects.requireNonNull;

import io.roundpack.engine.state.Frontier;
import io.roundpack.engine.state.LiveTree;
import io.roundpack.engine.state.ProofState;
import io.roundpack.engine.state.ProvenBound;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.records.ledger.BoundTreeEnd;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Opens, ends and applies bound trees in one round, and records each change in the round's ledger. */
final class ProofUpdate {
    private final int round;
    private final RoundLedger.Builder ledger;
    private final List<LiveTree> liveTrees;
    private final List<ProvenBound> provenBounds;
    private Frontier frontier;
    private int nextTreeId;

    /** Starts from {@code previous}, with {@code frontier} as the round's tasks left it. */
    ProofUpdate(int round, ProofState previous, Frontier frontier, RoundLedger.Builder ledger) {
        this.round = round;
        this.ledger = ledger;
        this.liveTrees = new ArrayList<>(previous.liveTrees());
        this.provenBounds = new ArrayList<>(previous.provenBounds());
        this.frontier = frontier;
        this.nextTreeId = previous.nextTreeId();
    }

    /** Ends the trees that were refuted, and proves and returns those without an open subtree. */
    List<LiveTree> recordSearches(Set<Integer> refutedTreeIds, Map<Integer, Long> workByTreeId) {
        liveTrees.replaceAll(tree -> tree.addWork(workByTreeId.getOrDefault(tree.id(), 0L)));
        endTrees(tree -> refutedTreeIds.contains(tree.id()), BoundTreeEnd.Outcome.REFUTED);
        List<LiveTree> provenTrees =
                endTrees(tree -> frontier.findTree(tree.id()).getSize() == 0, BoundTreeEnd.Outcome.PROVEN);
        for (LiveTree tree : provenTrees) {
            provenBounds.add(
                    new ProvenBound(tree.id(), tree.getNode(), tree.tree().bound()));
        }
        return provenTrees;
    }

    /** Closes every node whose bound has reached the incumbent, and ends the trees that can no longer raise a bound. */
    void pruneNodes(int incumbentObjective) {
        BitSet pruned = new BitSet();
        // Ancestors come first, so that one record closes as much as possible.
        provenBounds.sort(Comparator.comparingInt(proven -> proven.node().getDepth()));
        for (ProvenBound proven : provenBounds) {
            Frontier.Interval descendants = frontier.findDescendants(proven.node());
            if (proven.bound() >= incumbentObjective && pruned.nextClearBit(descendants.start()) < descendants.end()) {
                pruned.set(descendants.start(), descendants.end());
                ledger.addPruningTreeIds(proven.treeId());
            }
        }
        frontier = frontier.removeRanges(pruned);
        provenBounds.removeIf(proven -> frontier.findDescendants(proven.node()).getSize() == 0);
        endTrees(tree -> !canRaiseBound(tree.tree(), incumbentObjective), BoundTreeEnd.Outcome.ABANDONED);
    }

    void abandonTrees(List<BoundTree> trees) {
        endTrees(tree -> tree.openedRound() < round && trees.contains(tree.tree()), BoundTreeEnd.Outcome.ABANDONED);
    }

    /** Opens those of {@code trees} that can raise a bound, are not live already and pass {@code filter}. */
    void openTrees(List<BoundTree> trees, boolean blocksNode, int incumbentObjective, CertificateFilter filter) {
        List<OpenRange> rootRanges = new ArrayList<>();
        for (BoundTree tree : trees) {
            if (canRaiseBound(tree, incumbentObjective)
                    && (blocksNode
                            || liveTrees.stream().noneMatch(live -> live.tree().equals(tree)))
                    && filter.acceptTree(TreeRecords.encodeTree(nextTreeId, tree))) {
                int treeId = nextTreeId++;
                liveTrees.add(new LiveTree(treeId, tree, round, blocksNode, 0));
                ledger.addOpenedTrees(TreeRecords.encodeTree(treeId, tree));
                rootRanges.add(new OpenRange(treeId, NodeRange.fromSubtree(tree.rootChildren(), TreePath.ROOT), 0, 0));
            }
        }
        if (!rootRanges.isEmpty()) {
            Frontier.Interval end = new Frontier.Interval(frontier.getSize(), frontier.getSize());
            frontier = frontier.applyEdits(List.of(new Frontier.Edit(end, rootRanges)));
        }
    }

    private boolean canRaiseBound(BoundTree tree, int incumbentObjective) {
        int nodeBound = computeBound(TreePath.fromSteps(tree.nodePath()), incumbentObjective);
        return nodeBound < Math.min(tree.bound(), incumbentObjective);
    }

    /** Returns the least bound of the open subtrees at or below {@code node}, capped by the incumbent. */
    int computeBound(TreePath node, int incumbentObjective) {
        Frontier.Interval descendants = frontier.findDescendants(node);
        int[] bounds = new int[descendants.getSize()];
        Arrays.fill(bounds, Integer.MIN_VALUE);
        for (ProvenBound proven : provenBounds) {
            Frontier.Interval covered = frontier.findDescendants(proven.node());
            int end = Math.min(covered.end(), descendants.end()) - descendants.start();
            for (int index = Math.max(0, covered.start() - descendants.start()); index < end; index++) {
                bounds[index] = Math.max(bounds[index], proven.bound());
            }
        }
        return Arrays.stream(bounds).reduce(incumbentObjective, Math::min);
    }

    private List<LiveTree> endTrees(Predicate<LiveTree> condition, BoundTreeEnd.Outcome outcome) {
        Map<Boolean, List<LiveTree>> partition = liveTrees.stream().collect(Collectors.partitioningBy(condition));
        List<LiveTree> ended = requireNonNull(partition.get(true));
        BitSet removed = new BitSet();
        for (LiveTree tree : ended) {
            ledger.addEndedTrees(BoundTreeEnd.newBuilder().setTreeId(tree.id()).setOutcome(outcome));
            Frontier.Interval interval = frontier.findTree(tree.id());
            removed.set(interval.start(), interval.end());
        }
        frontier = frontier.removeRanges(removed);
        liveTrees.clear();
        liveTrees.addAll(partition.get(false));
        return ended;
    }

    FrontierSummary summarizeFrontier() {
        return new ProofState(frontier, liveTrees, provenBounds, nextTreeId).summarizeFrontier();
    }

    ProofState buildState() {
        return new ProofState(frontier.encodeSegments(), List.copyOf(liveTrees), List.copyOf(provenBounds), nextTreeId);
    }
}
