package io.roundpack.engine.task;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.roundpack.engine.proto.TaskResult;
import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.NodeRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.engine.tree.TreePath;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.search.BoundTree;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Searches the main tree, and adds node counts, opened bound trees and a root certificate to {@code result}. */
record MainTreeSearcher(SearchTask task, CertificateSink certificates, TaskResult.Builder result)
        implements RangeSearcher {
    @Override
    public Optional<Outcome> searchRange(OpenRange input, WorkBudget budget) {
        Subtree subtree = input.range().toSubtree();
        MainTreeResult searched =
                task.searchMainTree(new OpenSubtree(subtree, input.visitCount()), budget, this::acceptCertificate);
        result.setNodeCount(result.getNodeCount() + searched.nodeCount());

        Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        TreePath reference = input.getPath();
        for (ClosedSubtree closed : searched.closed()) {
            NodeRange range = NodeRange.fromSubtree(closed.subtree(), reference);
            outcome.closed().add(new ClosedRange(range, closed.bound()));
            reference = range.path();
        }
        List<Subtree> blockedNodes = new ArrayList<>();
        for (BoundTree tree : searched.boundTrees()) {
            result.addOpenedTrees(TreeRecords.encodeTree(0, tree));
            blockedNodes.add(Subtree.ofNode(tree.nodePath()));
        }
        for (OpenSubtree open : searched.open()) {
            NodeRange range = NodeRange.fromSubtree(open.subtree(), reference);
            int minVisitCount = open.subtree().equals(subtree) ? input.visitCount() + 1 : 0;
            List<OpenRange> target = blockedNodes.removeIf(open.subtree()::equals) ? outcome.blocked() : outcome.open();
            target.add(new OpenRange(
                    input.treeId(),
                    range,
                    Math.max(open.visitCount(), minVisitCount),
                    OpenRange.encodeEstimate(open.estimatedWork())));
            reference = range.path();
        }
        checkState(blockedNodes.isEmpty(), "Bound trees were opened for nodes that are not open: %s.", blockedNodes);
        return Optional.of(outcome);
    }

    void acceptCertificate(List<Step> nodePath, int bound, ByteString certificate) {
        if (nodePath.isEmpty()) {
            result.setRootCertificate(TreeRecords.encodeCertificate(nodePath, bound, certificate));
        }
        certificates.accept(nodePath, bound, certificate);
    }
}
