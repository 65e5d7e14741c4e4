package io.roundpack.engine.testing;

import com.google.protobuf.ByteString;
import io.roundpack.search.FrontierSummary;
import io.roundpack.search.InitialState;
import io.roundpack.search.RoundConclusion;
import io.roundpack.search.RoundLimits;
import io.roundpack.search.RoundRequest;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import java.util.List;

/** Forwards every call to the real solver, so that a test or a benchmark overrides only the one that it changes. */
public abstract class ForwardingProblem implements SearchProblem {
    private final SearchProblem solver;

    protected ForwardingProblem(SearchProblem solver) {
        this.solver = solver;
    }

    @Override
    public InitialState createInitialState() {
        return solver.createInitialState();
    }

    @Override
    public void checkSolution(Solution solution) {
        solver.checkSolution(solution);
    }

    @Override
    public RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits) {
        return solver.planRound(state, frontier, limits);
    }

    @Override
    public boolean isStalled(SearchState state) {
        return solver.isStalled(state);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return solver.createTask(state, seed);
    }

    @Override
    public ByteString combineSummaries(List<ByteString> summaries) {
        return solver.combineSummaries(summaries);
    }

    @Override
    public RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary) {
        return solver.concludeRound(state, frontier, summary);
    }
}
