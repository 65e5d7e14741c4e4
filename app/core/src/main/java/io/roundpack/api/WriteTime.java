package io.roundpack.api;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import io.roundpack.store.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;

/**
 * When the first files of one or more runs were formatted and written. The result needs about as many files and fsyncs, so the
 * duration measures what the disk and the load of this machine add to the output.
 */
record WriteTime(long startNanos, long endNanos) {
    /** The fsyncs that create a run's directory. */
    static final int SETUP_SYNC_COUNT = 12;
    /** The fsyncs between a run's cutoff and its result.json, with those of a commit that is in progress. */
    static final int RESULT_SYNC_COUNT = 18;
    /** The fsyncs of a fleet's totals. */
    static final int TOTALS_SYNC_COUNT = 8;

    private static final int PROBE_SYNC_COUNT = 2;

    /** Returns the interval that ends now. */
    static WriteTime measureSince(long startNanos) {
        return new WriteTime(startNanos, System.nanoTime());
    }

    /** Returns how long the creation of the existing run in {@code directory} would have taken. It changes no file. */
    static WriteTime probeDirectory(Path directory, Ticker ticker) throws IOException {
        // One stall says nothing about the later fsyncs.
        long minNanos = Long.MAX_VALUE;
        for (int index = 0; index < PROBE_SYNC_COUNT; index++) {
            Stopwatch stopwatch = Stopwatch.createStarted(ticker);
            AtomicFiles.syncPath(directory);
            minNanos = Math.min(minNanos, stopwatch.elapsed().toNanos());
        }
        return measureSince(System.nanoTime() - minNanos * SETUP_SYNC_COUNT);
    }

    /** Returns the interval that covers all of {@code times}, whose runs share the disk and the cores. */
    static WriteTime computeSpan(Collection<WriteTime> times) {
        return new WriteTime(
                times.stream().mapToLong(WriteTime::startNanos).min().orElseThrow(),
                times.stream().mapToLong(WriteTime::endNanos).max().orElseThrow());
    }

    /** Returns the time for {@code syncCount} fsyncs of each run, with their files. */
    Duration estimateWrites(int syncCount) {
        return Duration.ofNanos(endNanos - startNanos).multipliedBy(syncCount).dividedBy(SETUP_SYNC_COUNT);
    }
}
