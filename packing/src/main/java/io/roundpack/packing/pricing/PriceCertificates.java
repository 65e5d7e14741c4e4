package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Turns LP prices into integer price certificates. A certificate is a claim until its pricing tree is closed. */
public final class PriceCertificates {
    /** The integer price that stands for an LP price of 1. */
    static final int HOST_WORTH = 1 << 24;

    private PriceCertificates() {}

    /**
     * Returns the claim that {@code prices} prove {@code bound} hosts for {@code node}. It is empty if {@code bound} is
     * below 2, no price is positive, or a single VM is already worth more than the threshold.
     *
     * @param prices indexed by type; a full host is worth about 1, and a negative price counts as 0
     */
    public static Optional<BoundCertificate> create(PackingNode node, double[] prices, int bound) {
        long[] integerPrices = new long[node.getTypeCount()];
        Arrays.setAll(integerPrices, type -> Math.round(Math.max(0, prices[type]) * HOST_WORTH));
        Knapsack knapsack = Knapsack.sortByPrice(node, integerPrices, 1);
        if (bound < 2 || knapsack.size() == 0 || knapsack.prices[0] > computeThreshold(node, integerPrices, bound)) {
            return Optional.empty();
        }
        PriceArgument.Builder argument = PriceArgument.newBuilder();
        Arrays.stream(integerPrices).forEach(argument::addPrices);
        Arrays.stream(knapsack.types).forEach(argument::addOrder);
        List<LagrangianBound> bounds = MultiplierSelector.selectInitial(knapsack, new WorkBudget(Long.MAX_VALUE));
        for (LagrangianBound lagrangian : bounds) {
            MultiplierVector.Builder vector = argument.addMultipliersBuilder();
            Arrays.stream(lagrangian.multipliers).forEach(vector::addValues);
        }
        return Optional.of(BoundCertificate.newBuilder()
                .setBound(bound)
                .setPrices(argument)
                .build());
    }

    /** Returns the highest worth of a load with which {@code prices} still prove {@code bound}. */
    static long computeThreshold(PackingNode node, long[] prices, int bound) {
        long total = 0;
        for (int type = 0; type < prices.length; type++) {
            total = Math.addExact(total, Math.multiplyExact(prices[type], node.getCount(type)));
        }
        if (total < 1 || bound < 2) {
            throw new IllegalArgumentException(
                    "The price total (" + total + ") must be at least 1 and bound (" + bound + ") at least 2.");
        }
        return (total - 1) / (bound - 1);
    }
}
