package io.roundpack.migration;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.migration.proto.ScheduleRecord;
import io.roundpack.migration.search.DirectEvacuation;
import io.roundpack.search.WorkBudget;

/**
 * Offers plans that empty the quickest hosts. The other searches select hosts by their moves, and those may all be too slow for
 * the window. No bound depends on it. See journal/window-hosts.md.
 *
 * @param minHostCount that of the {@link TradeOffTable}
 */
record WindowSearch(Findings findings, int minHostCount) {
    private static final int MAX_ATTEMPT_COUNT = 12;
    /** The first attempts, one of each kind, allow a host to fill the window. */
    private static final int FULL_ATTEMPT_COUNT = 2;
    /** Of the window. A step lasts as long as its longest move, so no link is busy for the whole window. */
    private static final double MIN_BUSY_SHARE = 0.6;

    private static final long SETUP_WORK_PER_ITEM = 3000;

    /** Does nothing unless there is a window, and it may cost hosts or be exceeded. */
    void searchPlans(WorkBudget budget) {
        ScheduleRecord schedule = findings.migrationInstance.getRecord().getSchedule();
        if (!schedule.hasWindowSeconds()) {
            return;
        }
        MigrationInstance migrationInstance = findings.migrationInstance;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && canImprove() && !budget.isExhausted(); attempt++) {
            double share = attempt < FULL_ATTEMPT_COUNT
                    ? 1
                    : MIN_BUSY_SHARE + (1 - MIN_BUSY_SHARE) * findings.random.nextDouble();
            budget.charge(SETUP_WORK_PER_ITEM * migrationInstance.getItemCount());
            DirectEvacuation.evacuateQuickestHosts(
                            migrationInstance,
                            share * (double) schedule.getWindowSeconds(),
                            /* hasEqualSteps= */ attempt % 2 == 0,
                            budget.createSlice(budget.getRemaining() / 2))
                    .ifPresent(placement -> findings.offerPlacement(placement, budget));
        }
    }

    private boolean canImprove() {
        if (findings.getPlans().plans().isEmpty()) {
            return true;
        }
        PlanRecord selected = findings.getPlans().selectPlan();
        return selected.getHostCount() > minHostCount
                || findings.getPlans().goal().computeExcessSeconds(selected) > 0;
    }
}
