package io.roundpack.bench.rounds;

import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.model.InputOptions;
import io.roundpack.model.PackingRecords;
import io.roundpack.model.input.WorkloadReader;
import io.roundpack.packing.PackingProblem;
import io.roundpack.packing.ParameterParser;
import io.roundpack.packing.hints.SearchHints;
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

    private final double poolLevelCount;

    /** @param poolLevelCount the depth of a {@link ModelPoolTask model of a pool tree}, or 0 for none */
    StalledNightProblem(Path inputFile, List<String> solverParameters, double poolLevelCount) {
        super(new PackingProblem(
                PackingRecords.toRecord(WorkloadReader.readWorkload(inputFile, InputOptions.NONE)
                                .getInstance())
                        .toBuilder()
                        .setParameters(ParameterParser.parseAssignments(solverParameters).toBuilder()
                                .addAllDisabledKinds(poolLevelCount > 0 ? List.of() : List.of("pool_tree"))
                                .addDisabledKinds("packing_tree"))
                        .build()));
        this.poolLevelCount = poolLevelCount;
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        SearchTask task = super.createTask(state, seed);
        SearchHints hints = PackingRecords.parseMessage(SearchHints.parser(), state.hints());
        boolean isStalled = hints.getStalledWork() > MAX_REAL_STALLED_WORK && !hints.hasProof();
        return new ModelPoolTask(task, isStalled, hints.getPoolTree(), poolLevelCount);
    }
}
