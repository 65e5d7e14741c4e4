package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;

/**
 * The deadlines of a run whose long reserve is due to the other runs of its process. It was estimated while those were created, so it
 * shrinks as they end. See journal/burst-reserve.md.
 *
 * @param estimated the deadlines beside the outputs that were pending at the start of the search
 * @param latest the deadlines once none of them is left
 * @param otherOutputTime the estimate for those outputs
 */
public record BurstSchedule(RunDeadlines estimated, RunDeadlines latest, Duration otherOutputTime) {
    /** The reserve keeps this share of the run's time, so a run without a search ends with less than a quarter unused. */
    private static final int MIN_RESERVE_DIVISOR = 5;

    /**
     * Returns nothing unless the other runs extend the reserve beyond a fifth of {@code totalTime}.
     *
     * @param alone the deadlines of the same run with only the time of its own writes
     */
    public static Optional<BurstSchedule> create(
            RunDeadlines estimated, RunDeadlines alone, Duration otherOutputTime, Duration totalTime) {
        long minReserveNanos = totalTime.toNanos() / MIN_RESERVE_DIVISOR;
        RunDeadlines latest = new RunDeadlines(
                alone.search().minimum(alone.result().offset(-minReserveNanos, NANOSECONDS)),
                alone.cutoff()
                        .minimum(alone.result()
                                .offset(-(long) (RunDeadlines.CUTOFF_SHARE * minReserveNanos), NANOSECONDS)),
                estimated.result(),
                alone.outputTime());
        boolean isUseful = !otherOutputTime.isZero()
                && estimated.search().isBefore(latest.search())
                && estimated.cutoff().isBefore(latest.cutoff());
        return isUseful ? Optional.of(new BurstSchedule(estimated, latest, otherOutputTime)) : Optional.empty();
    }

    /** Returns the deadlines while the outputs of the other runs are estimated at {@code pendingTime}. */
    public RunDeadlines createDeadlines(Duration pendingTime) {
        double share = Math.min(1, (double) pendingTime.toNanos() / (double) otherOutputTime.toNanos());
        return new RunDeadlines(
                scaleReserve(estimated.search(), share).minimum(latest.search()),
                scaleReserve(estimated.cutoff(), share).minimum(latest.cutoff()),
                estimated.result(),
                latest.outputTime().plusNanos((long) (share
                        * (double) estimated
                                .outputTime()
                                .minus(latest.outputTime())
                                .toNanos())));
    }

    private Deadline scaleReserve(Deadline deadline, double share) {
        long reserveNanos = estimated.result().timeRemaining(NANOSECONDS) - deadline.timeRemaining(NANOSECONDS);
        return estimated.result().offset(-(long) (share * (double) reserveNanos), NANOSECONDS);
    }
}
