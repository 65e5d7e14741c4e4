package io.roundpack.site;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.math.IntMath;
import io.grpc.Deadline;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The clusters of a site that wait for a thread. A <em>batch</em> is as many clusters as may be active at once, and each batch is due an
 * equal share of the search time. See journal/cluster-queue.md. Thread-safe.
 */
public final class ClusterQueue {
    private final List<Integer> order;
    private final int maxActiveCount;
    private final Deadline start;
    private final AtomicInteger queuedCount;

    /** Orders the clusters by ascending size, so that the large ones get the time that the small ones leave. */
    public ClusterQueue(int clusterCount, IntUnaryOperator sizes, int maxActiveCount, Deadline.Ticker ticker) {
        order = IntStream.range(0, clusterCount)
                .boxed()
                .sorted(Comparator.comparingInt(
                        cluster -> clusterCount > maxActiveCount ? sizes.applyAsInt(cluster) : 0))
                .toList();
        this.maxActiveCount = maxActiveCount;
        start = Deadline.after(0, NANOSECONDS, ticker);
        queuedCount = new AtomicInteger(clusterCount);
    }

    public static ClusterQueue inIndexOrder(SiteDirectory directory) {
        return new ClusterQueue(
                directory.getIndex().clusterNames().size(),
                cluster -> 0,
                HostClusterTasks.MAX_THREAD_COUNT,
                Deadline.getSystemTicker());
    }

    List<Integer> getOrder() {
        return order;
    }

    int getMaxActiveCount() {
        return maxActiveCount;
    }

    /** Returns whether some clusters cannot start at once. */
    public boolean hasSeveralBatches() {
        return order.size() > maxActiveCount;
    }

    void recordStart() {
        queuedCount.decrementAndGet();
    }

    /**
     * Returns, for a search that starts now, the function from its cutoff to the time at which it must yield its thread. That is earlier only if the search
     * has had its share, and the queued batches need the rest of the time for theirs.
     */
    public UnaryOperator<Deadline> createCutoffLimit() {
        long startNanos = -start.timeRemaining(NANOSECONDS);
        int batchCountAtStart = 1 + countQueuedBatches();
        return cutoff -> {
            int queuedBatchCount = countQueuedBatches();
            if (queuedBatchCount == 0) {
                return cutoff;
            }
            long totalNanos = cutoff.timeRemaining(NANOSECONDS) - start.timeRemaining(NANOSECONDS);
            long shareEndNanos = startNanos + (totalNanos - startNanos) / batchCountAtStart;
            long dueNanos = totalNanos - totalNanos / countBatches(order.size()) * queuedBatchCount;
            return cutoff.minimum(start.offset(Math.max(shareEndNanos, dueNanos), NANOSECONDS));
        };
    }

    /** Those of the first batch have threads, even if they have not started yet. */
    private int countQueuedBatches() {
        return countBatches(Math.max(0, Math.min(queuedCount.get(), order.size() - maxActiveCount)));
    }

    private int countBatches(int clusterCount) {
        return IntMath.divide(clusterCount, maxActiveCount, RoundingMode.CEILING);
    }
}
