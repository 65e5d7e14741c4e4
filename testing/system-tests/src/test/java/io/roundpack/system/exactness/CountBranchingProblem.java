package io.roundpack.system.exactness;

import io.roundpack.engine.testing.ForwardingProblem;
import io.roundpack.packing.hints.CountProverRecord;
import io.roundpack.packing.hints.SearchHints;
import io.roundpack.search.SearchProblem;
import io.roundpack.search.SearchState;
import io.roundpack.search.SearchTask;

/** Tells every task that count trees have worked at the root, so that the packing tree uses them at its nodes. */
final class CountBranchingProblem extends ForwardingProblem {
    private static final SearchHints HINTS = SearchHints.newBuilder()
            .setCountProver(CountProverRecord.newBuilder().setHasProofOnClasses(true))
            .build();

    CountBranchingProblem(SearchProblem delegate) {
        super(delegate);
    }

    @Override
    public SearchTask createTask(SearchState state, long seed) {
        return super.createTask(new SearchState(state.incumbent(), state.lowerBound(), HINTS.toByteString()), seed);
    }
}
