package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import io.roundpack.packing.count.CountRepair;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.search.WorkBudget;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns LP prices into true ones by searching their count tree, and keeps those with the highest bound. */
public final class CountProver {
    /** The shares of the slack above an integer for a higher threshold and for discounts. The rest pays for repairs. */
    private static final double THRESHOLD_SHARE = 0.4;

    private static final double DISCOUNT_SHARE = 0.4;

    /** The first pass aims at most this share below the LP, and each further one a quarter as far. */
    private static final double MAX_SHORTFALL_SHARE = 0.01;

    private final PackingNode root;
    private int bound;
    private @Nullable PriceVector provenPrices;
    private long provenWork;

    /** Creates a prover of bounds above {@code lowerBound}. */
    public CountProver(PackingNode root, int lowerBound) {
        this.root = root;
        bound = Math.max(1, lowerBound);
    }

    public int getBound() {
        return bound;
    }

    /**
     * Aims at the rounded-up objective of {@code lp}, at most {@code maxBound}, and adds the patterns that its prices
     * violate to it. Returns false if {@code budget} ran out in a tree.
     */
    public boolean attemptProof(ColumnGeneration lp, int maxBound, WorkBudget budget) {
        PriceVector prices = PriceVector.roundPrices(root, lp.copyPrices(), List.of());
        int target = Math.min(maxBound, prices.computeBound(RootProver.PRICING_THRESHOLD));
        if (target <= bound) {
            return true;
        }
        List<WarmStart.Column> columns = lp.createSnapshot(2).getColumns();
        CountRepair repair = new CountRepair(prices, budget);
        // A looser threshold has a far smaller tree, so it secures a bound cheaply.
        int shortfall = Math.min(target - bound - 1, (int) (MAX_SHORTFALL_SHARE * target));
        for (; target > bound; shortfall /= 4) {
            int passBound = target - shortfall;
            double slack = (double) (prices.computeTotal() - (passBound - 1L) * HOST_DUAL_VALUE);
            long threshold = HOST_DUAL_VALUE + (long) (THRESHOLD_SHARE * slack / (passBound - 1));
            columns.forEach(column -> prices.repairPrices(column.pattern(), threshold));
            budget.charge(100L * columns.size());
            WorkBudget pass = budget.createSlice(Long.MAX_VALUE);
            if (!repair.repairPrices(threshold, (long) (DISCOUNT_SHARE * slack), pass, lp::addColumn)) {
                return false;
            }
            if (prices.computeBound(threshold) > bound) {
                bound = Math.min(maxBound, prices.computeBound(threshold));
                provenPrices = prices.copy();
                provenWork = pass.getUsed();
            }
            target = shortfall == 0 ? bound : Math.min(target, prices.computeBound(RootProver.PRICING_THRESHOLD));
            shortfall = Math.min(shortfall, 4 * (target - bound - 1));
        }
        return true;
    }

    /** Returns the certificate of the highest bound, if that is above the initial one. */
    public Optional<Proposal> createProposal(WorkBudget budget) {
        return Optional.ofNullable(provenPrices)
                .map(prices -> new Proposal(CountRepair.createCertificate(prices, bound, budget), (double) provenWork));
    }
}
