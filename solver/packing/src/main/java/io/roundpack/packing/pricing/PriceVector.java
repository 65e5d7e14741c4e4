package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.Arrays;

/** Integer prices of a node's types. */
public final class PriceVector {
    /** The integer price that stands for an LP price of 1. */
    public static final int HOST_DUAL_VALUE = 1 << 24;

    public final PackingNode node;
    private final long[] prices;

    /** Takes ownership of {@code prices}, which are non-negative and indexed by type. */
    public PriceVector(PackingNode node, long[] prices) {
        this.node = node;
        this.prices = prices;
    }

    /** Rounds LP prices, by which a full host has a dual value of about 1. A negative price counts as 0. */
    public static PriceVector roundPrices(PackingNode node, double[] prices) {
        long[] rounded = new long[node.getTypeCount()];
        Arrays.setAll(rounded, type -> Math.round(Math.max(0, prices[type]) * HOST_DUAL_VALUE));
        return new PriceVector(node, rounded);
    }

    public PriceVector copy() {
        return new PriceVector(node, prices.clone());
    }

    public long getPrice(int type) {
        return prices[type];
    }

    /** Returns the dual value of all the node's VMs. */
    public long computeTotal() {
        long total = 0;
        for (int type = 0; type < prices.length; type++) {
            total = Math.addExact(total, Math.multiplyExact(prices[type], node.getCount(type)));
        }
        return total;
    }

    /** Returns the highest dual value of a pattern with which these prices still prove {@code bound}. */
    public long computeThreshold(int bound) {
        long total = computeTotal();
        if (total < 1 || bound < 2) {
            throw new IllegalArgumentException(
                    "The price total (" + total + ") must be at least 1 and bound (" + bound + ") at least 2.");
        }
        return (total - 1) / (bound - 1);
    }

    /** Returns the bound that these prices prove if no pattern has a dual value above {@code threshold}. */
    public int computeBound(long threshold) {
        return Math.toIntExact(Math.floorDiv(computeTotal() - 1, threshold) + 1);
    }

    public long computeDualValue(Pattern pattern) {
        long dualValue = 0;
        for (int index = 0; index < pattern.size(); index++) {
            dualValue = Math.addExact(dualValue, prices[pattern.getType(index)]);
        }
        return dualValue;
    }

    /** Lowers the prices in {@code pattern} until it has a dual value of at most {@code threshold}, sparing types with many copies. */
    public void repairPrices(Pattern pattern, long threshold) {
        for (long excess = computeDualValue(pattern) - threshold;
                excess > 0;
                excess = computeDualValue(pattern) - threshold) {
            double[] shares = Arrays.stream(pattern.toArray())
                    .mapToDouble(type -> (double) prices[type] / node.getCount(type))
                    .toArray();
            double totalShare = 0;
            for (double share : shares) {
                totalShare += share;
            }
            for (int index = 0; index < shares.length; index++) {
                lowerPrice(pattern.getType(index), (long) Math.ceil(shares[index] / totalShare * (double) excess));
            }
        }
    }

    public void lowerPrice(int type, long amount) {
        prices[type] = Math.max(0, prices[type] - amount);
    }
}
