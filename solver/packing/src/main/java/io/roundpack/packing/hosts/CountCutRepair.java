package io.roundpack.packing.hosts;

import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.function.Consumer;

/** Turns the solution of the root LP into a true price cut, by searching one count tree for each envelope. */
public final class CountCutRepair {
    /** More trees would not fit a task, and their rows would take megabytes. */
    private static final int MAX_ENVELOPE_COUNT = 128;

    /** The share of the slack for discounts. What the thresholds leave of the rest pays for repairs. */
    private static final double DISCOUNT_SHARE = 0.3;

    /** For so few hosts, a higher threshold costs less than lower prices for all patterns above it. */
    private static final int MAX_RAISED_HOST_COUNT = 3;

    /** A tree may take this many times its share of the remaining work, since most need less than theirs. */
    private static final double WORK_SHARE_FACTOR = 1.5;

    /** The share of a tree's work that its repair gets, if a weaker threshold would still raise the bound. */
    private static final double REPAIR_SHARE = 0.6;

    /** The margin of an unfinished tree doubles about this often within the rest. */
    private static final int DOUBLING_COUNT = 4;

    private static final int COLUMN_WORK = 200;

    private final PackingNode root;
    private final ColumnGeneration lp;
    private final WarmStart solution;
    private final int target;
    private final SeededRandom random;
    private final CutDraft draft;
    private boolean isFinished = true;

    /** Aims at the bound {@code target}, which the objective of {@code lp} must exceed less 1. Violated patterns are added to {@code lp}. */
    public CountCutRepair(PackingNode root, ColumnGeneration lp, int target, SeededRandom random) {
        this.root = root;
        this.lp = lp;
        this.target = target;
        this.random = random;
        solution = lp.createSnapshot(2);
        draft = new CutDraft(root, solution, target, random.nextInt(2) == 0);
    }

    /** Returns false if a tree did not fit its budget. */
    public boolean isFinished() {
        return isFinished;
    }

    /** Returns the cut, or nothing once it cannot prove {@code minBound} or {@code budget} is exhausted. */
    public List<HostCut> proveCut(int minBound, WorkBudget budget) {
        if (draft.envelopes.size() > MAX_ENVELOPE_COUNT) {
            return List.of();
        }
        double totalCount = Math.max(
                1,
                draft.envelopes.stream()
                        .mapToDouble(envelope -> envelope.usedCount)
                        .reduce(0, Double::sum));
        double remainingWeight = 2;
        for (CutDraft.Envelope envelope : draft.envelopes) {
            double hostShare = envelope.usedCount / totalCount;
            double weight = hostShare + 1.0 / draft.envelopes.size();
            long work =
                    (long) ((double) budget.getRemaining() * Math.min(1, WORK_SHARE_FACTOR * weight / remainingWeight));
            remainingWeight = Math.max(weight / 2, remainingWeight - weight);
            isFinished &= !budget.isOverrun();
            if (budget.isOverrun()
                    || !proveClaim(
                            envelope,
                            (long) (DISCOUNT_SHARE * hostShare * draft.slack),
                            minBound < target,
                            work,
                            budget)
                    || !draft.mayProveBound(minBound, budget)) {
                return List.of();
            }
        }
        return draft.createCuts();
    }

    /** Returns false if the tree did not close, which with {@code mayWeaken} it always does. */
    private boolean proveClaim(
            CutDraft.Envelope envelope, long discount, boolean mayWeaken, long work, WorkBudget budget) {
        PriceVector prices = draft.createPrices(envelope);
        boolean raisesThreshold = envelope.maxCount <= MAX_RAISED_HOST_COUNT;
        for (WarmStart.Column column : solution.getColumns()) {
            if (!raisesThreshold && envelope.hostTypes.contains(column.pattern().getHostType())) {
                prices.repairPrices(column.pattern(), envelope.threshold);
                budget.charge(COLUMN_WORK);
            }
        }
        if (prices.computeTotal() == 0) {
            draft.lowerPrices(prices);
            return true;
        }
        CountRepair repair = new CountRepair(prices, envelope.lpValue, random, budget);
        Consumer<Pattern> violated = PriceCuts.forwardPatterns(root, envelope.hostTypes, lp::addColumn);
        long margin = envelope.threshold - envelope.lpValue;
        if (raisesThreshold) {
            envelope.threshold =
                    repair.computeUpperBound(envelope.lpValue, margin, 1 + work / DOUBLING_COUNT, budget, violated);
        } else if (!repair.repairPrices(
                envelope.threshold,
                discount,
                mayWeaken ? budget.createSlice((long) (REPAIR_SHARE * (double) work)) : budget,
                violated)) {
            isFinished = false;
            if (!mayWeaken) {
                return false;
            }
            long workPerMargin = 1 + (long) ((1 - REPAIR_SHARE) * (double) work / DOUBLING_COUNT);
            envelope.threshold =
                    repair.computeUpperBound(envelope.lpValue, 3 * margin, workPerMargin, budget, violated);
        }
        draft.addClaim(envelope, prices, repair.describeTree());
        return true;
    }
}
