package io.roundpack.deadline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.Optional;

/**
 * The deadlines of a run that keeps a finished result staged. That result protects the deadline, so an estimate takes only a
 * limited share from the search, and a measured output takes the rest. See journal/staged-result.md.
 *
 * @param estimated the deadlines of the same run without a staged result
 * @param availableTime from the start of the search to the deadline
 * @param writeTime what the files of a formatted result take until they are on disk
 */
public record StagingSchedule(RunDeadlines estimated, Duration availableTime, Duration writeTime) {
    /** Staging repeats the output, which pays only if the estimated reserve exceeds this share of the time. */
    private static final double MIN_RESERVE_SHARE = 0.1;

    private static final double MAX_ESTIMATED_RESERVE_SHARE = 0.2;
    /** Round 0 and the search get the rest, however slow the output is. */
    private static final double MAX_RESERVE_SHARE = 2.0 / 3;

    /** A later plan may have more moves and rows than the measured one, and gets half as much time again, up to this share. */
    private static final double MAX_MARGIN_SHARE = 0.1;

    /** Round 0 often has no moves. A searched plan takes up to this multiple of its output, to order and replay them. */
    private static final int SEARCHED_OUTPUT_FACTOR = 2;

    /** A run that ends within this share of the time stages nothing. */
    private static final double MAX_DELAY_SHARE = 0.25;
    /** An output beside the search may take this multiple of its estimate. */
    private static final int CONTENTION_FACTOR = 2;

    /** From the last commit until the driver has returned, and from the last formatted file until the first write. */
    private static final Duration HANDOVER_TIME = Duration.ofMillis(200);

    /**
     * Returns nothing if the output is a small share of the remaining time, or if the writes alone leave no time for a search.
     *
     * @param otherOutputTime that of the other runs of this process. If it is a large share, repeating them would delay all
     */
    public static Optional<StagingSchedule> create(
            RunDeadlines estimated, Duration writeTime, Duration otherOutputTime) {
        StagingSchedule schedule = new StagingSchedule(
                estimated,
                RunDeadlines.getRemainingTime(estimated.result()),
                writeTime.plus(otherOutputTime).plus(HANDOVER_TIME));
        Duration minReserve = schedule.getShare(MIN_RESERVE_SHARE);
        boolean isUseful = schedule.getEstimatedReserve().compareTo(minReserve) > 0
                && otherOutputTime.compareTo(minReserve) < 0
                && schedule.writeTime.compareTo(schedule.getShare(MAX_RESERVE_SHARE)) < 0;
        return isUseful ? Optional.of(schedule) : Optional.empty();
    }

    /** Returns when the first staging begins. It ends before the deadline even if it takes twice the estimated reserve. */
    public Deadline getStagingStart() {
        return Comparators.min(
                subtractTime(availableTime.minus(getShare(MAX_DELAY_SHARE))),
                subtractTime(getEstimatedReserve().multipliedBy(CONTENTION_FACTOR)));
    }

    /** Returns whether a first staging that begins now needs the cores of the search to meet the deadline. */
    public boolean precedesSearch() {
        return subtractTime(estimated.outputTime().multipliedBy(CONTENTION_FACTOR))
                .isExpired();
    }

    /** Returns when the staged result is published, unless that of the last round is complete. */
    public Deadline getPublication() {
        return subtractTime(writeTime);
    }

    /** Returns the time to expect of the next output, if the first has taken {@code stagingTime}. A small input's is warm by then. */
    public Duration extrapolateFirstStaging(Duration stagingTime) {
        return Comparators.max(
                stagingTime, Comparators.min(stagingTime.multipliedBy(SEARCHED_OUTPUT_FACTOR), estimated.outputTime()));
    }

    /** Returns the deadlines after a staging that took {@code stagingTime}, which is zero before the first. */
    public RunDeadlines createDeadlines(Duration stagingTime) {
        Duration outputTime = writeTime.plus(stagingTime);
        Duration estimatedReserve = Comparators.min(getEstimatedReserve(), getShare(MAX_ESTIMATED_RESERVE_SHARE));
        Duration measuredReserve = outputTime
                .plus(HANDOVER_TIME)
                .plus(Comparators.min(stagingTime.dividedBy(2), getShare(MAX_MARGIN_SHARE)));
        Duration reserve =
                Comparators.min(Comparators.max(estimatedReserve, measuredReserve), getShare(MAX_RESERVE_SHARE));
        Duration cutoffReserve = Comparators.min(
                Comparators.max(multiplyTime(estimatedReserve, RunDeadlines.CUTOFF_SHARE), outputTime), reserve);
        return new RunDeadlines(
                subtractTime(reserve),
                subtractTime(cutoffReserve),
                estimated.result(),
                stagingTime.isZero() ? estimated.outputTime() : outputTime);
    }

    private Duration getEstimatedReserve() {
        return Duration.ofNanos(estimated.result().timeRemaining(NANOSECONDS)
                - estimated.search().timeRemaining(NANOSECONDS));
    }

    private Duration getShare(double share) {
        return multiplyTime(availableTime, share);
    }

    private Deadline subtractTime(Duration time) {
        return estimated.result().offset(-time.toNanos(), NANOSECONDS);
    }

    private static Duration multiplyTime(Duration time, double factor) {
        return Duration.ofNanos((long) (time.toNanos() * factor));
    }
}
