package io.roundpack.bench.rounds;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.tree.TreeRecords;
import io.roundpack.packing.PackingProblem;
import io.roundpack.records.ledger.BoundTreeRecord;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.InitialState;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import io.roundpack.store.DirectoryRunStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * Searches the last root pricing tree of a run again, with each node charged so that the tree takes a
 * given time. A tree of seconds then has its real shape and the duration of one that takes worker-hours. Not
 * thread-safe.
 */
final class ScaledPricingProblem implements SearchProblem, SearchTask {
    private final SearchTask packingTask;
    private final BoundTree tree;
    private final double chargedUnitsPerNode;
    private final double timeScale;
    private final int heuristicSlotCount;

    ScaledPricingProblem(Path outputDirectory, int boundSlack, double totalUnits, int heuristicSlotCount)
            throws IOException {
        this.heuristicSlotCount = heuristicSlotCount;
        CommittedRun run = new CommittedRun(DirectoryRunStore.openReadOnly(outputDirectory.resolve("store")));
        tree = readLastRootTree(run, boundSlack);
        SearchProblem packing = PackingProblem.parse(run.readSpec().getProblem());
        packingTask = packing.createTask(packing.createInitialState().state(), 0);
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

    private static BoundTree readLastRootTree(CommittedRun run, int boundSlack) throws IOException {
        for (int round = run.readLastReport().orElseThrow().round(); round > 0; round--) {
            for (BoundTreeRecord record : run.readLedger(round).getOpenedTreesList()) {
                if (record.getNodeCount() == 0) {
                    int bound = record.getBound() - boundSlack;
                    BoundCertificate certificate = BoundCertificate.parseFrom(record.getDefinition()).toBuilder()
                            .setBound(bound)
                            .build();
                    return new BoundTree(
                            List.of(),
                            bound,
                            certificate.toByteString(),
                            TreeRecords.decodeTree(record).rootChildren());
                }
            }
        }
        throw new IllegalArgumentException("The run opened no pricing tree for the root.");
    }

    @Override
    public InitialState createInitialState() {
        Solution incumbent = new Solution(tree.bound(), ByteString.EMPTY);
        return new InitialState(new SearchState(incumbent, 0, ByteString.EMPTY), ByteString.EMPTY);
    }

    @Override
    public void checkSolution(Solution solution) {}

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        if (frontier.boundTrees().isEmpty()) {
            return new RoundRequest(1, List.of(ByteString.EMPTY), 0, 0);
        }
        return new RoundRequest(
                limits.suggestedBudget(),
                Collections.nCopies(heuristicSlotCount, ByteString.EMPTY),
                0,
                limits.slotCount() - heuristicSlotCount);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return this;
    }

    @Override
    public ByteString combineFindings(List<ByteString> findings) {
        return ByteString.EMPTY;
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString findings) {
        return new RoundConclusion(ByteString.EMPTY, List.of(tree), List.of());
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
        BoundTreeResult result =
                packingTask.searchBoundTree(tree, subtree, new WorkBudget((long) (budget.getRemaining() / timeScale)));
        budget.charge((long) (result.nodeCount() * chargedUnitsPerNode));
        return result;
    }

    @Override
    public Optional<Solution> getImprovedSolution() {
        return Optional.empty();
    }

    @Override
    public ByteString getFindings() {
        return ByteString.EMPTY;
    }
}
