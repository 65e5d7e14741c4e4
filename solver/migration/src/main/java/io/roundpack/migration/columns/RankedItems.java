package io.roundpack.migration.columns;

import io.roundpack.packing.lp.FitIndex;
import java.util.Arrays;

/** The items that are worth adding to any host, highest price first, with the queries that fill a pattern. */
final class RankedItems {
    /** With dense conflicts, or demands below the index's resolution, nearly every pair passes the index and fails the exact test. */
    private static final int MAX_REJECTED_PARTNER_COUNT = 8192;

    final int[] items;
    long work;

    private final double[] prices;
    private final FitIndex index;
    private final boolean[] isBlocked;
    /** In the current call of {@link #addBestPair}. */
    private int rejectedPartnerCount;

    /** The queries skip the items that the caller marks in {@code isBlocked}. */
    RankedItems(Relaxation relaxation, boolean[] isBlocked) {
        this.isBlocked = isBlocked;
        long[] keys = new long[relaxation.items.length];
        int count = 0;
        for (int item : relaxation.items) {
            if (relaxation.prices[item] > 0 && !relaxation.restrictions.isFixed(item)) {
                keys[count++] = ((long) -Float.floatToIntBits((float) relaxation.prices[item]) << 32) | item;
            }
        }
        Arrays.sort(keys, 0, count);
        items = new int[count];
        prices = new double[count];
        for (int rank = 0; rank < count; rank++) {
            items[rank] = (int) keys[rank];
            prices[rank] = relaxation.prices[items[rank]];
        }
        index = new FitIndex(relaxation.model.node, items);
        work = 4000 + 130L * count;
    }

    /** Adds the item of the highest price that fits, again and again. */
    void fillGreedily(MutableColumn column) {
        long residual = index.packResidual(column.residuals);
        for (int first = 0; first < items.length; first += Long.SIZE) {
            long candidates = index.findCandidates(residual, first);
            work += 6;
            while (candidates != 0) {
                int rank = first + Long.numberOfTrailingZeros(candidates);
                candidates &= candidates - 1;
                work += 4;
                if (canAdd(column, residual, rank)) {
                    column.addItem(items[rank]);
                    residual = index.packResidual(column.residuals);
                    candidates &= index.findCandidates(residual, first);
                    work += 40;
                }
            }
        }
    }

    private boolean canAdd(MutableColumn column, long residual, int rank) {
        return FitIndex.isValid(index.subtractDemand(residual, rank))
                && !isBlocked[items[rank]]
                && column.canAdd(items[rank]);
    }

    /** Adds the one or two items with the highest total price, if that is above {@code minTotal}. After too many rejected partners, it adds the best so far. */
    void addBestPair(MutableColumn column, double minTotal) {
        rejectedPartnerCount = 0;
        long residual = index.packResidual(column.residuals);
        double bestTotal = minTotal;
        int bestRank = -1;
        int bestPartner = -1;
        for (int first = 0;
                first < items.length
                        && 2 * prices[first] > bestTotal
                        && rejectedPartnerCount < MAX_REJECTED_PARTNER_COUNT;
                first += Long.SIZE) {
            work += 6;
            for (long candidates = index.findCandidates(residual, first);
                    candidates != 0;
                    candidates &= candidates - 1) {
                int rank = first + Long.numberOfTrailingZeros(candidates);
                if (2 * prices[rank] <= bestTotal || rejectedPartnerCount >= MAX_REJECTED_PARTNER_COUNT) {
                    break;
                }
                work += 15;
                long rest = index.subtractDemand(residual, rank);
                if (FitIndex.isValid(rest)) {
                    int partner = findPartner(column, rest, rank, bestTotal);
                    double total = prices[rank] + (partner < 0 ? 0 : prices[partner]);
                    // Few candidates have a partner, so the exact check comes last.
                    if (total > bestTotal && canAdd(column, residual, rank)) {
                        bestTotal = total;
                        bestRank = rank;
                        bestPartner = partner;
                    }
                }
            }
        }
        if (bestRank >= 0) {
            column.addItem(items[bestRank]);
        }
        if (bestPartner >= 0) {
            column.addItem(items[bestPartner]);
        }
    }

    /** Returns the first rank after {@code rank} that fits beside it with a total above {@code minTotal}, or -1. */
    private int findPartner(MutableColumn column, long residual, int rank, double minTotal) {
        double minPrice = minTotal - prices[rank];
        long mask = -2L << rank;
        for (int first = rank & -Long.SIZE;
                first < items.length && prices[first] > minPrice;
                first += Long.SIZE, mask = -1L) {
            work += 4;
            for (long candidates = mask & index.findCandidates(residual, first);
                    candidates != 0;
                    candidates &= candidates - 1) {
                int partner = first + Long.numberOfTrailingZeros(candidates);
                if (prices[partner] <= minPrice) {
                    return -1;
                }
                work += 6;
                if (FitIndex.isValid(index.subtractDemand(residual, partner))
                        && !isBlocked[items[partner]]
                        && column.canAddBoth(items[rank], items[partner])) {
                    return partner;
                }
                if (++rejectedPartnerCount >= MAX_REJECTED_PARTNER_COUNT) {
                    return -1;
                }
            }
        }
        return -1;
    }
}
