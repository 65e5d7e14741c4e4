package io.roundpack.engine;

import io.roundpack.search.Solution;

/**
 * The committed result of a run.
 *
 * @param lastTaskError the error of the last failed attempt that this driver saw, or empty
 */
public record RunOutcome(StopReason stopReason, Solution incumbent, RoundReport lastRound, String lastTaskError) {}
