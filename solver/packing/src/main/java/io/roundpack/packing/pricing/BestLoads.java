package io.roundpack.packing.pricing;

import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Collects the loads of highest worth from a search, and raises its threshold once enough are known. */
final class BestLoads {
    /** The most work between two checks of a budget. */
    static final long WORK_QUANTUM = 3_000_000;

    private static final long WORK_PER_LOAD = 150;
    private static final Comparator<Load> WORST_FIRST =
            Comparator.comparingLong(Load::worth).thenComparingLong(load -> -load.sequenceNumber());

    private record Load(long worth, long sequenceNumber, Pattern pattern) {}

    private final PriorityQueue<Load> loads = new PriorityQueue<>(WORST_FIRST);
    private final LoadStack stack;
    private final int maxCount;
    private boolean isTruncated;

    BestLoads(LoadStack stack, int maxCount) {
        this.stack = stack;
        this.maxCount = maxCount;
    }

    /** Adds the stack's current load. */
    void addCurrent() {
        loads.add(new Load(stack.getWorth(), stack.getNodeCount(), stack.toPattern()));
        if (loads.size() > maxCount) {
            loads.remove();
            isTruncated = true;
            stack.raiseThreshold(
                    loads.isEmpty() ? Long.MAX_VALUE : loads.element().worth());
        }
    }

    /** Runs {@link LoadStack#advance} to its end, and returns false if {@code budget} ran out first. */
    boolean collectLoads(int endPosition, WorkBudget budget) {
        boolean hasMore;
        do {
            hasMore = stack.advance(0, endPosition, Math.min(WORK_QUANTUM, budget.getRemaining()));
            stack.chargeWork(budget);
            if (hasMore && stack.isAboveThreshold()) {
                addCurrent();
                budget.charge(WORK_PER_LOAD);
            }
        } while (hasMore && !budget.isExhausted());
        return !hasMore;
    }

    /** Returns whether more than {@code maxCount} loads were found. */
    boolean isTruncated() {
        return isTruncated;
    }

    /** Reports the loads by decreasing worth. */
    void reportLoads(Consumer<Pattern> consumer) {
        loads.stream().sorted(WORST_FIRST.reversed()).map(Load::pattern).forEachOrdered(consumer);
    }
}
