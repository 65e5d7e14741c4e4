package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_WORTH;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Spends the slack of a price total above {@code bound - 1} hosts on a small pricing tree. Unspent slack raises the
 * threshold for all loads alike; spending it on the types that fill the tree prunes far more.
 */
public final class CertificateTuner {
    /** A tree this small costs less than another tuning step. */
    private static final double NEGLIGIBLE_WORK = 5e7;

    private static final int[] MULTIPLIER_BATCH_SIZES = {4, 6, 8, 8};
    private static final int DISCOUNT_STEP_COUNT = 10;
    private static final int STEP_MULTIPLIERS = 3;
    private static final double DISCOUNT_SHARE = 0.8;
    /** The share of the slack that pays for loads which the LP did not know. */
    private static final double REPAIR_SHARE = 0.1;

    private CertificateTuner() {}

    /** Adds multipliers until the tree for {@code threshold} is negligible, or more would not pay. */
    static void learnMultipliers(CertificateDraft draft, long threshold, WorkBudget budget) {
        for (int count : MULTIPLIER_BATCH_SIZES) {
            if (draft.addMultipliers(count, threshold, budget) < NEGLIGIBLE_WORK) {
                return;
            }
        }
    }

    /**
     * Returns a certificate for {@code bound}, unless loads above the threshold use up the slack. Modifies {@code prices}.
     *
     * @param violatedLoads receives the loads that exact pricing finds
     */
    public static Optional<Proposal> tune(
            PriceVector prices,
            int bound,
            List<Pattern> knownLoads,
            double maxWork,
            SeededRandom random,
            WorkBudget budget,
            Consumer<Pattern> violatedLoads) {
        knownLoads.forEach(load -> prices.repair(load, HOST_WORTH));
        budget.charge(100L * knownLoads.size());
        double slack = (double) (prices.computeTotal() - (bound - 1L) * HOST_WORTH);
        if (slack <= 0) {
            return Optional.empty();
        }
        long reserve = (long) (REPAIR_SHARE * slack / (bound - 1));
        long threshold = prices.computeThreshold(bound) - reserve;
        CertificateDraft draft = new CertificateDraft(prices, random, budget);
        learnMultipliers(draft, threshold, budget);
        for (int step = 0; step < DISCOUNT_STEP_COUNT; step++) {
            double work = draft.addMultipliers(STEP_MULTIPLIERS, threshold, budget);
            // T System.out.printf(" %.1e", work);
            if (work < NEGLIGIBLE_WORK * (4 + step) || budget.isExhausted()) {
                break;
            }
            draft.discountFrequentTypes((long) (DISCOUNT_SHARE * slack / DISCOUNT_STEP_COUNT), threshold, budget);
            threshold = prices.computeThreshold(bound) - reserve;
        }
        double work = draft.estimateWork(threshold, budget);
        // T System.out.printf(" | L=%d slack %.4f est %.1e left %.4f at %.2f", bound, slack/HOST_WORTH, work,
        // (prices.computeTotal()-threshold*(bound-1.0))/HOST_WORTH, budget.getUsed()/1e9);
        if (work > maxWork) {
            return Optional.empty();
        }
        WorkBudget slice = budget.createSlice((long) (4 * work + NEGLIGIBLE_WORK));
        boolean isSearched = draft.repairPrices(threshold, slice, violatedLoads);
        // T System.out.printf(" searched %b %.1e left %.4f%n", isSearched, 1.0*slice.getUsed(),
        // (prices.computeTotal()-threshold*(bound-1.0))/HOST_WORTH);
        int repairedBound = Math.min(bound, prices.computeBound(threshold));
        return Optional.of(new Proposal(draft.toCertificate(repairedBound), isSearched ? slice.getUsed() : work));
    }
}
