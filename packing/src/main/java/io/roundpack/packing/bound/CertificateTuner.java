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
    /** Tuning is serial and the tree is parallel, so tuning stops at this share of the tree's work. */
    private static final double MAX_TUNING_SHARE = 0.1;

    private static final double DISCOUNT_SHARE = 0.8;
    /** The share of the slack that pays for loads which the LP did not know. */
    private static final double REPAIR_SHARE = 0.1;

    private static final double MIN_REPAIR_WORK = 1e8;

    private CertificateTuner() {}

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
        CertificateDraft draft = new CertificateDraft(prices, random);
        WorkBudget tuning = budget.createSlice(budget.getRemaining() / 2);
        double work = draft.selectMultipliers(threshold, tuning);
        while (tuning.getUsed() < MAX_TUNING_SHARE * work && !tuning.isExhausted()) {
            work = draft.discountFrequentTypes((long) (DISCOUNT_SHARE * slack), threshold, tuning);
            threshold = prices.computeThreshold(bound) - reserve;
        }
        work = draft.estimateWork(threshold, budget);
        if (work > maxWork) {
            return Optional.empty();
        }
        WorkBudget slice = budget.createSlice((long) (4 * work + MIN_REPAIR_WORK));
        boolean isSearched = draft.repairPrices(threshold, slice, violatedLoads);
        int repairedBound = Math.min(bound, prices.computeBound(threshold));
        return Optional.of(new Proposal(draft.toCertificate(repairedBound), isSearched ? slice.getUsed() : work));
    }
}
