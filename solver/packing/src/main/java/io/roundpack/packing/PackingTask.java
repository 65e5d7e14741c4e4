package io.roundpack.packing;

import com.google.protobuf.ByteString;
import io.roundpack.packing.hints.Heuristic;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.RootTypes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.packing.strategy.HeuristicRunner;
import io.roundpack.packing.tree.PackingTreeSearch;
import io.roundpack.packing.tree.TreeNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Routes the calls of one task attempt to the heuristics and the two trees. */
final class PackingTask implements SearchTask {
    private record LoadedBoundTree(BoundTree tree, TreeNode node, PricingTree pricingTree) {}

    private final RootTypes rootTypes;
    private final int initialHostCount;
    private final Incumbent incumbent;
    private final HeuristicRunner heuristics;
    private final TreeNode root;
    private final PackingTreeSearch treeSearch;
    private @Nullable LoadedBoundTree lastBoundTree;

    PackingTask(
            RootTypes rootTypes, SearchState state, Supplier<SearchHints> hints, long seed, boolean usesHeuristics) {
        this.rootTypes = rootTypes;
        SeededRandom random = new SeededRandom(seed);
        initialHostCount = state.incumbent().objective();
        incumbent = new Incumbent(rootTypes.groupItems(PackingRecords.toHosts(state.incumbent())), state.lowerBound());
        heuristics = new HeuristicRunner(rootTypes.getNode(), hints, incumbent, random);
        root = TreeNode.createRoot(rootTypes.getNode());
        treeSearch = new PackingTreeSearch(root, heuristics::getRootStart, incumbent, random, usesHeuristics);
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        heuristics.runHeuristic(PackingRecords.parseMessage(Heuristic.parser(), heuristic), budget);
    }

    @Override
    public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
        return treeSearch.search(subtree, budget, certificates);
    }

    @Override
    public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
        if (lastBoundTree == null || !lastBoundTree.tree().equals(tree)) {
            TreeNode node = root.followPath(tree.nodePath());
            BoundCertificate certificate = PackingRecords.parseMessage(BoundCertificate.parser(), tree.definition());
            lastBoundTree = new LoadedBoundTree(tree, node, new PricingTree(node.getProblem(), certificate));
        }
        TreeNode node = lastBoundTree.node();
        return lastBoundTree
                .pricingTree()
                .search(subtree, budget, pattern -> heuristics.addRootColumn(node.expandComposites(pattern)));
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return incumbent.getHostCount() < initialHostCount
                ? Optional.of(PackingRecords.toSolution(rootTypes.assignItems(incumbent.getHosts())))
                : Optional.empty();
    }

    @Override
    public ByteString getSummary() {
        return heuristics.buildFindings().toByteString();
    }
}
