package io.roundpack.bench.rounds;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.roundpack.bench.proof.RootProofProblem;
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
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/**
 * Searches the last root pricing tree of a run again, with each node charged so that the tree takes a
 * given time. A tree of seconds then has its real shape and the duration of one that takes worker-hours. Not
 * thread-safe.
 */
final class ScaledPricingProblem extends RootProofProblem implements SearchTask {
    private final SearchTask packingTask;
    private final double chargedUnitsPerNode;
    private final double timeScale;

    ScaledPricingProblem(Path outputDirectory, int boundSlack, double totalUnits, int heuristicSlotCount)
            throws IOException {
        super(readDefinition(outputDirectory, boundSlack), heuristicSlotCount);
        BoundTree tree = getTree();
        packingTask = createPackingTask();
        WorkBudget budget = new WorkBudget(Long.MAX_VALUE);
        BoundTreeResult result = packingTask.searchBoundTree(tree, tree.rootChildren(), budget);
        checkArgument(
                result instanceof BoundTreeResult.Searched,
                "The tree is refuted; raise --bound-slack (%s).",
                boundSlack);
        long nodeCount = result.nodeCount();
        chargedUnitsPerNode = totalUnits / nodeCount;
        timeScale = totalUnits / budget.getUsed();
        System.out.printf(
                Locale.ROOT,
                "pricing tree for bound %d: %,d nodes, scaled %.0fx%n",
                tree.bound(),
                nodeCount,
                timeScale);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return this;
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        budget.charge(budget.getRemaining());
    }

    @Override
    public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
        throw new UnsupportedOperationException("No round requests a slot for the main tree.");
    }

    @Override
    public BoundTreeResult searchBoundTree(BoundTree boundTree, Subtree subtree, WorkBudget budget) {
        BoundTreeResult result = packingTask.searchBoundTree(
                boundTree, subtree, new WorkBudget((long) (budget.getRemaining() / timeScale)));
        budget.charge((long) (result.nodeCount() * chargedUnitsPerNode));
        return result;
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return Optional.empty();
    }

    @Override
    public ByteString getSummary() {
        return ByteString.EMPTY;
    }
}
