package io.roundpack.packing.bound;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Solves the pattern LP over known columns to four digits, which the proximal master cannot. */
public final class PreciseMaster {
    /** A solve factorizes a dense matrix with one row per type. */
    public static final int MAX_TYPE_COUNT = 2000;

    private static final double MAX_PRICE = 16;

    /** Far longer than a step of the proximal master, which stalls where the objective is nearly flat. */
    private static final double STEP_SIZE = 3;

    private static final double GAP_TOLERANCE = 2e-5;

    private PreciseMaster() {}

    /** Returns central optimal prices for the columns of {@code start}. Empty if {@code budget} runs out first. */
    public static Optional<double[]> computePrices(PackingNode node, WarmStart start, WorkBudget budget) {
        List<SparseColumn> columns = Stream.concat(
                        start.getColumns().stream().map(WarmStart.Column::pattern),
                        IntStream.range(0, node.getTypeCount()).mapToObj(Pattern::of))
                .distinct()
                .map(PreciseMaster::toColumn)
                .toList();
        budget.charge(1000L * columns.size());
        double[] demands = Arrays.stream(node.copyCounts()).asDoubleStream().toArray();
        double[] stepSizes = Arrays.stream(demands)
                .map(demand -> STEP_SIZE / Math.max(1, demand))
                .toArray();
        InteriorPointSolver solver = new InteriorPointSolver(columns, demands, start.copyPrices(), stepSizes);
        return solver.solveLp(GAP_TOLERANCE, budget)
                ? Optional.of(Arrays.stream(solver.duals)
                        .map(dual -> Math.max(0, Math.min(MAX_PRICE, dual)))
                        .toArray())
                : Optional.empty();
    }

    private static SparseColumn toColumn(Pattern pattern) {
        int[] types = pattern.toArray();
        int[] rows = Arrays.stream(types).distinct().toArray();
        return new SparseColumn(
                1,
                rows,
                Arrays.stream(rows)
                        .map(row -> (int)
                                Arrays.stream(types).filter(type -> type == row).count())
                        .toArray());
    }
}
