package io.roundpack.engine.testing;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.search.BoundTree;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.HeuristicTask;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Step;
import io.roundpack.search.Subtree;
import io.roundpack.store.BlobId;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/**
 * Finds the cheapest leaf of a {@link SyntheticTree}. A solution holds one byte for each child index on its path.
 *
 * @param nodeCost the work units per node
 */
public record SyntheticProblem(SyntheticTree tree, long nodeCost, Strategy strategy) implements SearchProblem {
    /** Which of the engine's features the search uses. */
    public enum Strategy {
        MAIN_TREE,
        /** One heuristic round, then a bound tree for the root. */
        BOUND_TREE,
        /** Everything: heuristics, hints, and bound trees of all kinds that are proven, refuted and abandoned. */
        MIXED
    }

    /** Returns a task function that runs this problem, whatever the run's problem definition. */
    public SearchTaskFunction createTaskFunction() {
        return new SearchTaskFunction("synthetic", definition -> this);
    }

    @Override
    public InitialState createInitialState() {
        return new InitialState(
                new SearchState(
                        findLeaf(childCount -> childCount - 1), tree.getRoot().bound(), ByteString.EMPTY),
                ByteString.EMPTY);
    }

    /** Descends from the root, with {@code selectChild} mapping each child count to a child index. */
    Solution findLeaf(UnaryOperator<Integer> selectChild) {
        ByteString.Output content = ByteString.newOutput();
        SyntheticTree.Node node = tree.getRoot();
        for (var children = tree.createChildren(node); !children.isEmpty(); children = tree.createChildren(node)) {
            int childIndex = selectChild.apply(children.size());
            content.write(childIndex);
            node = children.get(childIndex);
        }
        return new Solution(node.bound(), content.toByteString());
    }

    @Override
    public void checkSolution(Solution solution) {
        ByteString.ByteIterator indexes = solution.content().iterator();
        checkArgument(
                findLeaf(childCount -> Byte.toUnsignedInt(indexes.nextByte())).equals(solution),
                "solution (%s) is not a leaf with that objective.",
                solution);
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        int slotCount = limits.slotCount();
        long budget = limits.suggestedBudget();
        List<HeuristicTask> heuristic = List.of(new HeuristicTask("random_leaf", ByteString.EMPTY, budget));
        return switch (strategy) {
            case MAIN_TREE -> new RoundRequest(budget, List.of(), slotCount, 0);
            case BOUND_TREE ->
                frontier.boundTrees().isEmpty()
                        ? new RoundRequest(budget, heuristic, 0, 0)
                        : new RoundRequest(budget, List.of(), 0, slotCount);
            case MIXED -> new RoundRequest(budget, heuristic, (slotCount + 1) / 2, (slotCount + 1) / 2);
        };
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return new SyntheticTask(this, state, seed);
    }

    /** Returns a hash, so that a missing, duplicated or reordered finding changes all later rounds. */
    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return BlobId.hashContent(ByteString.copyFrom(summaries)).bytes();
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        int objective = state.incumbent().objective();
        List<BoundTree> liveTrees = frontier.boundTrees();
        if (strategy != Strategy.MIXED) {
            boolean opensTree = strategy == Strategy.BOUND_TREE && liveTrees.isEmpty();
            return new RoundConclusion(
                    ByteString.EMPTY,
                    opensTree ? List.of(createBoundTree(List.of(), objective)) : List.of(),
                    List.of());
        }
        ByteString hints = combineSummaries(List.of(state.hints(), summary));
        SplittableRandom random = new SplittableRandom(Arrays.hashCode(hints.toByteArray()));
        int bound = 1 + random.nextInt(state.lowerBound(), objective);
        return new RoundConclusion(
                hints,
                random.nextInt(4) == 0 ? List.of(createBoundTree(List.of(), bound)) : List.of(),
                liveTrees.stream().filter(liveTree -> random.nextInt(16) == 0).toList());
    }

    /** Returns the claim that no leaf under an inner node is below {@code bound}. Its tree is the node's subtree. */
    BoundTree createBoundTree(List<Step> nodePath, int bound) {
        int childCount = tree.createChildren(SyntheticSearch.findNode(tree, tree.getRoot(), nodePath))
                .size();
        return new BoundTree(
                nodePath, bound, ByteString.EMPTY, new Subtree(List.of(new Step(0, childCount, 0)), childCount));
    }
}
