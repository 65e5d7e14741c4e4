package io.roundpack.engine.testing;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.ClosedSubtree;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** One task of a {@link SyntheticProblem}. */
final class SyntheticTask implements SearchTask {
    private final SyntheticProblem problem;
    private final SyntheticTree tree;
    private final SearchState state;
    private final SplittableRandom random;
    private final boolean isMixed;
    private Solution incumbent;

    SyntheticTask(SyntheticProblem problem, SearchState state, long seed) {
        this.problem = problem;
        this.tree = problem.tree();
        this.state = state;
        this.random = new SplittableRandom(seed + Arrays.hashCode(state.hints().toByteArray()));
        this.isMixed = problem.strategy() == SyntheticProblem.Strategy.MIXED;
        this.incumbent = state.incumbent();
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        budget.charge(problem.nodeCost());
        Solution leaf = problem.findLeaf(random::nextInt);
        if (leaf.objective() < incumbent.objective()) {
            incumbent = leaf;
        }
    }

    @Override
    public MainTreeResult searchMainTree(OpenSubtree input, WorkBudget budget, CertificateSink certificates) {
        Subtree subtree = input.subtree();
        if (isMixed && subtree.siblingCount() == 1 && input.visitCount() < 2 && random.nextInt(3) == 0) {
            SyntheticTree.Node node = SyntheticSearch.findNode(tree, tree.getRoot(), subtree.path());
            if (node.bound() < incumbent.objective() && !tree.isLeaf(node)) {
                int bound = 1 + random.nextInt(node.bound(), incumbent.objective());
                return new MainTreeResult(
                        List.of(), List.of(input), List.of(problem.createBoundTree(subtree.path(), bound)), 0);
            }
        }
        BoundTreeResult.Searched searched = new SyntheticSearch(tree, problem.nodeCost(), budget, this::visitMainNode)
                .searchSubtree(tree.getRoot(), subtree);
        searched.closed().forEach(closed -> certifySiblings(closed, certificates));
        return new MainTreeResult(
                searched.closed().stream()
                        .map(closed -> new ClosedSubtree(closed, incumbent.objective()))
                        .toList(),
                searched.open().stream().map(open -> new OpenSubtree(open, 0)).toList(),
                List.of(),
                searched.nodeCount());
    }

    private SyntheticSearch.Action visitMainNode(SyntheticTree.Node node, List<Step> path) {
        if (node.bound() < incumbent.objective() && tree.isLeaf(node)) {
            var steps = path.iterator();
            incumbent = problem.findLeaf(childCount -> steps.next().childIndex());
        }
        return node.bound() < incumbent.objective() ? SyntheticSearch.Action.EXPAND : SyntheticSearch.Action.CLOSE;
    }

    private void certifySiblings(Subtree closed, CertificateSink certificates) {
        List<Step> path = new ArrayList<>(closed.path());
        certificates.accept(closed.path(), incumbent.objective(), ByteString.EMPTY);
        for (int offset = 1; offset < closed.siblingCount(); offset++) {
            Step previous = path.remove(path.size() - 1);
            path.add(previous.withChildIndex(previous.childIndex() + 1));
            certificates.accept(path, incumbent.objective(), ByteString.EMPTY);
        }
    }

    @Override
    public BoundTreeResult searchBoundTree(BoundTree boundTree, Subtree subtree, WorkBudget budget) {
        AtomicBoolean refuted = new AtomicBoolean();
        SyntheticSearch search = new SyntheticSearch(tree, problem.nodeCost(), budget, (node, path) -> {
            if (node.bound() >= boundTree.bound()) {
                return SyntheticSearch.Action.CLOSE;
            }
            refuted.set(tree.isLeaf(node));
            return refuted.get() ? SyntheticSearch.Action.STOP : SyntheticSearch.Action.EXPAND;
        });
        BoundTreeResult.Searched searched =
                search.searchSubtree(SyntheticSearch.findNode(tree, tree.getRoot(), boundTree.nodePath()), subtree);
        return refuted.get() ? new BoundTreeResult.Refuted(searched.nodeCount()) : searched;
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return Optional.of(incumbent)
                .filter(solution -> solution.objective() < state.incumbent().objective());
    }

    @Override
    public ByteString getSummary() {
        return isMixed ? ByteString.copyFrom(Longs.toByteArray(random.nextLong())) : ByteString.EMPTY;
    }
}
