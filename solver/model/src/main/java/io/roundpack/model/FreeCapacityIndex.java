package io.roundpack.model;

import java.util.Arrays;

/**
 * Excludes 64 hosts at a time that lack the free capacity for a demand. For each dimension and each of a few levels, it has a bit
 * for every host with at least that much free. The levels are quantiles of the items' demands.
 */
final class FreeCapacityIndex {
    private static final int LEVEL_COUNT = 64;
    private static final int MAX_SAMPLE_COUNT = 1024;

    /** By dimension, in ascending order. The first is 0. */
    private final long[][] levels;

    /** By {@code dimension * LEVEL_COUNT + level}, then by word. */
    private final long[][] hostMasks;

    /** @param freeCapacities by host, then dimension */
    FreeCapacityIndex(Instance instance, long[][] freeCapacities) {
        levels = new long[instance.getDimensionCount()][LEVEL_COUNT];
        long[] sample = new long[Math.min(MAX_SAMPLE_COUNT, instance.getItemCount())];
        for (int dimension = 0; dimension < levels.length; dimension++) {
            for (int index = 0; index < sample.length; index++) {
                sample[index] =
                        instance.getDemand((int) ((long) index * instance.getItemCount() / sample.length), dimension);
            }
            Arrays.sort(sample);
            for (int level = 1; level < LEVEL_COUNT; level++) {
                levels[dimension][level] = sample[(level - 1) * sample.length / (LEVEL_COUNT - 1)];
            }
        }
        hostMasks = new long[levels.length * LEVEL_COUNT][(freeCapacities.length + Long.SIZE - 1) / Long.SIZE];
        for (int host = 0; host < freeCapacities.length; host++) {
            addHost(host, freeCapacities[host]);
        }
    }

    private void addHost(int host, long[] freeCapacities) {
        for (int dimension = 0; dimension < levels.length; dimension++) {
            for (int level = 0; level < LEVEL_COUNT && levels[dimension][level] <= freeCapacities[dimension]; level++) {
                hostMasks[dimension * LEVEL_COUNT + level][host / Long.SIZE] |= 1L << host;
            }
        }
    }

    /** Returns the filter of the hosts that may have room for {@code demands}. */
    Filter createFilter(long[] demands) {
        long[][] masks = new long[demands.length][];
        for (int dimension = 0; dimension < demands.length; dimension++) {
            // Equal levels have equal masks, so any match will do.
            int index = Arrays.binarySearch(levels[dimension], demands[dimension]);
            masks[dimension] = hostMasks[dimension * LEVEL_COUNT + (index >= 0 ? index : -index - 2)];
        }
        return new Filter(masks);
    }

    /** A superset of the hosts with room for one demand vector. */
    static final class Filter {
        private final long[][] masks;

        private Filter(long[][] masks) {
            this.masks = masks;
        }

        /** Returns the last candidate up to {@code maxHost}, or -1. */
        int findPreviousHost(int maxHost) {
            long range = -1L >>> ~maxHost;
            for (int word = maxHost >> 6; word >= 0; word--, range = -1L) {
                long candidates = range;
                for (int dimension = 0; dimension < masks.length && candidates != 0; dimension++) {
                    candidates &= masks[dimension][word];
                }
                if (candidates != 0) {
                    return (word + 1) * Long.SIZE - 1 - Long.numberOfLeadingZeros(candidates);
                }
            }
            return -1;
        }
    }
}
