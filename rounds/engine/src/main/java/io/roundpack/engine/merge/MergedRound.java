package io.roundpack.engine.merge;

import io.roundpack.engine.state.RoundState;
import io.roundpack.records.ledger.RoundLedger;

/**
 * A round that is ready to commit.
 *
 * @param workUnits the work of the complete tasks
 */
public record MergedRound(RoundState state, RoundLedger ledger, long workUnits) {}
