package io.roundpack.migration;

import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.migration.order.MoveOrder;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;

/** The steps that run an {@link Auction} on the whole fleet. */
record AuctionSearch(Findings findings, HostModel model) {
    /** The rest of a budget is for completing a draft, or for improving a plan, by annealing. */
    private static final double AUCTION_SHARE = 0.88;
    /** An auction without cycles depends on the luck of its ranks, so several short ones share a budget. */
    private static final long ACYCLIC_WORK_PER_ITEM = 150_000;

    private static final long SETUP_WORK_PER_ITEM = 5000;
    private static final int ACYCLIC_ATTEMPT = 2;
    /** A host that must give up items has a random rank below this, and another one below 1. */
    private static final double MAX_SOURCE_RANK = 0.5;

    /**
     * Searches from the current placement for a plan on {@code hostCount} hosts.
     *
     * @param attempt from 0. A later one pays more to place the last items
     * @param moveBound the search ends once its plan costs at most that
     */
    void searchPlan(int hostCount, int attempt, int moveBound, WorkBudget budget) {
        WorkBudget slice = budget.createSlice((long) (AUCTION_SHARE * budget.getRemaining()));
        Draft draft = new Auction(model, createStart(hostCount), findings.random, slice)
                .findDraft(Auction.Pressure.forAttempt(attempt), moveBound, this::computeOrderedCost);
        AnnealingSearch annealing = new AnnealingSearch(findings);
        if (draft.isComplete()) {
            offerDraft(draft, budget);
            if (findings.computeCost(hostCount) > moveBound) {
                annealing.improvePlan(hostCount, budget);
            }
        } else if (draft.movedCount < findings.computeCost(hostCount)) {
            annealing.completeDraft(draft.hostByItem, hostCount, budget);
        }
    }

    /** Searches from the best known placement, which keeps its patterns at hand where they are too tight to be found again. */
    void improvePlan(int hostCount, int attempt, WorkBudget budget) {
        Draft start = Drafts.fromPlacement(findings.fleet, findings.findPlacement(hostCount));
        Draft draft = new Auction(model, start, findings.random, budget)
                .findDraft(
                        Auction.Pressure.forAttempt(attempt),
                        findings.computeBound(hostCount),
                        Auction.CostFunction.MOVED_VMS);
        offerDraft(draft, budget);
    }

    /** While the best plan on {@code hostCount} hosts needs a temporary host, searches for one whose moves form no cycle. */
    void avoidTemporaryHosts(int hostCount, WorkBudget budget) {
        while (findings.needsTemporaryHost(hostCount) && !budget.isExhausted()) {
            Draft start = createStart(hostCount);
            Auction auction = new Auction(
                    model, start, findings.random, budget.createSlice(ACYCLIC_WORK_PER_ITEM * start.hostByItem.length));
            budget.charge(SETUP_WORK_PER_ITEM * start.hostByItem.length);
            auction.rankHosts(drawRanks(start));
            Draft draft = auction.findDraft(
                    Auction.Pressure.forAttempt(ACYCLIC_ATTEMPT),
                    findings.computeBound(hostCount),
                    Auction.CostFunction.MOVED_VMS);
            if (draft.isComplete()) {
                offerDraft(draft, budget);
            }
        }
    }

    private Draft createStart(int hostCount) {
        return Drafts.keepItems(
                findings.fleet, findings.selectHosts(findings.fleet, hostCount).listHosts());
    }

    private double[] drawRanks(Draft start) {
        Fleet fleet = findings.fleet;
        double[] ranks = new double
                [Indexes.findHostLimit(start.activeHosts, fleet.getHosts().getListedCount())];
        Arrays.setAll(ranks, host -> findings.random.nextDouble() - 1);
        Arrays.stream(start.activeHosts).forEach(host -> ranks[host] += 1);
        for (int item = 0; item < start.hostByItem.length; item++) {
            int origin = fleet.getOrigin(item);
            if (start.hostByItem[item] == Fleet.NO_HOST && origin != Fleet.NO_HOST && ranks[origin] >= 0) {
                ranks[origin] = MAX_SOURCE_RANK * findings.random.nextDouble();
            }
        }
        return ranks;
    }

    /** An auction uses up its budget and leaves hosts exactly full, so balancing and ordering get their work on top. */
    private void offerDraft(Draft draft, WorkBudget budget) {
        WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
        findings.offerPlacement(draft.hostByItem, extra);
        budget.charge(extra.getUsed());
    }

    private int computeOrderedCost(Draft draft, WorkBudget budget) {
        WorkBudget slice = budget.createSlice(Findings.ORDERING_WORK_PER_ITEM * draft.hostByItem.length);
        return PlanGoal.computeMoveCost(MoveOrder.createPlan(findings.fleet, draft.hostByItem, findings.random, slice));
    }
}
