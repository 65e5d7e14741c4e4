package io.roundpack.packing.waste;

import com.google.common.math.BigIntegerMath;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.OutlierTables;
import io.roundpack.search.WorkBudget;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Every set of outliers that fits a host, and the tables that limit what partners can add to it. Not thread-safe. */
final class OutlierHosts {
    private static final int TEST_WORK = 3;
    private static final int HOST_WORK = 300;

    /**
     * A host with some outliers.
     *
     * @param table that of the tightest of their tight dimensions
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Host(Pattern outliers, long[] residual, PartnerTable table) {}

    final List<Host> hosts = new ArrayList<>();
    final Map<Integer, PartnerTable> tablesByDimension = new TreeMap<>();
    private final PackingNode node;
    private final OutlierTables grid;
    private final int[] outliers;

    /** By position in {@link #outliers}, then dimension. */
    private final long[] demands;

    /** @param order the outliers of {@code grid}, each above half a host in its tight dimension, and then all partners */
    OutlierHosts(PackingNode node, OutlierTables grid, int[] order, WorkBudget budget) {
        this.node = node;
        this.grid = grid;
        outliers = Arrays.copyOf(order, grid.getTightDimensionsCount());
        int[] partners = Arrays.copyOfRange(order, outliers.length, order.length);
        Map<Integer, Long> maxResiduals = new HashMap<>();
        for (int position = 0; position < outliers.length; position++) {
            int dimension = grid.getTightDimensions(position);
            maxResiduals.merge(
                    dimension, node.getCapacity(dimension) - node.getDemand(outliers[position], dimension), Math::max);
        }
        maxResiduals.forEach((dimension, maxResidual) -> tablesByDimension.put(
                dimension, new PartnerTable(node, grid, dimension, maxResidual, partners, budget)));
        int dimensionCount = node.getDimensionCount();
        demands = new long[outliers.length * dimensionCount];
        Arrays.setAll(demands, cell -> node.getDemand(outliers[cell / dimensionCount], cell % dimensionCount));
        addHosts(
                new int[0],
                IntStream.range(0, dimensionCount).mapToLong(node::getCapacity).toArray(),
                IntStream.range(0, outliers.length).toArray(),
                budget);
    }

    /** Adds the hosts with {@code positions} and some of {@code candidates}, each of which fits {@code residual}. */
    private void addHosts(int[] positions, long[] residual, int[] candidates, WorkBudget budget) {
        int[] fitting = new int[candidates.length];
        for (int index = 0; index < candidates.length; index++) {
            WorkBudget.checkInterrupt();
            int[] extended = Arrays.copyOf(positions, positions.length + 1);
            int position = candidates[index];
            extended[positions.length] = position;
            long[] remainder = residual.clone();
            Arrays.setAll(remainder, dimension -> residual[dimension] - demands[position * residual.length + dimension]);
            hosts.add(createHost(extended, remainder));
            int count = 0;
            int tightDimension = grid.getTightDimensions(position);
            for (int other = index + 1; other < candidates.length; other++) {
                int offset = candidates[other] * remainder.length;
                if (demands[offset + tightDimension] <= remainder[tightDimension] && fitsResidual(offset, remainder)) {
                    fitting[count++] = candidates[other];
                }
            }
            budget.charge(HOST_WORK + (long) TEST_WORK * (candidates.length - index));
            addHosts(extended, remainder, Arrays.copyOf(fitting, count), budget);
        }
    }

    private boolean fitsResidual(int offset, long[] residual) {
        for (int dimension = 0; dimension < residual.length; dimension++) {
            if (demands[offset + dimension] > residual[dimension]) {
                return false;
            }
        }
        return true;
    }

    private Host createHost(int[] positions, long[] residual) {
        int tightest = grid.getTightDimensions(positions[0]);
        for (int position : positions) {
            int dimension = grid.getTightDimensions(position);
            if ((double) residual[dimension] / node.getCapacity(dimension) < (double) residual[tightest] / node.getCapacity(tightest)) {
                tightest = dimension;
            }
        }
        return new Host(
                Pattern.of(Arrays.stream(positions).map(position -> outliers[position]).toArray()),
                residual,
                tablesByDimension.get(tightest));
    }

    void fillTables(PriceVector prices, WorkBudget budget) {
        tablesByDimension.values().forEach(table -> table.fillValues(prices, budget));
    }

    /** Returns an upper bound on the dual value of the partners of {@code host}, if none exceeds its share of {@code threshold}. */
    long limitPartnerValue(Host host, long threshold) {
        return Math.min(host.table.getValue(host.residual), computeShare(host.residual[grid.getBindingDimension()], threshold));
    }

    /** Returns the share of {@code threshold} that {@code quantity} is of the binding capacity, rounded down. */
    long computeShare(long quantity, long threshold) {
        long capacity = node.getCapacity(grid.getBindingDimension());
        return Math.multiplyHigh(quantity, threshold) == 0 && quantity * threshold >= 0
                ? quantity * threshold / capacity
                : BigInteger.valueOf(quantity).multiply(BigInteger.valueOf(threshold)).divide(BigInteger.valueOf(capacity)).longValueExact();
    }
}
