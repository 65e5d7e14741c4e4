package io.roundpack.deadline;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * When the first files of one or more runs were formatted and written. The result needs about as many files and fsyncs, so the
 * duration measures what the disk and the load of this machine add to the output.
 *
 * @param stepEndNanos when each step ended, in ascending order
 */
public record WriteTime(long startNanos, List<Long> stepEndNanos) {
    /** The fsyncs that create a run's directory. */
    public static final int SETUP_SYNC_COUNT = 9;
    /** The fsyncs between a run's cutoff and its result.json, with those of a commit that is in progress. */
    public static final int RESULT_SYNC_COUNT = 22;

    /** The fsyncs after a cluster's last commit: those of the batch of rounds that is being copied, and of the next one. */
    public static final int COPY_SYNC_COUNT = 8;
    /** The fsyncs of a site's totals. */
    public static final int TOTALS_SYNC_COUNT = 12;

    private static final int PROBE_SYNC_COUNT = 2;
    /** The first step loads classes, which takes 0.3 s with five busy threads on each core. */
    private static final Duration COLD_START_TIME = Duration.ofMillis(500);

    /** Returns a setup that ends now, and whose every fsync took {@code syncNanos}. */
    public static WriteTime fromSyncTime(long syncNanos) {
        long startNanos = System.nanoTime() - syncNanos * SETUP_SYNC_COUNT;
        return new WriteTime(
                startNanos,
                LongStream.rangeClosed(1, SETUP_SYNC_COUNT)
                        .mapToObj(count -> startNanos + count * syncNanos)
                        .toList());
    }

    /** Returns how long the creation of the existing run in {@code directory} would have taken. It changes no file. */
    public static WriteTime probeDirectory(Path directory, Ticker ticker) throws IOException {
        // One stall says nothing about the later fsyncs.
        long minNanos = Long.MAX_VALUE;
        for (int index = 0; index < PROBE_SYNC_COUNT; index++) {
            Stopwatch stopwatch = Stopwatch.createStarted(ticker);
            AtomicFiles.syncPath(directory);
            minNanos = Math.min(minNanos, stopwatch.elapsed().toNanos());
        }
        return fromSyncTime(minNanos);
    }

    /** Returns the interval that covers all of {@code times}, whose runs share the disk and the cores. */
    public static WriteTime computeSpan(Collection<WriteTime> times) {
        return new WriteTime(
                times.stream().mapToLong(WriteTime::startNanos).min().orElseThrow(),
                times.stream()
                        .flatMap(time -> time.stepEndNanos().stream())
                        .sorted()
                        .toList());
    }

    /**
     * Returns the time for {@code syncCount} fsyncs of each run, with their files. One stall says nothing about later writes,
     * so the longest step counts only as far as all others together, or {@code cpuTime}, explain it.
     *
     * @param cpuTime the estimate for the outputs of all runs that share the cores
     */
    public Duration estimateWrites(int syncCount, Duration cpuTime) {
        return scaleSteps(
                syncCount,
                otherNanos -> Math.max(otherNanos, cpuTime.plus(COLD_START_TIME).toNanos()));
    }

    /** As {@link #estimateWrites}, for files that are already formatted. The longest step, which formats those of the setup, does not count. */
    public Duration estimateSyncs(int syncCount) {
        return scaleSteps(syncCount, otherNanos -> 0);
    }

    /** @param stepLimit returns what counts of the longest step, given the time of all others */
    private Duration scaleSteps(int syncCount, LongUnaryOperator stepLimit) {
        long endNanos = startNanos;
        long maxStepNanos = 0;
        for (long nanos : stepEndNanos) {
            maxStepNanos = Math.max(maxStepNanos, nanos - endNanos);
            endNanos = nanos;
        }
        long otherNanos = endNanos - startNanos - maxStepNanos;
        long stepLimitNanos = stepLimit.applyAsLong(otherNanos);
        return Duration.ofNanos(otherNanos + Math.min(maxStepNanos, stepLimitNanos))
                .multipliedBy(syncCount)
                .dividedBy(SETUP_SYNC_COUNT);
    }
}
