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
    /** Staging repeats the output, which pays only if the output may exceed this share of the time. */
    private static final double MIN_RESERVE_SHARE = 0.1;
    /** An output may take this multiple of its estimate. */
    private static final int MAX_ESTIMATE_ERROR_FACTOR = 4;

    /** Also the greatest reserve of a run that lacks a search, which must not end with a quarter of its time unused. */
    private static final double MAX_ESTIMATED_RESERVE_SHARE = 0.2;
    /** After a measurement, the estimate keeps {@link #MIN_RESERVE_SHARE}, or this much, for the proof check and a stall. */
    private static final Duration MIN_MEASURED_RESERVE = Duration.ofMillis(2500);
    /** Round 0 and the search get the rest, however slow the output is. */
    private static final double MAX_RESERVE_SHARE = 2.0 / 3;

    /** A later plan may have more moves and rows than the measured one, and gets half as much time again, up to this share. */
    private static final double MAX_MARGIN_SHARE = 0.1;

    /** The bytes of a result are written within this share of the time that checks and formats them. */
    private static final double BYTE_WRITE_SHARE = 0.1;

    /** A run that ends within this share of the time stages nothing. */
    private static final double MAX_DELAY_SHARE = 0.25;
    /** An output beside the search may take this multiple of its estimate. */
    private static final int CONTENTION_FACTOR = 2;

    /** From the last commit until the driver has returned, and from the last formatted file until the first write. */
    private static final Duration HANDOVER_TIME = Duration.ofMillis(200);

    /**
     * Returns nothing if the output is a small share of the remaining time, or if the writes alone leave no time for a search.
     *
     * @param otherOutputTime that of the unrelated runs of this process. If it is a large share, repeating them would delay all
     */
    public static Optional<StagingSchedule> create(
            RunDeadlines estimated, Duration writeTime, Duration otherOutputTime) {
        StagingSchedule schedule = new StagingSchedule(
                estimated,
                RunDeadlines.getRemainingTime(estimated.result()),
                writeTime.plus(otherOutputTime).plus(HANDOVER_TIME));
        Duration minReserve = schedule.getShare(MIN_RESERVE_SHARE);
        boolean isUseful = schedule.estimateMaxOutputTime().compareTo(minReserve) > 0
                && otherOutputTime.multipliedBy(MAX_ESTIMATE_ERROR_FACTOR).compareTo(minReserve) < 0
                && schedule.writeTime.compareTo(schedule.getShare(MAX_RESERVE_SHARE)) < 0;
        return isUseful ? Optional.of(schedule) : Optional.empty();
    }

    /** Returns the latest end of a search that starts now, for a run that may stage a result before {@code estimated} ends. */
    public static Deadline selectLatestSearchEnd(RunDeadlines estimated) {
        return new StagingSchedule(estimated, RunDeadlines.getRemainingTime(estimated.result()), Duration.ZERO)
                .createDeadlines(OutputForecast.NONE)
                .search();
    }

    /** Returns when the first staging begins. It ends before the deadline even if it takes twice the estimated reserve. */
    public Deadline getStagingStart() {
        return Comparators.min(
                subtractTime(availableTime.minus(getShare(MAX_DELAY_SHARE))),
                subtractTime(estimateMaxOutputTime().multipliedBy(CONTENTION_FACTOR)));
    }

    /** Returns whether a first staging that has run for {@code elapsedTime} needs the cores of the search to meet the deadline. */
    public boolean precedesSearch(Duration elapsedTime) {
        return subtractTime(Comparators.max(estimated.outputTime(), elapsedTime).multipliedBy(CONTENTION_FACTOR))
                .isExpired();
    }

    /** Returns when the staged result is published, unless that of the last round is complete. */
    public Deadline getPublication(OutputForecast forecast) {
        return subtractTime(computeWriteTime(forecast).plus(forecast.revisionTime()));
    }

    /** Returns the time to expect of the next output, if that of round 0 has taken {@code stagingTime}. A small input's is warm by then. */
    public Duration extrapolateFirstStaging(Duration stagingTime) {
        return Comparators.max(
                stagingTime, Comparators.min(extrapolateStaging(stagingTime, 0, 1), estimated.outputTime()));
    }

    /**
     * Returns the time to expect of the next output. Moving every VM doubles it, since the moves are ordered and replayed.
     *
     * @param stagedShare the share of the VMs that the largest plan of the staging has moved
     * @param nextShare the same for the next output
     */
    public static Duration extrapolateStaging(Duration stagingTime, double stagedShare, double nextShare) {
        return multiplyTime(stagingTime, Math.max(1, (1 + Math.min(1, nextShare)) / (1 + stagedShare)));
    }

    /** Returns the deadlines within which the result of the last round is expected to be complete. */
    public RunDeadlines createDeadlines(OutputForecast forecast) {
        Duration stagingTime = forecast.stagingTime();
        Duration outputTime = computeWriteTime(forecast).plus(stagingTime).plus(forecast.revisionTime());
        Duration estimatedReserve = Comparators.min(getEstimatedReserve(), getShare(MAX_ESTIMATED_RESERVE_SHARE));
        if (!stagingTime.isZero()) {
            estimatedReserve = Comparators.min(
                    estimatedReserve, Comparators.max(MIN_MEASURED_RESERVE, getShare(MIN_RESERVE_SHARE)));
        }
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

    /**
     * As {@link #createDeadlines}, with the overtime of a run that lacks a search. Its staged result is as good as any that it
     * could build in the reserve, so a round that ends there can only gain.
     */
    public RunDeadlines createExtendedDeadlines(OutputForecast forecast) {
        RunDeadlines deadlines = createDeadlines(forecast);
        if (!forecast.lacksSearch()) {
            return deadlines;
        }
        RunDeadlines shortest = createDeadlines(new OutputForecast(
                Duration.ZERO, computeWriteTime(forecast).minus(writeTime), Duration.ZERO, /* lacksSearch= */ true));
        return new RunDeadlines(
                Comparators.max(deadlines.search(), shortest.search()),
                Comparators.max(deadlines.cutoff(), shortest.cutoff()),
                deadlines.result(),
                deadlines.outputTime());
    }

    private Duration computeWriteTime(OutputForecast forecast) {
        return writeTime.plus(forecast.totalsTime()).plus(multiplyTime(forecast.stagingTime(), BYTE_WRITE_SHARE));
    }

    private Duration estimateMaxOutputTime() {
        return Comparators.max(
                getEstimatedReserve(),
                Comparators.max(Duration.ZERO, estimated.outputTime().minus(writeTime))
                        .multipliedBy(MAX_ESTIMATE_ERROR_FACTOR));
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
