package io.roundpack.packing.local;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;

/** An overload search on a fixed selection of hosts that also pays for each item away from its current host. */
final class MigrationSearch {
    /** Keeps a repair from simply undoing the move that it follows. */
    private static final int RETURN_SURCHARGE = 50;

    private static final int REPAIR_STEP_LIMIT = 30;

    private final int[] selectedHosts;
    private final Assignment assignment;
    private final MigrationCosts costs;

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
    }

    boolean findFeasible(WorkBudget budget) {
        return createSearch(OverloadObjective.FEW_MIGRATIONS)
                        .findFeasible(budget.createSlice(budget.getRemaining() / 2))
                || createSearch(OverloadObjective.FEASIBILITY).findFeasible(budget);
    }

    /**
     * Repeatedly returns a migrated item to its origin and repairs the overload, keeping the result unless it costs more.
     * The assignment is feasible before and after. Stops early after {@code sweepLimit} sweeps without a gain.
     */
    void reduceMigrations(int sweepLimit, WorkBudget budget) {
        OverloadSearch search = createSearch(OverloadObjective.SHORT_REPAIR);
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
                if (canReturn(item) && tryReturn(item, search, budget)) {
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

    private OverloadSearch createSearch(OverloadObjective objective) {
        return new OverloadSearch(assignment, objective, costs, random);
    }

    private boolean canReturn(int item) {
        return costs.getOrigin(item) != Assignment.NO_HOST && costs.getOrigin(item) != assignment.getHost(item);
    }

    /** Returns whether the migration cost fell. */
    private boolean tryReturn(int item, OverloadSearch search, WorkBudget budget) {
        int[] previousHosts = assignment.copyHosts();
        budget.charge(2L * previousHosts.length);
        costs.addCost(item, RETURN_SURCHARGE);
        search.moveItem(item, costs.getOrigin(item));
        boolean feasible = search.repairViolations(REPAIR_STEP_LIMIT, budget);
        costs.addCost(item, -RETURN_SURCHARGE);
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
