package io.roundpack.batch.cluster.scheduler;

import io.roundpack.batch.Job;
import java.time.Duration;
import java.util.Comparator;

/**
 * The order of one team's owners, both for the leader's admission and for its slots. First results precede all improvements,
 * and cheap ones precede costly ones. So that none starves, {@link #OVERDUE_SHARE} goes to the overdue first results in the order
 * {@link #BY_DUE_TIME}. An improvement is due later for a larger owner. See journal/first-plans.md.
 *
 * @param costLevel the logarithm of a first result's size times its time to the deadline; 0 for an improvement
 */
public record JobRank(boolean lacksResult, int costLevel, long dueNanos, long deadlineNanos)
        implements Comparable<JobRank> {
    /** The part of a team's slots, and of the leader's memory, that overdue first results get whatever they cost. */
    public static final double OVERDUE_SHARE = 0.25;

    public static final Comparator<JobRank> BY_DUE_TIME = Comparator.comparingLong(JobRank::dueNanos);

    /** A first result is overdue after this part of its time to the deadline. */
    private static final double FIRST_RESULT_FRACTION = 0.25;

    /** Smaller first results are equally cheap. The budgets of a night of 200 VMs are just below it. */
    private static final double MIN_SIZE_SECONDS = 2;

    /** The ratio of the costs of two adjacent levels. First results of one level do not pass each other. */
    private static final double LEVEL_RATIO = Math.sqrt(2);

    /** An improvement of an owner of this size is due after half of its time. */
    private static final double HALF_TIME_SIZE_SECONDS = 8;

    /** A later deadline does not lower the priority further. */
    private static final double MAX_HORIZON_NANOS =
            (double) Duration.ofMinutes(30).toNanos();

    /** Returns the rank of {@code job} if it is submitted at {@code nowNanos}. */
    public static JobRank forJob(Job job, long nowNanos) {
        return create(
                nowNanos - job.progress().waitTime().toNanos(),
                job.computeMaxDeadlineNanos(nowNanos),
                job.computeSizeSeconds(),
                job.progress().lacksResult());
    }

    /** @param startNanos when the owner began to wait for this job */
    public static JobRank create(long startNanos, long deadlineNanos, double sizeSeconds, boolean lacksResult) {
        double horizonNanos = Math.max(1, Math.min(MAX_HORIZON_NANOS, (double) deadlineNanos - startNanos));
        double fraction = lacksResult ? FIRST_RESULT_FRACTION : sizeSeconds / (sizeSeconds + HALF_TIME_SIZE_SECONDS);
        double cost = Math.max(MIN_SIZE_SECONDS, sizeSeconds) * horizonNanos;
        return new JobRank(
                lacksResult,
                lacksResult ? (int) (Math.log(cost) / Math.log(LEVEL_RATIO)) : 0,
                startNanos + (long) (fraction * horizonNanos),
                deadlineNanos);
    }

    public boolean isOverdue(long nowNanos) {
        return lacksResult && dueNanos <= nowNanos;
    }

    /** Returns whether this is a first result that precedes {@code other} however long that has waited. */
    public boolean outranks(JobRank other) {
        return lacksResult && (!other.lacksResult || costLevel < other.costLevel);
    }

    @Override
    public int compareTo(JobRank other) {
        if (outranks(other) || other.outranks(this)) {
            return outranks(other) ? -1 : 1;
        }
        return dueNanos != other.dueNanos
                ? Long.compare(dueNanos, other.dueNanos)
                : Long.compare(deadlineNanos, other.deadlineNanos);
    }
}
