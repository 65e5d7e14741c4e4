package io.roundpack.verifier.ledger;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.roundpack.records.ledger.BlobReference;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.verifier.VerificationException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that the subtrees that one round closed or added to the frontier cover exactly those that it removed from the
 * frontier. By induction, the closed and open subtrees of each tree then cover its root after every round. Unchanged
 * segments are not read, and rounds can be checked concurrently.
 */
final class RoundCoverage {
    static final int MAIN_TREE_ID = 0;

    private final RecordReader records;
    private final BoundTrees boundTrees;
    private final int round;
    private final Map<Integer, TreeChange> changes = new TreeMap<>();
    private final Map<Integer, Long> openCountDeltas = new TreeMap<>();

    private record TreeChange(SubtreeSet consumed, SubtreeSet produced) {}

    RoundCoverage(RecordReader records, BoundTrees boundTrees, int round) {
        this.records = records;
        this.boundTrees = boundTrees;
        this.round = round;
    }

    /** Checks the round, and returns the change in the number of open subtrees by tree id. */
    Map<Integer, Long> checkRound(
            boolean startsProof, List<BlobReference> oldFrontier, RoundLedger ledger, List<BlobReference> newFrontier)
            throws IOException {
        if (startsProof) {
            getChange(MAIN_TREE_ID).consumed.addPath(List.of());
        }
        ledger.getOpenedTreesList()
                .forEach(tree -> getChange(tree.getTreeId()).consumed.addPath(List.of()));
        for (BlobReference segment : subtractSegments(oldFrontier, newFrontier)) {
            for (TreeSubtrees open : records.readSegment(segment)) {
                getChange(open.getTreeId()).consumed.addSubtrees(open.getSubtrees());
                countOpenSubtrees(open, -1);
            }
        }
        for (BlobReference segment : subtractSegments(newFrontier, oldFrontier)) {
            for (TreeSubtrees open : records.readSegment(segment)) {
                addProduced(open);
                countOpenSubtrees(open, 1);
            }
        }
        ledger.getClosedBoundSubtreesList().forEach(this::addProduced);
        TreeChange mainTree = getChange(MAIN_TREE_ID);
        ledger.getTasksList().forEach(task -> mainTree.produced.addSubtrees(task.getClosed()));
        for (int treeId : ledger.getPruningTreeIdsList()) {
            List<Step> prunedNode = treeId == LedgerAudit.INITIAL_BOUND_ID
                    ? List.of()
                    : Step.decodeMainTreePath(
                            boundTrees.getProvenTree(treeId, round).getNodeList());
            mainTree.consumed.removeDescendants(prunedNode);
            mainTree.produced.removeDescendants(prunedNode);
        }
        changes.forEach(this::checkTree);
        return openCountDeltas;
    }

    private void checkTree(int treeId, TreeChange change) {
        if (treeId != MAIN_TREE_ID) {
            BoundTrees.Tree tree = boundTrees.getLiveTree(treeId, round);
            if (tree.endRound == round && !tree.isProven) {
                return;
            }
        }
        try {
            change.consumed.checkCoveredBy(change.produced);
        } catch (VerificationException e) {
            throw new VerificationException(e, "tree " + treeId);
        }
    }

    private static Multiset<BlobReference> subtractSegments(List<BlobReference> left, List<BlobReference> right) {
        return Multisets.difference(ImmutableMultiset.copyOf(left), ImmutableMultiset.copyOf(right));
    }

    private void addProduced(TreeSubtrees subtrees) {
        getChange(subtrees.getTreeId()).produced.addSubtrees(subtrees.getSubtrees());
    }

    private void countOpenSubtrees(TreeSubtrees open, long sign) {
        openCountDeltas.merge(open.getTreeId(), sign * open.getSubtrees().getSiblingCountsCount(), Long::sum);
    }

    private TreeChange getChange(int treeId) {
        return changes.computeIfAbsent(treeId, key -> {
            TreeShape shape = treeId == MAIN_TREE_ID ? TreeShape.BINARY : boundTrees.getLiveTree(treeId, round).shape;
            return new TreeChange(new SubtreeSet(shape), new SubtreeSet(shape));
        });
    }
}
