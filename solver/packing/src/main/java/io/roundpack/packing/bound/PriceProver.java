package io.roundpack.packing.bound;

import io.roundpack.packing.hints.DividedRepairRecord;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.search.WorkBudget;
import java.util.Optional;

/** Turns the prices of the root LP into true ones by searching count trees, and keeps those with the highest bound. */
public abstract sealed class PriceProver permits CountProver, HostTypeProver {
    /**
     * On large instances, the first pass aims below the LP by the factor for every so many hosts. The next one aims closer by
     * that factor or, after a failure, further.
     */
    private static final int HOSTS_PER_SHORTFALL = 600;

    static final int SHORTFALL_FACTOR = 4;

    final PackingNode root;
    final SeededRandom random;
    int bound;
    private int lastTarget;

    PriceProver(PackingNode root, int lowerBound, SeededRandom random) {
        this.root = root;
        this.random = random;
        bound = Math.max(1, lowerBound);
    }

    /** Returns a prover of bounds above {@code lowerBound}. */
    public static PriceProver createProver(PackingNode root, int lowerBound, SeededRandom random) {
        return root.hasHostTypes()
                ? new HostTypeProver(root, lowerBound, random)
                : new CountProver(root, lowerBound, random);
    }

    public final int getBound() {
        return bound;
    }

    /** Returns whether the last attempt proved less than its prices promised. */
    public final boolean hasLostSlack() {
        return bound < lastTarget;
    }

    /**
     * Aims at the rounded-up objective of {@code lp}, at most {@code maxBound}, and adds the patterns that its prices
     * violate to it. Returns false if {@code budget} ran out in a tree.
     */
    public final boolean attemptProof(ColumnGeneration lp, int maxBound, WorkBudget budget) {
        int target = Math.min(maxBound, estimateBound(lp));
        lastTarget = target;
        if (target <= bound) {
            return true;
        }
        int shortfall = Math.min(target - bound - 1, target / HOSTS_PER_SHORTFALL * SHORTFALL_FACTOR);
        if (root.getHosts().getSupply().hasCosts()) {
            // One unit of a cost is not worth a pass.
            shortfall = Math.min(shortfall, (target - bound) / 2);
        }
        int fallback = selectFallback(target, shortfall);
        boolean hasFallback = fallback < target - shortfall;
        long firstWork = hasFallback ? budget.getRemaining() * 3 / 4 : budget.getRemaining();
        if (!searchTrees(lp, target - shortfall, budget.createSlice(firstWork))) {
            if (hasFallback) {
                searchTrees(lp, fallback, budget);
            }
            return false;
        }
        while (shortfall > 0 && bound < target) {
            shortfall = Math.min(shortfall / SHORTFALL_FACTOR, target - bound - 1);
            if (!searchTrees(lp, target - shortfall, budget)) {
                return false;
            }
        }
        return true;
    }

    /** Like {@link #attemptProof(ColumnGeneration, int, WorkBudget)}, with one pass that aims at most {@code shortfall} lower. */
    public final boolean attemptProof(ColumnGeneration lp, int maxBound, int shortfall, WorkBudget budget) {
        int target = Math.min(maxBound, estimateBound(lp));
        return target <= bound || searchTrees(lp, Math.max(bound + 1, target - shortfall), budget);
    }

    /** Starts a {@link DividedRepair} of the prices of {@code lp} that aims at most at {@code maxTarget}, if they promise a higher bound. */
    public final Optional<DividedRepairRecord> startRepair(ColumnGeneration lp, int maxTarget, WorkBudget budget) {
        int target = Math.min(maxTarget, estimateBound(lp));
        return target <= bound ? Optional.empty() : draftRepair(lp, target, budget);
    }

    abstract Optional<DividedRepairRecord> draftRepair(ColumnGeneration lp, int target, WorkBudget budget);

    /** Returns the bound that the prices of {@code lp} would prove if no pattern refuted them. */
    abstract int estimateBound(ColumnGeneration lp);

    /** Returns the target after a failure at {@code target - shortfall}: at most that, and above {@link #bound}. */
    abstract int selectFallback(int target, int shortfall);

    /** Repairs the prices of {@code lp} for a proof of {@code target}, raises {@link #bound}, and returns whether the search finished. */
    abstract boolean searchTrees(ColumnGeneration lp, int target, WorkBudget budget);

    /** Returns false if the last attempt found no size classes, so that a pricing tree is the better choice. */
    public abstract boolean hasCatalogue();

    /** Returns the claim of the highest pass that ran out of budget. Its tree may hold a counterexample. */
    public abstract Optional<BoundCertificate> getUnfinishedCertificate();

    /** Returns the certificate of the highest bound, if that is above the initial one. */
    public abstract Optional<Proposal> createProposal(WorkBudget budget);
}
