package io.roundpack.migration;

import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.search.WorkBudget;

/** The step that runs an {@link Auction} on the whole fleet. */
record AuctionSearch(Findings findings, HostModel model) {
    /** The rest of a budget is for completing a draft, or for improving a plan, by annealing. */
    private static final double AUCTION_SHARE = 0.88;

    /**
     * Searches from the current placement for a plan on {@code hostCount} hosts.
     *
     * @param attempt from 0. A later one pays more to place the last items
     * @param moveBound the search ends once its plan costs at most that
     */
    void searchPlan(int hostCount, int attempt, int moveBound, WorkBudget budget) {
        Draft start = Drafts.keepItems(
                findings.fleet, findings.selectHosts(findings.fleet, hostCount).listHosts());
        WorkBudget slice = budget.createSlice((long) (AUCTION_SHARE * budget.getRemaining()));
        Draft draft = new Auction(model, start, findings.random, slice)
                .findDraft(Auction.Pressure.forAttempt(attempt), moveBound, this::computeOrderedCost);
        AnnealingSearch annealing = new AnnealingSearch(findings);
        // The auction has used up its budget and leaves hosts exactly full, so balancing and ordering get their work on
        // top.
        WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
        if (draft.isComplete()) {
            findings.offerPlacement(draft.hostByItem, extra);
            if (findings.computeCost(hostCount) > moveBound) {
                annealing.improvePlan(hostCount, budget);
            }
        } else if (draft.movedCount < findings.computeCost(hostCount)) {
            annealing.completeDraft(draft.hostByItem, hostCount, budget);
        }
        budget.charge(extra.getUsed());
    }

    private int computeOrderedCost(Draft draft, WorkBudget budget) {
        WorkBudget slice = budget.createSlice(Findings.ORDERING_WORK_PER_ITEM * draft.hostByItem.length);
        return PlanGoal.computeMoveCost(MoveOrder.createPlan(findings.fleet, draft.hostByItem, findings.random, slice));
    }
}
