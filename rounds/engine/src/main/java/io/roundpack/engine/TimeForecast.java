package io.roundpack.engine;

import java.time.Duration;

/**
 * What the caller of a driver has measured since the driver's start.
 *
 * @param remainingTime from now until the last commit is complete. It replaces {@link RunLimits#timeLimit}
 * @param slowdown the factor, at least 1, by which other processes slow the workers. It applies until a task has completed
 */
public record TimeForecast(Duration remainingTime, double slowdown) {
    /** Is called on the driver's thread before each round is planned. */
    public interface Source {
        TimeForecast awaitForecast() throws InterruptedException;
    }
}
