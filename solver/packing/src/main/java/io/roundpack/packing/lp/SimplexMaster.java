package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.packing.simplex.DualSimplex;
import io.roundpack.packing.simplex.LinearProgram;
import io.roundpack.packing.simplex.SparseVectors;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Solves the covering LP to a vertex. Columns may be added between solves but not removed. */
final class SimplexMaster {
    /** Random costs prevent degenerate pivots. They only lower the prices. */
    private static final double PERTURBATION = 1e-8;

    private static final int MAX_ITERATIONS_PER_ROW = 50;

    private final PackingNode node;
    private final MasterColumns columns;
    private final double[] prices;
    private final int[] basis;
    private final double[] weights;

    SimplexMaster(PackingNode node, MasterColumns columns, double[] prices) {
        this.node = node;
        this.columns = columns;
        this.prices = prices;
        basis = IntStream.range(0, prices.length).toArray();
        weights = Arrays.stream(basis).mapToDouble(row -> 1).toArray();
        Arrays.stream(basis).filter(type -> node.getCount(type) > 0).forEach(type -> columns.add(Pattern.of(type), 0));
    }

    /** Updates the prices and the values of the columns in place, and keeps the basis for the next solve. */
    void solveLp(WorkBudget budget) {
        DualSimplex simplex = new DualSimplex(createProgram(), basis, weights, budget);
        simplex.solveLp(Double.MAX_VALUE, MAX_ITERATIONS_PER_ROW * prices.length, budget);
        Arrays.setAll(prices, simplex::getDual);
        System.arraycopy(simplex.computeValues(), prices.length, columns.values, 0, columns.size());
    }

    /** No optimal solution reaches an upper bound, so the duals are those of the unbounded LP. */
    private LinearProgram createProgram() {
        SparseVectors matrix = new SparseVectors();
        double[] costs = new double[prices.length + columns.size()];
        double[] upperBounds = new double[costs.length];
        double[] demands = Arrays.stream(node.copyCounts()).asDoubleStream().toArray();
        for (int type = 0; type < prices.length; type++) {
            matrix.addEntry(type, -1);
            matrix.finishVector();
            upperBounds[type] = (demands[type] + 1) * node.countItems();
        }
        for (int column = prices.length; column < costs.length; column++) {
            Pattern pattern = columns.getPattern(column - prices.length);
            for (int index = 0, copyCount = 1; index < pattern.size(); index++, copyCount++) {
                int type = pattern.getType(index);
                if (index + 1 == pattern.size() || pattern.getType(index + 1) != type) {
                    matrix.addEntry(type, copyCount);
                    upperBounds[column] = Math.max(upperBounds[column], demands[type] / copyCount + 0.1);
                    copyCount = 0;
                }
            }
            matrix.finishVector();
            costs[column] = 1 - PERTURBATION * new SeededRandom(pattern.hashCode()).nextDouble();
        }
        return new LinearProgram(matrix, costs, upperBounds, demands);
    }
}
