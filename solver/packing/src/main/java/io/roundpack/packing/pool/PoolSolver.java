package io.roundpack.packing.pool;

import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PoolRootRecordOrBuilder;
import io.roundpack.packing.hints.PseudoCostRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PoolArgument;
import io.roundpack.records.packing.PoolDefinition;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.search.WorkBudget;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Solves nodes of the packing tree by branch and cut. Near the root, the LP over a core of patterns only guides the
 * branching. Once the gap is small enough, a node enumerates the complete pool for its subtree.
 */
public final class PoolSolver {
    /** Covers the perturbation of the costs and the rounding of the duals. */
    static final double POOL_MARGIN = 1e-4;
    /** Also covers some patterns outside the core whose reduced cost is negative. */
    static final double CORE_MARGIN = 0.003;

    /** A node enumerates this share of the core's gap beyond its own, which patterns outside the core may raise. */
    private static final double EXTRA_GAP_SHARE = 0.2;

    private static final int MAX_EXACT_PRICING_COUNT = 4;
    private static final int MAX_ENUMERATION_COUNT = 8;
    /** An enumeration may take this many times the work of the root's. */
    private static final int ENUMERATION_WORK_FACTOR = 4;

    private static final long MIN_ENUMERATION_WORK = 300_000_000;
    /** A filter enters the certificates of a subtree if it leaves at most this share of the patterns. */
    private static final double MAX_FILTER_SHARE = 0.6;

    private static final double MIN_CUT_LEVEL_COUNT = 2;
    private static final double LEVELS_PER_CUT_ROUND = 2;
    private static final int MAX_CUT_ROUND_COUNT = 4;
    private static final int MAX_DENOMINATOR = 3;
    private static final double MIN_DEEP_LEVEL_COUNT = 5;
    private static final int MAX_DEEP_DENOMINATOR = 5;
    private static final int CUTS_PER_ROUND = 30;

    public sealed interface Outcome {}

    /** The node has no placement on the target. */
    public record Closed(BoundCertificate certificate) implements Outcome {}

    /**
     * The node is split on two root types.
     *
     * @param gap the target minus the node's LP value
     */
    public record Branched(int firstType, int secondType, PoolNode together, PoolNode apart, double gap)
            implements Outcome {}

    /** No pair is fractional in {@code solution}, which lacks the types without a price. */
    public record Unsolved(WarmStart solution) implements Outcome {}

    /** An LP, and why its patterns are complete; null if they are a core. */
    private record NodeLp(PoolLp lp, @Nullable PoolArgument argument) {}

    private final PackingNode root;
    private final PoolRootRecord record;
    private final int[] counts;
    private final StrongBranching branching;

    public PoolSolver(PackingNode root, PoolRootRecord record, PseudoCostRecord pseudoCosts) {
        this.root = root;
        this.record = record;
        counts = countPricedCopies(root, record.getPricing());
        branching = new StrongBranching(pseudoCosts);
    }

    static int[] countPricedCopies(PackingNode root, PriceArgument prices) {
        return IntStream.range(0, root.getTypeCount())
                .map(type -> prices.getPrices(type) > 0 ? root.getCount(type) : 0)
                .toArray();
    }

    public int getTarget() {
        return record.getTarget();
    }

    /** Returns whether decisions on the root type {@code type} restrict the patterns. */
    public boolean isMarker(int type) {
        return counts[type] == 1;
    }

    /** Returns the strong branching scores since this solver was created. */
    public PseudoCostRecord getNewScores() {
        return branching.getNewScores();
    }

    public PoolNode getRootNode() {
        return RootNodes.getRootNode(root, record);
    }

    /** Solves one node. It charges {@code budget}, but does not stop when that is exhausted. */
    public Outcome solveNode(PoolNode node, WorkBudget budget) {
        budget.charge(node.estimateSelectionWork());
        NodeLp solved = solveLp(new LpStart(node.pool, node.selectPatterns(), node.basis), node.argument, budget);
        if (solved.argument() == null) {
            // A pool's definition can hold only cuts with denominator 2.
            addCuts(solved.lp(), 2, budget);
        }
        solved = completePool(solved, node.decisions, budget);
        if (solved.argument() != null) {
            addCuts(
                    solved.lp(),
                    countLevels(solved.lp()) < MIN_DEEP_LEVEL_COUNT ? MAX_DENOMINATOR : MAX_DEEP_DENOMINATOR,
                    budget);
        }
        PoolArgument argument = solved.argument();
        if (argument != null && solved.lp().isInfeasible()) {
            return new Closed(BoundCertificate.newBuilder()
                    .setBound(record.getTarget() + 1)
                    .setPool(addFilter(argument, solved.lp()))
                    .build());
        }
        return branchNode(node.decisions, solved.lp(), argument, budget);
    }

    private double countLevels(PoolLp lp) {
        return lp.getGap() / record.getLevelGain();
    }

    /** Runs more rounds of separation for a larger subtree. */
    private void addCuts(PoolLp lp, int maxDenominator, WorkBudget budget) {
        int roundCount = (int) Math.min(
                MAX_CUT_ROUND_COUNT, Math.ceil((countLevels(lp) - MIN_CUT_LEVEL_COUNT) / LEVELS_PER_CUT_ROUND));
        while (roundCount > 0 && lp.addCuts(CUTS_PER_ROUND, maxDenominator, budget)) {
            roundCount--;
        }
    }

    /**
     * Tries to replace a core with a complete pool, if the gap is small. Exact pricing comes first, because it is much
     * cheaper than the enumeration that a pattern of negative reduced cost would spoil. A node that is nearly closed tries
     * longer, because branching on a core that is too small would not close it.
     */
    private NodeLp completePool(NodeLp initial, List<PairDecision> decisions, WorkBudget budget) {
        NodeLp solved = initial;
        boolean isPriced = false;
        int pricingCount = 0;
        for (int count = 0; solved.argument() == null; ) {
            PoolLp lp = solved.lp();
            if (lp.getGap() > record.getCoreGap() || count >= (countLevels(lp) > 1 ? 2 : MAX_ENUMERATION_COUNT)) {
                break;
            }
            boolean isPricing = !isPriced && pricingCount++ < MAX_EXACT_PRICING_COUNT;
            EnumeratedPool pool = enumeratePool(lp, isPricing ? 0 : lp.getGap(), decisions, budget);
            count += isPricing ? 0 : 1;
            isPriced = isPricing && pool.gap() - lp.getGap() < EXTRA_GAP_SHARE * record.getCoreGap();
            if (pool.argument() != null) {
                solved = solveLp(pool.start(), pool.argument(), budget);
            } else if (!isPriced) {
                int[] keptPatterns = lp.selectPatterns(PoolPrices.roundPrice(2 * record.getCoreGap()));
                solved = solveLp(lp.getStart().replacePatterns(pool.patterns(), keptPatterns, budget), null, budget);
            }
        }
        return solved;
    }

    private EnumeratedPool enumeratePool(PoolLp lp, double gap, List<PairDecision> decisions, WorkBudget budget) {
        WorkBudget slice = new WorkBudget(ENUMERATION_WORK_FACTOR * record.getEnumerationWork() + MIN_ENUMERATION_WORK);
        EnumeratedPool pool = EnumeratedPool.enumeratePool(
                root, definePool(lp, gap, record), decisions, lp.getStart(), record.getTarget(), slice);
        budget.charge(slice.getUsed());
        return pool;
    }

    static PoolDefinition definePool(PoolLp lp, double gap, PoolRootRecordOrBuilder record) {
        return EnumeratedPool.createDefinition(
                lp.getPrices().toArgument(record.getPricing()),
                Math.max(0, gap) + EXTRA_GAP_SHARE * record.getCoreGap());
    }

    private NodeLp solveLp(LpStart start, @Nullable PoolArgument argument, WorkBudget budget) {
        double margin = argument == null ? CORE_MARGIN : POOL_MARGIN;
        return new NodeLp(new PoolLp(start, record.getTarget(), margin, budget), argument);
    }

    private static PoolArgument addFilter(PoolArgument argument, PoolLp lp) {
        return argument.toBuilder().addFilters(lp.getPrices().toFilter()).build();
    }

    private Outcome branchNode(
            List<PairDecision> decisions, PoolLp lp, @Nullable PoolArgument argument, WorkBudget budget) {
        BitSet mergedTypes = new BitSet();
        decisions.stream().filter(PairDecision::isTogether).forEach(pair -> mergedTypes.set(pair.secondType()));
        StrongBranching.Branching pair = branching
                .selectBranching(lp, type -> isMarker(type) && !mergedTypes.get(type), record.getLevelGain(), budget)
                .orElse(null);
        if (pair == null) {
            PoolLp.Solution solution = lp.computeSolution();
            return new Unsolved(new WarmStart(
                    IntStream.range(0, solution.patterns().length)
                            .mapToObj(index -> new WarmStart.Column(
                                    lp.pool.getPattern(solution.patterns()[index]), solution.values()[index]))
                            .toList(),
                    new double[counts.length]));
        }
        int[] patterns = lp.selectRemainingPatterns();
        PoolArgument childArgument = argument;
        if (argument != null && patterns.length <= MAX_FILTER_SHARE * lp.patterns.length) {
            childArgument = addFilter(argument, lp);
        } else {
            patterns = lp.patterns;
        }
        return new Branched(
                pair.firstType(),
                pair.secondType(),
                new PoolNode(decisions, 0, lp.pool, patterns, pair.togetherBasis(), childArgument),
                new PoolNode(decisions, 0, lp.pool, patterns, pair.apartBasis(), childArgument),
                lp.getGap());
    }
}
