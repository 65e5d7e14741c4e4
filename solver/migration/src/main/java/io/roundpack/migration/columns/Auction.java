package io.roundpack.migration.columns;

import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.Indexes;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Searches for a placement with few moves by {@link Bidding}, whose penalty grows until the hosts' patterns are a placement.
 * See journal/move-auction.md.
 */
public final class Auction {
    /** These are in moves for an item of the mean size: at the start, at the freeze, and at the end of each cycle after it. */
    private static final double FIRST_PENALTY = 0.09;

    private static final double FREEZE_PENALTY = 0.3;
    private static final double LAST_PENALTY = 2;
    private static final double FIRST_STEP_SIZE = 0.14;
    private static final double FREEZE_STEP_SIZE = 0.08;
    private static final double LAST_STEP_SIZE = 0.3;
    /** From this share of the budget on, few items are held by none or by several. */
    private static final double FREEZE_PROGRESS = 0.65;

    /** Above this mean price, moves matter less than the packing, and the penalties and steps grow with the prices. */
    private static final double MAX_UNSCALED_PRICE = 35;

    private static final int CYCLE_COUNT = 2;
    /** The gain of the scale of the prices, before and after the freeze. */
    private static final double FIRST_SCALE_GAIN = 8;

    private static final double LAST_SCALE_GAIN = 1.3;
    /** That of {@link Bidding#runSweep} from the freeze on. */
    private static final double EXCHANGE_THRESHOLD = 7;

    /** The completion of patterns that leave more items out rarely succeeds. */
    private static final int MAX_COMPLETED_COUNT = 8;

    private static final double COMPLETION_SHARE = 0.08;
    /** In hosts. */
    private static final double MAX_RESERVE = 0.5;

    /**
     * How hard the auction tries to place every item.
     *
     * @param maxMeanPrice in moves, about the most that it pays to place an item of the mean size
     * @param reserveCost the moves that it pays for free capacity, in which the last items find room
     */
    public record Pressure(double maxMeanPrice, double reserveCost) {
        private static final double FIRST_MAX_MEAN_PRICE = 30;
        private static final double FIRST_RESERVE_COST = 2;
        private static final double GROWTH = 2;
        private static final int MAX_ATTEMPT = 8;

        /** Returns a pressure that grows with {@code attempt}, which counts from 0. */
        public static Pressure forAttempt(int attempt) {
            double factor = StrictMath.pow(GROWTH, Math.min(MAX_ATTEMPT, attempt));
            return new Pressure(FIRST_MAX_MEAN_PRICE * Math.sqrt(factor), FIRST_RESERVE_COST * factor);
        }
    }

    /** Rates a complete draft, in moves, at no less than its moved VMs. */
    public interface CostFunction {
        CostFunction MOVED_VMS = (draft, budget) -> draft.movedCount;

        int computeCost(Draft draft, WorkBudget budget);
    }

    private final Relaxation relaxation;
    private final Fleet fleet;
    private final WorkBudget budget;
    private final Bidding bidding;
    private long completionWork;
    private Draft best;
    /** That of {@link #best}, once it is complete. */
    private int bestCost = Integer.MAX_VALUE;

    private CostFunction costFunction = CostFunction.MOVED_VMS;

    /** The auction uses the listed hosts and those of {@code start}, whose number of active ones it keeps for each cost. */
    public Auction(HostModel model, Draft start, SeededRandom random, WorkBudget totalBudget) {
        budget = totalBudget.createSlice(totalBudget.getRemaining());
        fleet = model.fleet;
        best = start;
        relaxation = new Relaxation(
                model,
                Restrictions.createRoot(fleet),
                IntStream.range(
                                0,
                                Indexes.findHostLimit(
                                        start.activeHosts, fleet.getHosts().getListedCount()))
                        .filter(fleet.getHosts()::acceptsVms)
                        .toArray(),
                start.activeHosts.length);
        bidding = new Bidding(relaxation, start, random, budget);
    }

    /**
     * Lets items move only to hosts of a higher rank. Such moves form no cycle: from the highest rank down, each host's items
     * leave before others arrive, so no item waits on a third host.
     *
     * @param ranks distinct, for every host of the auction
     */
    public void rankHosts(double[] ranks) {
        relaxation.hostRanks = ranks.clone();
    }

    /** Returns the best draft, which is the start unless it finds a better one. It ends early at a cost of {@code moveBound}. */
    public Draft findDraft(Pressure pressure, int moveBound, CostFunction function) {
        costFunction = function;
        offerDraft(best);
        double totalWork = (double) budget.getRemaining();
        while (!budget.isExhausted() && !(best.isComplete() && bestCost <= moveBound)) {
            double progress = (double) budget.getUsed() / totalWork;
            double opening = Math.min(1, progress / FREEZE_PROGRESS);
            double closing = Math.max(0, (progress - FREEZE_PROGRESS) / (1 - FREEZE_PROGRESS)) * CYCLE_COUNT % 1;
            double meanPrice = bidding.priceUpdate.computeMeanPrice();
            double scale = Math.max(1, meanPrice / MAX_UNSCALED_PRICE);
            bidding.runSweep(
                    scale
                            * FIRST_PENALTY
                            * StrictMath.pow(FREEZE_PENALTY / FIRST_PENALTY, opening * opening)
                            * StrictMath.pow(LAST_PENALTY / FREEZE_PENALTY, closing),
                    EXCHANGE_THRESHOLD * opening);
            double totalPrice = meanPrice * fleet.getItemCount();
            budget.charge(bidding.priceUpdate.updatePrices(
                    bidding.coverCounts,
                    scale
                            * FIRST_STEP_SIZE
                            * StrictMath.pow(FREEZE_STEP_SIZE / FIRST_STEP_SIZE, opening)
                            * StrictMath.pow(LAST_STEP_SIZE / FREEZE_STEP_SIZE, closing),
                    opening < 1 ? FIRST_SCALE_GAIN : LAST_SCALE_GAIN,
                    Math.min(MAX_RESERVE / relaxation.hostLimit, pressure.reserveCost() / totalPrice),
                    pressure.maxMeanPrice()));
            offerPatterns(opening == 1);
        }
        if (!best.isComplete()) {
            offerDraft(completeDraft(bidding.createPlacement(), bidding.listActiveHosts()));
            offerDraft(completeDraft(best.hostByItem.clone(), best.activeHosts));
        }
        return best;
    }

    /** Offers the draft of the present patterns, if it may be the best one. */
    private void offerPatterns(boolean isFrozen) {
        int unplacedCount = 0;
        double unplacedSize = 0;
        for (int item = 0; item < fleet.getItemCount(); item++) {
            if (bidding.coverCounts[item] == 0) {
                unplacedCount++;
                unplacedSize += Draft.computeSize(fleet.getInstance(), item);
            }
        }
        int movedCount = bidding.countMovedVms();
        boolean isRecord = unplacedCount == 0 && (!best.isComplete() || movedCount < best.movedCount);
        boolean isAffordable = completionWork < COMPLETION_SHARE * (double) budget.getUsed();
        if (movedCount < bestCost && (isRecord || (isAffordable && unplacedCount <= MAX_COMPLETED_COUNT))) {
            long initialWork = budget.getUsed();
            offerDraft(completeDraft(bidding.createPlacement(), bidding.listActiveHosts()));
            completionWork += budget.getUsed() - initialWork;
        } else if (isFrozen && unplacedSize < best.unplacedSize) {
            offerDraft(new Draft(fleet, bidding.createPlacement(), bidding.listActiveHosts()));
        }
    }

    private void offerDraft(Draft draft) {
        budget.charge(10L * fleet.getItemCount());
        if (!draft.isComplete()) {
            best = Draft.ORDER.compare(draft, best) < 0 ? draft : best;
        } else if (draft.movedCount < bestCost) {
            int cost = costFunction.computeCost(draft, budget);
            best = cost < bestCost ? draft : best;
            bestCost = Math.min(cost, bestCost);
        }
    }

    /** Places the items that {@code hostByItem} leaves out, the most expensive first, as far as there is room. */
    private Draft completeDraft(int[] hostByItem, int[] activeHosts) {
        EjectionChains chains = new EjectionChains(relaxation, activeHosts, hostByItem, budget);
        int failedCount = 0;
        for (int item : IntStream.range(0, hostByItem.length)
                .filter(item -> hostByItem[item] == Fleet.NO_HOST)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -relaxation.prices[item]))
                .toList()) {
            if (failedCount < MAX_COMPLETED_COUNT && !budget.isOverrun() && !chains.placeItem(item)) {
                failedCount++;
            }
        }
        return new Draft(fleet, hostByItem, activeHosts);
    }
}
