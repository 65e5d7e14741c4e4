package io.roundpack.verifier.ledger;

import static io.roundpack.verifier.VerificationException.checkCondition;
import static io.roundpack.verifier.VerificationException.checkValue;

import io.roundpack.records.ledger.BoundTreeEnd;
import io.roundpack.records.ledger.BoundTreeEnd.Outcome;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.SubtreeList;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.records.ledger.TaskRecord;
import io.roundpack.records.ledger.TreeSubtrees;
import io.roundpack.verifier.certificate.PackingRules;
import java.util.ArrayList;
import java.util.List;

/** The lifetime of every bound tree of a run. */
final class BoundTrees {
    private static final String BOUND_TREE_KIND = "bound_tree";
    private final List<Tree> trees = new ArrayList<>();

    static final class Tree {
        final BoundTreeRecord record;
        final TreeShape shape;
        final boolean hasCountTrees;
        final int openRound;
        int endRound = Integer.MAX_VALUE;
        boolean isProven;
        long estimatedNodeCount;
        long estimatedWorkUnits;

        /** By round, and only for a count tree. */
        final List<SubtreeList> closedSubtrees = new ArrayList<>();

        private Tree(BoundTreeRecord record, int openRound) {
            this.record = record;
            shape = TreeShape.deriveShape(record);
            hasCountTrees = PackingRules.countCountTrees(record.getDefinition()) > 0;
            this.openRound = openRound;
        }
    }

    static NodeCertificate toCertificate(BoundTreeRecord record) {
        return NodeCertificate.newBuilder()
                .addAllNode(record.getNodeList())
                .setBound(record.getBound())
                .setCertificate(record.getDefinition())
                .build();
    }

    /** Applies the ledger of the next round, and returns the trees that it declares proven. */
    List<Tree> applyLedger(int round, RoundLedger ledger, List<TaskKindRecord> taskKinds) {
        long workUnits = taskKinds.stream()
                .filter(kind -> kind.getKind().equals(BOUND_TREE_KIND))
                .mapToLong(TaskKindRecord::getWorkUnits)
                .sum();
        long nodeCount = ledger.getTasksList().stream()
                .mapToLong(TaskRecord::getBoundNodeCount)
                .sum();
        for (TreeSubtrees closed : ledger.getClosedBoundSubtreesList()) {
            Tree tree = getLiveTree(closed.getTreeId(), round);
            tree.estimatedNodeCount += nodeCount / ledger.getClosedBoundSubtreesCount();
            tree.estimatedWorkUnits += workUnits / ledger.getClosedBoundSubtreesCount();
            if (tree.hasCountTrees) {
                tree.closedSubtrees.add(closed.getSubtrees());
            }
        }
        List<Tree> provenTrees = new ArrayList<>();
        for (BoundTreeEnd end : ledger.getEndedTreesList()) {
            Tree tree = getLiveTree(end.getTreeId(), round);
            checkCondition(tree.endRound != round, "tree %d ends twice", end.getTreeId());
            tree.endRound = round;
            tree.isProven = end.getOutcome() == Outcome.PROVEN;
            if (tree.isProven) {
                provenTrees.add(tree);
            } else {
                tree.closedSubtrees.clear();
            }
        }
        for (BoundTreeRecord record : ledger.getOpenedTreesList()) {
            checkValue("tree_id of a new tree", record.getTreeId(), trees.size() + 1L);
            checkCondition(record.getRootChildCount() > 0, "the root of tree %d has no child", record.getTreeId());
            trees.add(new Tree(record, round));
        }
        return provenTrees;
    }

    /** Checks that no tree is open after {@code round}, and keeps all of them from pruning a node. */
    void revokeTrees(int round) {
        for (Tree tree : trees) {
            checkCondition(tree.endRound <= round, "tree %d is open after a revocation", tree.record.getTreeId());
            tree.isProven = false;
        }
    }

    /** Returns a tree that opened no later and ended no earlier than {@code round}. */
    Tree getLiveTree(int treeId, int round) {
        Tree tree = getTree(treeId);
        checkCondition(tree.openRound <= round && round <= tree.endRound, "tree %d is not open", treeId);
        return tree;
    }

    /** Returns a tree that was proven no later than {@code round}. */
    BoundTreeRecord getProvenTree(int treeId, int round) {
        Tree tree = getTree(treeId);
        checkCondition(tree.isProven && tree.endRound <= round, "tree %d prunes its node but is not proven", treeId);
        return tree.record;
    }

    private Tree getTree(int treeId) {
        checkCondition(treeId >= 1 && treeId <= trees.size(), "bound tree %d was never opened", treeId);
        return trees.get(treeId - 1);
    }
}
