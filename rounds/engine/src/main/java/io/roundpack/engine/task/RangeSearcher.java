package io.roundpack.engine.task;

import io.roundpack.engine.tree.ClosedRange;
import io.roundpack.engine.tree.OpenRange;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** One budgeted depth-first search, in either kind of tree. */
interface RangeSearcher {
    /**
     * A cover of the searched subtree.
     *
     * @param open in depth-first order
     * @param blocked open nodes that wait for a bound tree
     */
    record Outcome(List<ClosedRange> closed, List<OpenRange> open, List<OpenRange> blocked) {}

    /** Returns nothing if the search refuted the tree. */
    Optional<Outcome> searchRange(OpenRange input, WorkBudget budget);
}
