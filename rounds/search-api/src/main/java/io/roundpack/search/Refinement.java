package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A second problem, which derives a result from the incumbent: at once in the tasks of the search's first round, and if
 * that does not settle it, in rounds of its own after the search has stopped. It changes neither the incumbent nor a
 * bound of the search. In each {@link SearchState} that it receives, {@code hints} is the content that {@link
 * #mergeResults} last returned for this incumbent, or empty. That content is stored, so every later code version must
 * read it.
 */
public interface Refinement {
    /** The rounds for which a search that reaches a limit leaves time, the work units of each of their slots, and the greatest share of a limit that they get. */
    record Reserve(int roundCount, long budget, int slotCount, double maxShare) {
        public static final Reserve NONE = new Reserve(0, 0, 1);

        private static final double DEFAULT_MAX_SHARE = 0.3;

        public Reserve(int roundCount, long budget, int slotCount) {
            this(roundCount, budget, slotCount, DEFAULT_MAX_SHARE);
        }
    }

    Reserve estimateReserve(RoundLimits limits);

    /** Returns whether every result has a greater objective than {@code objective}, so that no better incumbent changes it. */
    default boolean excludesObjective(int objective) {
        return false;
    }

    /**
     * Plans tasks that stand in for round 1. Each follows one task of the search's first round, in the same attempt, and
     * gets that task's best solution as its incumbent. So their results may belong to other solutions than the one that
     * {@link #mergeResults} gets, but at least one belongs to a solution with the same objective. An empty result is left
     * out.
     *
     * @param state round 0
     * @param limits its {@code slotCount} is the number of tasks that can have a follow-up
     */
    default List<HeuristicTask> planFollowUps(SearchState state, RoundLimits limits) {
        return List.of();
    }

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
