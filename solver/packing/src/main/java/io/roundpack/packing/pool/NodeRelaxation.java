package io.roundpack.packing.pool;

import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolRootRecordOrBuilder;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PoolDefinition;
import io.roundpack.search.WorkBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The LP of one node, while its patterns change from a core to a complete pool. */
final class NodeRelaxation {
    /** Covers the perturbation of the costs and the rounding of the duals. */
    private static final double POOL_MARGIN = 1e-4;

    /** Also covers some patterns outside the core whose reduced cost is negative. */
    static final double CORE_MARGIN = 0.003;

    /** A node enumerates this share of the core's gap beyond its own, which patterns outside the core may raise. */
    private static final double EXTRA_GAP_SHARE = 0.2;

    /** Outside a wider core, hardly any pattern gets a negative reduced cost. */
    private static final double MAX_PRICED_CORE_GAP = 0.06;

    private static final int MAX_PRICING_COUNT = 4;
    private static final int MAX_ENUMERATION_COUNT = 2;

    /** A node that is nearly closed tries longer, because branching on a core that is too small would not close it. */
    private static final int MAX_LEAF_ENUMERATION_COUNT = 8;

    /** An enumeration may take this many times the work of the root's. */
    private static final int ENUMERATION_WORK_FACTOR = 4;

    private static final long MIN_ENUMERATION_WORK = 300_000_000;

    PoolLp lp;

    /** Why the patterns of {@link #lp} are complete; null while they are a core. */
    @Nullable
    PoolArgument argument;

    private final PackingNode root;
    private final PoolRootRecord record;
    private final List<PairDecision> decisions;
    private final WorkBudget budget;

    NodeRelaxation(PackingNode root, PoolRootRecord record, PoolNode node, WorkBudget budget) {
        this.root = root;
        this.record = record;
        this.budget = budget;
        decisions = node.decisions;
        argument = node.argument;
        lp = solveLp(node.selectPatterns(budget));
    }

    static PoolDefinition definePool(
            PoolLp lp, List<PairDecision> decisions, double gap, PoolRootRecordOrBuilder record) {
        return EnumeratedPool.createDefinition(
                lp.getPrices().toArgument(record.getPricing(), decisions),
                Math.max(0, gap) + EXTRA_GAP_SHARE * record.getCoreGap());
    }

    /** Returns the expected depth of the node's subtree. */
    double countLevels() {
        return lp.getGap() / record.getLevelGain();
    }

    /**
     * Tries to replace a core with a complete pool, if the gap is small. Exact pricing comes first, because it is much
     * cheaper than the enumeration that a pattern of negative reduced cost would invalidate.
     */
    void completePool() {
        int pricingCount = 0;
        int enumerationCount = 0;
        while (argument == null
                && lp.getGap() <= record.getCoreGap()
                && enumerationCount < (countLevels() > 1 ? MAX_ENUMERATION_COUNT : MAX_LEAF_ENUMERATION_COUNT)) {
            if (record.getCoreGap() > MAX_PRICED_CORE_GAP || pricingCount++ >= MAX_PRICING_COUNT || confirmPrices()) {
                replacePatterns(enumeratePool(lp.getGap()));
                enumerationCount++;
            }
        }
    }

    /** Prices exactly. Returns true if that leaves the LP unchanged, and otherwise solves it over the patterns found. */
    private boolean confirmPrices() {
        EnumeratedPool pool = enumeratePool(0);
        if (pool.argument() == null && pool.gap() - lp.getGap() < EXTRA_GAP_SHARE * record.getCoreGap()) {
            return true;
        }
        replacePatterns(pool);
        return false;
    }

    private EnumeratedPool enumeratePool(double gap) {
        WorkBudget slice = new WorkBudget(ENUMERATION_WORK_FACTOR * record.getEnumerationWork() + MIN_ENUMERATION_WORK);
        EnumeratedPool pool = EnumeratedPool.enumeratePool(
                root, definePool(lp, decisions, gap, record), decisions, lp.getStart(), record.getTarget(), slice);
        budget.charge(slice.getUsed());
        return pool;
    }

    /** Solves the LP over {@code pool}, and over the best patterns of the core too if {@code pool} is incomplete. */
    private void replacePatterns(EnumeratedPool pool) {
        argument = pool.argument();
        if (argument != null) {
            lp = solveLp(pool.start());
        } else {
            int[] keptPatterns = lp.selectPatterns(PoolPrices.roundPrice(2 * record.getCoreGap()));
            lp = solveLp(lp.getStart().replacePatterns(pool.patterns(), keptPatterns, budget));
        }
    }

    private PoolLp solveLp(LpStart start) {
        return new PoolLp(start, record.getTarget(), argument == null ? CORE_MARGIN : POOL_MARGIN, budget);
    }
}
