package io.roundpack.packing.pool;

import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.packing.simplex.DualSimplex;
import io.roundpack.packing.simplex.LinearProgram;
import io.roundpack.packing.simplex.SparseVectors;
import io.roundpack.records.packing.RankOneCutRecord;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The set partitioning LP of one node. The simplex sees only the basic patterns and those of least reduced cost; the
 * others are priced in integers after each solve. Its rows are the types, then the cuts.
 */
final class PoolLp {
    private static final int MAX_PRICING_COUNT = 50;
    private static final int MAX_EXCHANGE_COUNT = 3;
    private static final int CUTS_PER_ROUND = 60;
    private static final int ITERATIONS_PER_ROW = 30;
    private static final long REDUCED_COST_TOLERANCE = PriceVector.HOST_DUAL_VALUE / 500_000;
    private static final double MIN_VALUE = 1e-5;

    /** The patterns with a positive value. */
    @SuppressWarnings("ArrayRecordComponent")
    record Solution(int[] patterns, double[] values) {}

    final PatternPool pool;
    /** The patterns that the node admits, ascending. */
    final int[] patterns;

    private final int target;
    private final double objectiveLimit;
    private PoolPrices prices;
    private PoolPrices.Evaluation evaluation;
    /** The pattern of each column after the unit columns, ascending. */
    private int[] columnPatterns = new int[0];

    private DualSimplex simplex;
    private boolean isOptimal;

    /** Solves the LP, but stops {@code margin} hosts above {@code target}. */
    PoolLp(LpStart start, int target, double margin, WorkBudget budget) {
        Basis basis = start.basis();
        pool = start.pool();
        patterns = start.patterns();
        this.target = target;
        objectiveLimit = target + margin;
        prices = basis.prices();
        evaluation = prices.evaluatePatterns(pool, patterns, target, budget);
        simplex = createSimplex(basis, new int[0], budget);
        solveLp(budget);
    }

    /** Returns whether {@link #getPrices} prove that the node has no placement on the target. */
    boolean isInfeasible() {
        return evaluation.gap() < 0;
    }

    /** Returns the distance from the LP's bound to the target, in hosts. */
    double getGap() {
        return (double) evaluation.gap() / PriceVector.HOST_DUAL_VALUE;
    }

    PoolPrices getPrices() {
        return prices;
    }

    /** Returns the patterns that {@link #getPrices} do not exclude. */
    int[] selectRemainingPatterns() {
        return selectPatterns(evaluation.gap());
    }

    int[] selectPatterns(long maxReducedCost) {
        int[] selected = new int[patterns.length];
        int count = 0;
        for (int position = 0; position < patterns.length; position++) {
            selected[count] = patterns[position];
            count += evaluation.reducedCosts()[position] <= maxReducedCost ? 1 : 0;
        }
        return Arrays.copyOf(selected, count);
    }

    LpStart getStart() {
        return new LpStart(pool, patterns, getBasis());
    }

    Basis getBasis() {
        return readBasis(simplex);
    }

    Solution computeSolution() {
        double[] values = simplex.computeValues();
        int[] columns = IntStream.range(getRowCount(), values.length)
                .filter(column -> values[column] > MIN_VALUE)
                .toArray();
        return new Solution(
                Arrays.stream(columns)
                        .map(column -> columnPatterns[column - getRowCount()])
                        .toArray(),
                Arrays.stream(columns).mapToDouble(column -> values[column]).toArray());
    }

    /** Replaces the slack cuts with violated ones and solves again, up to {@code roundCount} times or until an overrun. */
    void addCuts(int roundCount, int maxDenominator, WorkBudget budget) {
        for (int round = 0; round < roundCount && isOptimal && !isInfeasible() && !budget.isOverrun(); round++) {
            List<RankOneCutRecord> newCuts =
                    RankOneSeparator.findCuts(pool, computeSolution(), CUTS_PER_ROUND, maxDenominator, budget);
            if (newCuts.isEmpty()) {
                return;
            }
            Basis basis = getBasis().replaceSlackCuts(newCuts);
            prices = basis.prices();
            simplex = createSimplex(basis, new int[0], budget);
            solveLp(budget);
        }
    }

    void prepareProbes(WorkBudget budget) {
        simplex.refactorizeBasis(budget);
    }

    /** The LP of a child, over this node's columns, which can be solved a few iterations at a time. */
    final class Probe {
        private final DualSimplex child = new DualSimplex(simplex);
        private DualSimplex.Status status = DualSimplex.Status.UNFINISHED;

        Probe(PairDecision decision, WorkBudget budget) {
            for (int index = 0; index < columnPatterns.length; index++) {
                if (!decision.admitsPattern(pool, columnPatterns[index])) {
                    child.fixColumn(getRowCount() + index);
                }
            }
            budget.charge(6L * columnPatterns.length);
        }

        /** Returns the rise of the objective after at most {@code iterationLimit} further iterations. */
        double estimateGain(int iterationLimit, WorkBudget budget) {
            if (status == DualSimplex.Status.UNFINISHED) {
                status = child.solveLp(objectiveLimit, iterationLimit, budget);
            }
            return child.getObjective() - simplex.getObjective();
        }

        boolean isAboveLimit() {
            return status == DualSimplex.Status.ABOVE_LIMIT;
        }

        Basis getBasis() {
            return readBasis(child).replaceSlackCuts(List.of());
        }
    }

    private int getRowCount() {
        return pool.counts.length + prices.cuts().size();
    }

    private Basis readBasis(DualSimplex solver) {
        int rowCount = getRowCount();
        int[] variables = new int[rowCount];
        double[] weights = new double[rowCount];
        for (int position = 0; position < rowCount; position++) {
            int column = solver.getBasicColumn(position);
            variables[position] = column < rowCount ? -1 - column : columnPatterns[column - rowCount];
            weights[position] = solver.getWeight(position);
        }
        long[] typePrices = new long[pool.counts.length];
        Arrays.setAll(typePrices, type -> PoolPrices.roundPrice(solver.getDual(type)));
        long[] penalties = new long[prices.cuts().size()];
        Arrays.setAll(penalties, cut -> Math.max(0, PoolPrices.roundPrice(-solver.getDual(typePrices.length + cut))));
        return new Basis(new PoolPrices(typePrices, prices.cuts(), penalties), variables, weights);
    }

    private void solveLp(WorkBudget budget) {
        for (int pricingCount = 1; ; pricingCount++) {
            isOptimal = simplex.solveLp(objectiveLimit, ITERATIONS_PER_ROW * getRowCount(), budget)
                    == DualSimplex.Status.OPTIMAL;
            Basis basis = getBasis();
            prices = basis.prices();
            evaluation = prices.evaluatePatterns(pool, patterns, target, budget);
            if (isInfeasible()
                    || pricingCount == MAX_PRICING_COUNT
                    || Arrays.stream(selectPatterns(-REDUCED_COST_TOLERANCE))
                            .allMatch(pattern -> Arrays.binarySearch(columnPatterns, pattern) >= 0)) {
                return;
            }
            // The first exchanges of columns keep the LP small, and the later ones only add, so that none repeats.
            simplex = createSimplex(basis, pricingCount < MAX_EXCHANGE_COUNT ? new int[0] : columnPatterns, budget);
        }
    }

    private DualSimplex createSimplex(Basis basis, int[] keptPatterns, WorkBudget budget) {
        int rowCount = getRowCount();
        BitSet selected = new BitSet();
        Arrays.stream(keptPatterns).forEach(selected::set);
        ColumnSelector.selectColumns(pool, patterns, evaluation.reducedCosts(), selected);
        Arrays.stream(basis.variables()).filter(variable -> variable >= 0).forEach(selected::set);
        columnPatterns = selected.stream().toArray();
        int[] basicColumns = Arrays.stream(basis.variables())
                .map(variable ->
                        variable < 0 ? -1 - variable : rowCount + Arrays.binarySearch(columnPatterns, variable))
                .toArray();
        budget.charge(20L * patterns.length + 150L * columnPatterns.length);
        return new DualSimplex(
                createProgram(budget), basicColumns, basis.weights().clone(), budget);
    }

    private LinearProgram createProgram(WorkBudget budget) {
        int typeCount = pool.counts.length;
        int rowCount = getRowCount();
        List<RankOneCutRecord> cuts = prices.cuts();
        SparseVectors columns = new SparseVectors();
        double[] costs = new double[rowCount + columnPatterns.length];
        double[] upperBounds = new double[costs.length];
        double[] demands = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            columns.addEntry(row, 1);
            columns.finishVector();
            if (row < typeCount) {
                demands[row] = pool.counts[row];
                // A unit column of a type is fixed at 0, so its cost only sets the row's dual while it is basic.
                costs[row] = (double) prices.prices()[row] / PriceVector.HOST_DUAL_VALUE;
            } else {
                demands[row] = prices.computeLimit(row - typeCount, pool.counts);
                upperBounds[row] = demands[row] + 1;
            }
        }
        CutIndex index = new CutIndex(typeCount, cuts, cut -> true);
        for (int column = rowCount; column < costs.length; column++) {
            int pattern = columnPatterns[column - rowCount];
            for (int entry = pool.starts[pattern], copyCount = 1;
                    entry < pool.starts[pattern + 1];
                    entry++, copyCount++) {
                if (entry + 1 == pool.starts[pattern + 1] || pool.types[entry + 1] != pool.types[entry]) {
                    columns.addEntry(pool.types[entry], copyCount);
                    copyCount = 0;
                }
            }
            int cutCount = index.computeCoefficients(pool.types, pool.starts[pattern], pool.starts[pattern + 1]);
            for (int entry = cutCount - 1; entry >= 0; entry--) {
                columns.addEntry(typeCount + index.cuts[entry], index.coefficients[entry]);
            }
            columns.finishVector();
            costs[column] = 1 - ColumnSelector.computePerturbation(pool, pattern);
            upperBounds[column] = Arrays.binarySearch(patterns, pattern) < 0 ? 0 : pool.computeHostLimit(pattern);
        }
        budget.charge(index.work);
        return new LinearProgram(columns, costs, upperBounds, demands);
    }
}
