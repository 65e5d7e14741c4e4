package io.roundpack.packing.pricing;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Lists the patterns of highest dual value by searching a pricing tree to its end. */
public final class PoolEnumerator {
    private static final long WORK_PER_PATTERN = 250;
    /** A checker holds all patterns above the threshold, also those that the filter rejects, and at most 2^22. */
    private static final int MAX_UNFILTERED_COUNT = 4_000_000;

    /**
     * The result of an enumeration.
     *
     * @param isComplete whether {@code patterns} holds every accepted pattern from {@code minDualValue} up
     */
    public record Enumeration(List<Pattern> patterns, long minDualValue, boolean isComplete) {}

    private record Entry(Pattern pattern, long dualValue) {}

    private PoolEnumerator() {}

    /**
     * Lists the non-empty feasible patterns of priced types that {@code filter} accepts and whose dual value is at least
     * {@code minDualValue}. Raises that threshold as far as needed to list at most {@code maxCount}.
     *
     * @param penalties what the cuts of {@code prices} take from a pattern's dual value; the pruning rules ignore them
     */
    public static Enumeration enumeratePatterns(
            PackingNode node,
            PriceArgument prices,
            long minDualValue,
            int maxCount,
            ToLongFunction<Pattern> penalties,
            Predicate<Pattern> filter,
            WorkBudget budget) {
        BoundCertificate certificate =
                BoundCertificate.newBuilder().setPrices(prices).build();
        Knapsack knapsack = PriceCertificates.readKnapsack(node, certificate);
        PatternStack stack =
                new PatternStack(knapsack, PriceCertificates.readBounds(knapsack, certificate.getPrices()));
        long threshold = minDualValue - 1;
        stack.reset(threshold);
        List<Entry> entries = new ArrayList<>();
        int unfilteredCount = 0;
        boolean hasMore;
        do {
            hasMore = stack.advance(0, knapsack.size(), Math.min(BestPatterns.WORK_QUANTUM, budget.getRemaining()));
            stack.chargeWork(budget);
            if (hasMore && stack.isAboveThreshold()) {
                Pattern pattern = stack.toPattern();
                long dualValue = stack.getDualValue() - penalties.applyAsLong(pattern);
                if (dualValue > threshold) {
                    budget.charge(WORK_PER_PATTERN);
                    unfilteredCount++;
                    if (filter.test(pattern)) {
                        entries.add(new Entry(pattern, dualValue));
                    }
                }
            }
            if (entries.size() > maxCount + (hasMore ? maxCount / 2 : 0)) {
                threshold = removeWorstEntries(entries, maxCount);
                stack.raiseThreshold(threshold);
                budget.charge(100L * maxCount);
            }
        } while (hasMore && unfilteredCount <= MAX_UNFILTERED_COUNT && !budget.isExhausted());
        return new Enumeration(entries.stream().map(Entry::pattern).toList(), threshold + 1, !hasMore);
    }

    /** Keeps at most {@code maxCount} entries, and returns the highest dual value that was removed. */
    private static long removeWorstEntries(List<Entry> entries, int maxCount) {
        long[] dualValues = entries.stream().mapToLong(Entry::dualValue).toArray();
        Arrays.sort(dualValues);
        long threshold = dualValues[dualValues.length - 1 - maxCount];
        entries.removeIf(entry -> entry.dualValue() <= threshold);
        return threshold;
    }
}
