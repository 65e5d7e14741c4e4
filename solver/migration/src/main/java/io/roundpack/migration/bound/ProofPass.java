package io.roundpack.migration.bound;

import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MovePrices;
import io.roundpack.search.WorkBudget;

/**
 * Proves one host after the other, and starts again with adjusted prices if a tree refutes them. The heuristic pricing misses
 * a few sets of items that would raise the value of almost any host. So one tree that finds such a set saves the bound from losing
 * its gain on every host. See journal/move-proof-restarts.md.
 */
public final class ProofPass {
    /** The work that a restart may lose for each move that it saves the bound, and for each item. */
    private static final double WORK_PER_MOVE = 30_000;
    /** In moves, and as a share of the estimate: a smaller loss is no reason for a restart. */
    private static final double MIN_LOSS = 0.3;

    private static final double MIN_LOSS_SHARE = 0.02;
    /** The loss that a pass accepts if its budget does not suffice for another, and if it does not suffice for this one either. */
    private static final double MAX_LOSS_SHARE = 0.15;

    private static final double STABLE_LOSS_SHARE = 0.03;
    /** One adjustment of the prices costs as much as a few trees, so it waits for the columns of several. */
    private static final int MIN_BATCH_SIZE = 5;
    /** Prices count as stable after this many trees without a restart. */
    private static final int STABLE_TREE_COUNT = 16;
    /** The budget must exceed the projected work of a further pass by this factor. */
    private static final double WORK_SAFETY_FACTOR = 1.2;

    public enum Outcome {
        PROVEN,
        /** The prices are stable, but the budget does not suffice for all hosts. */
        STABLE,
        /** The budget has ended before the prices were stable. */
        UNSTABLE,
        /** A pass would exceed its limit. */
        TOO_LARGE
    }

    private final Relaxation relaxation;
    private final ExactPricing pricing;
    private final SeededRandom random;
    private final WorkBudget budget;
    private final int[] hosts;
    private final long maxWork;
    private final double estimate;
    private int treeCount;
    private long treeWork;
    /** The hosts since the last restart, and in moves what their trees have lowered the bound. */
    private int provenCount;

    private double loss;
    /** A moving average of that loss for each tree. */
    private double recentLoss;

    /** @param maxWork the most that a pass over all hosts may take, also in later tasks */
    public ProofPass(
            Relaxation relaxation, ExactPricing pricing, long maxWork, SeededRandom random, WorkBudget budget) {
        this.relaxation = relaxation;
        this.pricing = pricing;
        this.maxWork = maxWork;
        this.random = random;
        this.budget = budget;
        hosts = pricing.listHosts();
        estimate = relaxation.estimateBound();
    }

    public Outcome proveHosts() {
        // The tree of a new host, which is the largest, comes last.
        for (int position = 1; provenCount < hosts.length; position++) {
            proveHost(hosts[position % hosts.length]);
            if (provenCount == hosts.length) {
                break;
            } else if (treeCount >= MIN_BATCH_SIZE && 2 * provenCount < hosts.length && estimateWork() > maxWork) {
                return Outcome.TOO_LARGE;
            } else if (isWorthRestarting()) {
                ColumnGeneration.adjustPrices(relaxation, random, budget);
                pricing.loadPrices(budget);
                provenCount = 0;
                loss = 0;
            }
            if (!canFinish() && provenCount >= STABLE_TREE_COUNT) {
                return Outcome.STABLE;
            } else if (!canFinish() && budget.isExhausted()) {
                return treeCount >= STABLE_TREE_COUNT && recentLoss * hosts.length < MAX_LOSS_SHARE * estimate
                        ? Outcome.STABLE
                        : Outcome.UNSTABLE;
            }
        }
        return Outcome.PROVEN;
    }

    private void proveHost(int host) {
        long initialWork = budget.getUsed();
        double gain = pricing.proveHost(host, maxWork / hosts.length / 2, budget);
        treeCount++;
        treeWork += budget.getUsed() - initialWork;
        provenCount++;
        loss += gain;
        recentLoss += (gain - recentLoss) / Math.min(treeCount, STABLE_TREE_COUNT / 2);
    }

    private boolean canFinish() {
        return (double) estimateWork() * (hosts.length - provenCount) / hosts.length < (double) budget.getRemaining();
    }

    private boolean isWorthRestarting() {
        double projectedLoss = loss * hosts.length / provenCount;
        if (provenCount < Math.min(MIN_BATCH_SIZE, hosts.length / 2)
                || projectedLoss < Math.max(MIN_LOSS, MIN_LOSS_SHARE * estimate)) {
            return false;
        } else if (WORK_SAFETY_FACTOR * (double) estimateWork() < (double) budget.getRemaining()) {
            return projectedLoss * WORK_PER_MOVE * relaxation.model.migrationInstance.getItemCount()
                    > (double) estimateWork() * provenCount / hosts.length;
        }
        // A restart leaves the proof to a later round.
        return projectedLoss > (canFinish() ? MAX_LOSS_SHARE : STABLE_LOSS_SHARE) * estimate;
    }

    /** Returns the work of a pass over all hosts. */
    public long estimateWork() {
        return treeWork / treeCount * hosts.length;
    }

    /** Requires the outcome {@link Outcome#PROVEN}. */
    public MovePrices createLeaf() {
        return pricing.createLeaf();
    }
}
