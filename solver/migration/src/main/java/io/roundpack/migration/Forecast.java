package io.roundpack.migration;

import io.roundpack.migration.proto.MigrationState;
import io.roundpack.migration.proto.RelaxationRecord;
import io.roundpack.migration.proto.RoundOutcome;
import java.util.List;

/**
 * What one round is expected to gain for the plan to deliver, and the work that this is worth. See journal/move-return.md.
 *
 * @param outcomes those of the earlier rounds
 * @param estimate the moves that no plan is likely to have fewer than, or 0 without prices
 * @param provableBound the bound that the prices would prove, which is lower if a proof has limited them
 */
record Forecast(List<RoundOutcome> outcomes, int cost, int bound, double estimate, double provableBound) {
    /** The work that one saved move is worth to the auctions, and to annealing, which is much slower. */
    private static final long AUCTION_WORK_PER_MOVE = 600_000_000;

    private static final long ANNEALING_WORK_PER_MOVE = 1_500_000_000L;

    /** In moves: what a round must be expected to save, with prices and without. */
    private static final double MIN_GAIN = 4;

    private static final int MIN_UNPRICED_GAP = 10;

    /** The share of the reachable gap that the first round closes, unless the plan is poor. */
    private static final double FIRST_GAIN_SHARE = 0.4;

    /** The first auctions come as near to the estimate as any, and a later round closes about this share of the rest. */
    private static final double LATER_GAIN_SHARE = 0.25;

    /** The best plans are above the estimate by about this multiple of its square root. */
    private static final double REACHABLE_GAP_FACTOR = 0.55;

    /** A plan is poor above this multiple of the estimate, plus these moves. A later round is only for such a plan. */
    private static final double POOR_PLAN_RATIO = 1.15;

    private static final int POOR_PLAN_GAP = 12;
    private static final double REPACK_RATIO = 1.7;
    private static final double MIN_POOR_PLAN_GAIN_SHARE = 0.025;
    /** The share of a settled poor plan's gap that a proof must be able to close to get a round of its own. */
    private static final double MIN_PROVEN_GAP_SHARE = 0.5;

    /** In moves: what a proof must be able to add to the bound to get a round, and to join one. */
    private static final int MIN_PROOF_GAIN = 8;

    private static final int MIN_JOINED_PROOF_GAIN = 3;
    /** A bound above this share of what the prices can prove is final. */
    private static final double FINAL_BOUND_SHARE = 0.88;
    /** A proof that needs several tasks takes one round for stable prices and one for its parts. It may fail once. */
    private static final int LAST_PROOF_ROUND = 4;

    /** @param round from 2. A repeated round ignores its own outcome */
    Forecast(MigrationState state, int round, int cost, int bound) {
        this(state.getOutcomesList().stream().limit(round - 1L).toList(), cost, bound, state.getRelaxation());
    }

    private Forecast(List<RoundOutcome> outcomes, int cost, int bound, RelaxationRecord relaxation) {
        this(
                outcomes,
                cost,
                bound,
                Math.max(relaxation.getEstimate(), relaxation.getUnlimitedEstimate()),
                relaxation.getPricesCount() == 0 ? cost : relaxation.getEstimate());
    }

    /**
     * Returns the work that the search for a better plan is worth. Apart from the first rounds, that is at most the value
     * of what the round before has saved. So the total gain limits the total work.
     */
    long computeSearchWork() {
        if (isPoorPlanSettled()) {
            return 0;
        }
        double limit = Math.max(bound, estimate);
        int auctionRoundCount = estimate > 0 ? 1 : 0;
        double gain = LATER_GAIN_SHARE * (cost - POOR_PLAN_RATIO * limit - (estimate > 0 ? POOR_PLAN_GAP : 0));
        if (outcomes.size() <= auctionRoundCount) {
            gain = estimate > 0 || cost - limit >= MIN_UNPRICED_GAP
                    ? cost - limit - REACHABLE_GAP_FACTOR * Math.sqrt(limit)
                    : 0;
            gain *= estimate > 0 && !isPoorPlan() ? FIRST_GAIN_SHARE : 1;
        } else if (outcomes.size() > auctionRoundCount + 1) {
            gain = Math.min(gain, outcomes.get(outcomes.size() - 2).getCost() - cost);
        }
        if (estimate > 0) {
            return gain < MIN_GAIN ? 0 : (long) (AUCTION_WORK_PER_MOVE * gain);
        }
        return (long) (ANNEALING_WORK_PER_MOVE * Math.max(0, gain));
    }

    /** Returns whether the hosts are so full that a search from the plan gains more than a further one from the current placement. */
    boolean isPoorPlan() {
        return estimate > 0 && cost > POOR_PLAN_RATIO * Math.max(bound, estimate) + POOR_PLAN_GAP;
    }

    /** Returns whether the plan is so far above the estimate that auctions will hardly reach its host count. */
    boolean needsRepack() {
        return isPoorPlan() && cost > REPACK_RATIO * Math.max(bound, estimate);
    }

    /**
     * Returns whether a poor plan is that of a repack, or hardly better than the opening's. A further round then saves about
     * a hundredth of the moves, and takes twice as long as any before. See journal/slowest-nights.md.
     */
    boolean isPoorPlanSettled() {
        return isPoorPlan()
                && outcomes.size() > 1
                && (outcomes.get(1).getIsRepacked()
                        || outcomes.get(0).getCost() - cost < MIN_POOR_PLAN_GAIN_SHARE * cost);
    }

    /** @param hasSearch whether the round has other tasks */
    boolean needsProof(boolean hasSearch) {
        double reachableBound = Math.min(cost, provableBound);
        return outcomes.size() < LAST_PROOF_ROUND
                && bound < FINAL_BOUND_SHARE * reachableBound
                && reachableBound - bound >= (hasSearch ? MIN_JOINED_PROOF_GAIN : MIN_PROOF_GAIN)
                && (hasSearch
                        || !isPoorPlanSettled()
                        || reachableBound - bound >= MIN_PROVEN_GAP_SHARE * (cost - bound));
    }
}
