package io.roundpack.packing.dive;

import io.roundpack.packing.local.FirstFitDecreasing;
import io.roundpack.packing.local.HostSelection;
import io.roundpack.packing.local.LocalSearch;
import io.roundpack.packing.lp.ColumnGeneration;
import io.roundpack.packing.lp.StayRows;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.Incumbent;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable partial placement with the LP of the items that it leaves. */
final class DiveNode {
    private static final int COLUMNS_PER_TYPE = 8;
    private static final int MAX_MOVE_COUNT = 4;
    private static final int MAX_LONG_WALK_TYPE_COUNT = 500;
    private static final int SHORT_WALK_ITERATION_FACTOR = 2;
    private static final int COLUMN_COPY_WORK = 300;
    private static final int ROUNDING_WORK_PER_TYPE = 1000;
    /** An estimate up to this far above an integer is taken for that integer. */
    private static final double TARGET_TOLERANCE = 0.03;
    /** Heuristic pricing leaves the LP value too high, by up to about this many hosts. */
    private static final double MAX_ESTIMATE_ERROR = 0.35;

    /** Over root types, in the order in which they were fixed. */
    final List<Pattern> fixedHosts;

    final PackingNode residual;
    /** Over the types of {@link #residual}. */
    final WarmStart solution;

    private final int[] rootTypes;

    /** Over the types of {@link #residual}. Null unless staying has a bonus. */
    private final @Nullable StayRows stays;

    private DiveNode(
            List<Pattern> fixedHosts,
            PackingNode residual,
            WarmStart solution,
            int[] rootTypes,
            @Nullable StayRows stays) {
        this.stays = stays;
        this.fixedHosts = fixedHosts;
        this.residual = residual;
        this.solution = solution;
        this.rootTypes = rootTypes;
    }

    static DiveNode createRoot(PackingNode root, WarmStart solution) {
        return new DiveNode(
                List.of(),
                root,
                solution,
                IntStream.range(0, root.getTypeCount()).toArray(),
                null);
    }

    /** Returns the node after fixing {@code patterns}, which together must not exceed the residual counts. */
    DiveNode fixHosts(List<Pattern> patterns) {
        int[] counts = residual.copyCounts();
        patterns.forEach(pattern -> Arrays.stream(pattern.toArray()).forEach(type -> counts[type]--));
        int[] types = IntStream.range(0, counts.length)
                .filter(type -> counts[type] > 0)
                .toArray();
        int[] typeCounts = Arrays.stream(types).map(type -> counts[type]).toArray();
        AvailableHosts hosts = residual.getHosts().removeHosts(patterns);
        return new DiveNode(
                appendHosts(patterns),
                residual.selectTypes(types, typeCounts).withHosts(hosts),
                solution.selectTypes(types, typeCounts, hosts),
                Arrays.stream(types).map(type -> rootTypes[type]).toArray(),
                stays == null ? null : stays.selectTypes(types, patterns));
    }

    DiveNode withSolution(WarmStart newSolution) {
        return new DiveNode(fixedHosts, residual, newSolution, rootTypes, stays);
    }

    /** Only {@link #fixBestColumns} and {@link #solveLp} suit a node with a bonus, whose estimates are too low. */
    DiveNode withStays(@Nullable StayRows newStays) {
        return new DiveNode(fixedHosts, residual, solution, rootTypes, newStays);
    }

    /** Fixes {@code share} of the remaining hosts, at least one, to columns of high value. */
    DiveNode fixBestColumns(double share, boolean prefersLargeItems, SeededRandom random) {
        int patternCount = (int) Math.max(1, share * estimateResidualHostCount());
        return fixHosts(
                new ColumnRounding(residual, solution, prefersLargeItems, random).selectWholeColumns(patternCount));
    }

    /** Offers a placement with at most {@code objective}, if the rounded LP solution can be repaired to one. */
    void completeByRounding(int objective, Incumbent incumbent, SeededRandom random, WorkBudget budget) {
        int freeCost = objective - residual.getHosts().sumCosts(fixedHosts);
        budget.charge((long) ROUNDING_WORK_PER_TYPE * residual.getTypeCount());
        if (freeCost < residual.getHosts().sumMinCosts()) {
            return;
        }
        // Which columns are disjoint says little about the mix of hosts that the items need, so the LP fixes that
        // first.
        PackingNode limited = residual;
        int freeHostCount = freeCost;
        if (residual.hasHostTypes()) {
            int[] hostCounts = HostSelection.roundCounts(residual, solution, freeCost, budget);
            freeHostCount = Arrays.stream(hostCounts).sum();
            limited = residual.withHosts(residual.getHosts().withCounts(hostCounts, hostCounts));
        }
        List<Pattern> rounded = new ColumnRounding(limited, solution, true, random).selectPartialColumns(freeHostCount);
        LocalSearch.repairPlacement(residual, solution.copyPrices(), solution.copyThresholds(), rounded, random, budget)
                .ifPresent(patterns -> incumbent.offer(appendHosts(patterns)));
    }

    /** Offers the placement that adds the items outside {@code start} by first fit. */
    void completeByFirstFit(List<Pattern> start, Incumbent incumbent) {
        incumbent.offer(appendHosts(FirstFitDecreasing.repairPatterns(residual, start)));
    }

    /** Returns the fixed hosts followed by {@code patterns}, over root types. */
    List<Pattern> appendHosts(List<Pattern> patterns) {
        List<Pattern> hosts = new ArrayList<>(fixedHosts);
        for (Pattern pattern : patterns) {
            hosts.add(pattern.mapTypes(type -> rootTypes[type]));
        }
        return hosts;
    }

    /**
     * Runs column generation until {@code budget} is exhausted, from one to {@code iterationCount} iterations.
     *
     * @param walkFactor multiplies the length of the pricing walks, and the range of pattern sizes in which it grows
     */
    DiveNode solveLp(double maxStepSize, int iterationCount, int walkFactor, SeededRandom random, WorkBudget budget) {
        int moveCount = selectMoveCount(walkFactor);
        return runIterations(
                maxStepSize / moveCount, moveCount == 1 ? 1 : walkFactor * moveCount, iterationCount, random, budget);
    }

    /**
     * As {@link #solveLp} with a {@code walkFactor} of 1, for about the same work. A large node gets more iterations, with walks
     * of one move: it has good patterns in plenty, and its prices must follow the fixed hosts. See journal/slowest-nights.md.
     */
    DiveNode solveCoarseLp(double maxStepSize, int iterationCount, SeededRandom random, WorkBudget budget) {
        int moveCount = selectMoveCount(1);
        if (moveCount == 1 || residual.getTypeCount() <= MAX_LONG_WALK_TYPE_COUNT) {
            return solveLp(maxStepSize, iterationCount, 1, random, budget);
        }
        return runIterations(maxStepSize / moveCount, 1, SHORT_WALK_ITERATION_FACTOR * iterationCount, random, budget);
    }

    /** Solves the master without pricing. An LP that ended on short steps before its prices had settled leaves many items uncovered. */
    DiveNode solveMaster(double stepSize, int updateCount, SeededRandom random, WorkBudget budget) {
        ColumnGeneration lp = new ColumnGeneration(residual, solution, stays, random);
        lp.solveMaster(stepSize, updateCount, budget);
        return withSolution(lp, budget);
    }

    /** One move tries all patterns of up to three entries. Larger patterns need longer walks and steadier prices. */
    private int selectMoveCount(int walkFactor) {
        return (int) Math.max(1, Math.min(walkFactor * MAX_MOVE_COUNT, 2 * estimatePatternSize() - 5));
    }

    private DiveNode runIterations(
            double stepSize, int moveCount, int iterationCount, SeededRandom random, WorkBudget budget) {
        if (residual.getTypeCount() == 0) {
            return this;
        }
        ColumnGeneration lp = new ColumnGeneration(residual, solution, stays, random);
        int iteration = 0;
        do {
            lp.runIteration(stepSize, moveCount, budget);
        } while (++iteration < iterationCount && !budget.isExhausted());
        return withSolution(lp, budget);
    }

    private DiveNode withSolution(ColumnGeneration lp, WorkBudget budget) {
        budget.charge((long) COLUMN_COPY_WORK * solution.getColumns().size());
        return withSolution(lp.createSnapshot(COLUMNS_PER_TYPE));
    }

    /** Returns the lowest objective that the LP estimate and the lower bound of {@code incumbent} allow. */
    int computeTarget(Incumbent incumbent) {
        return Math.max(
                incumbent.getLowerBound(), (int) Math.ceil(estimateHostCount() - TARGET_TOLERANCE * getMeanCost()));
    }

    /** Returns whether the LP needs more hosts than are left, so that fixing further ones is of no use. */
    boolean lacksHosts() {
        return solution.computeObjective(residual)
                > (double) residual.getHosts().sumMaxCosts() + MAX_ESTIMATE_ERROR * getMeanCost();
    }

    boolean mayImprove(Incumbent incumbent) {
        return !incumbent.isOptimal()
                && estimateHostCount() - MAX_ESTIMATE_ERROR * getMeanCost() < incumbent.getHostCount() - 1;
    }

    double estimatePatternSize() {
        return Math.max(1, residual.countItems() / Math.max(1, estimateResidualHostCount()));
    }

    /** Returns the estimated objective, which is a cost if the hosts have costs. */
    double estimateHostCount() {
        return residual.getHosts().sumCosts(fixedHosts) + solution.computeObjective(residual);
    }

    private double estimateResidualHostCount() {
        return solution.computeObjective(residual) / getMeanCost();
    }

    double getMeanCost() {
        return residual.getHosts().getSupply().getMeanCost();
    }
}
