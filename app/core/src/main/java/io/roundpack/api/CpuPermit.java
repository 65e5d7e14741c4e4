package io.roundpack.api;

import com.google.common.util.concurrent.Uninterruptibles;
import io.roundpack.output.OutputDirectory;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Lets the runs of one process take turns at their costly steps. With thousands of them runnable at once, the network
 * threads would starve, and every call would time out. See journal/admission.md.
 */
final class CpuPermit implements AutoCloseable {
    /** Two per core, because the steps also wait for the disk. */
    private static final Semaphore PERMITS =
            new Semaphore(2 * Runtime.getRuntime().availableProcessors(), /* fair= */ true);

    private static final int REMAINING_TIME_DIVISOR = 4;

    private final boolean acquired;

    private CpuPermit(boolean acquired) {
        this.acquired = acquired;
    }

    /** Goes ahead without a permit after a quarter of {@code remainingTime}, so that a near deadline passes the queue. */
    static CpuPermit acquire(Duration remainingTime) {
        return new CpuPermit(
                Uninterruptibles.tryAcquireUninterruptibly(PERMITS, remainingTime.dividedBy(REMAINING_TIME_DIVISOR)));
    }

    /** As {@link #acquire(Duration)}, for the publication of the result of {@code directory}. A deadline that has passed can no longer be missed. */
    static CpuPermit acquire(OutputDirectory directory) {
        Duration remainingTime =
                Duration.ofMillis(directory.getRunFile().getDeadlineUnixMillis() - System.currentTimeMillis());
        return acquire(remainingTime.isNegative() ? RunDeadlines.LATE_SPARE_TIME : remainingTime);
    }

    @Override
    public void close() {
        if (acquired) {
            PERMITS.release();
        }
    }
}
