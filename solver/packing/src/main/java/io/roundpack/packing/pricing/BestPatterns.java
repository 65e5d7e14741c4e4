package io.roundpack.packing.pricing;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Collects the patterns of highest dual value from a search, and raises its threshold once enough are known. */
final class BestPatterns {
    /** The most work between two checks of a budget. */
    static final long WORK_QUANTUM = 3_000_000;

    private static final long WORK_PER_PATTERN = 150;
    private static final Comparator<Entry> WORST_FIRST =
            Comparator.comparingLong(Entry::dualValue).thenComparingLong(entry -> -entry.sequenceNumber());

    private record Entry(long dualValue, long sequenceNumber, Pattern pattern) {}

    private final PriorityQueue<Entry> patterns = new PriorityQueue<>(WORST_FIRST);
    private final PatternStack stack;
    private final int maxCount;
    private boolean isTruncated;

    BestPatterns(PatternStack stack, int maxCount) {
        this.stack = stack;
        this.maxCount = maxCount;
    }

    /** Adds the stack's current pattern. */
    void addCurrent() {
        patterns.add(new Entry(stack.getDualValue(), stack.getNodeCount(), stack.toPattern()));
        if (patterns.size() > maxCount) {
            patterns.remove();
            isTruncated = true;
            stack.raiseThreshold(
                    patterns.isEmpty() ? Long.MAX_VALUE : patterns.element().dualValue());
        }
    }

    /** Runs {@link PatternStack#advance} to its end, and returns false if {@code budget} ran out first. */
    boolean collectPatterns(int endPosition, WorkBudget budget) {
        boolean hasMore;
        do {
            hasMore = stack.advance(0, endPosition, Math.min(WORK_QUANTUM, budget.getRemaining()));
            stack.chargeWork(budget);
            if (hasMore && stack.isAboveThreshold()) {
                addCurrent();
                budget.charge(WORK_PER_PATTERN);
            }
        } while (hasMore && !budget.isExhausted());
        return !hasMore;
    }

    /** Returns whether more than {@code maxCount} patterns were found. */
    boolean isTruncated() {
        return isTruncated;
    }

    /** Reports the patterns by decreasing dual value. */
    void reportPatterns(Consumer<Pattern> consumer) {
        patterns.stream().sorted(WORST_FIRST.reversed()).map(Entry::pattern).forEachOrdered(consumer);
    }
}
