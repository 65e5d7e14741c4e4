package io.roundpack.search;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * The problem's side of one task attempt. It may keep warm starts between calls. Each search is depth-first and makes
 * progress even with an exhausted budget; the caller chooses the order of subtrees and splits sibling ranges.
 */
public interface SearchTask {
    /** Runs the input of one of {@link RoundRequest#heuristics()}. A heuristic cannot close a subtree or raise a bound. */
    void runHeuristic(ByteString heuristic, WorkBudget budget);

    /**
     * Follows a heuristic of round 1, so that an easy instance needs no second job. If the heuristic has proposed a bound
     * tree that proves this task's best solution optimal, this searches all of it, and emits its definition as the
     * root's certificate once it is closed. That closes the root.
     *
     * @return the nodes searched
     */
    default long closeRoot(WorkBudget budget, CertificateSink certificates) {
        return 0;
    }

    MainTreeResult searchMainTree(OpenSubtree subtree, WorkBudget budget, CertificateSink certificates);

    BoundTreeResult searchBoundTree(BoundTree tree, Subtree subtree, WorkBudget budget);

    /** Returns the best solution of this task, if it is better than the round's incumbent. */
    Optional<Solution> getImprovedSolution();

    /** Returns this task's contribution to the next hints, of bounded size; may be empty. */
    ByteString getSummary();
}
