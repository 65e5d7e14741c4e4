package io.roundpack.migration.columns;

import com.google.common.primitives.Doubles;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Searches for a placement with few moves by {@link Bidding}. Once the prices have settled, the penalty grows in each of several
 * cycles until the hosts' patterns are a placement. A cycle that fails raises the {@link Pressure} of the next, and one that succeeds lowers it.
 * See journal/move-auction.md and journal/move-completion.md.
 */
public final class Auction {
    /**
     * The parameters of a sweep. The first two are in moves, for an item of the mean size.
     *
     * @param scaleGain that of {@link PriceUpdate#updatePrices}
     * @param reserveShare the part of the reserve that the scale aims at
     */
    private record Setting(double penalty, double stepSize, double scaleGain, double reserveShare) {
        Setting interpolate(Setting end, double progress) {
            return new Setting(
                    penalty * StrictMath.pow(end.penalty / penalty, progress),
                    stepSize * StrictMath.pow(end.stepSize / stepSize, progress),
                    scaleGain * StrictMath.pow(end.scaleGain / scaleGain, progress),
                    reserveShare * StrictMath.pow(end.reserveShare / reserveShare, progress));
        }
    }

    private static final Setting FIRST_SETTING = new Setting(0.09, 0.147, 11, 1);
    private static final Setting CYCLE_START = new Setting(0.19, 0.09, 3.9, 1);
    private static final Setting CYCLE_END = new Setting(2.15, 0.257, 1.27, 0.46);

    /** The shares of the budget before the first cycle, and for a cycle that fails. */
    private static final double WARM_UP_SHARE = 0.3;

    private static final double CYCLE_SHARE = 0.33;
    /** The warm-up is twice as long if the hosts to empty are this share of those that stay. */
    private static final double FULL_WARM_UP_EMPTIED_SHARE = 0.1;
    /** A cycle goes on for this share of its length once its patterns have been a placement. */
    private static final double HOLD_SHARE = 0.07;

    private static final double PERTURBATION = 0.28;
    /** Above this mean price, moves matter less than the packing, and the penalties and steps grow with the prices. */
    private static final double MAX_UNSCALED_PRICE = 39;
    /** Those of {@link Bidding#runSweep} at the end of the warm-up, and in the cycles. */
    private static final double WARM_UP_EXCHANGE_THRESHOLD = 1.5;

    private static final double EXCHANGE_THRESHOLD = 7;

    /** In moves: the penalty for a cycle of moves, and what each draft that needs one temporary host adds to it. */
    private static final double MIN_CYCLE_PENALTY = 0.4;

    private static final double CYCLE_PENALTY_STEP = 1.4;

    /** The completion of patterns that leave more items out rarely succeeds. */
    private static final int MAX_COMPLETED_COUNT = 5;

    private static final double COMPLETION_SHARE = 0.12;
    /** In hosts. */
    private static final double MAX_RESERVE = 0.5;
    /** The reserve grows by this fraction with each move of the mean price. */
    private static final double RESERVE_PER_PRICE = 0.054;

    /**
     * How hard the auction tries to place every item.
     *
     * @param maxMeanPrice in moves, about the most that it pays to place an item of the mean size
     * @param reserveCost the moves that it pays for free capacity, in which the last items find room
     */
    public record Pressure(double maxMeanPrice, double reserveCost) {
        private static final Pressure FIRST = new Pressure(41, 0.9);
        private static final double GROWTH = 2;
        private static final double DECAY = 0.61;
        private static final double PRICE_EXPONENT = 0.47;
        /** The part of the price of the items that a cycle has left out which the next one adds to its reserve. */
        private static final double DEFICIT_SHARE = 0.3;

        private static final int MAX_ATTEMPT = 8;

        /** Returns a pressure that grows with {@code attempt}, which counts from 0. */
        public static Pressure forAttempt(int attempt) {
            return FIRST.multiply(StrictMath.pow(GROWTH, Math.min(MAX_ATTEMPT, attempt)));
        }

        private Pressure multiply(double factor) {
            return new Pressure(maxMeanPrice * StrictMath.pow(factor, PRICE_EXPONENT), reserveCost * factor);
        }

        private Pressure raise(double deficit) {
            return multiply(GROWTH + DEFICIT_SHARE * deficit / reserveCost);
        }

        private Pressure lower() {
            return new Pressure(maxMeanPrice, DECAY * reserveCost);
        }
    }

    /** Rates a complete draft, in moves, at no less than its moved VMs. */
    public interface CostFunction {
        CostFunction MOVED_VMS = (draft, budget) -> draft.movedCount;

        /** A plan may have this many more moves to do without one temporary or overfilled host. */
        int TEMPORARY_HOST_COST = 10;

        int computeCost(Draft draft, WorkBudget budget);
    }

    private final Relaxation relaxation;
    private final MigrationInstance migrationInstance;
    private final WorkBudget budget;
    private final Bidding bidding;
    private long completionWork;
    private Draft best;
    /** That of {@link #best}, once it is complete. */
    private int bestCost = Integer.MAX_VALUE;

    private CostFunction costFunction = CostFunction.MOVED_VMS;
    private Pressure pressure = Pressure.forAttempt(0);
    private int moveBound;
    /** What the penalty for a cycle of moves has above its minimum. */
    private double extraCyclePenalty;

    /** These are of the present cycle: the least price of the items left out, and the least cost of a draft above its moved VMs. */
    private double minDeficit;

    private int minExtraCost;

    /** The auction uses the listed hosts and those of {@code start}, whose number of active ones it keeps for each cost. */
    public Auction(HostModel model, Draft start, SeededRandom random, WorkBudget totalBudget) {
        budget = totalBudget.createSlice(totalBudget.getRemaining());
        migrationInstance = model.migrationInstance;
        best = start;
        relaxation = new Relaxation(
                model,
                Restrictions.createRoot(migrationInstance),
                IntStream.range(
                                0,
                                Indexes.findHostLimit(
                                        start.activeHosts,
                                        migrationInstance.getHosts().getListedCount()))
                        .filter(migrationInstance.getHosts()::acceptsVms)
                        .toArray(),
                start.activeHosts.length);
        bidding = new Bidding(relaxation, start, random, budget);
    }

    /** Pays up to about {@code penalty} moves to avoid each cycle of moves from the start, and more if that fails. */
    public void avoidMoveCycles(double penalty) {
        extraCyclePenalty = penalty;
    }

    /** Returns the best draft, which is the start unless it finds a better one. It ends early at a cost of {@code newMoveBound}. */
    public Draft findDraft(Pressure firstPressure, int newMoveBound, CostFunction function) {
        pressure = firstPressure;
        moveBound = newMoveBound;
        costFunction = function;
        offerDraft(best);
        double totalWork = (double) budget.getRemaining();
        warmUp(totalWork);
        while (!isFinished()) {
            double remainingWork = (double) budget.getRemaining();
            runCycle(remainingWork / Math.max(1, Math.rint(remainingWork / (CYCLE_SHARE * totalWork))));
        }
        if (!best.isComplete()) {
            offerDraft(completeDraft(bidding.createPlacement(), bidding.listActiveHosts(), MAX_COMPLETED_COUNT));
            offerDraft(completeDraft(best.hostByItem.clone(), best.activeHosts, MAX_COMPLETED_COUNT));
        }
        return best;
    }

    private boolean isFinished() {
        return budget.isExhausted() || (best.isComplete() && bestCost <= moveBound);
    }

    /** The hosts to empty are selected here, which takes longer and a lower penalty than the repair of an instance that keeps its hosts. */
    private void warmUp(double totalWork) {
        long usedCount = Arrays.stream(relaxation.hosts)
                .filter(host -> relaxation.model.getOwnItems(host).length > 0)
                .count();
        double emptiedShare = (double) (usedCount - relaxation.hostLimit) / relaxation.hostLimit;
        double factor = 1 + Doubles.constrainToRange(emptiedShare / FULL_WARM_UP_EMPTIED_SHARE, 0, 1);
        long initialWork = budget.getUsed();
        for (double progress = 0; progress < 1 && !isFinished(); ) {
            runSweep(
                    FIRST_SETTING.interpolate(CYCLE_START, StrictMath.pow(progress, factor)),
                    WARM_UP_EXCHANGE_THRESHOLD * progress * progress * progress);
            offerPatterns(false);
            progress = (double) (budget.getUsed() - initialWork) / (factor * WARM_UP_SHARE * totalWork);
        }
    }

    private void runCycle(double work) {
        long initialWork = budget.getUsed();
        minDeficit = Double.POSITIVE_INFINITY;
        minExtraCost = Integer.MAX_VALUE;
        boolean isPlacement = false;
        for (double progress = 0, end = 1; progress < end && !isFinished(); ) {
            // Among the many errors of the early sweeps, most cycles of moves are transient.
            bidding.setCyclePenalty(isPlacement || extraCyclePenalty > 0 ? MIN_CYCLE_PENALTY + extraCyclePenalty : 0);
            runSweep(CYCLE_START.interpolate(CYCLE_END, progress * Math.sqrt(Math.sqrt(progress))), EXCHANGE_THRESHOLD);
            isPlacement |= offerPatterns(true);
            progress = (double) (budget.getUsed() - initialWork) / work;
            end = isPlacement ? Math.min(end, progress + HOLD_SHARE) : end;
        }
        if (isPlacement) {
            pressure = pressure.lower();
            bidding.perturbPrices(PERTURBATION);
            // A draft with a higher cost has too many cycles for a penalty to remove them all.
            extraCyclePenalty += minExtraCost / CostFunction.TEMPORARY_HOST_COST == 1 ? CYCLE_PENALTY_STEP : 0;
        } else {
            pressure = pressure.raise(best.isComplete() || Double.isInfinite(minDeficit) ? 0 : Math.max(0, minDeficit));
        }
    }

    private void runSweep(Setting setting, double exchangeThreshold) {
        double meanPrice = bidding.priceUpdate.computeMeanPrice();
        double scale = Math.max(1, meanPrice / MAX_UNSCALED_PRICE);
        bidding.runSweep(scale * setting.penalty, exchangeThreshold);
        double reserve = pressure.reserveCost * (1 + RESERVE_PER_PRICE * meanPrice);
        budget.charge(bidding.priceUpdate.updatePrices(
                bidding.coverCounts,
                scale * setting.stepSize,
                setting.scaleGain,
                setting.reserveShare
                        * Math.min(
                                MAX_RESERVE / relaxation.hostLimit,
                                reserve / (meanPrice * migrationInstance.getItemCount())),
                pressure.maxMeanPrice));
    }

    /** Offers the draft of the present patterns, if it may be the best one. Returns whether they hold every item. */
    private boolean offerPatterns(boolean isInCycle) {
        int unplacedCount = 0;
        double unplacedSize = 0;
        double deficit = 0;
        for (int item = 0; item < migrationInstance.getItemCount(); item++) {
            if (bidding.coverCounts[item] == 0) {
                unplacedCount++;
                deficit += relaxation.prices[item];
                unplacedSize += Draft.computeSize(migrationInstance.getInstance(), item);
            }
        }
        minDeficit = Math.min(minDeficit, deficit);
        int movedCount = bidding.countMovedVms();
        boolean isRecord = unplacedCount == 0 && (!best.isComplete() || movedCount < best.movedCount);
        boolean isAffordable = completionWork < COMPLETION_SHARE * (double) budget.getUsed();
        if (movedCount < bestCost && (isRecord || (isAffordable && unplacedCount <= MAX_COMPLETED_COUNT))) {
            long initialWork = budget.getUsed();
            offerDraft(completeDraft(bidding.createPlacement(), bidding.listActiveHosts(), 1));
            completionWork += budget.getUsed() - initialWork;
        } else if (isInCycle && unplacedSize < best.unplacedSize) {
            offerDraft(new Draft(migrationInstance, bidding.createPlacement(), bidding.listActiveHosts()));
        }
        return unplacedCount == 0;
    }

    private void offerDraft(Draft draft) {
        budget.charge(10L * migrationInstance.getItemCount());
        if (!draft.isComplete()) {
            best = Draft.ORDER.compare(draft, best) < 0 ? draft : best;
        } else if (draft.movedCount < bestCost) {
            int cost = costFunction.computeCost(draft, budget);
            minExtraCost = Math.min(minExtraCost, cost - draft.movedCount);
            best = cost < bestCost ? draft : best;
            bestCost = Math.min(cost, bestCost);
        }
    }

    /** Places the items that {@code hostByItem} leaves out, the most expensive first, until {@code maxFailedCount} have found no room. */
    private Draft completeDraft(int[] hostByItem, int[] activeHosts, int maxFailedCount) {
        EjectionChains chains = new EjectionChains(relaxation, activeHosts, hostByItem, budget);
        int failedCount = 0;
        for (int item : IntStream.range(0, hostByItem.length)
                .filter(item -> hostByItem[item] == MigrationInstance.NO_HOST)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -relaxation.prices[item]))
                .toList()) {
            if (failedCount < maxFailedCount && !budget.isOverrun() && !chains.placeItem(item)) {
                failedCount++;
            }
        }
        return new Draft(migrationInstance, hostByItem, activeHosts);
    }
}
