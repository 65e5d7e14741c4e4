package io.roundpack.verifier.certificate;

import io.roundpack.verifier.VerificationException;
import java.util.List;

/** The threshold claims of a certificate for host types, each of which is a pricing tree. */
public final class PricingClaims implements Claim {
    private final List<Envelope> envelopes;

    PricingClaims(List<Envelope> envelopes) {
        this.envelopes = envelopes;
    }

    @Override
    public int getRootChildCount() {
        return envelopes.size();
    }

    /** Applies {@link Knapsack#searchShard} to each claim. */
    public long searchShard(int shardIndex, int shardCount) {
        long nodeCount = 0;
        for (int index = 0; index < envelopes.size(); index++) {
            try {
                nodeCount += envelopes.get(index).createKnapsack().searchShard(shardIndex, shardCount);
            } catch (VerificationException e) {
                throw new VerificationException(e, "claim " + index);
            }
        }
        return nodeCount;
    }
}
