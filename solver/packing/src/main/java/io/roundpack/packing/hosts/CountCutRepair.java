package io.roundpack.packing.hosts;

import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the solution of the root LP into a true price cut, by searching one count tree for each envelope. */
public final class CountCutRepair {
    /** More trees would not fit a task, and their rows would take megabytes. */
    private static final int MAX_ENVELOPE_COUNT = 128;

    /** The share of the slack for discounts. What the thresholds leave of the rest pays for repairs. */
    private static final double DISCOUNT_SHARE = 0.3;

    /** For so few hosts, a higher threshold costs less than lower prices for all patterns above it. */
    private static final int MAX_RAISED_HOST_COUNT = 3;

    /** The margin of such a threshold doubles after this share of the remaining work. */
    private static final double DOUBLING_SHARE = 0.1;

    private static final int COLUMN_WORK = 200;

    private final PackingNode root;
    private final ColumnGeneration lp;
    private final WarmStart solution;

    private final SeededRandom random;
    private final CutDraft draft;
    private boolean isFinished = true;

    /** Present if the trees that lower prices are left to other tasks. */
    private DividedRepairRecord.@Nullable Builder deferred;

    /**
     * Aims at the bound {@code target}. The objective of {@code lp} must exceed {@code target - 1}, and violated patterns are added to it.
     *
     * @param mergesRestrictions see {@link CutDraft}
     */
    public CountCutRepair(
            PackingNode root, ColumnGeneration lp, int target, boolean mergesRestrictions, SeededRandom random) {
        this.root = root;
        this.lp = lp;

        this.random = random;
        solution = lp.createSnapshot(2);
        draft = new CutDraft(root, solution, target, mergesRestrictions, MAX_ENVELOPE_COUNT);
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
        for (CutDraft.Envelope envelope : draft.envelopes) {
            long discount = (long) (DISCOUNT_SHARE * envelope.usedCount / totalCount * draft.slack);
            isFinished = !budget.isExhausted() && proveClaim(envelope, discount, budget);
            if (!isFinished || !draft.mayProveBound(minBound, budget)) {
                return List.of();
            }
        }
        return draft.createCuts();
    }

    /** Like {@link #proveCut}, but returns the trees that lower prices as open nodes. */
    public Optional<DividedRepairRecord> draftRepair(int minBound, WorkBudget budget) {
        DividedRepairRecord.Builder repair = DividedRepairRecord.newBuilder();
        deferred = repair;
        return proveCut(minBound, budget).stream()
                .findFirst()
                .map(cut -> repair.setCut(cut.definition().getPrices()).build());
    }

    /** Returns whether the tree closed. */
    private boolean proveClaim(CutDraft.Envelope envelope, long discount, WorkBudget budget) {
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
        if (raisesThreshold) {
            long workPerMargin = 1 + (long) (DOUBLING_SHARE * (double) budget.getRemaining());
            envelope.threshold = repair.computeUpperBound(
                    envelope.lpValue, envelope.threshold - envelope.lpValue, workPerMargin, budget, violated);
        } else if (deferred != null) {
            deferred.addOpenNodesBuilder().setClaimIndex(deferred.getHostValuesCount());
        } else if (!repair.repairPrices(envelope.threshold, discount, budget, violated)) {
            return false;
        }
        if (deferred != null) {
            deferred.addHostValues(envelope.lpValue).addDiscounts(discount);
        }
        draft.addClaim(envelope, prices, repair.describeTree());
        return true;
    }
}
