package io.roundpack.migration;

import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.search.WorkBudget;

/** The steps that run an {@link Auction} on the whole instance. */
record AuctionSearch(Findings findings, HostModel model) {
    /** The rest of a budget is for completing a draft by annealing. */
    private static final double AUCTION_SHARE = 0.92;

    /** In moves: the first penalty for a cycle of moves where a plan needs a temporary host. */
    private static final double CYCLE_PENALTY = 3;

    /** An auction orders many drafts, and only its best one gets the full work. */
    private static final long DRAFT_ORDERING_WORK_PER_ITEM = Findings.ORDERING_WORK_PER_ITEM / 3;

    private static final int ACYCLIC_ATTEMPT = 2;

    /**
     * Searches from the current placement for a plan on {@code hostCount} hosts.
     *
     * @param attempt from 0. A later one pays more to place the last items
     * @param moveBound the search ends once its plan costs at most that
     * @return whether the auction has placed every item
     */
    boolean searchPlan(int hostCount, int attempt, int moveBound, WorkBudget budget) {
        return searchPlan(hostCount, attempt, moveBound, 0, budget);
    }

    /** Searches for a plan on {@code hostCount} hosts in which no large items wait for each other. */
    void avoidTemporaryHosts(int hostCount, WorkBudget budget) {
        searchPlan(hostCount, ACYCLIC_ATTEMPT, findings.computeBound(hostCount), CYCLE_PENALTY, budget);
    }

    private boolean searchPlan(int hostCount, int attempt, int moveBound, double cyclePenalty, WorkBudget budget) {
        MigrationInstance migrationInstance = findings.migrationInstance;
        Auction auction = new Auction(
                model,
                Drafts.keepItems(
                        migrationInstance,
                        findings.selectHosts(migrationInstance, hostCount).listHosts()),
                findings.random,
                budget.createSlice((long) (AUCTION_SHARE * budget.getRemaining())));
        auction.avoidMoveCycles(cyclePenalty);
        Draft draft = auction.findDraft(Auction.Pressure.forAttempt(attempt), moveBound, this::computeOrderedCost);
        if (draft.isComplete()) {
            offerPlacement(draft.hostByItem, budget);
        } else if (draft.movedCount < findings.computeCost(hostCount)) {
            new AnnealingSearch(findings).completeDraft(draft.hostByItem, hostCount, budget);
            // Until a search succeeds on this host count, a further host is the only plan with few moves.
            offerPlacement(Drafts.completeDraft(migrationInstance, draft), budget);
        }
        return draft.isComplete();
    }

    /** Searches from the best known placement, which keeps its patterns at hand where they are too tight to be found again. */
    void improvePlan(int hostCount, int attempt, WorkBudget budget) {
        Draft start = Drafts.fromPlacement(findings.migrationInstance, findings.findPlacement(hostCount));
        Draft draft = new Auction(model, start, findings.random, budget)
                .findDraft(
                        Auction.Pressure.forAttempt(attempt),
                        findings.computeBound(hostCount),
                        this::computeOrderedCost);
        offerPlacement(draft.hostByItem, budget);
    }

    /** An auction uses up its budget and leaves hosts exactly full, so balancing and ordering get their work on top. */
    private void offerPlacement(int[] hostByItem, WorkBudget budget) {
        WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
        findings.offerPlacement(hostByItem, extra);
        budget.charge(extra.getUsed());
    }

    private int computeOrderedCost(Draft draft, WorkBudget budget) {
        WorkBudget slice = budget.createSlice(DRAFT_ORDERING_WORK_PER_ITEM * draft.hostByItem.length);
        return PlanGoal.computeMoveCost(
                MoveOrder.createPlan(findings.migrationInstance, draft.hostByItem, findings.random, slice));
    }
}
