package io.roundpack.packing.hosts;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.packing.node.HostCut;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.HostTypeCut;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.PriceCut;
import io.roundpack.records.packing.ThresholdClaim;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Derives the inequalities of price cuts. Each holds only once the trees of its claims are closed. */
public final class PriceCuts {
    private PriceCuts() {}

    /** Returns the cut of {@code prices}, which are by item type of {@code node} and have a positive total. */
    public static HostCut createCut(PackingNode node, long[] prices, List<ThresholdClaim> claims) {
        BigInteger total = BigInteger.valueOf(new PriceVector(node, prices).computeTotal());
        BitSet admitting = findAdmittingHostTypes(node, prices);
        BigInteger[] thresholds = new BigInteger[node.getHosts().getTypeCount()];
        Arrays.setAll(thresholds, hostType -> admitting.get(hostType) ? total : BigInteger.ZERO);
        for (ThresholdClaim claim : claims) {
            claim.getHostTypesList()
                    .forEach(hostType -> thresholds[hostType] = BigInteger.valueOf(claim.getThreshold()));
        }
        PriceCut.Builder cut =
                PriceCut.newBuilder().addAllPrices(Longs.asList(prices)).addAllClaims(claims);
        return new HostCut(HostTypeCut.newBuilder().setPrices(cut).build(), total, List.of(thresholds));
    }

    /** Returns the host types that admit a priced item type. */
    static BitSet findAdmittingHostTypes(PackingNode node, long[] prices) {
        BitSet admitting = new BitSet();
        for (int type = 0; type < prices.length; type++) {
            if (prices[type] > 0 && node.getCount(type) > 0) {
                node.getAdmittingHostTypes(type).addTo(admitting);
            }
        }
        return admitting;
    }

    /** Returns {@code prices} for the item types that {@code envelope} admits, and 0 for the others. */
    public static PriceVector restrictPrices(PackingNode envelope, long[] prices) {
        return new PriceVector(
                envelope,
                IntStream.range(0, prices.length)
                        .mapToLong(type -> envelope.getCount(type) > 0 ? prices[type] : 0)
                        .toArray());
    }

    static Knapsack createKnapsack(PriceVector prices, PriceArgument tree) {
        Set<Integer> ordered = Set.copyOf(tree.getOrderList());
        if (IntStream.range(0, prices.node.getTypeCount())
                .anyMatch(type -> prices.getPrice(type) > 0 && !ordered.contains(type))) {
            throw new IllegalArgumentException("order (" + ordered.size()
                    + " types) must list each priced type, or its tree would omit patterns.");
        }
        return new Knapsack(prices, Ints.toArray(tree.getOrderList()));
    }

    /** Returns a sink that passes a pattern of the envelope of {@code hostTypes} on for each of them that can hold it. */
    public static Consumer<Pattern> forwardPatterns(PackingNode node, List<Integer> hostTypes, Consumer<Pattern> sink) {
        return pattern -> hostTypes.stream()
                .map(pattern::withHostType)
                .filter(node::isFeasible)
                .forEachOrdered(sink);
    }

    /** Returns the cut, without claims, which shows that a host must be added if no existing one admits some item. */
    public static List<HostCut> createMissingHostCuts(PackingNode node) {
        long[] prices = new long[node.getTypeCount()];
        Arrays.setAll(
                prices,
                type -> node.getCount(type) > 0
                                && node.getAdmittingHostTypes(type).findNext(1) < 0
                        ? 1
                        : 0);
        return Longs.contains(prices, 1) ? List.of(createCut(node, prices, List.of())) : List.of();
    }
}
