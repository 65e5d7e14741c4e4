package io.roundpack.packing.node;

import io.roundpack.model.Instance;
import java.util.Arrays;

/** Seeded instances with equal items, zero demands and conflict groups. */
public final class RandomInstances {
    private RandomInstances() {}

    /** Returns items whose mean demand is {@code 1 / patternSize} of {@code capacity} in each dimension. */
    public static Instance create(long seed, int itemCount, int dimensionCount, long capacity, int patternSize) {
        SeededRandom random = new SeededRandom(seed);
        long[] capacities = new long[dimensionCount];
        Arrays.fill(capacities, capacity);
        long[][] demands = new long[itemCount][dimensionCount];
        int[][] conflictGroups = new int[itemCount][];
        for (int item = 0; item < itemCount; item++) {
            if (item > 0 && random.nextInt(4) == 0) {
                demands[item] = demands[item - 1];
                conflictGroups[item] = conflictGroups[item - 1];
            } else {
                Arrays.setAll(
                        demands[item], dimension -> Math.floorMod(random.nextLong(), capacity / patternSize * 2 + 1));
                conflictGroups[item] =
                        random.nextInt(5) == 0 ? new int[] {random.nextInt(1 + itemCount / 15)} : new int[0];
            }
        }
        return new Instance(capacities, demands, conflictGroups);
    }
}
