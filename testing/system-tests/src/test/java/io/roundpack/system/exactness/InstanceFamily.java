package io.roundpack.system.exactness;

import io.roundpack.model.Instance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;

/** Generators of instances with at most 12 items, each aimed at one kind of edge case. */
enum InstanceFamily {
    UNIFORM,
    EQUAL_ITEMS,
    ZERO_DEMANDS,
    EXACT_FITS,
    CONFLICTS,
    NEAR_LONG_MAX_VALUE,
    ABOVE_ROUNDED_LP;

    Instance generateInstance(Random random) {
        long[] capacities = random.longs(1 + random.nextInt(5), 6, 60).toArray();
        int itemCount = random.nextInt(8) == 0 ? 1 + random.nextInt(6) : 7 + random.nextInt(6);
        LongUnaryOperator uniformDemand = capacity -> random.nextLong(capacity / 8, capacity * 3 / 5 + 1);
        return switch (this) {
            case UNIFORM -> new Instance(capacities, drawDemands(itemCount, capacities, uniformDemand));
            case EQUAL_ITEMS -> {
                long[][] types = drawDemands(2 + random.nextInt(3), capacities, uniformDemand);
                yield new Instance(capacities, drawCopies(types, itemCount, random));
            }
            case ZERO_DEMANDS -> {
                LongUnaryOperator sparseDemand = capacity -> random.nextInt(2) * random.nextLong(capacity + 1);
                yield new Instance(capacities, drawDemands(itemCount, capacities, sparseDemand));
            }
            case EXACT_FITS -> new Instance(capacities, splitFullHosts(capacities, random));
            case CONFLICTS -> {
                long[][] types = drawDemands(5, capacities, capacity -> random.nextLong(capacity / 2));
                int[][] groups = new int[itemCount][];
                Arrays.setAll(
                        groups, item -> random.ints(random.nextInt(3), 0, 5).toArray());
                yield new Instance(capacities, drawCopies(types, itemCount, random), groups);
            }
            case NEAR_LONG_MAX_VALUE -> {
                // Whether a pattern fits depends on the lowest bits, which any scaled arithmetic drops.
                Arrays.setAll(capacities, dimension -> Long.MAX_VALUE - random.nextInt(3));
                LongUnaryOperator nearFraction = capacity -> capacity / random.nextInt(2, 5) + random.nextInt(-1, 2);
                yield new Instance(
                        capacities,
                        random.nextInt(4) == 0
                                ? splitFullHosts(capacities, random)
                                : drawDemands(itemCount, capacities, nearFraction));
            }
            case ABOVE_ROUNDED_LP -> ColoringInstances.generateInstance(random);
        };
    }

    private static long[][] drawDemands(int itemCount, long[] capacities, LongUnaryOperator drawDemand) {
        long[][] demands = new long[itemCount][];
        Arrays.setAll(demands, item -> Arrays.stream(capacities).map(drawDemand).toArray());
        return demands;
    }

    private static long[][] drawCopies(long[][] types, int itemCount, Random random) {
        return random.ints(itemCount, 0, types.length)
                .mapToObj(type -> types[type])
                .toArray(long[][]::new);
    }

    /** Splits each of a few hosts into three items that fill every dimension exactly. */
    private static long[][] splitFullHosts(long[] capacities, Random random) {
        List<long[]> demands = new ArrayList<>();
        for (int hostCount = random.nextInt(2, 5); hostCount > 0; hostCount--) {
            long[][] parts = drawDemands(3, capacities, capacity -> random.nextLong(capacity / 5, capacity / 2));
            Arrays.setAll(parts[2], dimension -> capacities[dimension] - parts[0][dimension] - parts[1][dimension]);
            Collections.addAll(demands, parts);
        }
        Collections.shuffle(demands, random);
        return demands.toArray(long[][]::new);
    }
}
