package io.roundpack.packing;

import com.google.protobuf.ByteString;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.bound.CertificateTrees;
import io.roundpack.packing.classes.ItemClasses;
import io.roundpack.packing.hints.RootProof;
import io.roundpack.packing.hints.TaskInput;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.pool.CutProof;
import io.roundpack.packing.strategy.Strategy;
import io.roundpack.packing.strategy.TaskContext;
import io.roundpack.packing.tasks.PackingTreeTasks;
import io.roundpack.packing.tree.PackingTreeSearch;
import io.roundpack.packing.tree.TreeNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Routes the calls of one task attempt to the heuristics and the two trees. */
final class PackingTask implements SearchTask {
    private record LoadedBoundTree(BoundTree tree, TreeNode node, CertificateTrees.Searcher searcher) {}

    private final RootTypes rootTypes;
    private final int initialHostCount;
    private final Incumbent incumbent;
    private final Strategy strategy;
    private final TaskContext context;
    private final TreeNode root;
    private final PackingTreeSearch treeSearch;
    private @Nullable LoadedBoundTree lastBoundTree;

    PackingTask(RootTypes rootTypes, Strategy strategy, TaskContext context, boolean usesHeuristics) {
        this.rootTypes = rootTypes;
        this.strategy = strategy;
        this.context = context;
        incumbent = context.incumbent;
        initialHostCount = incumbent.getHostCount();
        root = TreeNode.createRoot(context.root);
        treeSearch = new PackingTreeSearch(
                root,
                context::getRootStart,
                () -> context.getHints().getPoolTree(),
                incumbent,
                context.random,
                usesHeuristics);
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        long usedWork = budget.getUsed();
        strategy.runTask(PackingRecords.parseMessage(TaskInput.parser(), heuristic), context, budget);
        context.addWork(budget.getUsed() - usedWork);
    }

    /** The tree is searched anew from its certificate, so nothing that the heuristic did is trusted. */
    @Override
    public long closeRoot(WorkBudget budget, CertificateSink certificates) {
        RootProof proposal = context.summary.getProposal();
        BoundCertificate certificate = proposal.getCertificate();
        if (certificate.getBound() < incumbent.getHostCount()
                || proposal.hasRepair()
                || proposal.getWork() > 2 * budget.getRemaining()) {
            return 0;
        }
        BoundTreeResult result = createSearcher(context.root, certificate, budget)
                .search(CertificateTrees.getRootChildren(certificate), budget, context::addRootColumn);
        if (result instanceof BoundTreeResult.Searched searched
                && searched.open().isEmpty()) {
            certificates.accept(List.of(), certificate.getBound(), certificate.toByteString());
        }
        return result.nodeCount();
    }

    @Override
    public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
        long usedWork = budget.getUsed();
        PackingTreeTasks.selectNodePricing(context.root, context.parameters, context.getHints(), initialHostCount)
                .ifPresent(pricing -> treeSearch.enableStrongBranching(pricing, context::addRootColumn));
        MainTreeResult result = treeSearch.search(subtree, budget, certificates);
        context.addWork(budget.getUsed() - usedWork);
        return result;
    }

    @Override
    public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
        if (lastBoundTree == null || !lastBoundTree.tree().equals(tree)) {
            TreeNode node = root.followPath(tree.nodePath());
            BoundCertificate certificate = PackingRecords.parseMessage(BoundCertificate.parser(), tree.definition());
            CertificateTrees.Searcher searcher = certificate.getPrices().getCutsCount() > 0
                    ? CutProof.createSearcher(node.getProblem(), certificate, budget)
                    : createSearcher(node.getProblem(), certificate, budget);
            lastBoundTree = new LoadedBoundTree(tree, node, searcher);
        }
        TreeNode node = lastBoundTree.node();
        long usedWork = budget.getUsed();
        BoundTreeResult result = lastBoundTree
                .searcher()
                .search(subtree, budget, pattern -> context.addRootColumn(node.expandComposites(pattern)));
        if (tree.nodePath().isEmpty()) {
            context.summary.setRootTreeWork(context.summary.getRootTreeWork() + budget.getUsed() - usedWork);
        }
        return result;
    }

    private CertificateTrees.Searcher createSearcher(
            PackingNode node, BoundCertificate certificate, WorkBudget budget) {
        return certificate.getItemClassesCount() > 0
                ? ItemClasses.createSearcher(rootTypes.getInstance(), certificate, budget)
                : CertificateTrees.createSearcher(node, certificate);
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return incumbent.getHostCount() < initialHostCount
                ? Optional.of(PackingProblem.toSolution(rootTypes, incumbent.getHosts()))
                : Optional.empty();
    }

    @Override
    public ByteString getSummary() {
        treeSearch.buildPoolSummary().ifPresent(context.summary::setPoolTree);
        return context.buildSummary().toByteString();
    }
}
