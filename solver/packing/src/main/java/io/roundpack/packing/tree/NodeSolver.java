package io.roundpack.packing.tree;

import io.roundpack.packing.hosts.NodeCuts;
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
import java.util.Arrays;
import java.util.Optional;

/** Solves the LP of one node far enough to tell whether its prices prove the cutoff. */
final class NodeSolver {
    private static final int MAX_ATTEMPT_COUNT = 30;

    private static final int MAX_SIMPLEX_ROW_COUNT = 400;
    private static final int SIMPLEX_MOVE_COUNT = 2;
    private static final double[] PROXIMAL_STEP_SIZES = {0.02, 0.01, 0.005, 0.002};
    private static final int PROXIMAL_MOVE_COUNT = 5;
    private static final int KEPT_COLUMNS_PER_TYPE = 4;
    /** Integer prices cannot resolve an LP value that is closer above an integer. */
    private static final double MIN_EXCESS = 1e-5;

    sealed interface Outcome {}

    /** Exact pricing confirmed the certificate. */
    record Proven(BoundCertificate certificate) implements Outcome {}

    /** The certificate's pricing tree did not finish within the budget. */
    record Claimed(BoundCertificate certificate, Subtree rootChildren) implements Outcome {}

    /** The LP is too low for the cutoff, or too many price vectors were refuted. */
    record Unproven(WarmStart solution) implements Outcome {}

    private NodeSolver() {}

    /** Returns the work that the LP of a node may use whatever the budget, so that small budgets still prune. */
    static long estimateWork(PackingNode problem) {
        long rowCount = Math.min(MAX_SIMPLEX_ROW_COUNT, countRows(problem));
        return 10_000_000 + 5 * rowCount * rowCount * rowCount;
    }

    private static long countRows(PackingNode problem) {
        return Arrays.stream(problem.copyCounts()).filter(count -> count > 0).count()
                + 2L * (problem.getHosts().getTypeCount() - 1);
    }

    static Outcome solveNode(
            PackingNode problem,
            WarmStart start,
            int cutoff,
            SeededRandom random,
            WorkBudget lpBudget,
            WorkBudget proofBudget) {
        ColumnGeneration lp = new ColumnGeneration(problem, start, random);
        boolean usesSimplex = countRows(problem) <= MAX_SIMPLEX_ROW_COUNT;
        double minObjective = cutoff - 1 + MIN_EXCESS;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            if (usesSimplex) {
                solveBySimplex(lp, minObjective, lpBudget);
            } else {
                Arrays.stream(PROXIMAL_STEP_SIZES)
                        .forEach(stepSize -> lp.runIteration(stepSize, PROXIMAL_MOVE_COUNT, lpBudget));
            }
            if (lp.getObjective() <= minObjective || lpBudget.isExhausted()) {
                break;
            }
            if (problem.hasHostTypes()) {
                NodeCuts cuts = new NodeCuts(problem, proofBudget);
                Optional<BoundCertificate> proven = cuts.proveBound(lp, cutoff);
                if (proven.isPresent()) {
                    return new Proven(proven.get());
                }
                if (cuts.isRefuted()) {
                    continue;
                }
                break;
            }
            Optional<BoundCertificate> certificate =
                    PriceCertificates.createCertificate(problem, lp.copyPrices(), cutoff);
            if (certificate.isPresent()) {
                PricingTree tree = new PricingTree(problem, certificate.get());
                if (tree.search(Subtree.ROOT, proofBudget, lp::addColumn)
                        instanceof BoundTreeResult.Searched searched) {
                    return searched.open().isEmpty()
                            ? new Proven(certificate.get())
                            : new Claimed(certificate.get(), tree.getRootChildren());
                }
            }
        }
        return new Unproven(lp.createSnapshot(KEPT_COLUMNS_PER_TYPE));
    }

    /** Generates columns until heuristic pricing finds none or the objective has fallen to {@code minObjective}. */
    private static void solveBySimplex(ColumnGeneration lp, double minObjective, WorkBudget budget) {
        lp.solveMasterExactly(budget);
        boolean hasNewColumn = true;
        while (hasNewColumn && lp.getObjective() > minObjective && !budget.isExhausted()) {
            lp.generateColumns(SIMPLEX_MOVE_COUNT, budget);
            hasNewColumn = lp.getMaxDualValue() > 1 + 1e-7;
            lp.solveMasterExactly(budget);
        }
    }
}
