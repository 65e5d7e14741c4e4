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
    final double P0 = Tune.get("p0", 0.08),
            P1 = Tune.get("p1", 0.145),
            P2 = Tune.get("p2", 2.65),
            S0 = Tune.get("s0", 0.213),
            S1 = Tune.get("s1", 0.083),
            S2 = Tune.get("s2", 0.255),
            WARM = Tune.get("warm", 0.315),
            CYC = Tune.get("cyc", 0.406),
            GAM = Tune.get("gam", 1.52),
            MUP = Tune.get("mup", 45.9),
            G0 = Tune.get("g0", 8.64),
            G1 = Tune.get("g1", 3.18),
            G2 = Tune.get("g2", 0.908),
            EXCH = Tune.get("exch", 7),
            R0 = Tune.get("r0", 0.469),
            UP = Tune.get("up", 0.873),
            DOWN = Tune.get("down", 0.340),
            REND = Tune.get("rend", 0.457),
            CAP = Tune.get("cap", 0.925),
            RP = Tune.get("rp", 0.0347),
            CP = Tune.get("cp", 0.426),
            CT = Tune.get("ct", 0.348),
            CS = Tune.get("cs", 1.94),
            HOLD = Tune.get("hold", 0.0845);
    /** The completion of patterns that leave more items out rarely succeeds. */
    private final int MAX_COMPLETED_COUNT = (int) Tune.get("mcc", 5.67);

    private final double COMPLETION_SHARE = (double) Tune.get("csh", 0.130);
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
    private final SeededRandom random;
    private final WorkBudget budget;
    private final Bidding bidding;
    private long completionWork;
    final double CHC = Tune.get("chc", 0);
    final int TRACE = (int) Tune.get("trace", 0);
    private Draft best;
    /** That of {@link #best}, once it is complete. */
    private int bestCost = Integer.MAX_VALUE;

    private CostFunction costFunction = CostFunction.MOVED_VMS;

    /** The auction uses the listed hosts and those of {@code start}, whose number of active ones it keeps for each cost. */
    public Auction(HostModel model, Draft start, SeededRandom random, WorkBudget totalBudget) {
        budget = totalBudget.createSlice(totalBudget.getRemaining());
        fleet = model.fleet;
        this.random = random;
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
        reserve = R0 * pressure.reserveCost();
        cap = CAP * pressure.maxMeanPrice();
        double held = Tune.get("held", 0), rel = Tune.get("rel", 0.6);
        if (held > 0) {
            relaxation.heldHost = best.activeHosts[random.nextInt(best.activeHosts.length)];
            relaxation.heldShare = held;
            relaxation.getColumns(relaxation.heldHost).clear();
        }
        WorkBudget warm = budget.createSlice((long) (WARM * totalWork));
        for (long start = budget.getUsed(), length = warm.getRemaining();
                budget.getUsed() - start < length && !budget.isExhausted() && !isDone(moveBound); ) {
            double t = (double) (budget.getUsed() - start) / length;
            runSweep(lerp(P0, P1, t * t), lerp(S0, S1, t), lerp(G0, G1, t), 1, EXCH * t);
            offerPatterns(false);
        }
        double sizePenalty = 0;
        while (!budget.isExhausted() && !isDone(moveBound)) {
            double length = budget.getRemaining() / Math.max(1, Math.rint(budget.getRemaining() / (CYC * totalWork)));
            long start = budget.getUsed();
            completedAt = -1;
            excess = Integer.MAX_VALUE;
            double t = 0;
            while (t < 1
                    && !budget.isExhausted()
                    && !isDone(moveBound)
                    && !(completedAt >= 0 && budget.getUsed() - completedAt > HOLD * length)) {
                relaxation.heldShare =
                        Math.min(relaxation.heldShare, held * Math.max(0, Math.min(1, (0.95 - t) / (0.95 - rel))));
                double u = StrictMath.pow(t, GAM);
                bidding.setCyclePenalty(t >= CT || sizePenalty > 0 ? CP : 0, sizePenalty);
                runSweep(lerp(P1, P2, u), lerp(S1, S2, u), lerp(G1, G2, t), lerp(1, REND, t), EXCH);
                offerPatterns(true);
                t = (budget.getUsed() - start) / length;
            }
            double factor = completedAt >= 0 ? 1 / (1 + DOWN) : 1 + UP;
            if (TRACE > 0)
                System.out.printf(
                        "cycle t %.2f reserve %.1f mean %.1f moved %d done %b excess %d best %d%n",
                        t,
                        reserve,
                        bidding.priceUpdate.computeMeanPrice(),
                        bidding.countMovedVms(),
                        completedAt >= 0,
                        excess,
                        bestCost);
            if (completedAt >= 0)
                for (int i = 0; i < fleet.getItemCount(); i++)
                    relaxation.prices[i] += KICK * bidding.sizeFactors[i] * (2 * random.nextDouble() - 1);
            reserve *= factor;
            cap *= Math.sqrt(Math.max(1, factor));
            if (completedAt >= 0 && excess >= 10 && excess < Integer.MAX_VALUE) sizePenalty += CS;
        }
        maxFailed = 8;
        if (!best.isComplete()) {
            offerDraft(completeDraft(bidding.createPlacement(), bidding.listActiveHosts()));
            offerDraft(completeDraft(best.hostByItem.clone(), best.activeHosts));
        }
        return best;
    }

    int maxFailed = (int) Tune.get("mf", 1);
    final double KICK = Tune.get("kick", 0.257);
    int sweeps;
    double reserve, cap;
    long completedAt;
    int excess;

    static double lerp(double a, double b, double t) {
        return a * StrictMath.pow(b / a, t);
    }

    boolean isDone(int moveBound) {
        return best.isComplete() && bestCost <= moveBound;
    }

    void runSweep(double penalty, double step, double gain, double reserveShare, double exchange) {
        double meanPrice = bidding.priceUpdate.computeMeanPrice();
        double scale = Math.max(1, meanPrice / MUP);
        bidding.runSweep(scale * penalty, exchange);
        if (TRACE > 2 && ++sweeps % 80 == 0) {
            int u = 0, o = 0;
            double us = 0, os = 0;
            for (int i = 0; i < fleet.getItemCount(); i++) {
                int c = bidding.coverCounts[i];
                if (c == 0) {
                    u++;
                    us += relaxation.prices[i];
                } else {
                    o += c - 1;
                    os += (c - 1) * relaxation.prices[i];
                }
            }
            System.out.printf(
                    "%d pen %.2f mean %.1f moved %d U %d %.1f O %d %.1f net %.1f%n",
                    sweeps,
                    penalty,
                    meanPrice,
                    bidding.countMovedVms(),
                    u,
                    us,
                    o,
                    os,
                    bidding.countMovedVms() + us - os);
        }
        budget.charge(bidding.priceUpdate.updatePrices(
                bidding.coverCounts,
                scale * step,
                gain,
                reserveShare
                        * Math.min(
                                MAX_RESERVE / relaxation.hostLimit,
                                reserve * (1 + RP * meanPrice) / (meanPrice * fleet.getItemCount())),
                cap));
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
        if (unplacedCount == 0 && completedAt < 0) completedAt = budget.getUsed();
        if (movedCount < bestCost && (isRecord || (isAffordable && unplacedCount <= MAX_COMPLETED_COUNT))) {
            long initialWork = budget.getUsed();
            Draft d = completeDraft(bidding.createPlacement(), bidding.listActiveHosts());
            if (TRACE > 1)
                System.out.printf(
                        "  U %d moved %d -> %d left %.2f work %.1f%n",
                        unplacedCount,
                        movedCount,
                        d.movedCount,
                        d.unplacedSize,
                        (budget.getUsed() - initialWork) / 1e6);
            offerDraft(d);
            if (d.isComplete() && d.movedCount <= movedCount + 2 && completedAt < 0 && isFrozen && CHC > 0)
                completedAt = budget.getUsed();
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
            excess = Math.min(excess, cost - draft.movedCount);
            best = cost < bestCost ? draft : best;
            bestCost = Math.min(cost, bestCost);
        }
    }

    /** Places the items that {@code hostByItem} leaves out, the most expensive first, as far as there is room. */
    private Draft completeDraft(int[] hostByItem, int[] activeHosts) {
        EjectionChains chains = new EjectionChains(relaxation, activeHosts, hostByItem, random, budget);
        int failedCount = 0;
        for (int item : IntStream.range(0, hostByItem.length)
                .filter(item -> hostByItem[item] == Fleet.NO_HOST)
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -relaxation.prices[item]))
                .toList()) {
            if (failedCount < maxFailed
                    && !budget.isOverrun()
                    && !chains.placeItem(
                            item,
                            bestCost == Integer.MAX_VALUE ? 1000 : bestCost - fleet.countMovedVms(hostByItem) + 1)) {
                failedCount++;
            }
        }
        return new Draft(fleet, hostByItem, activeHosts);
    }
}
