package io.roundpack.migration;

import io.roundpack.migration.bound.BranchAndPrice;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.PriceAveraging;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.function.DoubleFunction;

/** The steps that use the relaxation of one host count: for its prices, and for the bound that they prove. */
final class ColumnSearch {
    /** In moves. */
    private static final double MIN_TOTAL_MARGIN = 0.03;
    /** The share of a bound that the margins may cost. */
    private static final double MARGIN_SHARE = 0.002;

    /** The shares of the budget of {@link #closeGap} for one call of each step. */
    private static final double FIRST_COLUMN_SHARE = 0.25;

    private static final double COLUMN_SHARE = 0.08;
    private static final double AUCTION_SHARE = 0.25;
    private static final double PROOF_SHARE = 0.3;
    /** The part of the work for the first prices that is not for refining them by column generation. */
    private static final double AVERAGING_SHARE = 0.8;
    /** In moves: how far an estimate must be above a bound for a proof to be likely to raise it. */
    private static final double MIN_SURPLUS = 0.1;

    /** Above this estimate, no short auction brings a plan that is this many times as high near it. */
    private static final double FAR_ESTIMATE = 100;

    private static final double FAR_RATIO = 1.05;

    private static final int MAX_STALLED_COUNT = 2;
    private static final int NODES_PER_BUDGET = 30;

    private final Findings findings;
    private final Relaxation relaxation;
    private final int hostCount;

    ColumnSearch(Findings findings, Relaxation relaxation) {
        this.findings = findings;
        this.relaxation = relaxation;
        hostCount = relaxation.hostLimit;
        // Without columns that cover every item, column generation would raise the prices without limit.
        relaxation.addPlacement(findings.findPlacement(hostCount));
    }

    /** Finds prices and a plan that is near their estimate, and then repeats the proof until the plan meets its bound or that stalls. */
    void closeGap(WorkBudget budget) {
        double work = (double) budget.getRemaining();
        DoubleFunction<WorkBudget> slices = share -> budget.createSlice((long) (share * work));
        generateColumns(findings.random, slices.apply(FIRST_COLUMN_SHARE));
        for (int cycle = 0, stalledCount = 0;
                stalledCount < MAX_STALLED_COUNT
                        && budget.getRemaining() > COLUMN_SHARE * work
                        && !findings.isOptimal(hostCount);
                cycle++) {
            int initialGap = computeGap();
            if (cycle > 0 && isNear()) {
                generateColumns(findings.random, slices.apply(COLUMN_SHARE));
            }
            if (!isProvable() && (cycle == 0 || !canRaiseBound() || !isNear())) {
                boolean isFar = findings.computeCost(hostCount) > FAR_RATIO * relaxation.estimateBound()
                        && !isNear()
                        && relaxation.estimateBound() > FAR_ESTIMATE;
                new AuctionSearch(findings, relaxation.model)
                        .searchPlan(
                                hostCount,
                                1 + cycle,
                                Math.max(findings.computeBound(hostCount), (int)
                                        Math.ceil(relaxation.estimateBound() - MIN_SURPLUS)),
                                slices.apply(isFar ? 1 : AUCTION_SHARE));
            }
            if (canRaiseBound() && isNear()) {
                proveBound(slices.apply(PROOF_SHARE));
            }
            stalledCount = computeGap() < initialGap ? 0 : stalledCount + 1;
        }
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

    void generateColumns(SeededRandom random, WorkBudget budget) {
        if (!relaxation.hasPrices()) {
            PriceAveraging.computePrices(
                    relaxation,
                    findings.selectHosts(findings.fleet, hostCount, random).listHosts(),
                    random,
                    budget.createSlice((long) (AVERAGING_SHARE * budget.getRemaining())));
        }
        ColumnGeneration.improveRelaxation(relaxation, random, budget);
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
