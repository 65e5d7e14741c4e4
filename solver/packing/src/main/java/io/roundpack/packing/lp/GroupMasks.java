package io.roundpack.packing.lp;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/**
 * The largest conflict groups as bit sets over ranks. Members of a group tend to have similar sizes and prices, so a scan
 * by price would otherwise reject hundreds of them one by one. The masks are only a filter, so their number is limited.
 */
final class GroupMasks {
    private static final int MIN_GROUP_SIZE = 16;
    private static final int MAX_MASK_COUNT = 256;
    private static final int MAX_MASKS_PER_RANK = 4;
    private static final int MEMBERSHIP_WORK = 6;

    /** The work of the constructor. */
    final long setupWork;

    /** Empty if no group has a mask. */
    private final long[][][] masksByRank;

    /** The index of a type in {@code types} is its rank. */
    GroupMasks(PackingNode node, int[] types) {
        int[] sizes = countMembers(node, types);
        setupWork = MEMBERSHIP_WORK * Arrays.stream(sizes).asLongStream().sum();
        int[] largeSizes = Arrays.stream(sizes)
                .filter(size -> size >= MIN_GROUP_SIZE)
                .sorted()
                .toArray();
        int minSize = largeSizes.length > MAX_MASK_COUNT
                ? largeSizes[largeSizes.length - MAX_MASK_COUNT - 1] + 1
                : MIN_GROUP_SIZE;
        long[][] masks = new long[sizes.length][];
        masksByRank = new long[largeSizes.length == 0 ? 0 : types.length][][];
        long[][] rankMasks = new long[MAX_MASKS_PER_RANK][];
        for (int rank = 0; rank < masksByRank.length; rank++) {
            int count = 0;
            for (int group : node.getConflictGroups(types[rank])) {
                if (sizes[group] >= minSize) {
                    if (masks[group] == null) {
                        masks[group] = new long[types.length / 64 + 1];
                    }
                    masks[group][rank / 64] |= 1L << rank;
                    if (count < MAX_MASKS_PER_RANK) {
                        rankMasks[count++] = masks[group];
                    }
                }
            }
            masksByRank[rank] = Arrays.copyOf(rankMasks, count);
        }
    }

    private static int[] countMembers(PackingNode node, int[] types) {
        int groupCount = 0;
        for (int type : types) {
            int[] groups = node.getConflictGroups(type);
            groupCount = Math.max(groupCount, groups.length == 0 ? 0 : groups[groups.length - 1] + 1);
        }
        int[] sizes = new int[groupCount];
        for (int type : types) {
            for (int group : node.getConflictGroups(type)) {
                sizes[group]++;
            }
        }
        return sizes;
    }

    boolean isEmpty() {
        return masksByRank.length == 0;
    }

    /** Clears bits of the 64 ranks from {@code firstRank} that conflict with one of the first {@code entryCount} entries. */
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
