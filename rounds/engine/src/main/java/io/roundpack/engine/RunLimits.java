package io.roundpack.engine;

import java.time.Duration;

/**
 * When one driver stops. Not stored: a resumed run may have other limits.
 *
 * @param timeLimit the time from the driver's start by which its last commit is complete
 * @param maxRound the last round to run; 0 commits only the initial solution
 */
public record RunLimits(Duration timeLimit, int maxRound) {
    public static final RunLimits NONE = new RunLimits(Duration.ofDays(36_500), Integer.MAX_VALUE);

    public RunLimits withTimeLimit(Duration newTimeLimit) {
        return new RunLimits(newTimeLimit, maxRound);
    }

    public RunLimits withMaxRound(int newMaxRound) {
        return new RunLimits(timeLimit, newMaxRound);
    }
}
