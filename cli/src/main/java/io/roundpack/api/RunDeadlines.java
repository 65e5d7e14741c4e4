package io.roundpack.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Longs;
import io.grpc.Deadline;
import io.roundpack.model.Workload;
import java.time.Duration;

/**
 * The instants at the end of a run, in order, on the monotonic clock.
 *
 * @param search the driver's last commit is complete
 * @param cutoff a driver or cluster that has not reported its end is abandoned
 * @param planning the search for few migrations ends
 * @param result result.json is on disk
 */
record RunDeadlines(Deadline search, Deadline cutoff, Deadline planning, Deadline result) {
    // The reserve covers cold code and several fsyncs on a loaded machine. See journal/deadline.md.
    private static final long MIN_RESERVE_MILLIS = 800;
    private static final long MAX_RESERVE_MILLIS = 10_000;
    private static final int RESERVE_DIVISOR = 50;
    private static final int VMS_PER_RESERVE_MILLISECOND = 10;

    private static final long MAX_PLANNING_MILLIS = 30_000;
    private static final int PLANNING_DIVISOR = 5;

    static RunDeadlines create(long deadlineUnixMillis, Workload workload) {
        long remainingMillis = deadlineUnixMillis - System.currentTimeMillis();
        long reserveMillis =
                Longs.constrainToRange(remainingMillis / RESERVE_DIVISOR, MIN_RESERVE_MILLIS, MAX_RESERVE_MILLIS)
                        + workload.getVms().size() / VMS_PER_RESERVE_MILLISECOND;
        Deadline result = Deadline.after(remainingMillis, MILLISECONDS);
        long planningMillis = workload.hasCurrentHosts()
                ? Longs.constrainToRange(remainingMillis / PLANNING_DIVISOR, 0, MAX_PLANNING_MILLIS)
                : 0;
        Deadline planning = result.offset(-reserveMillis * 3 / 4, MILLISECONDS);
        Deadline cutoff = planning.offset(-planningMillis, MILLISECONDS);
        return new RunDeadlines(cutoff.offset(-reserveMillis / 4, MILLISECONDS), cutoff, planning, result);
    }

    /** A result that is collected after the deadline gets the full time. */
    Duration getPlanningTime() {
        return result.isExpired() ? Duration.ofMillis(MAX_PLANNING_MILLIS) : getRemainingTime(planning);
    }

    /** Returns the time until {@code deadline}, or zero after it. */
    static Duration getRemainingTime(Deadline deadline) {
        return Duration.ofNanos(Math.max(0, deadline.timeRemaining(NANOSECONDS)));
    }
}
