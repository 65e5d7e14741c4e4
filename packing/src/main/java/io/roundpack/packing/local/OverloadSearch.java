package io.roundpack.packing.local;

import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/** Minimizes weighted overload on a fixed number of hosts by moving and swapping single items. */
final class OverloadSearch {
    private static final int CONFLICT_EXCESS = ScaledItems.CAPACITY / 16;

    private final Assignment assignment;
    private final ScaledItems items;
    private final SeededRandom random;
    private final WorkBudget budget;
    /** By host, then dimension; the last entry weighs conflicts. */
    private final double[][] weights;

    OverloadSearch(Assignment assignment, SeededRandom random, WorkBudget budget) {
        this.assignment = assignment;
        this.random = random;
        this.budget = budget;
        items = assignment.items;
        weights = new double[assignment.getHostCount()][items.dimensionCount + 1];
        for (double[] row : weights) {
            Arrays.fill(row, 1);
        }
    }

    /** Assigns every item and returns whether the assignment became feasible within the budget. */
    boolean findFeasible() {
        int hostCount = assignment.getHostCount();
        for (int item = 0; item < items.itemCount; item++) {
            if (assignment.getHost(item) == Assignment.NO_HOST) {
                int host = random.nextInt(hostCount);
                assignment.moveItem(item, host);
                assignment.updateExcesses(host);
            }
        }
        long stepCount = 0;
        for (int host = 0, feasibleCount = 0; feasibleCount < hostCount; host = (host + 1) % hostCount) {
            feasibleCount++;
            if (assignment.isViolated(host)) {
                if (budget.isExhausted()) {
                    return false;
                }
                feasibleCount = 0;
                improveHost(host);
                if (++stepCount % hostCount == 0) {
                    for (double[] row : weights) {
                        Arrays.setAll(row, index -> 1 + 0.8 * (row[index] - 1));
                    }
                }
            }
        }
        return true;
    }

    private void improveHost(int host) {
        int none = items.itemCount;
        double bestChange = -1e-6;
        int[] best = null;
        double hostCost = computeCost(host, none, none);
        for (int other = 0; other < assignment.getHostCount(); other++) {
            double oldCost = hostCost + computeCost(other, none, none);
            IntList otherItems = assignment.getItems(other);
            for (int index = 0; other != host && index <= otherItems.size(); index++) {
                int incoming = index < otherItems.size() ? otherItems.get(index) : none;
                for (int position = 0; position < assignment.getItems(host).size(); position++) {
                    int outgoing = assignment.getItems(host).get(position);
                    double change =
                            computeCost(host, outgoing, incoming) + computeCost(other, incoming, outgoing) - oldCost;
                    if (change < bestChange) {
                        bestChange = change;
                        best = new int[] {outgoing, other, incoming};
                    }
                }
            }
        }
        budget.charge(5L
                * items.dimensionCount
                * items.itemCount
                * assignment.getItems(host).size());
        if (best != null) {
            assignment.moveItem(best[0], best[1]);
            if (best[2] != none) {
                assignment.moveItem(best[2], host);
            }
            assignment.updateExcesses(host);
            assignment.updateExcesses(best[1]);
        }
        for (int index = 0; index <= items.dimensionCount; index++) {
            int excess = index < items.dimensionCount
                    ? assignment.getExcesses(host)[index]
                    : assignment.getConflictCount(host);
            if (excess > 0) {
                weights[host][index] = Math.min(1e6, weights[host][index] * 1.2);
            }
        }
    }

    private double computeCost(int host, int removed, int added) {
        int conflictCount = assignment.getConflictCount(host);
        if (removed != items.itemCount) {
            conflictCount -= assignment.countConflicts(removed, host);
        }
        if (added != items.itemCount) {
            conflictCount += assignment.countConflicts(added, host);
            if (removed != items.itemCount && items.node.hasConflict(items.types[added], items.types[removed])) {
                conflictCount--;
            }
        }
        double cost = weights[host][items.dimensionCount] * conflictCount * CONFLICT_EXCESS;
        int[] excesses = assignment.getExcesses(host);
        for (int dimension = 0; dimension < excesses.length; dimension++) {
            int[] demands = items.demands[dimension];
            cost += weights[host][dimension] * Math.max(0, excesses[dimension] + demands[added] - demands[removed]);
        }
        return cost;
    }
}
