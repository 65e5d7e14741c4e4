package io.roundpack.engine;

import io.roundpack.search.Solution;

/**
 * The committed result of a run.
 *
 * @param lastTaskError the error of the last task that this driver saw fail without a result, or empty
 */
public record RunOutcome(StopReason stopReason, Solution incumbent, RoundReport lastRound, String lastTaskError) {}
