package io.roundpack.bench.rounds;

import com.google.protobuf.ByteString;
import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.engine.testing.ForwardingTask;
import io.roundpack.model.InputOptions;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.ParameterParser;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.packing.hints.TaskSummary;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;
import io.roundpack.search.WorkBudget;
import java.nio.file.Path;
import java.util.List;

/**
 * A night that stays open, under the real planner. The solver runs until the search has stalled for a few seconds of work.
 * From then on a heuristic only charges its budget, so that a simulation of 400 workers is cheap.
 */
final class StalledNightProblem extends ForwardingProblem {
    private static final long MAX_REAL_STALLED_WORK = 10 * WorkBudget.UNITS_PER_SECOND;

    StalledNightProblem(Path inputFile, List<String> solverParameters) {
        super(new PackingProblem(
                PackingRecords.toRecord(WorkloadReader.readWorkload(inputFile, InputOptions.NONE)
                                .getInstance())
                        .toBuilder()
                        .setParameters(ParameterParser.parseAssignments(solverParameters).toBuilder()
                                .addDisabledKinds("pool_tree")
                                .addDisabledKinds("packing_tree"))
                        .build()));
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        SearchTask task = super.createTask(state, seed);
        SearchHints hints = PackingRecords.parseMessage(SearchHints.parser(), state.hints());
        if (hints.getStalledWork() <= MAX_REAL_STALLED_WORK || hints.hasProof()) {
            return task;
        }
        return new ForwardingTask(task) {
            private long work;

            @Override
            public void runHeuristic(ByteString heuristic, WorkBudget budget) {
                work = budget.getRemaining();
                budget.charge(work);
            }

            @Override
            public ByteString getSummary() {
                return TaskSummary.newBuilder().setWork(work).build().toByteString();
            }
        };
    }
}
