package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.cache.CacheBuilder;
import io.roundpack.records.packing.PoolFilter;
import io.roundpack.verifier.VerificationException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Proves the pool certificates of one stream, and reuses the pools and filters that they share. Not thread-safe. */
public final class PoolChecker {
    private static final int MAX_POOL_COUNT = 3;

    /** The filters of the last certificate of each recent pool. */
    private final Map<PoolSource, List<FilterCosts>> filtersByPool = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_POOL_COUNT)
            .<PoolSource, List<FilterCosts>>build()
            .asMap();

    /**
     * Applies the filters of {@code claim} until one has a negative gap.
     *
     * @throws VerificationException if none has, a sum overflows, or a host may be outside the pool
     */
    public void proveClaim(PoolClaim claim) {
        try {
            applyFilters(claim, filtersByPool.computeIfAbsent(claim.source, key -> new ArrayList<>()));
        } catch (ArithmeticException e) {
            filtersByPool.remove(claim.source);
            throw new VerificationException(e, "a filter");
        }
    }

    private static void applyFilters(PoolClaim claim, List<FilterCosts> lastFilters) {
        int[] patterns = listNodePatterns(claim);
        for (int index = 0; index <= claim.filters.size(); index++) {
            PoolFilter filter = index == 0 ? claim.source.firstFilter : claim.filters.get(index - 1);
            if (index == lastFilters.size() || !lastFilters.get(index).filter.equals(filter)) {
                lastFilters.subList(index, lastFilters.size()).clear();
                lastFilters.add(new FilterCosts(claim.source, filter));
            }
            long gap = lastFilters.get(index).computeGap(claim.hostCount, patterns);
            if (gap < 0) {
                return;
            }
            checkCondition(
                    index > 0 || gap <= claim.source.maxFirstGap,
                    "the pool is incomplete: the gap of its definition (%d) exceeds %d",
                    gap,
                    claim.source.maxFirstGap);
            patterns = lastFilters.get(index).selectPatterns(gap);
        }
        throw new VerificationException("no filter has a negative gap");
    }

    private static int[] listNodePatterns(PoolClaim claim) {
        PatternPool pool = claim.source.getPool();
        BitSet patterns = new BitSet();
        patterns.set(0, pool.getPatternCount());
        claim.decisions.forEach(decision -> pool.removeViolations(decision, patterns));
        return patterns.stream().toArray();
    }
}
