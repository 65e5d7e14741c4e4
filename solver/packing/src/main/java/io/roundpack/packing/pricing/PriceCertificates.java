package io.roundpack.packing.pricing;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.MultiplierVector;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Turns LP prices into integer price certificates. A certificate is a claim until its pricing tree is closed. */
public final class PriceCertificates {
    private PriceCertificates() {}

    /**
     * Returns the claim that {@code prices} prove {@code bound} hosts for {@code node}. It is empty if {@code bound} is
     * below 2, no price is positive, or a single VM already has a dual value above the threshold.
     *
     * @param prices indexed by type; a full host has a dual value of about 1, and a negative price counts as 0
     */
    public static Optional<BoundCertificate> createCertificate(PackingNode node, double[] prices, int bound) {
        PriceVector rounded = PriceVector.roundPrices(node, prices);
        Knapsack knapsack = Knapsack.sortByPrice(rounded, 1);
        if (bound < 2 || knapsack.size() == 0 || knapsack.prices[0] > rounded.computeThreshold(bound)) {
            return Optional.empty();
        }
        return Optional.of(toCertificate(
                knapsack, MultiplierSelector.selectInitial(knapsack, new WorkBudget(Long.MAX_VALUE)), bound));
    }

    /** Returns the order and the multipliers of a pricing tree for {@code prices}, whose total must be positive. */
    public static PriceArgument describeTree(PriceVector prices, WorkBudget budget) {
        Knapsack knapsack = Knapsack.sortByPrice(prices, 1);
        return toCertificate(knapsack, MultiplierSelector.selectInitial(knapsack, budget), 0).getPrices().toBuilder()
                .clearPrices()
                .build();
    }

    /** Returns the prices of {@code certificate}. Its cuts are for the caller to apply. */
    public static PriceVector readPrices(PackingNode node, BoundCertificate certificate) {
        return new PriceVector(node, Longs.toArray(certificate.getPrices().getPricesList()));
    }

    public static Knapsack readKnapsack(PackingNode node, BoundCertificate certificate) {
        int[] order = Ints.toArray(certificate.getPrices().getOrderList());
        PriceVector prices = readPrices(node, certificate);
        int[] pricedTypes = IntStream.range(0, node.getTypeCount())
                .filter(type -> prices.getPrice(type) > 0 && node.getCount(type) > 0)
                .toArray();
        if (!Arrays.equals(Arrays.stream(order).sorted().toArray(), pricedTypes)) {
            throw new IllegalArgumentException("order (" + order.length + " types) must list each of the "
                    + pricedTypes.length + " priced types once, or its tree would omit patterns.");
        }
        return new Knapsack(prices, order);
    }

    static List<LagrangianBound> readBounds(Knapsack knapsack, PriceArgument argument) {
        return argument.getMultipliersList().stream()
                .map(vector -> new LagrangianBound(knapsack, Longs.toArray(vector.getValuesList())))
                .toList();
    }

    static BoundCertificate toCertificate(Knapsack knapsack, List<LagrangianBound> bounds, int bound) {
        PriceArgument.Builder argument = PriceArgument.newBuilder();
        for (LagrangianBound lagrangian : bounds) {
            MultiplierVector.Builder vector = argument.addMultipliersBuilder();
            Arrays.stream(lagrangian.multipliers).forEach(vector::addValues);
        }
        return replacePrices(
                        BoundCertificate.newBuilder()
                                .setBound(bound)
                                .setPrices(argument)
                                .build(),
                        knapsack)
                .build();
    }

    /** Returns {@code certificate} with the prices and order of {@code knapsack}, and every other field unchanged. */
    static BoundCertificate.Builder replacePrices(BoundCertificate certificate, Knapsack knapsack) {
        BoundCertificate.Builder replaced = certificate.toBuilder();
        PriceArgument.Builder argument =
                replaced.getPricesBuilder().clearPrices().clearOrder();
        for (int type = 0; type < knapsack.node.getTypeCount(); type++) {
            argument.addPrices(knapsack.priceVector.getPrice(type));
        }
        Arrays.stream(knapsack.types).forEach(argument::addOrder);
        return replaced;
    }
}
