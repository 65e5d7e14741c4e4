package io.roundpack.api;

import io.roundpack.engine.RoundReport;

/** Observes a run's rounds. */
@FunctionalInterface
public interface ProgressListener {
    /**
     * Called in round order on a background thread, after {@code round} is durable in the output directory. A slow
     * listener delays the rounds but not the result.
     */
    void onRoundCommitted(RoundReport round);

    /** Called from any thread when the run starts to wait for a cluster that is unreachable or full. */
    default void onWarning(String message) {}
}
