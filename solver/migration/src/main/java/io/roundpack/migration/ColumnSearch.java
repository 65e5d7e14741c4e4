package io.roundpack.migration;

import io.roundpack.migration.bound.BranchAndPrice;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.DiveSearch;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.proto.DraftRecord;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.function.DoubleFunction;

/** The steps that use the relaxation of one host count: for plans, and for their bound. */
final class ColumnSearch {
    /** The hosts of one step of the neighborhood search. */
    private static final int PART_SIZE = 18;
    /** The neighborhood search does not see the order, so it offers several of its equally good placements. */
    private static final int OFFER_COUNT = 4;
    /** In moves. */
    private static final double MIN_TOTAL_MARGIN = 0.03;
    /** The share of a bound that the margins may cost. */
    private static final double MARGIN_SHARE = 0.002;

    /** The shares of the budget of {@link #closeGap} for one call of each step. */
    private static final double FIRST_COLUMN_SHARE = 0.25;

    private static final double COLUMN_SHARE = 0.1;
    private static final double DIVE_SHARE = 0.12;
    private static final double COMPLETION_SHARE = 0.1;
    private static final double ANNEALING_SHARE = 0.05;
    private static final double FALLBACK_ANNEALING_SHARE = 0.25;
    private static final double PROOF_SHARE = 0.3;
    /** The part of a dive's budget that is not for improving its result. */
    private static final double ROOT_DIVE_SHARE = 0.6;
    /** In moves: how far an estimate must be above a bound for a proof to be likely to raise it. */
    private static final double MIN_SURPLUS = 0.1;

    private static final int MAX_STALLED_COUNT = 2;
    private static final int NODES_PER_BUDGET = 30;

    private final Findings findings;
    private final Relaxation relaxation;
    private final int hostCount;
    /** The last dive on all hosts, while it has items left out. */
    private Optional<DraftRecord> draft = Optional.empty();

    ColumnSearch(Findings findings, Relaxation relaxation) {
        this.findings = findings;
        this.relaxation = relaxation;
        hostCount = relaxation.getObjective();
        // Without columns that cover every item, the first prices would grow without limit.
        relaxation.addPlacement(findings.findPlacement(hostCount));
    }

    /**
     * Repeats all steps until the plan meets its bound, or they stall.
     *
     * @param prefersProof whether to raise the bound of a plan that is near the estimate. Otherwise the plan need only meet
     *     the estimate
     */
    void closeGap(boolean prefersProof, WorkBudget budget) {
        double work = (double) budget.getRemaining();
        boolean proves = prefersProof && !new Effort(findings.fleet).isLarge();
        DoubleFunction<WorkBudget> slices = share -> budget.createSlice((long) (share * work));
        for (int cycle = 0, stalledCount = 0;
                stalledCount < MAX_STALLED_COUNT
                        && budget.getRemaining() > (COLUMN_SHARE + DIVE_SHARE / 2) * work
                        && !findings.isOptimal(hostCount)
                        && (proves || cycle == 0 || !isProvable());
                cycle++) {
            int initialGap = computeGap();
            generateColumns(slices.apply(cycle == 0 ? FIRST_COLUMN_SHARE : COLUMN_SHARE));
            if (!isProvable() && (cycle == 0 || !proves || !canRaiseBound())) {
                WorkBudget slice = slices.apply(DIVE_SHARE);
                draft.ifPresentOrElse(last -> completeDraft(last, slice), () -> diveFromRoot(slice));
                annealPlan(slices);
            }
            if (proves && canRaiseBound() && isNear()) {
                proveBound(slices.apply(PROOF_SHARE));
            }
            stalledCount = computeGap() < initialGap ? 0 : stalledCount + 1;
        }
    }

    /** Annealing completes most drafts. Where it does not, it is the only way to a plan, and gets more work. */
    private void annealPlan(DoubleFunction<WorkBudget> slices) {
        AnnealingSearch annealing = new AnnealingSearch(findings);
        if (draft.isPresent() && draft.get().getMovedCount() < findings.computeCost(hostCount)) {
            annealing.completeDraft(draft.get(), slices.apply(COMPLETION_SHARE));
        }
        if (!isProvable()) {
            boolean isStuck = draft.isPresent() && !isNear();
            annealing.improvePlan(hostCount, slices.apply(isStuck ? FALLBACK_ANNEALING_SHARE : ANNEALING_SHARE));
        }
    }

    Optional<DraftRecord> getDraft() {
        return draft;
    }

    private boolean isNear() {
        return Forecast.isNearEstimate(findings.computeCost(hostCount), relaxation.estimateBound());
    }

    private int computeGap() {
        return findings.computeCost(hostCount) - findings.computeBound(hostCount);
    }

    private boolean canRaiseBound() {
        return computeGap() > 0 && relaxation.estimateBound() > findings.computeBound(hostCount) + MIN_SURPLUS;
    }

    /** Returns whether the prices would prove the plan, if exact pricing confirmed them. */
    private boolean isProvable() {
        return computeGap() <= 0 || relaxation.estimateBound() > findings.computeCost(hostCount) - 1 + MIN_SURPLUS;
    }

    void generateColumns(WorkBudget budget) {
        ColumnGeneration.improveRelaxation(relaxation, findings.random, budget);
    }

    /** Dives on all hosts, and improves the result with the rest of {@code budget}. */
    void diveFromRoot(WorkBudget budget) {
        DiveSearch search = createSearch();
        search.diveFromRoot(budget.createSlice((long) (ROOT_DIVE_SHARE * budget.getRemaining())));
        offerPlacement(search, budget);
        improvePlacement(search, budget);
        draft = search.createDraft();
    }

    void completeDraft(DraftRecord start, WorkBudget budget) {
        DiveSearch search = new DiveSearch(relaxation, start, findings.random);
        improvePlacement(search, budget);
        draft = search.createDraft();
    }

    void improvePlan(WorkBudget budget) {
        improvePlacement(createSearch(), budget);
    }

    private DiveSearch createSearch() {
        return new DiveSearch(relaxation, findings.findPlacement(hostCount), findings.random);
    }

    private void improvePlacement(DiveSearch search, WorkBudget budget) {
        for (int count = OFFER_COUNT; count > 0 && !budget.isExhausted() && !findings.isOptimal(hostCount); count--) {
            search.improvePlacement(
                    PART_SIZE, findings.computeBound(hostCount), budget.createSlice(budget.getRemaining() / count));
            offerPlacement(search, budget);
        }
    }

    /** A dive uses up its budget and leaves hosts exactly full, so balancing and ordering get their work on top. */
    private void offerPlacement(DiveSearch search, WorkBudget budget) {
        WorkBudget extra = new WorkBudget(Long.MAX_VALUE);
        search.getPlacement().ifPresent(placement -> findings.offerPlacement(placement, extra));
        budget.charge(extra.getUsed());
    }

    ExactPricing createPricing(WorkBudget budget) {
        return new ExactPricing(
                relaxation, Math.max(MIN_TOTAL_MARGIN, MARGIN_SHARE * relaxation.estimateBound()), budget);
    }

    private void proveBound(WorkBudget budget) {
        if (!budget.isExhausted()) {
            findings.addCertificate(
                    MoveCertificate.newBuilder()
                            .setPrices(createPricing(budget).computeLeaf(budget))
                            .build(),
                    hostCount);
        }
    }

    /** Raises the bound by one move at a time, as long as branching proves that within {@code budget}. */
    void raiseBound(WorkBudget budget) {
        long nodeWork = budget.getRemaining() / NODES_PER_BUDGET;
        int previousBound = -1;
        while (!findings.isOptimal(hostCount) && findings.computeBound(hostCount) > previousBound) {
            previousBound = findings.computeBound(hostCount);
            new BranchAndPrice(previousBound + 1, nodeWork, findings.random, budget)
                    .proveBound(relaxation)
                    .ifPresent(certificate -> findings.addCertificate(certificate, hostCount));
        }
    }
}
