package io.roundpack.packing.count;

import com.google.common.primitives.Ints;
import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.pricing.Knapsack;
import io.roundpack.packing.pricing.PriceVector;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountRow;
import java.util.Arrays;
import java.util.List;

/**
 * The integer program of one count tree, over the positions of the certificate's order. Rows are numbered as in a proof
 * stream: the dimensions, the certificate's rows, then the conflict groups.
 */
final class CountModel {
    /** Separates equal prices in the LP, which would otherwise stall. It is far below the precision that a proof needs. */
    private static final double PERTURBATION = 1e-8;

    final Knapsack knapsack;
    final PackingNode node;
    final int dimensionCount;
    final int listedRowCount;

    /** See {@link LeadingRange}. */
    final int leadingCount;

    /** For each position, the listed rows in which it has a positive weight. */
    final int[][] listedRowsByPosition;

    private final Row[] rows;
    private final RowCache rowsByGroup = new RowCache(this::createGroupRow);

    /** Counts the changes of the prices. */
    int priceVersion;

    CountModel(Knapsack knapsack, List<CountRow> listedRows) {
        this(knapsack, listedRows, 0);
    }

    CountModel(Knapsack knapsack, CountBranching branching) {
        this(knapsack, branching.getRowsList(), branching.getLeadingCount());
    }

    private CountModel(Knapsack knapsack, List<CountRow> listedRows, int leadingCount) {
        this.leadingCount = Ints.constrainToRange(leadingCount, 0, knapsack.size());
        this.knapsack = knapsack;
        node = knapsack.node;
        dimensionCount = node.getDimensionCount();
        listedRowCount = listedRows.size();
        rows = new Row[dimensionCount + listedRowCount];
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            rows[dimension] = new Row(0, size(), knapsack.demands[dimension], 1.0 / knapsack.capacities[dimension]);
        }
        for (int index = 0; index < listedRowCount; index++) {
            rows[dimensionCount + index] = toRow(listedRows.get(index));
        }
        listedRowsByPosition = indexListedRows();
    }

    private Row toRow(CountRow record) {
        int[] weights = null;
        if (record.getWeightsCount() > 0) {
            weights = new int[size()];
            for (int index = 0; index < record.getWeightsCount(); index++) {
                weights[record.getStart() + index] = record.getWeights(index);
            }
        }
        return new Row(record.getStart(), record.getEnd(), weights, 1);
    }

    private int[][] indexListedRows() {
        int[][] index = new int[size()][16];
        int[] counts = new int[size()];
        for (int listedRow = 0; listedRow < listedRowCount; listedRow++) {
            Row row = getListedRow(listedRow);
            for (int position = row.start; position < row.end; position++) {
                if (row.getWeight(position) > 0) {
                    if (counts[position] == index[position].length) {
                        index[position] = Arrays.copyOf(index[position], 2 * counts[position]);
                    }
                    index[position][counts[position]++] = listedRow;
                }
            }
        }
        Arrays.setAll(index, position -> Arrays.copyOf(index[position], counts[position]));
        return index;
    }

    int size() {
        return knapsack.size();
    }

    long getPrice(int position) {
        return knapsack.priceVector.getPrice(knapsack.types[position]);
    }

    /** Returns the LP's objective coefficient, by which a full host has a dual value of about 1. */
    double getCost(int position) {
        double noise = ((position * 0x9E3779B97F4A7C15L) >>> 11) * 0x1.0p-53;
        return (double) getPrice(position) / PriceVector.HOST_DUAL_VALUE + PERTURBATION * noise;
    }

    int[] getGroups(int position) {
        return node.getConflictGroups(knapsack.types[position]);
    }

    /** A group without a row id is enforced by branching alone. */
    boolean hasGroupRow(int group) {
        return group >= 0 && group <= Integer.MAX_VALUE - rows.length;
    }

    int toGroupRowId(int group) {
        return Math.addExact(rows.length, group);
    }

    Row getListedRow(int index) {
        return rows[dimensionCount + index];
    }

    Row getRow(int rowId) {
        return rowId < rows.length ? rows[rowId] : rowsByGroup.getRow(rowId - rows.length);
    }

    private Row createGroupRow(int group) {
        int[] weights = new int[size()];
        Arrays.setAll(weights, position -> Arrays.binarySearch(getGroups(position), group) >= 0 ? 1 : 0);
        return new Row(0, size(), weights, 1);
    }
}
