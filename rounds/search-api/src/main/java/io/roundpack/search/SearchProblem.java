package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.List;

/** One immutable instance of a minimization problem. The driver and the workers each build it from the same bytes. */
public interface SearchProblem {
    /** Returns a feasible solution and a simple bound, quickly. */
    InitialState createInitialState();

    /**
     * Checks a solution before it becomes the incumbent.
     *
     * @throws IllegalArgumentException if {@code solution} is infeasible or misstates its objective
     */
    void checkSolution(Solution solution);

    /** Plans a round with at least one task. Called only while the lower bound is below the incumbent. */
    RoundRequest planRound(SearchState state, FrontierSummary frontier, RoundLimits limits);

    /** Returns whether further rounds are so unlikely to move a bound that the search should end with its gap. */
    default boolean isStalled(SearchState state) {
        return false;
    }

    /** Starts a task. {@code seed} differs for each run seed, round and task. */
    SearchTask createTask(SearchState state, long seed);

    /**
     * Reduces summaries, in task order, to one value of bounded size. The result may be combined again. The reduction
     * need not be associative, so the shape of a merge tree must depend on the plan alone.
     */
    ByteString combineSummaries(List<ByteString> summaries);

    /**
     * Merges the outputs of a round's complete standalone tasks, of which there is at least one. Any subset of the planned
     * tasks may be complete.
     *
     * @param state that from which the round was planned
     * @param outputs in task order
     * @return a solution that is at least as good, and the hints for {@link #concludeRound}. Its bound is ignored.
     */
    default SearchState mergeStandaloneOutputs(SearchState state, List<ByteString> outputs) {
        throw new UnsupportedOperationException("The problem has no standalone tasks.");
    }

    /**
     * Finishes the merge of a round.
     *
     * @param state the merged incumbent and bound, with the hints that the round started from
     * @param frontier the merged frontier
     * @param summary the combined summary of the complete tasks
     */
    RoundConclusion concludeRound(SearchState state, FrontierSummary frontier, ByteString summary);
}
