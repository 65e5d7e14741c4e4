package io.roundpack.migration;

import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.search.WorkBudget;

/** Searches for plans that the existing hosts can execute, where the best plan has an {@link Obstacle}. */
record ExecutableSearch(Findings findings) {
    private static final int PASS_COUNT = 4;
    /** The most attempts of a pass on one host count. Each but the first ends at any feasible placement. */
    private static final int MAX_ATTEMPT_COUNT = 8;

    /**
     * Repairs the current placement within the storage that stopped VMs leave, on host counts from {@code minHostCount} up.
     * More hosts have more room for VMs that wait, and need fewer moves. There must be a plan on {@code minHostCount} hosts.
     */
    void searchPlans(int minHostCount, WorkBudget budget) {
        findings.offerCurrentPlacement(budget);
        Fleet fleet = findings.fleet.reserveStoppedStorage();
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            WorkBudget passBudget = budget.createSlice(budget.getRemaining() / (PASS_COUNT - pass));
            int maxHostCount = findings.getPlans().findLastBlockedHostCount(minHostCount, fleet.getHosts());
            // The distances from the minimum double in the first pass, which ends at the first plan without an
            // obstacle.
            int hostCount = pass == 0 ? minHostCount : (minHostCount + maxHostCount + pass % 2) / 2;
            for (int step = 1; maxHostCount >= minHostCount && !passBudget.isExhausted(); step *= 2) {
                searchHostCount(fleet, hostCount, passBudget.createSlice(passBudget.getRemaining() / 2));
                if (hostCount == maxHostCount || !isBlocked(hostCount)) {
                    break;
                }
                hostCount = Math.min(maxHostCount, hostCount + step);
            }
        }
    }

    /** The placements with the fewest moves may all need a missing host, while one with more moves does not. */
    private void searchHostCount(Fleet fleet, int hostCount, WorkBudget budget) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && isBlocked(hostCount) && !budget.isExhausted(); attempt++) {
            new AnnealingSearch(findings)
                    .repairPlacement(
                            fleet,
                            hostCount,
                            attempt == 0 ? findings.computeBound(hostCount) : Integer.MAX_VALUE,
                            budget.createSlice(budget.getRemaining() / 2));
        }
    }

    private boolean isBlocked(int hostCount) {
        return findings.getPlans().findPlan(hostCount).orElseThrow().getObstacle() != Obstacle.NO_OBSTACLE;
    }
}
