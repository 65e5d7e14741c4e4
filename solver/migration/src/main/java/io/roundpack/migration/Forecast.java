package io.roundpack.migration;

import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.RoundOutcome;
import java.util.List;

/**
 * What one round is expected to gain for the plan to deliver, and the work that this is worth. See journal/move-return.md.
 *
 * @param outcomes those of the earlier rounds
 * @param estimate the bound that converged prices would prove, or 0 without prices
 */
record Forecast(List<RoundOutcome> outcomes, int cost, int bound, double estimate) {
    /** The work that one saved move is worth. */
    private static final long WORK_PER_MOVE = 1_500_000_000L;

    /** The opening's estimate is rough, and a further round costs several times as much as the opening. */
    private static final int MIN_OPENING_GAP = 10;
    /** The first auctions come as near to the estimate as any, and a later round closes about this share of the rest. */
    private static final double LATER_GAIN_SHARE = 0.25;
    /** The best plans are about this much above the estimate. A later round is only for one that is further off than the next. */
    private static final double REACHABLE_RATIO = 1.03;

    private static final double POOR_PLAN_RATIO = 1.2;
    /** A further proof is only for a bound below this share of the estimate. */
    private static final double POOR_BOUND_SHARE = 0.6;
    /** In moves: what a pass of exact pricing must be able to add to the bound, unless it joins the first auctions. */
    private static final int MIN_PROOF_GAIN = 30;

    /** @param round from 2. A repeated round ignores its own outcome */
    Forecast(MigrationState state, int round, int cost, int bound) {
        this(
                state.getOutcomesList().stream().limit(round - 1L).toList(),
                cost,
                bound,
                state.getRelaxation().getEstimate());
    }

    /** Returns whether a plan of {@code cost} is so near the {@code estimate} of its bound that little can be gained. */
    static boolean isNearEstimate(int cost, double estimate) {
        return cost - estimate < MIN_OPENING_GAP;
    }

    /**
     * Returns the work that the search for a better plan is worth. Apart from the first rounds, that is at most the value
     * of what the round before has saved. So the total gain limits the total work.
     */
    long computeSearchWork() {
        double limit = Math.max(bound, estimate);
        int auctionRoundCount = estimate > 0 ? 1 : 0;
        double gain = LATER_GAIN_SHARE * (cost - POOR_PLAN_RATIO * limit);
        if (outcomes.size() <= auctionRoundCount) {
            boolean isSettled = isNearEstimate(cost, limit) && cost - bound < MIN_PROOF_GAIN;
            gain = isSettled ? 0 : Math.max(1, cost - REACHABLE_RATIO * limit);
        } else if (outcomes.size() > auctionRoundCount + 1) {
            gain = Math.min(gain, outcomes.get(outcomes.size() - 2).getCost() - cost);
        }
        return (long) (WORK_PER_MOVE * Math.max(0, gain));
    }

    /** A first pass that is late raises the bound little, so a second one need not be justified by it. */
    boolean needsProof() {
        if (outcomes.size() <= 1) {
            return computeSearchWork() > 0;
        }
        return Math.min(cost, estimate) - bound >= MIN_PROOF_GAIN
                && bound < POOR_BOUND_SHARE * estimate
                && (outcomes.size() == 2
                        || bound - outcomes.get(outcomes.size() - 2).getBound() >= MIN_PROOF_GAIN);
    }
}
