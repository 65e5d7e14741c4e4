package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import io.roundpack.records.packing.PoolDefinition;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import java.util.Collections;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A well-formed pool definition. It enumerates its pool once, on demand. Thread-safe. */
final class PoolSource {
    /** The cost of a host in a definition's prices. */
    private static final long HOST_PRICE = 1L << 24;

    private static final long FILTER_SCALE = FilterCosts.HOST_COST / HOST_PRICE;

    /** The count of each root type if it is priced, and otherwise 0. */
    final int[] pricedCounts;

    final PoolFilter firstFilter;
    /** Every pattern outside the pool has a higher reduced cost under {@link #firstFilter}. */
    final long maxFirstGap;

    private final Supplier<PatternPool> pool;

    PoolSource(TypeTable rootTypes, PoolDefinition definition) {
        PriceArgument prices = definition.getPrices();
        checkCondition(
                prices.getProjectedDimensionsCount() == 0 && !prices.hasCountBranching(),
                "the prices of a pool must have no projected_dimensions or count_branching");
        PriceArguments.checkArgument(rootTypes, prices);
        long minDualValue = definition.getMinDualValue();
        checkCondition(
                minDualValue >= 1 && minDualValue <= HOST_PRICE,
                "min_dual_value (%d) must be in [1, %d]",
                minDualValue,
                HOST_PRICE);
        pricedCounts = IntStream.range(0, rootTypes.getTypeCount())
                .map(type -> prices.getPrices(type) > 0 ? rootTypes.getCount(type) : 0)
                .toArray();
        firstFilter = convertPrices(prices);
        maxFirstGap = FILTER_SCALE * (HOST_PRICE - minDualValue);
        pool = Suppliers.memoize(
                () -> new PatternPool(new Knapsack(rootTypes, prices, minDualValue - 1), pricedCounts.length));
    }

    private static PoolFilter convertPrices(PriceArgument prices) {
        PoolFilter.Builder filter = PoolFilter.newBuilder();
        prices.getPricesList().forEach(price -> filter.addPrices(scalePrice(price)));
        for (SubsetRowCut cut : prices.getCutsList()) {
            filter.addPenalties(scalePrice(cut.getPenalty()))
                    .addCutsBuilder()
                    .addAllTypes(cut.getTypesList())
                    .addAllNumerators(Collections.nCopies(cut.getTypesCount(), 1))
                    .setDenominator(2);
        }
        return filter.build();
    }

    private static long scalePrice(long price) {
        long scaled = LongMath.saturatedMultiply(price, FILTER_SCALE);
        checkCondition(scaled < Long.MAX_VALUE, "a price or penalty of a pool (%d) overflows in a filter", price);
        return scaled;
    }

    PatternPool getPool() {
        return pool.get();
    }
}
