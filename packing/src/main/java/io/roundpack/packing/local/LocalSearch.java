package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;

/** Searches for feasible placements. Every result is a pure function of the arguments. */
public final class LocalSearch {
    private LocalSearch() {}

    /**
     * Returns the best feasible placement found with fewer hosts than {@code start}. The search stops at {@code
     * lowerBound} hosts or when {@code budget} is exhausted.
     */
    public static Optional<List<Pattern>> reduceHosts(
            PackingNode node, List<Pattern> start, int lowerBound, long seed, WorkBudget budget) {
        Assignment assignment = Assignment.fromPatterns(new ScaledItems(node), start, start.size());
        OverloadSearch search = new OverloadSearch(assignment, new SeededRandom(seed), budget);
        Optional<List<Pattern>> best = Optional.empty();
        while (assignment.getHostCount() > Math.max(1, lowerBound)) {
            assignment.removeHost(assignment.getHostCount() - 1);
            if (!search.findFeasible()) {
                break;
            }
            best = Optional.of(assignment.toPatterns());
        }
        return best;
    }

    /**
     * Returns a feasible placement on at most {@code hostCount} hosts, if one is found within {@code budget}.
     *
     * @param partial the loads to start from, all of which may change. Copies that they lack are added; surplus copies
     *     and loads beyond {@code hostCount} are dropped.
     */
    public static Optional<List<Pattern>> complete(
            PackingNode node, List<Pattern> partial, int hostCount, long seed, WorkBudget budget) {
        if (hostCount < 1) {
            return hostCount == 0 && node.countItems() == 0 ? Optional.of(List.of()) : Optional.empty();
        }
        Assignment assignment = Assignment.fromPatterns(new ScaledItems(node), partial, hostCount);
        return new OverloadSearch(assignment, new SeededRandom(seed), budget).findFeasible()
                ? Optional.of(assignment.toPatterns())
                : Optional.empty();
    }
}
