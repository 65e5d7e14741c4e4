package io.roundpack.verifier.certificate;

import static io.roundpack.verifier.VerificationException.checkCondition;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import io.roundpack.model.Instance;
import io.roundpack.records.ledger.StepRecord;
import io.roundpack.records.packing.CountBranching;
import io.roundpack.records.packing.CountRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The weights and root bounds of the rows of a count tree, by row id. */
final class CountRows {
    static final long NO_BOUND = Long.MAX_VALUE;

    private static final int CAPACITY_BIT_COUNT = 29;
    private static final int[] NO_POSITIONS = {};

    private final long[] scaledCapacities;
    /** Indexed by dimension and position. */
    private final int[][] scaledDemands;

    private final List<CountRow> listedRows;
    private final Map<Integer, int[]> positionsByGroup = new HashMap<>();

    /** Requires a {@code branching} that {@link PriceArguments} accepts. */
    CountRows(Instance instance, List<StepRecord> nodePath, Knapsack knapsack, CountBranching branching) {
        this(instance, TypeTable.groupItems(instance), nodePath, knapsack, branching);
    }

    CountRows(Instance instance, int[] typeByItem, Knapsack knapsack, CountBranching branching) {
        this(instance, typeByItem, List.of(), knapsack, branching);
    }

    private CountRows(
            Instance instance,
            int[] typeByItem,
            List<StepRecord> nodePath,
            Knapsack knapsack,
            CountBranching branching) {
        listedRows = branching.getRowsList();
        scaledCapacities = new long[instance.getDimensionCount()];
        scaledDemands = new int[scaledCapacities.length][];
        for (int dimension = 0; dimension < scaledCapacities.length; dimension++) {
            long capacity = knapsack.capacities[dimension];
            int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(capacity) - CAPACITY_BIT_COUNT);
            scaledCapacities[dimension] = capacity >> shift;
            scaledDemands[dimension] = new int[knapsack.demands.length];
            for (int position = 0; position < knapsack.demands.length; position++) {
                scaledDemands[dimension][position] = Math.toIntExact(knapsack.demands[position][dimension] >> shift);
            }
        }
        int[] itemByType = selectItems(typeByItem, nodePath);
        SetMultimap<Integer, Integer> members = HashMultimap.create();
        for (int position = 0; position < knapsack.types.length; position++) {
            for (int group : instance.copyConflictGroups(itemByType[knapsack.types[position]])) {
                members.put(group, position);
            }
        }
        members.asMap().forEach((group, positions) -> positionsByGroup.put(group, Ints.toArray(positions)));
    }

    /** Returns for each type of the node an item whose groups it has. A composite has those of its first member. */
    private static int[] selectItems(int[] typeByItem, List<StepRecord> nodePath) {
        int typeCount = Ints.max(typeByItem) + 1;
        int[] itemByType = new int[typeCount + nodePath.size()];
        for (int item = 0; item < typeByItem.length; item++) {
            itemByType[typeByItem[item]] = item;
        }
        for (StepRecord step : nodePath) {
            if (TypeTable.isTogether(step)) {
                itemByType[typeCount++] = itemByType[TypeTable.getFirstType(step)];
            }
        }
        return itemByType;
    }

    int getListedRowCount() {
        return listedRows.size();
    }

    int getListedRowId(int index) {
        return scaledCapacities.length + index;
    }

    /** Returns the upper bound of {@code row} at the root, or {@link #NO_BOUND}. */
    long getUpperBound(int row) {
        checkCondition(row >= 0, "row %d does not exist", row);
        if (row < scaledCapacities.length) {
            return scaledCapacities[row];
        }
        return row < getListedRowId(listedRows.size()) ? NO_BOUND : 1;
    }

    /** Subtracts {@code multiplier} times the weight of each of the ascending {@code positions} from its cost. */
    void subtractWeights(int row, long multiplier, int[] positions, long[] costs) {
        int listedIndex = row - scaledCapacities.length;
        if (listedIndex < 0) {
            int[] weights = scaledDemands[row];
            for (int index = 0; index < positions.length; index++) {
                costs[index] = subtractProduct(costs[index], multiplier, weights[positions[index]]);
            }
        } else if (listedIndex < listedRows.size()) {
            CountRow listed = listedRows.get(listedIndex);
            boolean hasWeights = listed.getWeightsCount() > 0;
            int endIndex = countPositionsBelow(positions, listed.getEnd());
            for (int index = countPositionsBelow(positions, listed.getStart()); index < endIndex; index++) {
                int weight = hasWeights ? listed.getWeights(positions[index] - listed.getStart()) : 1;
                costs[index] = subtractProduct(costs[index], multiplier, weight);
            }
        } else {
            for (int position : positionsByGroup.getOrDefault(listedIndex - listedRows.size(), NO_POSITIONS)) {
                int index = Arrays.binarySearch(positions, position);
                if (index >= 0) {
                    costs[index] = Math.subtractExact(costs[index], multiplier);
                }
            }
        }
    }

    private static long subtractProduct(long cost, long multiplier, int weight) {
        return Math.subtractExact(cost, Math.multiplyExact(multiplier, weight));
    }

    private static int countPositionsBelow(int[] positions, int limit) {
        int index = Arrays.binarySearch(positions, limit);
        return index >= 0 ? index : -index - 1;
    }
}
