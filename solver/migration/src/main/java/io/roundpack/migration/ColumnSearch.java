package io.roundpack.migration;

import io.roundpack.migration.bound.BranchAndPrice;
import io.roundpack.migration.bound.ExactPricing;
import io.roundpack.migration.bound.ProofPass;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.PriceAveraging;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.columns.RelaxationRecords;
import io.roundpack.migration.proto.RelaxationRecord;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;

/** The steps that use the relaxation of one host count: for its prices, and for the bound that they prove. */
final class ColumnSearch {
    /** In moves. */
    private static final double MIN_TOTAL_MARGIN = 0.03;
    /** The share of a bound that the margins may cost. */
    private static final double MARGIN_SHARE = 0.002;

    /** The greatest shares of a task's budget for the first prices, and for adjusting them between two passes. */
    private static final double FIRST_PRICE_SHARE = 0.25;

    private static final double ADJUSTMENT_SHARE = 0.04;
    private static final long MAX_PRICE_WORK_PER_ITEM = 220_000;
    /** The part of the work for the first prices that is not for refining them by column generation. */
    private static final double AVERAGING_SHARE = 0.8;

    /** In moves: how far an estimate must be above a bound for a proof to be likely to raise it. */
    private static final double MIN_SURPLUS = 0.1;
    /** The work of a pass is about proportional to the price of a host, so a lower limit aims at this share of what it may take. */
    private static final double TARGET_WORK_SHARE = 0.9;

    private static final double MIN_PRICE_FACTOR = 0.3;
    private static final int MAX_STALLED_COUNT = 2;
    private static final int NODES_PER_BUDGET = 30;

    private final Findings findings;
    private final Relaxation relaxation;
    private final int hostCount;
    /** As in {@link RelaxationRecord}. */
    private long passWork;

    private boolean isUnstable;
    /** That of the relaxation before the last pass. The columns of a pass lower it only until the prices are adjusted. */
    private double estimate;

    ColumnSearch(Findings findings, Relaxation relaxation) {
        this.findings = findings;
        this.relaxation = relaxation;
        hostCount = relaxation.hostLimit;
        // Without columns that cover every item, column generation would raise the prices without limit.
        relaxation.addPlacement(findings.findPlacement(hostCount));
    }

    /** Finds prices unless the relaxation has them, and returns the moves that no plan is likely to have fewer than. */
    int estimateMoves(WorkBudget budget) {
        if (!relaxation.hasPrices()) {
            computePrices(budget);
        }
        return Math.max(findings.computeBound(hostCount), (int) Math.ceil(relaxation.estimateBound() - MIN_SURPLUS));
    }

    /** Lets the prices of the state take in the columns of the round before. */
    void refinePrices(WorkBudget budget) {
        if (relaxation.hasPrices()) {
            ColumnGeneration.improveRelaxation(
                    relaxation, findings.random, budget.createSlice((long) (ADJUSTMENT_SHARE * budget.getRemaining())));
        } else {
            computePrices(budget);
        }
    }

    private void computePrices(WorkBudget budget) {
        WorkBudget slice = budget.createSlice(Math.min(
                (long) (FIRST_PRICE_SHARE * budget.getRemaining()),
                MAX_PRICE_WORK_PER_ITEM * findings.migrationInstance.getItemCount()));
        averagePrices(findings.random, slice);
        ColumnGeneration.improveRelaxation(relaxation, findings.random, slice);
    }

    private void averagePrices(SeededRandom random, WorkBudget budget) {
        PriceAveraging.computePrices(
                relaxation,
                findings.selectHosts(findings.migrationInstance, hostCount, random)
                        .listHosts(),
                random,
                budget.createSlice((long) (AVERAGING_SHARE * budget.getRemaining())));
    }

    void generateColumns(SeededRandom random, WorkBudget budget) {
        if (!relaxation.hasPrices()) {
            averagePrices(random, budget);
        }
        ColumnGeneration.improveRelaxation(relaxation, random, budget);
    }

    /** Adjusts the prices to the trees of as many hosts as {@code budget} allows, for a pass of up to {@code maxPassWork}. */
    void stabilizePrices(SeededRandom random, long maxPassWork, WorkBudget budget) {
        var unused = new ProofPass(relaxation, createPricing(1, budget), maxPassWork, random, budget).proveHosts();
    }

    /** Proves the bound of the prices if {@code budget} suffices, and otherwise prepares them for the parts of a later proof. */
    void proveBound(WorkBudget budget) {
        long adjustmentWork = (long) (ADJUSTMENT_SHARE * budget.getRemaining());
        estimate = relaxation.estimateBound();
        for (int stalledCount = 0; stalledCount < MAX_STALLED_COUNT && computeGain() > 0 && !budget.isExhausted(); ) {
            int maxGain = (int) Math.min(findings.computeCost(hostCount), relaxation.getUnlimitedEstimate())
                    - findings.computeBound(hostCount);
            long maxWork = Math.max(
                    budget.getRemaining(), MigrationBudget.computeMaxProofWork(Math.max(maxGain, computeGain())));
            ProofPass pass = new ProofPass(relaxation, createPricing(1, budget), maxWork, findings.random, budget);
            ProofPass.Outcome outcome = pass.proveHosts();
            if (outcome == ProofPass.Outcome.TOO_LARGE) {
                lowerHostPrice(TARGET_WORK_SHARE * (double) maxWork / (double) pass.estimateWork(), budget);
            } else if (outcome == ProofPass.Outcome.PROVEN) {
                int previousBound = findings.computeBound(hostCount);
                findings.addCertificate(
                        MoveCertificate.newBuilder()
                                .setPrices(pass.createLeaf())
                                .build(),
                        hostCount);
                stalledCount += findings.computeBound(hostCount) > previousBound ? 0 : 1;
                if (!isWorthRepeating(pass.estimateWork(), budget)) {
                    return;
                }
                ColumnGeneration.improveRelaxation(relaxation, findings.random, budget.createSlice(adjustmentWork));
            } else {
                passWork = outcome == ProofPass.Outcome.STABLE ? pass.estimateWork() : 0;
                isUnstable = outcome == ProofPass.Outcome.UNSTABLE;
                return;
            }
            estimate = relaxation.estimateBound();
        }
    }

    /** Returns by how many moves the prices would raise the bound, if exact pricing confirmed them. */
    private int computeGain() {
        return Math.min(findings.computeCost(hostCount), (int) Math.ceil(estimate - MIN_SURPLUS))
                - findings.computeBound(hostCount);
    }

    /** A further pass may always try to prove the plan minimal. */
    private boolean isWorthRepeating(long work, WorkBudget budget) {
        return computeGain() > 0
                && work < budget.getRemaining()
                && (work < MigrationBudget.computeMaxProofWork(computeGain())
                        || findings.computeBound(hostCount) + computeGain() == findings.computeCost(hostCount));
    }

    /** Finds prices anew, with a limit of {@code factor} times the present price of a host. */
    void lowerHostPrice(double factor, WorkBudget budget) {
        relaxation.limitHostPrice(Math.max(MIN_PRICE_FACTOR, factor) * relaxation.getHostPrice());
        // The prices of the state must suit their limit, so this work comes on top.
        WorkBudget extra = new WorkBudget(Math.max(budget.getUsed(), budget.getRemaining()));
        computePrices(extra);
        budget.charge(extra.getUsed());
    }

    /** Requires {@link #proveBound}. Prices that are worth less than the known bound have had too little work, and are left out so that the next task starts anew. */
    RelaxationRecord createRecord() {
        RelaxationRecord.Builder record =
                RelaxationRecords.toRecord(relaxation).toBuilder().setEstimate((float) estimate);
        return record.getEstimate() < findings.computeBound(hostCount) - 1
                ? record.clearPrices().clearHostPrice().clearEstimate().build()
                : record.setPassWork(passWork).setIsUnstable(isUnstable).build();
    }

    /** @param partCount the tasks that share the leaf */
    ExactPricing createPricing(int partCount, WorkBudget budget) {
        return new ExactPricing(
                relaxation,
                Math.max(MIN_TOTAL_MARGIN, MARGIN_SHARE * relaxation.estimateBound()),
                new MigrationBudget(findings.migrationInstance).computeRecordBytes(partCount),
                budget);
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
