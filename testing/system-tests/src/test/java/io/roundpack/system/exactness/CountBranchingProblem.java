package io.roundpack.system.exactness;

import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.RootLpRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;

/** Tells every task that count trees have worked and the LP is at an integer, so that the packing tree's nodes use them. */
final class CountBranchingProblem extends ForwardingProblem {
    CountBranchingProblem(SearchProblem delegate) {
        super(delegate);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        SearchHints hints = SearchHints.newBuilder()
                .setCountProver(CountProverRecord.newBuilder().setHasProofOnClasses(true))
                .setRootLp(
                        RootLpRecord.newBuilder().setObjective(state.incumbent().objective() - 1))
                .build();
        return super.createTask(new SearchState(state.incumbent(), state.lowerBound(), hints.toByteString()), seed);
    }
}
