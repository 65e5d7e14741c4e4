package io.roundpack.packing.bound;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Turns the prices of the root LP into true ones by searching count trees, and keeps the highest bound. */
public interface PriceProver {
    /** Returns a prover of bounds above {@code lowerBound}. */
    static PriceProver createProver(PackingNode root, int lowerBound, SeededRandom random) {
        return root.hasHostTypes()
                ? new HostTypeProver(root, lowerBound, random)
                : new CountProver(root, lowerBound, random);
    }

    /** Returns false if the last attempt found no size classes, so that a pricing tree is the better choice. */
    boolean hasCatalogue();

    int getBound();

    /**
     * Aims at the rounded-up objective of {@code lp}, at most {@code maxBound}, and adds the patterns that its prices
     * violate to it. Returns false if {@code budget} ran out in a tree.
     */
    boolean attemptProof(ColumnGeneration lp, int maxBound, WorkBudget budget);

    /** Returns the claim of the highest pass that ran out of budget. Its tree may hold a counterexample. */
    Optional<BoundCertificate> getUnfinishedCertificate();

    /** Returns the certificate of the highest bound, if that is above the initial one. */
    Optional<Proposal> createProposal(WorkBudget budget);
}
