package io.roundpack.packing.lp;

import io.roundpack.packing.node.AvailableHosts;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** An immutable snapshot of a pattern LP: its columns, the price of each type and the threshold of each host type. */
public final class WarmStart {
    /** A pattern and the fractional number of hosts that hold it. */
    public record Column(Pattern pattern, double value) {}

    private final List<Column> columns;
    private final double[] prices;
    private final double[] thresholds;

    /** Creates a snapshot for identical hosts. */
    public WarmStart(List<Column> columns, double[] prices) {
        this(columns, prices, new double[] {1});
    }

    /** @param thresholds by host type, the dual value from which a pattern is worth a host */
    public WarmStart(List<Column> columns, double[] prices, double[] thresholds) {
        this.thresholds = thresholds.clone();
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
        double[] thresholds = new double[node.getHosts().getTypeCount()];
        Arrays.setAll(thresholds, node.getHosts()::getRelativeCost);
        return new WarmStart(List.of(), prices, thresholds);
    }

    /** Returns the start whose solution is {@code hosts}. The threshold of a used host type is the mean value of its hosts. */
    public static WarmStart createFromPlacement(PackingNode node, List<Pattern> hosts, double[] prices) {
        double[] thresholds = createCold(node).thresholds;
        int[] counts = node.getHosts().countByType(hosts);
        double[] values = new double[counts.length];
        hosts.forEach(host -> values[host.getHostType()] += host.sumPrices(prices));
        for (int hostType = 1; hostType < counts.length; hostType++) {
            if (counts[hostType] > 0) {
                thresholds[hostType] = values[hostType] / counts[hostType];
            }
        }
        return new WarmStart(hosts.stream().map(host -> new Column(host, 1)).toList(), prices, thresholds);
    }

    /** Returns a snapshot with the same prices and thresholds. */
    public WarmStart withColumns(List<Column> newColumns) {
        return new WarmStart(newColumns, prices, thresholds);
    }

    /** Returns a snapshot that also has {@code patterns}, as columns of value 0. */
    public WarmStart addPatterns(Collection<Pattern> patterns) {
        List<Column> extended = new ArrayList<>(columns);
        patterns.forEach(pattern -> extended.add(new Column(pattern, 0)));
        return withColumns(extended);
    }

    public double[] copyThresholds() {
        return thresholds.clone();
    }

    /** Returns the fractional number of hosts of each host type. */
    public double[] computeHostCounts() {
        double[] counts = new double[thresholds.length];
        columns.forEach(column -> counts[column.pattern().getHostType()] += column.value());
        return counts;
    }

    /** Returns the highest dual value of a column of each host type, or 0. */
    public double[] findBestDualValues() {
        double[] values = new double[thresholds.length];
        for (Column column : columns) {
            double value = 0;
            for (int index = 0; index < column.pattern().size(); index++) {
                value += prices[column.pattern().getType(index)];
            }
            int hostType = column.pattern().getHostType();
            values[hostType] = Math.max(values[hostType], value);
        }
        return values;
    }

    public List<Column> getColumns() {
        return columns;
    }

    public double[] copyPrices() {
        return prices.clone();
    }

    /** Returns the dual objective at {@code node}: an estimate of its LP value in the unit of the costs, not a bound. */
    public double computeObjective(PackingNode node) {
        return computeObjective(node, prices, thresholds);
    }

    static double computeObjective(PackingNode node, double[] prices, double[] thresholds) {
        double objective = 0;
        for (int type = 0; type < prices.length; type++) {
            objective += prices[type] * node.getCount(type);
        }
        AvailableHosts hosts = node.getHosts();
        for (int hostType = 1; hostType < thresholds.length; hostType++) {
            double surplus = hosts.getRelativeCost(hostType) - thresholds[hostType];
            objective += surplus * (surplus < 0 ? hosts.getMaxCount(hostType) : hosts.getMinCount(hostType));
        }
        return objective * hosts.getSupply().getMeanCost();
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
        return withColumns(distinct.selectBest(prices, thresholds, count));
    }

    /**
     * Returns the start for {@link PackingNode#selectTypes}; {@code types} must be ascending. A column that loses
     * entries is kept only if its value is positive, and one whose host type has none of {@code hosts} is dropped.
     */
    public WarmStart selectTypes(int[] types, int[] typeCounts, AvailableHosts hosts) {
        int[] selectedIds = new int[prices.length];
        Arrays.fill(selectedIds, -1);
        double[] selectedPrices = new double[types.length];
        for (int index = 0; index < types.length; index++) {
            selectedIds[types[index]] = index;
            selectedPrices[index] = prices[types[index]];
        }
        List<Column> selectedColumns = new ArrayList<>();
        for (Column column : columns) {
            if (hosts.getMaxCount(column.pattern().getHostType()) == 0) {
                continue;
            }
            int[] entries = column.pattern().toArray();
            int size = 0;
            for (int index = 0; index < entries.length; index++) {
                int id = selectedIds[entries[index]];
                if (id >= 0 && (size < typeCounts[id] || entries[size - typeCounts[id]] != id)) {
                    entries[size++] = id;
                }
            }
            if (size == entries.length || (size > 0 && column.value() > 0)) {
                selectedColumns.add(new Column(column.pattern().withEntries(entries, size), column.value()));
            }
        }
        return new WarmStart(selectedColumns, selectedPrices, thresholds);
    }
}
