package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.CertificateDraft;
import io.roundpack.packing.pricing.DiscountShares;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Spends the slack of a price total above {@code bound - 1} hosts on a small pricing tree. Unspent slack raises the
 * threshold for all patterns alike; a discount on the types that fill the tree prunes far more. If the tree is still too
 * large, the tuner gives up hosts of the bound for more slack.
 */
final class CertificateTuner {
    /** Tuning is serial and the tree is parallel, so tuning stops at this share of the tree's work. */
    private static final double MAX_TUNING_SHARE = 0.1;

    /**
     * The shares of the slack. The rest raises the threshold.
     *
     * @param repair pays for patterns which the LP did not know
     */
    record SlackShares(double discount, double repair) {
        static final SlackShares DEFAULT = new SlackShares(0.75, 0.15);
    }

    private static final double MIN_REPAIR_WORK = 1e8;
    /** A tree shrinks with about the sixth power of the slack, so each step corrects a third of the excess work. */
    private static final double SLACK_EXPONENT = 0.05;

    private final PriceVector prices;
    private final DiscountShares shares;
    private final SlackShares slackShares;
    private final CertificateDraft draft;
    /** The undiscounted price total, in hosts. */
    private final double total;

    private long threshold;

    /** Creates a tuner that modifies {@code shares} and {@code prices}, by which no known pattern may be worth more than a host. */
    CertificateTuner(PriceVector prices, DiscountShares shares, SlackShares slackShares, SeededRandom random) {
        this.slackShares = slackShares;
        this.shares = shares;
        this.prices = prices;
        draft = new CertificateDraft(prices, random);
        total = (double) prices.computeTotal() / HOST_DUAL_VALUE;
    }

    /**
     * Returns a certificate unless even the lowest bound of {@code goal} takes too much work. Its bound is below that of
     * {@code goal} if patterns above the threshold use up the slack.
     *
     * @param goal its highest bound must be at most the rounded-up price total
     * @param violatedPatterns receives the patterns that exact pricing finds
     */
    Optional<Proposal> tuneCertificate(RootProver.Goal goal, WorkBudget budget, Consumer<Pattern> violatedPatterns) {
        double minSlack = total - (goal.maxBound() - 1);
        double maxSlack = total - (goal.minBound() - 1);
        double slack = minSlack;
        WorkBudget tuning = budget.createSlice(budget.getRemaining() / 4 * 3);
        spendSlack(slack, tuning);
        double work = draft.selectMultipliers(threshold, tuning);
        while ((tuning.getUsed() < MAX_TUNING_SHARE * work || slack > minSlack) && !tuning.isExhausted()) {
            work = draft.improveDiscountShares(shares, threshold, tuning);
            slack = Math.max(minSlack, Math.min(maxSlack, correctSlack(slack, work, goal)));
            spendSlack(slack, tuning);
        }
        int bound = goal.maxBound() - (int) (slack - minSlack);
        while (true) {
            if (bound < goal.minBound() || budget.isExhausted()) {
                return Optional.empty();
            }
            slack = total - (bound - 1);
            spendSlack(slack, budget);
            work = draft.estimateWork(threshold, budget);
            if (work <= goal.maxWork()) {
                break;
            }
            bound -= Math.max(1, (int) (Math.min(maxSlack, correctSlack(slack, work, goal)) - slack));
        }
        WorkBudget repair = budget.createSlice((long) (4 * work + MIN_REPAIR_WORK));
        long unrepairedTotal = prices.computeTotal();
        boolean isSearched = draft.repairPrices(threshold, repair, violatedPatterns);
        int repairedBound = Math.min(bound, prices.computeBound(threshold));
        return Optional.of(new Proposal(
                draft.toCertificate(repairedBound),
                Math.max(isSearched ? 0 : work, (double) repair.getUsed()),
                !isSearched && prices.computeTotal() < unrepairedTotal));
    }

    private static double correctSlack(double slack, double work, RootProver.Goal goal) {
        return slack * StrictMath.pow(work / goal.maxWork(), SLACK_EXPONENT);
    }

    private void spendSlack(double slack, WorkBudget budget) {
        draft.applyDiscount(shares, (long) (slackShares.discount * slack * HOST_DUAL_VALUE), budget);
        threshold = (long)
                (((double) prices.computeTotal() - 1 - slackShares.repair * slack * HOST_DUAL_VALUE) / (total - slack));
    }
}
