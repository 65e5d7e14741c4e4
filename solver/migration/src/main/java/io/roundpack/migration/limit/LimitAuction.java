package io.roundpack.migration.limit;

import io.roundpack.migration.columns.Auction;
import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.columns.Drafts;
import io.roundpack.migration.columns.HostModel;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;

/** Searches for a draft that empties as many hosts as a number of moves allows. See journal/move-limit.md. */
public final class LimitAuction {
    private static final double PRICE_SHARE = 0.3;
    /** By attempt, as shares of the limit. Trimming a few moves costs less than leaving some unused. */
    private static final double[] AIM_SHARES = {1.04, 1, 1.08, 1.02};

    private static final int PRESSURE_ATTEMPT = 1;

    private LimitAuction() {}

    /**
     * Returns a draft for an instance in which a listed host accepts VMs. It may move a few more than {@code moveLimit} VMs.
     *
     * @param minObjective it empties no hosts below that
     * @param attempt from 0
     */
    public static Draft findDraft(
            HostModel model, int moveLimit, int minObjective, int attempt, SeededRandom random, WorkBudget budget) {
        LimitPrices prices = new LimitPrices(model, minObjective);
        var unused = prices.computePrices(
                moveLimit, random, budget.createSlice((long) (PRICE_SHARE * budget.getRemaining())));
        int[] hosts = prices.selectHosts(AIM_SHARES[attempt % AIM_SHARES.length] * moveLimit);
        return new Auction(model, Drafts.keepItems(model.migrationInstance, hosts), random, budget)
                .findDraft(Auction.Pressure.forAttempt(PRESSURE_ATTEMPT), 0, Auction.CostFunction.MOVED_VMS);
    }
}
