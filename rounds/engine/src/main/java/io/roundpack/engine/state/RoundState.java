package io.roundpack.engine.state;

import io.roundpack.engine.proto.PlanFeedback;
import io.roundpack.records.ledger.NodeCertificate;
import io.roundpack.search.SearchState;
import java.util.OptionalInt;

/**
 * All that the driver keeps between rounds. A resumed driver rebuilds an equal value from the last commit.
 *
 * @param rootCertificate the certificate with the greatest bound for the main tree's root
 */
public record RoundState(
        int round, SearchState search, ProofState proof, NodeCertificate rootCertificate, PlanFeedback feedback) {
    public boolean isOptimal() {
        return search.lowerBound() >= search.incumbent().objective();
    }

    public boolean hasBetterBounds(RoundState previous) {
        return search.incumbent().objective() < previous.search.incumbent().objective()
                || search.lowerBound() > previous.search.lowerBound();
    }

    /** Returns whether it is known if a solution of objective {@code target} or less exists. */
    public boolean decidesTarget(OptionalInt target) {
        return target.isPresent()
                && (search.incumbent().objective() <= target.getAsInt() || search.lowerBound() > target.getAsInt());
    }
}
