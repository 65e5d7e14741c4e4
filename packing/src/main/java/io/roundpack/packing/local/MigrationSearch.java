package io.roundpack.packing.local;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;

/** An overload search on a fixed selection of hosts that also pays for each item away from its current host. */
final class MigrationSearch {
    /** Keeps a repair from simply undoing the move that it follows. */
    private static final double RETURN_SURCHARGE = 3;

    private static final double REPAIR_STEP_LIMIT = 12;

    private final int[] selectedHosts;
    private final Assignment assignment;
    private final MigrationCosts costs;
    private OverloadSearch search;
    private final SeededRandom random = new SeededRandom(0);

    /**
     * Starts from {@code initialHosts}. Items that it places outside the selection start unassigned.
     *
     * @param selectedHosts the hosts that may be used, in ascending order
     */
    MigrationSearch(ScaledItems items, int[] selectedHosts, int[] initialHosts, int[] currentHosts, int[] vmCounts) {
        this.selectedHosts = selectedHosts;
        assignment = new Assignment(items, toSelectionIndexes(initialHosts), selectedHosts.length);
        costs = new MigrationCosts(toSelectionIndexes(currentHosts), vmCounts, selectedHosts.length);
        search = new OverloadSearch(assignment, OverloadObjective.FEW_MIGRATIONS, costs, random);
    }

    boolean findFeasible(WorkBudget budget) {
        if (search.findFeasible(budget.createSlice(budget.getRemaining() / 2))) {
            return true;
        }
        boolean feasible =
                new OverloadSearch(assignment, OverloadObjective.FEASIBILITY, costs, random).findFeasible(budget);
        search = new OverloadSearch(assignment, OverloadObjective.FEW_MIGRATIONS, costs, random);
        return feasible;
    }

    /**
     * Repeatedly returns a migrated item to its origin and repairs the overload, keeping the result unless it costs more.
     * The assignment is feasible before and after. Stops early after {@code sweepLimit} sweeps without a gain.
     */
    void reduceMigrations(int sweepLimit, WorkBudget budget) {
        IntList migratedItems = new IntList();
        for (int sweepCount = 0; sweepCount < sweepLimit && !budget.isExhausted(); sweepCount++) {
            migratedItems.clear();
            for (int item = 0; item < assignment.items.itemCount; item++) {
                if (canReturn(item)) {
                    migratedItems.add(item);
                }
            }
            migratedItems.shuffle(random);
            while (!migratedItems.isEmpty() && !budget.isExhausted()) {
                int item = migratedItems.removeLast();
                if (canReturn(item) && tryReturn(item, budget)) {
                    sweepCount = 0;
                }
            }
        }
    }

    int[] getHosts() {
        return Arrays.stream(assignment.copyHosts())
                .map(index -> selectedHosts[index])
                .toArray();
    }

    List<Pattern> getLoads() {
        return assignment.toPatterns();
    }

    private boolean canReturn(int item) {
        return costs.getOrigin(item) != Assignment.NO_HOST && costs.getOrigin(item) != assignment.getHost(item);
    }

    /** Returns whether the migration cost fell. */
    private boolean tryReturn(int item, WorkBudget budget) {
        int[] previousHosts = assignment.copyHosts();
        budget.charge(2L * previousHosts.length);
        costs.addCost(item, (int) RETURN_SURCHARGE);
        search.moveItem(item, costs.getOrigin(item));
        boolean feasible = search.repairViolations((long) REPAIR_STEP_LIMIT, budget);
        costs.addCost(item, -(int) RETURN_SURCHARGE);
        search.updateHost(costs.getOrigin(item));
        long costChange = 0;
        for (int other = 0; other < previousHosts.length; other++) {
            if (previousHosts[other] != assignment.getHost(other)) {
                costChange += previousHosts[other] == costs.getOrigin(other) ? costs.getCost(other) : 0;
                costChange -= assignment.getHost(other) == costs.getOrigin(other) ? costs.getCost(other) : 0;
            }
        }
        if (feasible && costChange <= 0) {
            return costChange < 0;
        }
        for (int other = 0; other < previousHosts.length; other++) {
            if (previousHosts[other] != assignment.getHost(other)) {
                search.moveItem(other, previousHosts[other]);
            }
        }
        return false;
    }

    private int[] toSelectionIndexes(int[] hosts) {
        return Arrays.stream(hosts)
                .map(host -> Math.max(Assignment.NO_HOST, Arrays.binarySearch(selectedHosts, host)))
                .toArray();
    }
}
