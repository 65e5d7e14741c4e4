package io.roundpack.engine;

import java.time.Duration;
import java.util.Optional;

/**
 * What the caller of a driver has measured since the driver's start.
 *
 * @param remainingTime from now until the last commit is complete. It shortens {@link RunLimits#timeLimit}
 * @param overtime present while the caller's result lacks a search. The run may then take this much longer, once it has used {@code
 *     remainingTime}. No round is planned for it in advance
 * @param slowdown the factor, at least 1, by which other processes slow the workers. It applies until a task has completed
 */
public record TimeForecast(Duration remainingTime, Optional<Duration> overtime, double slowdown) {
    /** Is called on the driver's thread before each round is planned. */
    public interface Source {
        TimeForecast awaitForecast() throws InterruptedException;

        /** Is called before a round of the overtime, once the last commit is reported. It returns when a forecast reflects that commit. */
        default void awaitResult() throws InterruptedException {}
    }
}
