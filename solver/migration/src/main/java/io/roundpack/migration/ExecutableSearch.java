package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveSearch;
import io.roundpack.migration.proto.Obstacle;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.search.DirectEvacuation;
import io.roundpack.migration.search.PlacementRepair;
import io.roundpack.search.WorkBudget;
import java.util.Collections;
import java.util.Optional;

/**
 * Searches for plans that the existing hosts can execute, where the best plan has an {@link Obstacle}. See
 * journal/moves-on-host-types.md.
 *
 * @param minHostCount that of the {@link TradeOffTable}
 */
record ExecutableSearch(Findings findings, int minHostCount) {
    /** The shares of the remaining budget for all repairs, and for one host count of the repairs and of the extensions. */
    private static final double REPAIR_SHARE = 0.4;

    private static final double HOST_COUNT_SHARE = 0.3;
    private static final double EXTENSION_SHARE = 0.15;
    /** An obstacle is usually due to the last few hosts, so the bisection stays near its lower end. */
    private static final int BISECTION_DIVISOR = 3;

    private static final int MAX_PASS_COUNT = 3;
    /** The most repairs of a pass on one host count. Each but the first ends at any feasible placement. */
    private static final int MAX_ATTEMPT_COUNT = 24;

    private static final int MAX_FAILED_EXTENSION_COUNT = 8;

    /** With more items, {@link MoveSearch} expands too few states within its work. */
    private static final int MAX_MOVE_SEARCH_ITEM_COUNT = 100;

    private static final double MOVE_SEARCH_SHARE = 0.5;

    void searchPlans(WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        // The order of the incumbent's moves may take the whole budget, so it comes second.
        boolean isFirst = !findings.hasPlan(minHostCount);
        if (isFirst) {
            evacuateHosts(migrationInstance, budget);
            findings.ensurePlan(minHostCount, budget);
        }
        findings.offerCurrentPlacement(budget);
        if (findLastBlockedHostCount() < minHostCount) {
            return;
        }
        new SpareSearch(migrationInstance, this::repairOnHosts)
                .searchPlans(findings.getPlans(), sliceBudget(budget, 0.5));
        if (!isFirst
                && findFirstExecutablePlan()
                        .filter(plan -> plan.getMovesCount() > 0)
                        .isEmpty()) {
            evacuateHosts(migrationInstance, budget);
        }
        boolean searchesMoves = migrationInstance.getItemCount() <= MAX_MOVE_SEARCH_ITEM_COUNT;
        WorkBudget placementBudget = searchesMoves ? sliceBudget(budget, 1 - MOVE_SEARCH_SHARE) : budget;
        bisectHostCounts(
                migrationInstance,
                sliceBudget(placementBudget, findFirstExecutablePlan().isPresent() ? REPAIR_SHARE : 1));
        extendPlans(placementBudget);
        if (searchesMoves) {
            searchMoves(migrationInstance, budget);
        }
    }

    private boolean repairOnHosts(int[] hosts, WorkBudget budget) {
        Optional<int[]> placement = PlacementRepair.repairPlacement(
                findings.migrationInstance,
                hosts,
                0,
                findings.random,
                budget.createSlice(budget.getRemaining() * 3 / 4));
        placement.ifPresent(hostByItem -> findings.orderMoves(hostByItem, budget));
        return placement.isPresent();
    }

    private void searchMoves(MigrationInstance migrationInstance, WorkBudget budget) {
        for (int hostCount = findLastBlockedHostCount(); hostCount >= minHostCount && !budget.isExhausted(); ) {
            Optional<PlanRecord> plan = new MoveSearch(migrationInstance, hostCount, findings.random).findPlan(budget);
            if (plan.isEmpty()) {
                return;
            }
            findings.addPlan(plan.get());
            hostCount = Math.min(hostCount, plan.get().getHostCount()) - 1;
        }
    }

    private void evacuateHosts(MigrationInstance migrationInstance, WorkBudget budget) {
        DirectEvacuation.evacuateHosts(migrationInstance, sliceBudget(budget, 0.5))
                .ifPresent(placement -> findings.orderMoves(placement, budget));
    }

    private int findLastBlockedHostCount() {
        return findings.getPlans().findLastBlockedHostCount(minHostCount, findings.migrationInstance.getHosts());
    }

    private Optional<PlanRecord> findFirstExecutablePlan() {
        return findings.getPlans().plans().stream()
                .filter(plan -> plan.getObstacle() == Obstacle.NO_OBSTACLE)
                .findFirst();
    }

    /** More hosts have more room for VMs that wait, and need fewer moves. A repair may fail by chance, so it makes several passes. */
    private void bisectHostCounts(MigrationInstance migrationInstance, WorkBudget budget) {
        for (int low = minHostCount, passCount = 0; passCount < MAX_PASS_COUNT && !budget.isExhausted(); ) {
            int high = findLastBlockedHostCount();
            if (low > high) {
                low = minHostCount;
                passCount++;
            } else {
                int hostCount = low + (high - low) / BISECTION_DIVISOR;
                repairPlacements(migrationInstance, hostCount, sliceBudget(budget, HOST_COUNT_SHARE));
                low = isBlocked(hostCount) ? hostCount + 1 : low;
            }
        }
    }

    /** The placements with the fewest moves may all need a missing host, while one with more moves does not. */
    private void repairPlacements(MigrationInstance migrationInstance, int hostCount, WorkBudget budget) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && isBlocked(hostCount) && !budget.isExhausted(); attempt++) {
            int moveBound = attempt == 0 ? findings.computeBound(hostCount) : Integer.MAX_VALUE;
            // The less a move costs, the more the placements differ.
            MigrationInstance weighted =
                    migrationInstance.withWeights(new MigrationInstance.Weights(1.0 / (1 + attempt), 0, 0));
            new AnnealingSearch(findings).repairPlacement(weighted, hostCount, moveBound, sliceBudget(budget, 0.5));
        }
    }

    private boolean isBlocked(int hostCount) {
        return findings.getPlans().findPlan(hostCount).orElseThrow().getObstacle() != Obstacle.NO_OBSTACLE;
    }

    /** An extension empties about as many hosts as are empty already, and half as many after each failure. */
    private void extendPlans(WorkBudget budget) {
        long extensionWork = (long) (EXTENSION_SHARE * budget.getRemaining());
        int failedCount = 0;
        while (failedCount < MAX_FAILED_EXTENSION_COUNT && !budget.isExhausted()) {
            PlanRecord plan = findFirstExecutablePlan().orElse(null);
            if (plan == null
                    || Collections.max(plan.getHostsList())
                            >= findings.migrationInstance.getHosts().getListedCount()
                    || findLastBlockedHostCount() < minHostCount) {
                return;
            }
            int emptyCount = findings.migrationInstance.getHosts().sumListedCosts() - plan.getHostCount();
            int step = Math.min(emptyCount, (plan.getHostCount() - minHostCount) / 2);
            int hostCount = Math.min(findLastBlockedHostCount(), plan.getHostCount() - (step >> failedCount));
            new PlanExtension(findings.migrationInstance, findings.random)
                    .extendPlan(plan, hostCount, budget.createSlice(extensionWork))
                    .ifPresent(findings::addPlan);
            failedCount += isBlocked(hostCount) ? 1 : 0;
        }
    }

    private static WorkBudget sliceBudget(WorkBudget budget, double share) {
        return budget.createSlice((long) Math.ceil(share * budget.getRemaining()));
    }
}
