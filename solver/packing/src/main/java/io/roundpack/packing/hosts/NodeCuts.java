package io.roundpack.packing.hosts;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Proves the bound of a node of the packing tree by a price cut with one pricing tree for each envelope. */
public final class NodeCuts {
    private final PackingNode node;
    private final WorkBudget budget;
    private boolean isRefuted;

    public NodeCuts(PackingNode node, WorkBudget budget) {
        this.node = node;
        this.budget = budget;
    }

    /** Returns whether the last attempt failed on a pattern, which it added to the LP. */
    public boolean isRefuted() {
        return isRefuted;
    }

    /** Returns a certificate whose trees are closed. The objective of {@code lp} must exceed {@code bound - 1}. */
    public Optional<BoundCertificate> proveBound(ColumnGeneration lp, int bound) {
        isRefuted = false;
        CutDraft draft = new CutDraft(node, lp.createSnapshot(1), bound, false, Integer.MAX_VALUE);
        if (!draft.mayProveBound(bound, budget)) {
            return Optional.empty();
        }
        for (CutDraft.Envelope envelope : draft.envelopes) {
            PriceVector prices = draft.createPrices(envelope);
            PriceArgument tree = PriceCertificates.describeTree(prices, budget);
            BoundTreeResult result = new PricingTree(PriceCuts.createKnapsack(prices, tree), tree, envelope.threshold)
                    .search(Subtree.ROOT, budget, PriceCuts.forwardPatterns(node, envelope.hostTypes, lp::addColumn));
            if (!(result instanceof BoundTreeResult.Searched searched)) {
                isRefuted = true;
            } else if (searched.open().isEmpty()) {
                draft.addClaim(envelope, prices, tree);
            } else {
                return Optional.empty();
            }
        }
        return isRefuted ? Optional.empty() : new HostCountSearch(node, draft.createCuts(), budget).proveBound(bound);
    }
}
