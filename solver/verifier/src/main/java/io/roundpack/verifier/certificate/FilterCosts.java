package io.roundpack.verifier.certificate;

import com.google.common.primitives.Longs;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.records.packing.RankOneCutRecord;
import java.util.Arrays;

/** One filter of a pool. It keeps the reduced costs of the last patterns it saw, since the next node has nearly the same. */
final class FilterCosts {
    static final long HOST_COST = 1L << 30;

    final PoolFilter filter;
    private final PoolSource source;
    private final PatternPool pool;
    private final long[] prices;
    private final Term[][] termsByType;
    /** For each cut, the sum of the current pattern's numerators modulo the denominator. Otherwise 0. */
    private final int[] remainders;
    /** The gap without the hosts and the patterns of negative reduced cost. */
    private final long baseGap;

    private int[] lastPatterns = {};
    private long[] lastCosts = {};

    private record Term(int cut, int numerator, int denominator, long penalty) {}

    /** Requires a {@code filter} that {@link PoolClaim} accepts. All methods throw ArithmeticException on overflow. */
    FilterCosts(PoolSource source, PoolFilter filter) {
        this.source = source;
        this.filter = filter;
        pool = source.getPool();
        prices = Longs.toArray(filter.getPricesList());
        remainders = new int[filter.getCutsCount()];
        termsByType = new Term[prices.length][0];
        long gap = 0;
        for (int type = 0; type < prices.length; type++) {
            gap = Math.subtractExact(gap, Math.multiplyExact(prices[type], source.pricedCounts[type]));
        }
        for (int cutIndex = 0; cutIndex < remainders.length; cutIndex++) {
            RankOneCutRecord cut = filter.getCuts(cutIndex);
            long penalty = filter.getPenalties(cutIndex);
            long numeratorSum = 0;
            for (int index = 0; index < cut.getTypesCount() && penalty > 0; index++) {
                int type = cut.getTypes(index);
                numeratorSum += (long) cut.getNumerators(index) * source.pricedCounts[type];
                Term[] terms = Arrays.copyOf(termsByType[type], termsByType[type].length + 1);
                terms[terms.length - 1] = new Term(cutIndex, cut.getNumerators(index), cut.getDenominator(), penalty);
                termsByType[type] = terms;
            }
            gap = Math.addExact(gap, Math.multiplyExact(penalty, numeratorSum / cut.getDenominator()));
        }
        baseGap = gap;
    }

    /** Returns the gap over the ascending {@code patterns}, which the caller must not modify afterwards. */
    long computeGap(int hostCount, int[] patterns) {
        long[] costs = new long[patterns.length];
        long gap = Math.addExact(baseGap, hostCount * HOST_COST);
        for (int index = 0, lastIndex = 0; index < patterns.length; index++) {
            int pattern = patterns[index];
            while (lastIndex < lastPatterns.length && lastPatterns[lastIndex] < pattern) {
                lastIndex++;
            }
            boolean isKnown = lastIndex < lastPatterns.length && lastPatterns[lastIndex] == pattern;
            costs[index] = isKnown ? lastCosts[lastIndex] : computeReducedCost(pattern);
            if (costs[index] < 0) {
                gap = Math.subtractExact(gap, Math.multiplyExact(costs[index], findMinCount(pattern)));
            }
        }
        lastPatterns = patterns;
        lastCosts = costs;
        return gap;
    }

    /** Returns the patterns of the last call of {@link #computeGap} whose reduced cost is at most {@code gap}. */
    int[] selectPatterns(long gap) {
        int[] patterns = new int[lastPatterns.length];
        int patternCount = 0;
        for (int index = 0; index < patterns.length; index++) {
            patterns[patternCount] = lastPatterns[index];
            patternCount += lastCosts[index] <= gap ? 1 : 0;
        }
        return Arrays.copyOf(patterns, patternCount);
    }

    private long computeReducedCost(int pattern) {
        long cost = HOST_COST;
        for (int index = pool.starts[pattern]; index < pool.starts[pattern + 1]; index++) {
            cost = Math.subtractExact(cost, prices[pool.types[index]]);
            for (Term term : termsByType[pool.types[index]]) {
                // A numerator is below its denominator, so one copy raises the cut's coefficient by at most 1.
                remainders[term.cut] += term.numerator;
                if (remainders[term.cut] >= term.denominator) {
                    remainders[term.cut] -= term.denominator;
                    cost = Math.addExact(cost, term.penalty);
                }
            }
        }
        for (int index = pool.starts[pattern]; index < pool.starts[pattern + 1]; index++) {
            for (Term term : termsByType[pool.types[index]]) {
                remainders[term.cut] = 0;
            }
        }
        return cost;
    }

    private int findMinCount(int pattern) {
        int minCount = Integer.MAX_VALUE;
        for (int index = pool.starts[pattern]; index < pool.starts[pattern + 1]; index++) {
            minCount = Math.min(minCount, source.pricedCounts[pool.types[index]]);
        }
        return minCount;
    }
}
