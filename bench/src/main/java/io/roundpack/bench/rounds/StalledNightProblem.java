package io.roundpack.bench.rounds;

import com.google.protobuf.ByteString;
import io.roundpack.model.InputOptions;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.ParameterParser;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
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
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A night that stays open, under the real planner. The solver runs until the search has stalled for a few seconds of work.
 * From then on a heuristic only charges its budget, so that a simulation of 400 workers is cheap.
 */
final class StalledNightProblem implements SearchProblem {
    private static final long MAX_REAL_STALLED_WORK = 10 * WorkBudget.UNITS_PER_SECOND;

    private final PackingProblem packing;

    StalledNightProblem(Path inputFile, List<String> solverParameters) {
        packing = new PackingProblem(
                PackingRecords.toRecord(WorkloadReader.readWorkload(inputFile, InputOptions.NONE)
                                .getInstance())
                        .toBuilder()
                        .setParameters(ParameterParser.parseAssignments(solverParameters).toBuilder()
                                .addDisabledKinds("pool_tree")
                                .addDisabledKinds("packing_tree"))
                        .build());
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        SearchTask task = packing.createTask(state, seed);
        SearchHints hints = PackingRecords.parseMessage(SearchHints.parser(), state.hints());
        if (hints.getStalledWork() <= MAX_REAL_STALLED_WORK || hints.hasProof()) {
            return task;
        }
        return new SearchTask() {
            private long work;

            @Override
            public void runHeuristic(ByteString heuristic, WorkBudget budget) {
                work = budget.getRemaining();
                budget.charge(work);
            }

            @Override
            public MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates) {
                return task.searchMainTree(subtree, budget, certificates);
            }

            @Override
            public BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget) {
                return task.searchBoundTree(tree, subtree, budget);
            }

            @Override
            public Optional<Solution> getImprovedSolution() {
                return Optional.empty();
            }

            @Override
            public ByteString getSummary() {
                return TaskSummary.newBuilder().setWork(work).build().toByteString();
            }
        };
    }

    @Override
    public InitialState createInitialState() {
        return packing.createInitialState();
    }

    @Override
    public void checkSolution(Solution solution) {
        packing.checkSolution(solution);
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        return packing.planRound(state, frontier, limits);
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return packing.combineSummaries(summaries);
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return packing.concludeRound(state, frontier, summary);
    }
}
