package io.roundpack.verifier.certificate;

import com.google.common.primitives.Longs;
import io.roundpack.model.Instance;
import io.roundpack.records.packing.PriceArgument;
import io.roundpack.records.packing.SubsetRowCut;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Random instances that are small enough for brute force. */
final class SmallInstances {
    private static final long[] CAPACITIES = {7, 24, 1000, (1L << 31) + 1, Long.MAX_VALUE};

    private SmallInstances() {}

    static PriceArgument.Builder createArgument(long[] prices, Random random) {
        List<Integer> order = new ArrayList<>(IntStream.range(0, prices.length)
                .filter(type -> prices[type] > 0)
                .boxed()
                .toList());
        Collections.shuffle(order, random);
        return PriceArgument.newBuilder().addAllPrices(Longs.asList(prices)).addAllOrder(order);
    }

    /** Demands are within one unit of a simple fraction of the capacity, so that rounding errors change the answer. */
    static Instance generateInstance(Random random) {
        long[] capacities = random.ints(1 + random.nextInt(3), 0, CAPACITIES.length)
                .mapToLong(index -> CAPACITIES[index])
                .toArray();
        long[][] demands = new long[1 + random.nextInt(11)][];
        int[][] conflictGroups = new int[demands.length][];
        for (int item = 0; item < demands.length; item++) {
            demands[item] = item > 0 && random.nextInt(3) == 0
                    ? demands[item - 1]
                    : Arrays.stream(capacities)
                            .map(capacity -> Math.max(0, capacity / 7 * random.nextInt(5) + random.nextInt(3) - 1))
                            .toArray();
            conflictGroups[item] = random.ints(random.nextInt(4) / 3, 0, 2).toArray();
        }
        return new Instance(capacities, demands, conflictGroups);
    }

    static long findBestDualValue(Instance instance, PriceArgument argument) {
        return listPatterns(instance).stream()
                .mapToLong(types -> computeDualValue(argument, types))
                .max()
                .orElseThrow();
    }

    /** Returns the types of each feasible set of items, including the empty set. */
    static List<int[]> listPatterns(Instance instance) {
        List<Integer> patterns = new ArrayList<>();
        listFeasiblePatterns(instance, 0, instance.copyCapacities(), 0, patterns);
        int[] typeByItem = TypeTable.groupItems(instance);
        return patterns.stream()
                .map(pattern -> IntStream.range(0, typeByItem.length)
                        .filter(item -> (pattern & (1 << item)) != 0)
                        .map(item -> typeByItem[item])
                        .toArray())
                .toList();
    }

    static long computeDualValue(PriceArgument argument, int[] types) {
        long dualValue = Arrays.stream(types).mapToLong(argument::getPrices).sum();
        for (SubsetRowCut cut : argument.getCutsList()) {
            dualValue -= cut.getPenalty()
                    * (Arrays.stream(types).filter(cut.getTypesList()::contains).count() / 2);
        }
        return dualValue;
    }

    /** Adds {@code pattern}, a bitmask of items, and its feasible extensions with later items. */
    private static void listFeasiblePatterns(
            Instance instance, int pattern, long[] residuals, int usedGroups, List<Integer> patterns) {
        patterns.add(pattern);
        for (int item = LinearTests.countBits(pattern); item < instance.getItemCount(); item++) {
            long[] nextResiduals = instance.copyDemands(item);
            Arrays.setAll(nextResiduals, dimension -> residuals[dimension] - nextResiduals[dimension]);
            int groups = Arrays.stream(instance.copyConflictGroups(item))
                    .map(group -> 1 << group)
                    .sum();
            if (Longs.min(nextResiduals) >= 0 && (groups & usedGroups) == 0) {
                listFeasiblePatterns(instance, pattern | (1 << item), nextResiduals, groups | usedGroups, patterns);
            }
        }
    }
}
