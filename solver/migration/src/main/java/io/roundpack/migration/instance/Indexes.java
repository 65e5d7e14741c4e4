package io.roundpack.migration.instance;

import java.util.Arrays;

public final class Indexes {
    private Indexes() {}

    /** Returns, for each key below {@code keyCount}, its indexes in {@code keys}. Negative keys are skipped. */
    public static int[][] groupIndexes(int[] keys, int keyCount) {
        int[] counts = new int[keyCount];
        Arrays.stream(keys).filter(key -> key >= 0).forEach(key -> counts[key]++);
        int[][] groups = new int[keyCount][];
        Arrays.setAll(groups, key -> new int[counts[key]]);
        for (int index = keys.length - 1; index >= 0; index--) {
            if (keys[index] >= 0) {
                groups[keys[index]][--counts[keys[index]]] = index;
            }
        }
        return groups;
    }

    /** Returns a number above every index in {@code hosts}, and at least {@code minLimit}. */
    public static int findHostLimit(int[] hosts, int minLimit) {
        return Math.max(minLimit, Arrays.stream(hosts).max().orElse(-1) + 1);
    }
}
