package io.roundpack.execution;

import io.roundpack.batch.BatchBackend;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Future;

/** Adds rounds to the store of an output directory. {@code Run} relies on none of it to meet the deadline. */
public interface Execution {
    /** Runs until the search stops, and calls {@code commitListener} after each commit. */
    Stop runSearch(Runnable commitListener) throws IOException, InterruptedException;

    /** Makes {@link #runSearch} return soon. Does not block. */
    void cancelSearch();

    /** Returns whether the cutoff must wait, because a reachable cluster is about to report its rounds. Does not block. */
    default boolean isCollectingRounds() {
        return false;
    }

    /** Asks for round 0 at once, if there is no round yet. Does not block. */
    default void requestInitialRound() {}

    /** Returns why the search ended if {@link #runSearch} did not return in time for {@code expectedReason}. */
    Stop explainTimeout(StopReason expectedReason);

    /** Returns the backend that this process submits jobs to, until {@link #shutDown}. */
    default Optional<BatchBackend> findBackend() {
        return Optional.empty();
    }

    /** Starts to release all processes and jobs, and returns the completion of that. Does not block. */
    Future<?> shutDown();
}
