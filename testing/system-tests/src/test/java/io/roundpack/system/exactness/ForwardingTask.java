package io.roundpack.system.exactness;

import com.google.protobuf.ByteString;
import io.roundpack.search.SearchTask;
import io.roundpack.search.Solution;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Forwards the heuristics and the results to the real solver's task, for a test that changes the tree searches. */
abstract class ForwardingTask implements SearchTask {
    final SearchTask task;

    ForwardingTask(SearchTask task) {
        this.task = task;
    }

    @Override
    public void runHeuristic(ByteString heuristic, WorkBudget budget) {
        task.runHeuristic(heuristic, budget);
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
