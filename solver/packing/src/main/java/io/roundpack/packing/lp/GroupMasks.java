package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/**
 * The large conflict groups as bit sets over ranks. Members of a group tend to have similar sizes and prices, so a scan
 * by price would otherwise reject hundreds of them one by one.
 */
final class GroupMasks {
    private static final int MIN_GROUP_SIZE = 16;
    private static final long[][] NO_MASKS = {};

    /** Empty if no group is large. */
    private final long[][][] masksByRank;

    /** The index of a type in {@code types} is its rank. */
    GroupMasks(PackingNode node, int[] types) {
        int groupCount = 0;
        for (int type : types) {
            int[] groups = node.getConflictGroups(type);
            groupCount = Math.max(groupCount, groups.length == 0 ? 0 : groups[groups.length - 1] + 1);
        }
        int[] sizes = new int[groupCount];
        boolean hasLargeGroup = false;
        for (int type : types) {
            for (int group : node.getConflictGroups(type)) {
                hasLargeGroup |= ++sizes[group] >= MIN_GROUP_SIZE;
            }
        }
        long[][] masks = new long[groupCount][];
        masksByRank = new long[hasLargeGroup ? types.length : 0][][];
        for (int rank = 0; rank < masksByRank.length; rank++) {
            long[][] rankMasks = NO_MASKS;
            for (int group : node.getConflictGroups(types[rank])) {
                if (sizes[group] >= MIN_GROUP_SIZE) {
                    if (masks[group] == null) {
                        masks[group] = new long[types.length / 64 + 1];
                    }
                    masks[group][rank / 64] |= 1L << rank;
                    rankMasks = Arrays.copyOf(rankMasks, rankMasks.length + 1);
                    rankMasks[rankMasks.length - 1] = masks[group];
                }
            }
            masksByRank[rank] = rankMasks;
        }
    }

    boolean isEmpty() {
        return masksByRank.length == 0;
    }

    /** Clears the bits of the 64 ranks from {@code firstRank} that share a large group with one of the first entries. */
    long removeConflicts(long candidates, int firstRank, int[] entries, int entryCount) {
        long remaining = candidates;
        for (int position = 0; position < entryCount && remaining != 0; position++) {
            for (long[] mask : masksByRank[entries[position]]) {
                remaining &= ~mask[firstRank >> 6];
            }
        }
        return remaining;
    }
}
