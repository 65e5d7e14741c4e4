package io.roundpack.packing.tree;

import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.pricing.PriceCertificates;
import io.roundpack.packing.pricing.PricingTree;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.BoundTreeResult;
import io.roundpack.search.Subtree;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Solves the LP of one node far enough to tell whether its prices prove the cutoff. */
final class NodeSolver {
    private static final int MAX_ATTEMPT_COUNT = 30;

    sealed interface Outcome {}

    /** Exact pricing confirmed the certificate. */
    record Proven(BoundCertificate certificate) implements Outcome {}

    /** The certificate's pricing tree did not finish within the budget. */
    record Claimed(BoundCertificate certificate, Subtree rootChildren) implements Outcome {}

    /** The LP is too low for the cutoff, or too many price vectors were refuted. */
    record Unproven(WarmStart solution) implements Outcome {}

    private NodeSolver() {}

    static Outcome solve(PackingNode problem, WarmStart start, int cutoff, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(problem, start, random);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            for (int iteration = 0; iteration < 4; iteration++) {
                lp.iterate(start.getColumns().isEmpty() ? 0.05 : 0.003, 5, budget);
            }
            if (lp.getObjective() <= cutoff - 1 + 1e-5 || budget.isExhausted()) {
                break;
            }
            Optional<BoundCertificate> certificate = PriceCertificates.create(problem, lp.copyPrices(), cutoff);
            if (certificate.isPresent()) {
                PricingTree tree = new PricingTree(problem, certificate.get());
                if (tree.search(Subtree.ROOT, budget, lp::addColumn) instanceof BoundTreeResult.Searched searched) {
                    return searched.open().isEmpty()
                            ? new Proven(certificate.get())
                            : new Claimed(certificate.get(), tree.getRootChildren());
                }
            }
        }
        return new Unproven(lp.createSnapshot(4));
    }
}
