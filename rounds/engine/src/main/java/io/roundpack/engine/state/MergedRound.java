package io.roundpack.engine.state;

import io.roundpack.engine.proto.PlanFeedback;
import io.roundpack.records.ledger.RefinementRecord;
import io.roundpack.records.ledger.RoundLedger;
import io.roundpack.records.ledger.TaskKindRecord;
import io.roundpack.search.Estimates;
import io.roundpack.store.Blob;
import java.util.List;
import java.util.Optional;

/**
 * A round that is ready to commit.
 *
 * @param taskKinds the work of the round's tasks, by ascending kind
 * @param estimates empty if the problem was not asked, as in the round that ends the run
 * @param refinement empty in a round of the search without follow-ups
 */
public record MergedRound(
        RoundState state,
        RoundLedger ledger,
        List<TaskKindRecord> taskKinds,
        Optional<Estimates> estimates,
        Optional<RefinementUpdate> refinement) {
    /** {@code content} is the blob that {@code record} names. */
    public record RefinementUpdate(RefinementRecord record, Blob content) {}

    public MergedRound(
            RoundState state, RoundLedger ledger, List<TaskKindRecord> taskKinds, Optional<Estimates> estimates) {
        this(state, ledger, taskKinds, estimates, Optional.empty());
    }

    public MergedRound withFeedback(PlanFeedback feedback) {
        RoundState next =
                new RoundState(state.round(), state.search(), state.proof(), state.rootCertificate(), feedback);
        return new MergedRound(next, ledger, taskKinds, estimates, refinement);
    }

    public MergedRound withRefinement(RefinementUpdate update) {
        return new MergedRound(state, ledger, taskKinds, estimates, Optional.of(update));
    }

    /** Returns the number of planned tasks. */
    public int getTaskCount() {
        return taskKinds.stream().mapToInt(TaskKindRecord::getTaskCount).sum();
    }

    /** Returns the work of the complete tasks. */
    public long getWorkUnits() {
        return taskKinds.stream().mapToLong(TaskKindRecord::getWorkUnits).sum();
    }
}
