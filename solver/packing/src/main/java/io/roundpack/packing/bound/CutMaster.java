package io.roundpack.packing.bound;

import static io.roundpack.packing.pricing.PriceVector.HOST_DUAL_VALUE;

import com.google.common.primitives.Ints;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.SubsetRowCut;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The restricted pattern LP with subset-row cuts, solved precisely. Its rows are the types, then the cuts. */
public final class CutMaster {
    /** A solve factorizes a dense matrix with one row per type. */
    public static final int MAX_TYPE_COUNT = 2000;

    private static final int MAX_CUT_COUNT = 600;
    private static final double MAX_PRICE = 16;
    private static final double MIN_VALUE = 1e-4;
    private static final int KEPT_COLUMNS_PER_TYPE = 12;
    private static final int MIN_KEPT_COLUMN_COUNT = 2000;
    /** Far longer than a step of the proximal master, which stalls where the objective is nearly flat. */
    private static final double STEP_SIZE = 3;

    private static final double GAP_TOLERANCE = 2e-5;
    private static final int MIN_PENALTY = 16;

    private final PackingNode node;
    private final Map<Pattern, Double> valuesByColumn = new LinkedHashMap<>();
    private List<SubsetRowCut> cuts;
    private double[] prices;

    public CutMaster(PackingNode node, WarmStart start, List<SubsetRowCut> cuts) {
        this.node = node;
        this.cuts = cuts;
        prices = start.copyPrices();
        start.getColumns().forEach(column -> valuesByColumn.merge(column.pattern(), column.value(), Double::sum));
    }

    /** Returns the typical work units of one solve. */
    public static long estimateSolveWork(PackingNode node) {
        long rowCount = node.getTypeCount();
        return rowCount * (rowCount * rowCount * 2 / 5 + 300_000);
    }

    public WarmStart getSolution() {
        return new WarmStart(
                valuesByColumn.entrySet().stream()
                        .map(entry -> new WarmStart.Column(entry.getKey(), entry.getValue()))
                        .toList(),
                prices);
    }

    public List<SubsetRowCut> getCuts() {
        return cuts;
    }

    public PriceVector roundPrices() {
        return PriceVector.roundPrices(node, prices, cuts);
    }

    public void addColumn(Pattern pattern) {
        valuesByColumn.putIfAbsent(pattern, 0.0);
    }

    /** Adds cuts that the last solution violates, and returns whether there were any. */
    boolean addCuts(WorkBudget budget) {
        Map<List<Integer>, SubsetRowCut> cutsByTypes = new LinkedHashMap<>();
        cuts.forEach(cut -> cutsByTypes.put(List.copyOf(cut.getTypesList()), cut));
        int maxCount = Math.min(20 + prices.length / 6, Math.max(0, MAX_CUT_COUNT - cuts.size()));
        for (List<Integer> types : CutSeparator.findCuts(node, getSolution().getColumns(), maxCount, budget)) {
            cutsByTypes.putIfAbsent(
                    types, SubsetRowCut.newBuilder().addAllTypes(types).build());
        }
        boolean hasNewCut = cutsByTypes.size() > cuts.size();
        cuts = List.copyOf(cutsByTypes.values());
        return hasNewCut;
    }

    /** Solves the LP and drops slack cuts and poor columns. Returns false, with no change, if the budget ran out. */
    public boolean solveLp(WorkBudget budget) {
        int typeCount = prices.length;
        double[] demands = new double[typeCount + cuts.size()];
        double[] center = Arrays.copyOf(prices, demands.length);
        List<List<Integer>> cutRowsByType = new ArrayList<>();
        for (int type = 0; type < typeCount; type++) {
            demands[type] = node.getCount(type);
            cutRowsByType.add(new ArrayList<>());
            addColumn(Pattern.of(type));
        }
        for (int row = typeCount; row < demands.length; row++) {
            SubsetRowCut cut = cuts.get(row - typeCount);
            for (int type : cut.getTypesList()) {
                demands[row] -= node.getCount(type);
                cutRowsByType.get(type).add(row);
            }
            demands[row] = Math.ceil(demands[row] / 2);
            center[row] = (double) cut.getPenalty() / HOST_DUAL_VALUE;
        }
        List<Pattern> patterns = List.copyOf(valuesByColumn.keySet());
        List<SparseColumn> columns = patterns.stream()
                .map(pattern -> toColumn(pattern, cutRowsByType))
                .toList();
        budget.charge(1000L * columns.size());
        double[] stepSizes = Arrays.stream(demands)
                .map(demand -> STEP_SIZE / Math.max(1, Math.abs(demand)))
                .toArray();
        InteriorPointSolver solver = new InteriorPointSolver(columns, demands, center, stepSizes);
        if (!solver.solveLp(GAP_TOLERANCE, budget)) {
            return false;
        }
        prices = Arrays.stream(solver.duals, 0, typeCount)
                .map(dual -> Math.max(0, Math.min(MAX_PRICE, dual)))
                .toArray();
        cuts = IntStream.range(0, cuts.size())
                .mapToObj(cut -> cuts.get(cut).toBuilder()
                        .setPenalty(Math.round(Math.min(MAX_PRICE, solver.duals[typeCount + cut]) * HOST_DUAL_VALUE))
                        .build())
                .filter(cut -> cut.getPenalty() >= MIN_PENALTY)
                .toList();
        double[] dualValues = columns.stream()
                .mapToDouble(column -> column.computeDotProduct(solver.duals))
                .toArray();
        valuesByColumn.clear();
        IntStream.range(0, dualValues.length)
                .boxed()
                .sorted(Comparator.comparingDouble(column -> -dualValues[column]))
                .limit(Math.max(MIN_KEPT_COLUMN_COUNT, KEPT_COLUMNS_PER_TYPE * typeCount))
                .forEachOrdered(column -> valuesByColumn.put(
                        patterns.get(column), solver.values[column] > MIN_VALUE ? solver.values[column] : 0));
        return true;
    }

    private static SparseColumn toColumn(Pattern pattern, List<List<Integer>> cutRowsByType) {
        Map<Integer, Integer> doubledCoefficients = new TreeMap<>();
        for (int type : pattern.toArray()) {
            doubledCoefficients.merge(type, 2, Integer::sum);
            cutRowsByType.get(type).forEach(row -> doubledCoefficients.merge(row, -1, Integer::sum));
        }
        doubledCoefficients.values().removeIf(doubled -> doubled == -1);
        return new SparseColumn(
                1,
                Ints.toArray(doubledCoefficients.keySet()),
                doubledCoefficients.values().stream()
                        .mapToInt(doubled -> doubled / 2)
                        .toArray());
    }
}
