package io.roundpack.engine;

import java.time.Duration;

/**
 * When one driver stops. Not stored: a resumed run may have other limits.
 *
 * @param timeLimit the time from the driver's start by which its last commit is complete
 * @param maxRound the last round to run; 0 commits only the initial solution
 * @param maxWorkerTime the limit on the busy time of all attempts since round 0
 */
public record RunLimits(Duration timeLimit, int maxRound, Duration maxWorkerTime) {
    private static final Duration UNLIMITED = Duration.ofNanos(Long.MAX_VALUE);
    public static final RunLimits NONE = new RunLimits(Duration.ofDays(36_500), Integer.MAX_VALUE);

    /** The last part of the worker time would buy only rounds too short to be useful. */
    private static final double UNUSED_WORKER_TIME_SHARE = 0.05;

    public RunLimits(Duration timeLimit, int maxRound) {
        this(timeLimit, maxRound, UNLIMITED);
    }

    public RunLimits withTimeLimit(Duration newTimeLimit) {
        return new RunLimits(newTimeLimit, maxRound, maxWorkerTime);
    }

    public RunLimits withMaxRound(int newMaxRound) {
        return new RunLimits(timeLimit, newMaxRound, maxWorkerTime);
    }

    /** Returns whether a run that has used or reserved {@code workerNanos} may have another round. */
    public boolean hasWorkerTime(long workerNanos) {
        return workerNanos < (1 - UNUSED_WORKER_TIME_SHARE) * maxWorkerTime.toNanos();
    }

    /** Takes the limit as records store it, where 0 means none. */
    public RunLimits withMaxWorkerSeconds(int seconds) {
        return new RunLimits(timeLimit, maxRound, seconds == 0 ? UNLIMITED : Duration.ofSeconds(seconds));
    }
}
