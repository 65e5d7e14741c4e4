package io.roundpack.migration.bound;

import io.roundpack.migration.columns.Column;
import io.roundpack.migration.columns.ColumnGeneration;
import io.roundpack.migration.columns.Relaxation;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.moves.MoveBranching;
import io.roundpack.records.moves.MoveCertificate;
import io.roundpack.search.WorkBudget;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** Searches for a certificate of one bound, depth-first, by branching wherever the relaxation falls short of it. */
public final class BranchAndPrice {
    private static final int MAX_DEPTH = 12;
    private static final int MAX_PASS_COUNT = 3;
    /** In moves: how far an estimate must be above what the bound needs, for exact pricing to be likely to confirm it. */
    private static final double MIN_SURPLUS = 0.1;

    private static final double MIN_FRACTION = 0.1;
    /** Whether a host is used decides more than where one item goes. */
    private static final double HOST_PRIORITY = 100;
    /** An item that is barred from a host other than its own just goes to a similar one. */
    private static final double FOREIGN_ITEM_PRIORITY = 0.1;

    private final int bound;
    private final long nodeWork;
    private final SeededRandom random;
    private final WorkBudget budget;

    /** @param nodeWork the column generation of one node */
    public BranchAndPrice(int bound, long nodeWork, SeededRandom random, WorkBudget budget) {
        this.bound = bound;
        this.nodeWork = nodeWork;
        this.random = random;
        this.budget = budget;
    }

    /** Returns a certificate that {@code bound} VMs move within the host limit of {@code root}, which it changes. */
    public Optional<MoveCertificate> proveBound(Relaxation root) {
        return proveNode(root, 0);
    }

    private Optional<MoveCertificate> proveNode(Relaxation relaxation, int depth) {
        for (int pass = 0; pass < MAX_PASS_COUNT && !budget.isExhausted(); pass++) {
            ColumnGeneration.improveRelaxation(relaxation, random, budget.createSlice(nodeWork));
            double surplus = relaxation.estimateBound() - (bound - 1);
            if (surplus < MIN_SURPLUS) {
                break;
            }
            MoveCertificate leaf = MoveCertificate.newBuilder()
                    .setPrices(new ExactPricing(relaxation, surplus / 4, /* maxRecordBytes= */ 0, budget)
                            .computeLeaf(budget.createSlice(budget.getRemaining() / 2)))
                    .build();
            if (Certificates.computeBound(
                            relaxation.model.migrationInstance, relaxation.restrictions, leaf, relaxation.hostLimit)
                    >= bound) {
                return Optional.of(leaf);
            }
        }
        return depth == MAX_DEPTH || budget.isExhausted()
                ? Optional.empty()
                : selectBranching(relaxation).flatMap(branching -> proveChildren(relaxation, branching, depth + 1));
    }

    private Optional<MoveCertificate> proveChildren(Relaxation parent, MoveBranching branching, int depth) {
        return proveNode(createChild(parent, branching, true), depth)
                .flatMap(ifTrue -> proveNode(createChild(parent, branching, false), depth)
                        .map(ifFalse -> MoveCertificate.newBuilder()
                                .setBranching(
                                        branching.toBuilder().setIfTrue(ifTrue).setIfFalse(ifFalse))
                                .build()));
    }

    private static Relaxation createChild(Relaxation parent, MoveBranching branching, boolean isTrue) {
        return parent.deriveRelaxation(
                Certificates.restrictChild(parent.restrictions, branching, isTrue), parent.hostLimit);
    }

    /** Returns the most fractional decision, weighted by its price, or nothing if the solution is nearly integral. */
    private static Optional<MoveBranching> selectBranching(Relaxation relaxation) {
        MigrationInstance migrationInstance = relaxation.model.migrationInstance;
        Optional<MoveBranching> best = Optional.empty();
        double bestScore = 0;
        for (int host = 0; host < migrationInstance.getHosts().getListedCount(); host++) {
            if (relaxation.model.getOwnItems(host).length == 0) {
                // A new host would take its place in the other child.
                continue;
            }
            double usedShare = 0;
            Map<Integer, Double> sharesByItem = new LinkedHashMap<>();
            for (Column column : relaxation.getColumns(host)) {
                usedShare += column.getWeight();
                for (int item : column.items) {
                    sharesByItem.merge(item, column.getWeight(), Double::sum);
                }
            }
            MoveBranching.Builder branching = MoveBranching.newBuilder().setHost(host);
            if (HOST_PRIORITY * computeFraction(usedShare) > bestScore) {
                bestScore = HOST_PRIORITY * computeFraction(usedShare);
                best = Optional.of(branching.build());
            }
            for (Map.Entry<Integer, Double> entry : sharesByItem.entrySet()) {
                int item = entry.getKey();
                double score = computeFraction(entry.getValue())
                        * (1 + Math.max(0, relaxation.getPrice(item)))
                        * (migrationInstance.getOrigin(item) == host ? 1 : FOREIGN_ITEM_PRIORITY);
                if (score > bestScore && !relaxation.restrictions.isFixed(item)) {
                    bestScore = score;
                    best = Optional.of(branching.setItem(item).build());
                }
            }
        }
        return best;
    }

    private static double computeFraction(double share) {
        double fraction = Math.min(share, 1 - share);
        return fraction < MIN_FRACTION ? 0 : fraction;
    }
}
