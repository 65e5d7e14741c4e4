package io.roundpack.system.exactness;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the real solver, but searches each pricing tree that closed a node again, through the frontier and with no
 * budget. An instance small enough for brute force would otherwise finish every pricing tree inside one task.
 */
final class DeferredPricingProblem extends ForwardingProblem {
    DeferredPricingProblem(SearchProblem solver) {
        super(solver);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return new DeferringTask(super.createTask(state, seed));
    }

    private static final class DeferringTask extends ForwardingTask {
        DeferringTask(SearchTask task) {
            super(task);
        }

        @Override
        public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
            Map<Subtree, BoundTree> treesByNode = new HashMap<>();
            MainTreeResult result = task.searchMainTree(subtree, budget, (path, bound, certificate) -> {
                certificates.accept(path, bound, certificate);
                int typeCount = countPricedTypes(certificate);
                if (typeCount > 0) {
                    Subtree rootChildren = new Subtree(List.of(new Step(0, typeCount, 0)), typeCount);
                    treesByNode.put(Subtree.ofNode(path), new BoundTree(path, bound, certificate, rootChildren));
                }
            });
            List<ClosedSubtree> closed = new ArrayList<>();
            List<OpenSubtree> open = new ArrayList<>();
            List<BoundTree> trees = new ArrayList<>();
            for (ClosedSubtree node : result.closed()) {
                if (treesByNode.containsKey(node.subtree())) {
                    open.add(new OpenSubtree(node.subtree(), 0));
                    trees.add(treesByNode.get(node.subtree()));
                } else {
                    closed.add(node);
                }
            }
            open.addAll(result.open());
            trees.addAll(result.boundTrees());
            return new MainTreeResult(closed, open, trees, result.nodeCount());
        }

        private static int countPricedTypes(ByteString certificate) {
            try {
                return BoundCertificate.parseFrom(certificate).getPrices().getOrderCount();
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
            budget.charge(budget.getRemaining());
            return task.searchBoundTree(tree, subtree, budget);
        }
    }
}
