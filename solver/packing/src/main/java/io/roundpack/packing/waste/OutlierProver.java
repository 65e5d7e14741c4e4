package io.roundpack.packing.waste;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Longs;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Alternates an {@link OutlierLp} with passes that repair its prices, within one task. See journal/outlier-prover.md. */
public final class OutlierProver {
    /** In hosts. It is above the loss to the margin of the threshold at 100 hosts. */
    public static final double MIN_SLACK = 0.002;

    private static final int ITERATION_COUNT = 10;
    private static final double STEP_SIZE = 0.05;

    /** The share of the remaining budget that the LP between two passes may take. */
    private static final double LP_SHARE = 0.3;

    /** The first pass would give up the whole slack to save this share of the budget. */
    private static final double FIRST_PASS_SHARE = 0.3;

    /** The least factor by which the discount for a unit of work falls from one pass to the next. */
    private static final double MIN_DISCOUNT_FACTOR = 0.15;

    /** A first pass aims one host lower for each this many hosts between the bound and the LP. */
    private static final int SHORTFALL_DIVISOR = 5;

    private final OutlierLp lp;
    private final int maxBound;
    private Optional<Proposal> best = Optional.empty();
    private int bound;

    /** The share of the slack that a pass gives up to save a unit of work. */
    private double discountRate;

    /** Creates a prover of the bounds from {@code minBound} to {@code maxBound}, which modifies {@code lp}. */
    public OutlierProver(OutlierLp lp, int minBound, int maxBound) {
        this.lp = lp;
        this.maxBound = maxBound;
        bound = Math.max(1, minBound - 1);
    }

    /** Returns the searched tree of the highest bound. It stops once the LP promises no higher one. */
    public Optional<Proposal> proveBound(WorkBudget budget) {
        discountRate = 1 / (FIRST_PASS_SHARE * Math.max(1, budget.getRemaining()));
        while (selectTarget() > bound && !budget.isExhausted()) {
            repairPrices(budget);
            if (selectTarget() > bound && !budget.isExhausted()) {
                lp.improveSolution(
                        STEP_SIZE, ITERATION_COUNT, budget.createSlice((long) (LP_SHARE * budget.getRemaining())));
            }
        }
        return best;
    }

    private int selectTarget() {
        return Math.min(maxBound, (int) Math.ceil(lp.getObjective() - MIN_SLACK));
    }

    /** Searches a subtree for each outlier, and lowers its price where that costs less than the search. */
    private void repairPrices(WorkBudget budget) {
        // Far above the bound, a short pass for a lower target comes first.
        int shortfall = best.isEmpty() ? (selectTarget() - bound + 2) / SHORTFALL_DIVISOR : 0;
        double slack = lp.getObjective() - (selectTarget() - shortfall - 1);
        WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
        WarmStart solution = lp.createSnapshot();
        DividedRepairRecord draft =
                OutlierTrees.draftRepair(lp.outliers, solution, lp.volumePrices.unitRows, slack * discountRate, pass);
        List<Pattern> violatedPatterns = new ArrayList<>();
        DividedRepairRecord repair = new DividedRepair(lp.node, draft, 1, violatedPatterns::add).repairPart(0, pass);
        violatedPatterns.forEach(lp.master::addViolatedPattern);
        if (repair.getOpenNodesCount() == 0) {
            OutlierTrees.createCertificate(lp.node, repair, bound, maxBound).ifPresent(certificate -> {
                best = Optional.of(new Proposal(certificate, (double) pass.getUsed(), false));
                bound = certificate.getBound();
            });
        }
        // The next LP recovers most of what the violated patterns cost, but only a longer pass saves discounts.
        PriceVector repaired =
                new PriceVector(lp.node, Longs.toArray(repair.getCut().getPricesList()));
        double discount = lp.getObjective() - (double) repaired.computeTotal() / HOST_DUAL_VALUE;
        double[] prices = solution.copyPrices();
        for (Pattern pattern : violatedPatterns) {
            discount -= pattern.sumPrices(prices) - 1;
        }
        if (2 * discount > slack) {
            discountRate *= Math.max(MIN_DISCOUNT_FACTOR, slack / (2 * discount));
        }
    }
}
