package io.roundpack.batch.cluster.scheduler;

import java.time.Duration;

/**
 * Limits the attempts of a job that may be what crashes its workers, so that other owners can use them. After each further loss the
 * job waits twice as long, and then has one attempt. Each success lets it have more. See journal/bugs/run-crashes-shared-workers.md.
 */
final class CrashBackoff {
    /** Two restarts of all workers, as in an upgrade, make no job a suspect. */
    private static final int MIN_SUSPECT_LOSS_COUNT = 3;

    private static final long MIN_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_DELAY_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int GROWTH_FACTOR = 4;

    /** A cluster counts as shared for this long after it had two jobs, which covers the time between an owner's jobs. */
    private static final long SHARING_NANOS = Duration.ofMinutes(1).toNanos();

    private final SchedulerContext context;
    private final int inheritedLossCount;

    private int lossCount;
    private long lastLossNanos;
    private int maxAttemptCount = 1;

    /** @param inheritedLossCount the {@link #getLossCount} of the owner's previous job, if that was not complete */
    CrashBackoff(SchedulerContext context, int inheritedLossCount) {
        this.context = context;
        this.inheritedLossCount = inheritedLossCount;
        lossCount = inheritedLossCount;
        lastLossNanos = context.getNowNanos();
    }

    /** Records that a task has lost its worker for the {@code taskLossCount}th time. */
    void recordLoss(int taskLossCount) {
        lossCount = Math.max(lossCount, inheritedLossCount + taskLossCount);
        if (inheritedLossCount + taskLossCount >= MIN_SUSPECT_LOSS_COUNT) {
            lastLossNanos = context.getNowNanos();
            maxAttemptCount = 1;
        }
    }

    void recordSuccess() {
        maxAttemptCount = (int) Math.min(Integer.MAX_VALUE, (long) GROWTH_FACTOR * maxAttemptCount);
    }

    /** Returns the most workers that one task has lost, with those of the owner's previous jobs. */
    int getLossCount() {
        return lossCount;
    }

    /** An owner that has the cluster to itself harms no other, and is never a suspect. */
    boolean isSuspect() {
        return lossCount >= MIN_SUSPECT_LOSS_COUNT && context.getNowNanos() - SHARING_NANOS < context.lastSharedNanos;
    }

    boolean allowsAttempt(int activeAttemptCount) {
        if (!isSuspect()) {
            return true;
        }
        double delayNanos =
                Math.min(MAX_DELAY_NANOS, Math.scalb((double) MIN_DELAY_NANOS, lossCount - MIN_SUSPECT_LOSS_COUNT));
        return activeAttemptCount < maxAttemptCount && context.getNowNanos() - lastLossNanos >= delayNanos;
    }
}
