package io.roundpack.engine.testing;

import com.google.protobuf.ByteString;
import io.roundpack.search.BoundTree;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.CertificateSink;
import io.roundpack.search.MainTreeResult;
import io.roundpack.search.OpenSubtree;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Forwards every call to the real solver's task except {@link #closeRoot}, so that each tree goes through the frontier. */
public abstract class ForwardingTask implements SearchTask {
    protected final SearchTask task;

    protected ForwardingTask(SearchTask task) {
        this.task = task;
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        task.runHeuristic(heuristic, budget);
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
        return task.getImprovedSolution();
    }

    @Override
    public ByteString getSummary() {
        return task.getSummary();
    }
}
