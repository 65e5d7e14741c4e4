package io.roundpack.migration;

import io.roundpack.migration.bound.BranchAndPrice;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.DiveSearch;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.columns.Tune;
import io.roundpack.migration.proto.DraftRecord;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** The steps that use the relaxation of one host count: for plans, and for their bound. */
final class ColumnSearch {
    /** The hosts of one step of the neighborhood search. */
    private static final int PART_SIZE = Tune.i("size", 18);
    /** The neighborhood search does not see the order, so it offers several of its equally good placements. */
    private static final int OFFER_COUNT = Tune.i("offers", 4);
    /** In moves. */
    private static final double MIN_TOTAL_MARGIN = 0.03;
    /** The share of a bound that the margins may cost. */
    private static final double MARGIN_SHARE = 0.002;

    private static final double FIRST_CYCLE_SHARE = Tune.d("c0", 0.25);
    private static final double CYCLE_GROWTH = Tune.d("cg", 1.0);
    private static final int NODES_PER_BUDGET = Tune.i("nodes", 30);

    private final Findings findings;
    private final Relaxation relaxation;
    private final int hostCount;

    ColumnSearch(Findings findings, Relaxation relaxation) {
        this.findings = findings;
        this.relaxation = relaxation;
        hostCount = relaxation.hostLimit;
        // Without columns that cover every item, the first prices would grow without limit.
        relaxation.addPlacement(findings.findPlacement(hostCount));
    }

    /** Repeats all steps until the plan meets its bound, or a cycle neither improves it nor comes near a proof. */
    void closeGap(WorkBudget budget) {
        AnnealingSearch annealing = new AnnealingSearch(findings);
        double work = FIRST_CYCLE_SHARE * (double) budget.getRemaining();
        int stalledCount = 0;
        while (stalledCount < Tune.i("stall", 1) && budget.getRemaining() > work / 2 && !findings.isOptimal(hostCount)) {
            int initialCost = findings.computeCost(hostCount);
            int initialBound = findings.computeBound(hostCount);
            generateColumns(budget.createSlice((long) (Tune.d("wg", 0.45) * work)));
            if (!isProvable()) {
                var unused = diveFromRoot(budget.createSlice((long) (Tune.d("wd", 0.55) * work)));
            }
            if (!isProvable()) {
                annealing.improvePlan(hostCount, budget.createSlice((long) ((findings.hasPlan(hostCount) ? Tune.d("wa", 0.15) : 0.6) * work)));
            }
            if (isProvable() && !findings.isOptimal(hostCount)) {
                proveBound(budget.createSlice((long) (Tune.d("wx", 2) * work)));
            }
            boolean hasProgress =
                    findings.computeCost(hostCount) < initialCost || findings.computeBound(hostCount) > initialBound || isProvable();
            stalledCount = hasProgress ? 0 : stalledCount + 1;
            work *= CYCLE_GROWTH;
        }
        if (!findings.isOptimal(hostCount)
                && relaxation.estimateBound() > findings.computeBound(hostCount) + 0.1
                && !Effort.needsRounds(findings.computeCost(hostCount), relaxation.estimateBound())) {
            proveBound(budget);
        }
    }

    /** Returns whether the prices would prove the plan, if exact pricing confirmed them. */
    private boolean isProvable() {
        return findings.isOptimal(hostCount) || relaxation.estimateBound() > findings.computeCost(hostCount) - 0.9;
    }

    void generateColumns(WorkBudget budget) {
        ColumnGeneration.improveRelaxation(relaxation, findings.random, budget);
    }

    /** Dives on all hosts, and improves the result with the rest of {@code budget}. Returns it if items are left out. */
    Optional<DraftRecord> diveFromRoot(WorkBudget budget) {
        DiveSearch search = createSearch();
        search.diveFromRoot(budget.createSlice((long) (Tune.d("wr", 0.6) * budget.getRemaining())));
        search.getPlacement().ifPresent(placement -> findings.offerPlacement(placement, budget));
        improvePlacement(search, budget);
        return search.createDraft();
    }

    /** Returns the new draft if items are still left out. */
    Optional<DraftRecord> completeDraft(DraftRecord draft, WorkBudget budget) {
        DiveSearch search = new DiveSearch(relaxation, draft, findings.random);
        improvePlacement(search, budget);
        return search.createDraft();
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
            search.getPlacement().ifPresent(placement -> findings.offerPlacement(placement, budget));
        }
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
