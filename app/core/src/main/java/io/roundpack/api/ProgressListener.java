package io.roundpack.api;

import io.roundpack.engine.RoundReport;

/** Observes a run's rounds. */
@FunctionalInterface
public interface ProgressListener {
    /**
     * Called in round order on a background thread, after {@code round} is durable in the output directory. A slow
     * listener delays neither the result files nor a cluster's rounds, and other rounds by at most 5 s each. An
     * exception ends a search that is still running as failed.
     */
    void onRoundCommitted(RoundReport round);

    /**
     * Called after {@link #onRoundCommitted} for each round that may have improved the plan. Every plan starts from the
     * input's current hosts, so execute only one of them.
     */
    default void onPlanCommitted(CommittedPlan plan) {}

    /** Called from any thread when the run starts to wait for a cluster that is unreachable or full. */
    default void onWarning(String message) {}
}
