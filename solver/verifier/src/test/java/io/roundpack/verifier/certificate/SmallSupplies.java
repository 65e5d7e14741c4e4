package io.roundpack.verifier.certificate;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Random instances with host types, and their brute force. A pattern is a bitmask of items. */
final class SmallSupplies {
    private static final int MAX_CAPACITY = 13;

    private SmallSupplies() {}

    static Instance generateInstance(Random random) {
        int dimensionCount = 1 + random.nextInt(2);
        List<HostType> types = new ArrayList<>();
        int maxCost = 1 + random.nextInt(3) * random.nextInt(4);
        for (int count = random.nextInt(4); count > 0; count--) {
            types.add(new HostType(
                    ImmutableLongArray.copyOf(random.longs(dimensionCount, 0, MAX_CAPACITY + 1)),
                    random.nextInt(4) / 3,
                    1 + random.nextInt(3),
                    1 + random.nextInt(maxCost)));
        }
        List<IndexSet> restrictions = IntStream.range(0, types.isEmpty() ? 0 : random.nextInt(3))
                .mapToObj(index -> BitSet.valueOf(new long[] {(long) random.nextInt(1 << types.size()) << 1}))
                .map(IndexSet::copyOf)
                .toList();
        int itemCount = 1 + random.nextInt(6);
        int divisor = 1 + random.nextInt(3);
        long[][] demands = new long[itemCount][];
        int[][] conflictGroups = new int[itemCount][];
        for (int item = 0; item < itemCount; item++) {
            demands[item] = item > 0 && random.nextBoolean()
                    ? demands[item - 1]
                    : random.longs(dimensionCount, 0, 8 / divisor + 1)
                            .map(demand -> demand * divisor)
                            .toArray();
            conflictGroups[item] = new int[random.nextInt(4) / 3];
        }
        long[] capacities = new long[dimensionCount];
        Arrays.fill(capacities, MAX_CAPACITY);
        ImmutableIntArray restrictionByItem = ImmutableIntArray.copyOf(
                random.ints(itemCount, -2, restrictions.size() + 1).map(index -> Math.max(0, index)));
        return new Instance(
                capacities,
                demands,
                conflictGroups,
                new HostSupply(types, restrictions, restrictionByItem, random.nextInt(8) == 0 ? 3 : 0));
    }

    static IntStream listItems(int pattern) {
        return BitSet.valueOf(new long[] {pattern}).stream();
    }

    static boolean isFeasible(Instance instance, int hostType, int pattern) {
        long[] capacities = instance.copyCapacities(hostType);
        return listItems(pattern).allMatch(item -> instance.getHostSupply().acceptsItem(hostType, item))
                && listItems(pattern)
                                .map(item -> instance.copyConflictGroups(item).length)
                                .sum()
                        <= 1
                && IntStream.range(0, capacities.length)
                        .allMatch(dimension -> listItems(pattern)
                                        .mapToLong(item -> instance.getDemand(item, dimension))
                                        .sum()
                                <= capacities[dimension]);
    }

    static int findOptimum(Instance instance) {
        int[] usedCounts = new int[instance.getHostSupply().getTypeCount()];
        boolean[][] isFeasible = new boolean[usedCounts.length][1 << instance.getItemCount()];
        for (int hostType = 0; hostType < usedCounts.length; hostType++) {
            for (int pattern = 0; pattern < isFeasible[hostType].length; pattern++) {
                isFeasible[hostType][pattern] = isFeasible(instance, hostType, pattern);
            }
        }
        return findOptimum(instance.getHostSupply(), isFeasible, isFeasible[0].length - 1, usedCounts);
    }

    /** Tries each host for the lowest of {@code openItems}. */
    private static int findOptimum(HostSupply supply, boolean[][] isFeasible, int openItems, int[] usedCounts) {
        if (openItems == 0) {
            return supply.computeObjective(usedCounts);
        }
        int optimum = Integer.MAX_VALUE;
        for (int pattern = openItems; pattern > 0; pattern = (pattern - 1) & openItems) {
            for (int type = 0; type < usedCounts.length && (pattern & Integer.lowestOneBit(openItems)) != 0; type++) {
                if (isFeasible[type][pattern]
                        && (type == HostSupply.UNLIMITED_TYPE
                                || usedCounts[type]
                                        < supply.getExistingType(type).maxCount())) {
                    usedCounts[type]++;
                    optimum = Math.min(optimum, findOptimum(supply, isFeasible, openItems - pattern, usedCounts));
                    usedCounts[type]--;
                }
            }
        }
        return optimum;
    }
}
