package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** An immutable snapshot of a pattern LP: its columns and the price of each type. */
public final class WarmStart {
    /** A pattern and the fractional number of hosts that hold it. */
    public record Column(Pattern pattern, double value) {}

    private final List<Column> columns;
    private final double[] prices;

    public WarmStart(List<Column> columns, double[] prices) {
        this.columns = List.copyOf(columns);
        this.prices = prices.clone();
    }

    /** Returns a start without columns that prices each type by its mean relative demand. */
    public static WarmStart createCold(PackingNode node) {
        double[] prices = new double[node.getTypeCount()];
        for (int type = 0; type < prices.length; type++) {
            for (int dimension = 0; dimension < node.getDimensionCount(); dimension++) {
                prices[type] += node.getRelativeDemand(type, dimension) / node.getDimensionCount();
            }
        }
        return new WarmStart(List.of(), prices);
    }

    public List<Column> getColumns() {
        return columns;
    }

    public double[] copyPrices() {
        return prices.clone();
    }

    /** Returns the total price of the items of {@code node}: an estimate of its LP value, not a bound. */
    public double computeObjective(PackingNode node) {
        return computeObjective(node, prices);
    }

    static double computeObjective(PackingNode node, double[] prices) {
        double objective = 0;
        for (int type = 0; type < prices.length; type++) {
            objective += prices[type] * node.getCount(type);
        }
        return objective;
    }

    /** Returns each pattern as often as its rounded value, highest value first. The patterns may overlap or omit items. */
    public List<Pattern> roundColumns() {
        return columns.stream()
                .filter(column -> column.value() > 0.5)
                .sorted(Comparator.comparingDouble(column -> -column.value()))
                .flatMap(column -> Collections.nCopies((int) Math.round(column.value()), column.pattern()).stream())
                .toList();
    }

    /** Sums the values of equal columns and keeps the {@code count} with the highest value plus dual value. */
    public WarmStart limitColumns(int count) {
        MasterColumns distinct = new MasterColumns();
        distinct.replaceColumns(columns);
        return new WarmStart(distinct.selectBest(prices, count), prices);
    }

    /**
     * Returns the start for {@link PackingNode#selectTypes}; {@code types} must be ascending. A column that loses
     * entries is kept only if its value is positive.
     */
    public WarmStart selectTypes(int[] types, int[] typeCounts) {
        int[] selectedIds = new int[prices.length];
        Arrays.fill(selectedIds, -1);
        double[] selectedPrices = new double[types.length];
        for (int index = 0; index < types.length; index++) {
            selectedIds[types[index]] = index;
            selectedPrices[index] = prices[types[index]];
        }
        List<Column> selectedColumns = new ArrayList<>();
        for (Column column : columns) {
            int[] entries = column.pattern().toArray();
            int size = 0;
            for (int index = 0; index < entries.length; index++) {
                int id = selectedIds[entries[index]];
                if (id >= 0 && (size < typeCounts[id] || entries[size - typeCounts[id]] != id)) {
                    entries[size++] = id;
                }
            }
            if (size == entries.length || (size > 0 && column.value() > 0)) {
                selectedColumns.add(new Column(Pattern.copyOf(entries, size), column.value()));
            }
        }
        return new WarmStart(selectedColumns, selectedPrices);
    }
}
