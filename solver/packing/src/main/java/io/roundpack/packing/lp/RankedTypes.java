package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/** The types of a node by descending price, so that a query's first bit is the highest-priced type that fits. */
final class RankedTypes {
    private static final int PRICE_LEVEL_COUNT = 2048;

    final int[] types;
    final int[] ranks;
    /** By rank, padded with negative infinity up to the next multiple of 64, inclusive. */
    final double[] prices;

    final FitIndex index;
    private final double priceScale;
    private final int[] priceLevels;
    /** At {@code PRICE_LEVEL_COUNT + level}: the number of ranks at that price level or above. */
    private final int[] rankCounts = new int[3 * PRICE_LEVEL_COUNT];

    RankedTypes(PackingNode node, double[] pricesByType) {
        long[] keys = new long[pricesByType.length];
        int count = 0;
        for (int type = 0; type < pricesByType.length; type++) {
            if (node.getCount(type) > 0) {
                keys[count++] = ((long) -Float.floatToIntBits(Math.abs((float) pricesByType[type])) << 32) | type;
            }
        }
        Arrays.sort(keys, 0, count);
        types = new int[count];
        ranks = new int[pricesByType.length];
        prices = new double[(count + 63) / 64 * 64 + 1];
        Arrays.fill(prices, Double.NEGATIVE_INFINITY);
        for (int rank = 0; rank < count; rank++) {
            types[rank] = (int) keys[rank];
            ranks[types[rank]] = rank;
            prices[rank] = pricesByType[types[rank]];
        }
        index = new FitIndex(node, types);
        priceScale = (PRICE_LEVEL_COUNT - 1) / Math.max(1e-9, prices[0]);
        priceLevels = new int[count];
        Arrays.setAll(priceLevels, rank -> toPriceLevel(prices[rank], PRICE_LEVEL_COUNT - 1));
        int rankCount = 0;
        for (int level = PRICE_LEVEL_COUNT - 1; level >= -PRICE_LEVEL_COUNT; level--) {
            while (rankCount < count && priceLevels[rankCount] >= level) {
                rankCount++;
            }
            rankCounts[PRICE_LEVEL_COUNT + level] = rankCount;
        }
    }

    private int toPriceLevel(double price, int maxLevel) {
        return Math.max(0, Math.min(maxLevel, (int) (price * priceScale)));
    }

    /** Returns an upper estimate of the number of types with a price above {@code minPrice}. */
    int countRanksAbove(double minPrice) {
        return rankCounts[PRICE_LEVEL_COUNT + toPriceLevel(minPrice, PRICE_LEVEL_COUNT)];
    }

    /**
     * Clears the lowest bits of {@code candidates}, the ranks from {@code firstRank} on, up to the first type that may
     * have a partner with which it gains more than {@code minGain}. It tests only the cheapest such partners, in {@code windowCount}
     * windows of 64 ranks: near optimal prices, no pattern has a dual value far above 1.
     */
    long skipUnpairable(long candidates, int firstRank, long packedResidual, double minGain, int windowCount) {
        int gainLevel = PRICE_LEVEL_COUNT + toPriceLevel(minGain, 2 * PRICE_LEVEL_COUNT) - 1;
        for (long remaining = candidates; remaining != 0; remaining &= remaining - 1) {
            int rank = firstRank + Long.numberOfTrailingZeros(remaining);
            long remainder = index.subtractDemand(packedResidual, rank);
            int partnerCount = rankCounts[gainLevel - priceLevels[rank]];
            if (FitIndex.isValid(remainder) && index.hasCandidateBelow(remainder, partnerCount, windowCount)) {
                return remaining;
            }
        }
        return 0;
    }
}
