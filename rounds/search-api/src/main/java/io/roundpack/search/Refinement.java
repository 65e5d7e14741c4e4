package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A heuristic second problem, which derives a result from the incumbent in a few rounds after the search has stopped.
 * It changes neither the incumbent nor a bound. In each {@link SearchState} that it receives, {@code hints} is the
 * content that {@link #mergeResults} last returned for this incumbent, or empty. That content is stored, so every later
 * code version must read it.
 */
public interface Refinement {
    /** Returns the greatest number of rounds. */
    int countRounds();

    /**
     * Plans a round of heuristics. A request without any ends the refinement.
     *
     * @param limits its {@code round} counts from 1 for each incumbent. A round that was shortened, or in which no task
     *     completed, is planned again with the same number
     */
    RoundRequest planRound(SearchState state, RoundLimits limits);

    /** Runs one of {@link RoundRequest#heuristics()}. */
    ByteString runTask(SearchState state, ByteString input, long seed, WorkBudget budget);

    /** Merges the results of at least one complete task, in task order, into non-empty content and its objective. */
    Solution mergeResults(SearchState state, List<ByteString> results);

    /** Returns the first problem's objective of the result that {@code state}'s non-empty content selects. */
    default int getDeliveredObjective(SearchState state) {
        return state.incumbent().objective();
    }
}
