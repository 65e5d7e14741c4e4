package io.roundpack.packing.pool;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.roundpack.packing.node.Pattern;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.RankOneCutRecord;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Integer duals of a pool's LP. Every decision of the pool tree is made with them; docs/design/pool.md has the argument.
 *
 * @param prices by type, of either sign
 * @param penalties by cut, non-negative
 */
@SuppressWarnings("ArrayRecordComponent")
record PoolPrices(long[] prices, List<RankOneCutRecord> cuts, long[] penalties) {
    /** A {@link PoolFilter} stores this multiple of each value. A common factor changes none of its decisions. */
    private static final long FILTER_SCALE = 64;

    private static final double MAX_PRICE = 16;

    /** The reduced cost of each of some patterns, and the most that a pattern of a placement on the target can have. */
    record Evaluation(long[] reducedCosts, long gap) {}

    /** Reverses {@link #toFilter}. */
    static PoolPrices fromFilter(PoolFilter filter) {
        return new PoolPrices(
                filter.getPricesList().stream()
                        .mapToLong(price -> price / FILTER_SCALE)
                        .toArray(),
                filter.getCutsList(),
                filter.getPenaltiesList().stream()
                        .mapToLong(penalty -> penalty / FILTER_SCALE)
                        .toArray());
    }

    static PoolPrices fromArgument(PriceArgument argument) {
        return new PoolPrices(
                Longs.toArray(argument.getPricesList()),
                argument.getCutsList().stream()
                        .map(cut -> createCut(cut.getTypesList(), Collections.nCopies(cut.getTypesCount(), 1), 2))
                        .toList(),
                argument.getCutsList().stream()
                        .mapToLong(SubsetRowCut::getPenalty)
                        .toArray());
    }

    PoolFilter toFilter() {
        return PoolFilter.newBuilder()
                .addAllPrices(Lists.transform(Longs.asList(prices), price -> price * FILTER_SCALE))
                .addAllCuts(cuts)
                .addAllPenalties(Lists.transform(Longs.asList(penalties), penalty -> penalty * FILTER_SCALE))
                .build();
    }

    /** Returns {@code template} with about these prices, for the same priced types, and these subset-row cuts. */
    PriceArgument toArgument(PriceArgument template, List<PairDecision> decisions) {
        long[] priceChanges = new long[prices.length];
        Arrays.setAll(priceChanges, type -> prices[type] - template.getPrices(type));
        // The LP fixes only the sum for two merged types. An enumeration ignores the decisions, so it is shortest if
        // neither price rises far.
        decisions.stream().filter(PairDecision::isTogether).forEach(pair -> {
            long shift = (priceChanges[pair.firstType()] - priceChanges[pair.secondType()]) / 2;
            priceChanges[pair.firstType()] -= shift;
            priceChanges[pair.secondType()] += shift;
        });
        PriceArgument.Builder argument = template.toBuilder().clearCuts();
        template.getOrderList()
                .forEach(type -> argument.setPrices(type, Math.max(1, template.getPrices(type) + priceChanges[type])));
        for (int cut = 0; cut < penalties.length; cut++) {
            if (cuts.get(cut).getDenominator() == 2 && penalties[cut] > 0) {
                argument.addCuts(SubsetRowCut.newBuilder()
                        .addAllTypes(cuts.get(cut).getTypesList())
                        .setPenalty(penalties[cut]));
            }
        }
        return argument.build();
    }

    static RankOneCutRecord createCut(List<Integer> types, List<Integer> numerators, int denominator) {
        return RankOneCutRecord.newBuilder()
                .addAllTypes(types)
                .addAllNumerators(numerators)
                .setDenominator(denominator)
                .build();
    }

    /** Returns the coefficient of all VMs in {@code cut}, which those of a placement's hosts add up to at most. */
    int computeLimit(int cut, int[] counts) {
        RankOneCutRecord record = cuts.get(cut);
        int sum = 0;
        for (int index = 0; index < record.getTypesCount(); index++) {
            sum += record.getNumerators(index) * counts[record.getTypes(index)];
        }
        return sum / record.getDenominator();
    }

    static long roundPrice(double price) {
        return Math.round(Math.max(-MAX_PRICE, Math.min(MAX_PRICE, price)) * HOST_DUAL_VALUE);
    }

    /** Returns the dual value of {@code counts} copies of each type, net of penalties. */
    long computeTotal(int[] counts) {
        long total = 0;
        for (int type = 0; type < prices.length; type++) {
            total = Math.addExact(total, Math.multiplyExact(prices[type], counts[type]));
        }
        for (int cut = 0; cut < penalties.length; cut++) {
            total = Math.subtractExact(total, Math.multiplyExact(penalties[cut], computeLimit(cut, counts)));
        }
        return total;
    }

    /** Returns the penalty of a pattern. The function is not thread-safe. */
    ToLongFunction<Pattern> createPenalties() {
        CutIndex index = new CutIndex(prices.length, cuts, cut -> true);
        return pattern -> index.computePenalty(pattern.toArray(), 0, pattern.size(), penalties);
    }

    /** Evaluates {@code patterns} for placements of them on at most {@code target} hosts. None exists if the gap is negative. */
    Evaluation evaluatePatterns(PatternPool pool, int[] patterns, int target, WorkBudget budget) {
        long gap = Math.subtractExact((long) target * HOST_DUAL_VALUE, computeTotal(pool.counts));
        CutIndex index = new CutIndex(prices.length, cuts, cut -> penalties[cut] > 0);
        long[] reducedCosts = new long[patterns.length];
        for (int position = 0; position < patterns.length; position++) {
            int pattern = patterns[position];
            long cost = HOST_DUAL_VALUE;
            for (int entry = pool.starts[pattern]; entry < pool.starts[pattern + 1]; entry++) {
                cost -= prices[pool.types[entry]];
            }
            cost = Math.addExact(
                    cost, index.computePenalty(pool.types, pool.starts[pattern], pool.starts[pattern + 1], penalties));
            if (cost < 0) {
                gap = Math.subtractExact(gap, Math.multiplyExact(cost, pool.computeHostLimit(pattern)));
            }
            reducedCosts[position] = cost;
        }
        budget.charge(10L * patterns.length + index.work);
        return new Evaluation(reducedCosts, gap);
    }
}
