package io.roundpack.batch.cluster.scheduler;

import java.time.Duration;

/**
 * The priority of a job: a time between its submission and its deadline, which is later for a larger owner. Small
 * owners therefore pass large ones, but only until those are due. See journal/run-order.md.
 *
 * @param minFraction the job is never due within this fraction of the time that remains to its deadline
 */
record DueTime(long dueNanos, long deadlineNanos, double minFraction) implements Comparable<DueTime> {
    /** An owner of this size is due after half of its time. */
    private static final double HALF_TIME_SIZE_SECONDS = 8;

    /** An owner without a result is due within this fraction of its time, however large it is. */
    private static final double FIRST_RESULT_FRACTION = 0.5;

    /** A later deadline does not lower the priority further. */
    private static final double MAX_HORIZON_NANOS =
            (double) Duration.ofMinutes(30).toNanos();

    static DueTime forJob(long submitNanos, long deadlineNanos, double sizeSeconds, boolean lacksResult) {
        double fraction = sizeSeconds / (sizeSeconds + HALF_TIME_SIZE_SECONDS);
        double firstFraction = FIRST_RESULT_FRACTION * fraction;
        // An improvement waits at best like a new first result of its size, so it never passes an overdue one.
        return lacksResult
                ? new DueTime(interpolateTime(submitNanos, deadlineNanos, firstFraction), deadlineNanos, 0)
                : new DueTime(interpolateTime(submitNanos, deadlineNanos, fraction), deadlineNanos, firstFraction);
    }

    /** Returns the priority at {@code nowNanos}. All overdue first results are equally due, so their deadlines order them. */
    DueTime advanceTo(long nowNanos) {
        long minDueNanos = interpolateTime(nowNanos, deadlineNanos, minFraction);
        return dueNanos >= minDueNanos ? this : new DueTime(minDueNanos, deadlineNanos, minFraction);
    }

    private static long interpolateTime(long nowNanos, long deadlineNanos, double fraction) {
        return nowNanos + (long) (fraction * Math.min(MAX_HORIZON_NANOS, (double) deadlineNanos - nowNanos));
    }

    @Override
    public int compareTo(DueTime other) {
        return dueNanos != other.dueNanos
                ? Long.compare(dueNanos, other.dueNanos)
                : Long.compare(deadlineNanos, other.deadlineNanos);
    }
}
