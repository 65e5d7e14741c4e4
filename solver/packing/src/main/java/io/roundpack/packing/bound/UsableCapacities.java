package io.roundpack.packing.bound;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Lowers each capacity to the highest sum of demands that fits it, where few distinct sums exist. */
public final class UsableCapacities {
    private static final int MAX_SUM_COUNT = 1 << 16;

    private UsableCapacities() {}

    /** Returns a node with the same patterns as {@code node}. */
    public static PackingNode tightenCapacities(PackingNode node, WorkBudget budget) {
        return node.withCapacities(IntStream.range(0, node.getDimensionCount())
                .mapToLong(dimension -> findHighestSum(node, dimension, budget))
                .toArray());
    }

    private static long findHighestSum(PackingNode node, int dimension, WorkBudget budget) {
        long capacity = node.getCapacity(dimension);
        List<Long> sums = new ArrayList<>(List.of(0L));
        Set<Long> knownSums = new HashSet<>(sums);
        for (int type = 0; type < node.getTypeCount(); type++) {
            long demand = node.getDemand(type, dimension);
            // The sums are closed under addition, so a demand that is one of them adds nothing.
            if (knownSums.contains(demand)) {
                continue;
            }
            for (int index = 0; index < sums.size(); index++) {
                long sum = sums.get(index);
                if (sum <= capacity - demand && knownSums.add(sum + demand)) {
                    sums.add(sum + demand);
                }
                budget.charge(40);
                if (sum == capacity - demand || sums.size() > MAX_SUM_COUNT) {
                    return capacity;
                }
            }
        }
        return Math.max(1, Collections.max(sums));
    }
}
