package io.roundpack.migration.search;

import java.util.Arrays;

final class Indexes {
    private Indexes() {}

    /** Returns, for each key below {@code keyCount}, its indexes in {@code keys}. Negative keys are skipped. */
    static int[][] groupIndexes(int[] keys, int keyCount) {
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

    /** Returns a bound on the host indexes of {@code hostByItem} and of the existing hosts. */
    static int findHostLimit(int[] hostByItem, int existingHostCount) {
        return Math.max(existingHostCount, Arrays.stream(hostByItem).max().orElseThrow() + 1);
    }
}
