package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Deadline;
import io.roundpack.output.OutputDirectory;
import io.roundpack.output.RunResult;
import io.roundpack.service.client.DeadlineSemaphore;
import java.time.Duration;

/**
 * Lets the runs of one process take turns at their costly steps. With thousands of them runnable at once, the network
 * threads would starve, and every call would time out. A run keeps its rank for all its steps, so the first runs of a
 * burst end before the last ones begin. See journal/client-path.md.
 */
public final class CpuPermit implements AutoCloseable {
    /** Two per core, because the steps also wait for the disk. */
    private static final DeadlineSemaphore PERMITS =
            new DeadlineSemaphore(2 * Runtime.getRuntime().availableProcessors());

    private static final int REMAINING_TIME_DIVISOR = 4;

    /** A run ranks as if its deadline were later by this for each of its VMs, so that small runs pass large ones. */
    private static final long DELAY_MILLIS_PER_VM = 10;

    private final boolean acquired;

    private CpuPermit(boolean acquired) {
        this.acquired = acquired;
    }

    /** Goes ahead without a permit after a quarter of {@code remainingTime}, or at an interrupt, so that no deadline is missed for it. */
    public static CpuPermit acquire(Duration remainingTime, int vmCount) {
        Deadline dueTime = Deadline.after(remainingTime.toMillis() + DELAY_MILLIS_PER_VM * vmCount, MILLISECONDS);
        Deadline timeout = Deadline.after(remainingTime.toMillis() / REMAINING_TIME_DIVISOR, MILLISECONDS);
        try {
            return new CpuPermit(PERMITS.tryAcquire(1, dueTime, () -> timeout));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new CpuPermit(false);
        }
    }

    /** Acquires a permit to publish {@code result} in {@code directory}. A deadline that has passed can no longer be missed. */
    public static CpuPermit acquire(OutputDirectory directory, RunResult result) {
        Duration remainingTime =
                Duration.ofMillis(directory.getRunFile().getDeadlineUnixMillis() - System.currentTimeMillis());
        return acquire(
                remainingTime.isNegative() ? RunDeadlines.LATE_SPARE_TIME : remainingTime,
                result.plan().getWorkload().getVms().size());
    }

    @Override
    public void close() {
        if (acquired) {
            PERMITS.release(1);
        }
    }
}
