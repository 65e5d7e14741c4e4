package io.roundpack.packing.waste;

import java.util.stream.IntStream;
import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.bound.CountProver;
import io.roundpack.packing.bound.DividedRepair;
import io.roundpack.packing.bound.Proposal;
import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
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

    private static final long FIRST_PASS_WORK_PER_TYPE = 400_000;

    private final OutlierLp lp;
    private final int maxBound;
    private final SeededRandom random;
    private Optional<Proposal> best = Optional.empty();
    private int bound;

    /** The share of the slack that a pass gives up to save a unit of work. */
    private double discountRate;

    /** The work units after which a pass over all types stops. */
    private long passWork;

    /** Creates a prover of the bounds from {@code minBound} to {@code maxBound}, which modifies {@code lp}. */
    public OutlierProver(OutlierLp lp, int minBound, int maxBound, SeededRandom random) {
        this.lp = lp;
        this.maxBound = maxBound;
        this.random = random;
        bound = Math.max(1, minBound - 1);
        passWork = FIRST_PASS_WORK_PER_TYPE * lp.node.getTypeCount();
    }

    /** Returns the searched tree of the highest bound. It stops once the LP promises no higher one. */
    public Optional<Proposal> proveBound(WorkBudget budget) {
        discountRate = 1 / (FIRST_PASS_SHARE * Math.max(1, budget.getRemaining()));
        while (selectTarget() > bound && !budget.isExhausted()) {
            if (lp.volumePrices.countsUnits()) {
                repairAllTypes(budget);
            } else {
                repairOutliers(budget);
            }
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

    /** With catalogue sizes, one branch on a count of units closes the nodes of many outliers. */
    private void repairAllTypes(WorkBudget budget) {
        CountProver prover = new CountProver(lp.node, bound, random);
        // The trees of equal prices differ a hundredfold in size, so a long pass gives way to another.
        if (!prover.attemptProof(lp.master, selectTarget(), budget.createSlice(passWork))) {
            passWork += passWork / 2;
        }
        prover.createProposal(budget).ifPresent(this::acceptProposal);
    }

    /** Searches a subtree for each outlier, and lowers its price where that costs less than the search. */
    private void repairOutliers(WorkBudget budget) {
        // Far above the bound, a short pass for a lower target comes first.
        int shortfall = best.isEmpty() ? (selectTarget() - bound + 2) / SHORTFALL_DIVISOR : 0;
        double slack = lp.getObjective() - (selectTarget() - shortfall - 1);
        WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
        DividedRepairRecord draft = OutlierTrees.draftRepair(
                lp.outliers, lp.createSnapshot(), lp.volumePrices.unitRows, slack * discountRate, pass);
        DividedRepairRecord repair =
                new DividedRepair(lp.node, draft, 1, lp.master::addViolatedPattern).repairPart(0, pass);
        if (repair.getOpenNodesCount() == 0) {
            OutlierTrees.createCertificate(lp.node, repair, bound, maxBound)
                    .ifPresent(certificate -> acceptProposal(new Proposal(certificate, (double) pass.getUsed(), false)));
        }
        long total = IntStream.range(0, lp.node.getTypeCount())
                .mapToLong(type -> repair.getCut().getPrices(type) * lp.node.getCount(type))
                .sum();
        double loss = lp.getObjective() - (double) total / HOST_DUAL_VALUE;
        if (loss > slack) {
            discountRate *= Math.max(MIN_DISCOUNT_FACTOR, slack / (2 * loss));
        }
    }

    private void acceptProposal(Proposal proposal) {
        best = Optional.of(proposal);
        bound = proposal.certificate().getBound();
    }
}
