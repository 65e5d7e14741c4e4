package io.roundpack.packing.pool;

import io.roundpack.packing.hints.PoolRootRecord;
import io.roundpack.packing.hints.PseudoCostRecord;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.records.packing.BoundCertificate;
import io.roundpack.records.packing.PoolArgument;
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

    /** A filter enters the certificates of a subtree if it leaves at most this share of the patterns. */
    private static final double MAX_FILTER_SHARE = 0.6;

    private static final double MIN_CUT_LEVEL_COUNT = 2;
    private static final double LEVELS_PER_CUT_ROUND = 2;
    private static final int MAX_CUT_ROUND_COUNT = 4;
    /** A pool's definition can hold no other cuts. */
    static final int MAX_CORE_DENOMINATOR = 2;

    private static final int MAX_DENOMINATOR = 3;
    private static final double MIN_DEEP_LEVEL_COUNT = 5;
    private static final int MAX_DEEP_DENOMINATOR = 5;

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
        NodeRelaxation relaxation = new NodeRelaxation(root, record, node, budget);
        if (relaxation.argument == null) {
            addCuts(relaxation, MAX_CORE_DENOMINATOR, budget);
            relaxation.completePool();
        }
        PoolArgument argument = relaxation.argument;
        if (argument != null) {
            boolean isDeep = relaxation.countLevels() >= MIN_DEEP_LEVEL_COUNT;
            addCuts(relaxation, isDeep ? MAX_DEEP_DENOMINATOR : MAX_DENOMINATOR, budget);
            if (relaxation.lp.isInfeasible()) {
                return new Closed(BoundCertificate.newBuilder()
                        .setBound(record.getTarget() + 1)
                        .setPool(addFilter(argument, relaxation.lp))
                        .build());
            }
        }
        return branchNode(node.decisions, relaxation.lp, argument, Long.MAX_VALUE, budget);
    }

    /** Branches in about {@code work} units, with no cuts and no enumeration. It never closes the node. */
    public Outcome splitNode(PoolNode node, long work, WorkBudget budget) {
        long endWork = budget.getUsed() + work;
        PoolLp lp = new NodeRelaxation(root, record, node, budget).lp;
        return branchNode(node.decisions, lp, node.argument, (endWork - budget.getUsed()) * 2 / 3, budget);
    }

    /** Runs more rounds of separation for a larger subtree. */
    private void addCuts(NodeRelaxation relaxation, int maxDenominator, WorkBudget budget) {
        int roundCount = (int) Math.min(
                MAX_CUT_ROUND_COUNT,
                Math.ceil((relaxation.countLevels() - MIN_CUT_LEVEL_COUNT) / LEVELS_PER_CUT_ROUND));
        relaxation.lp.addCuts(roundCount, maxDenominator, budget);
    }

    private static PoolArgument addFilter(PoolArgument argument, PoolLp lp) {
        return argument.toBuilder().addFilters(lp.getPrices().toFilter()).build();
    }

    private Outcome branchNode(
            List<PairDecision> decisions,
            PoolLp lp,
            @Nullable PoolArgument argument,
            long maxScoringWork,
            WorkBudget budget) {
        BitSet mergedTypes = new BitSet();
        decisions.stream().filter(PairDecision::isTogether).forEach(pair -> mergedTypes.set(pair.secondType()));
        StrongBranching.Branching pair = branching
                .selectBranching(
                        lp,
                        type -> isMarker(type) && !mergedTypes.get(type),
                        record.getLevelGain(),
                        maxScoringWork,
                        budget)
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
                new PoolNode(decisions, 0, new LpStart(lp.pool, patterns, pair.togetherBasis()), childArgument),
                new PoolNode(decisions, 0, new LpStart(lp.pool, patterns, pair.apartBasis()), childArgument),
                lp.getGap());
    }
}
