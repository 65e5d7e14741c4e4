package io.roundpack.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;

/**
 * The items of each conflict group, in memory proportional to the memberships. Groups are indexed from 0 in the order
 * of their ids. Immutable.
 */
public final class ConflictGroups {
    /** From this size on, a bitset of a group's types is faster to add to a row, and costs few bytes per member. */
    private static final int MIN_BITSET_GROUP_SIZE = 128;

    private final int[] ids;
    /** The items of group g are those of {@link #items} from {@code offsets[g]} to {@code offsets[g + 1]}. */
    private final int[] offsets;

    private final int[] items;
    private final int[][] groupsByItem;

    /** Indexes {@code idsByItem}, whose ids must be non-negative and distinct within an item. */
    ConflictGroups(int[][] idsByItem) {
        long[] memberships = new long
                [Arrays.stream(idsByItem).mapToInt(itemIds -> itemIds.length).sum()];
        groupsByItem = new int[idsByItem.length][];
        for (int item = 0, index = 0; item < idsByItem.length; item++) {
            groupsByItem[item] = new int[idsByItem[item].length];
            for (int id : idsByItem[item]) {
                memberships[index++] = ((long) id << Integer.SIZE) | item;
            }
        }
        Arrays.sort(memberships);
        items = new int[memberships.length];
        int[] allIds = new int[items.length];
        int[] allOffsets = new int[items.length + 1];
        int[] groupCountByItem = new int[idsByItem.length];
        int groupCount = 0;
        for (int index = 0; index < items.length; index++) {
            int id = (int) (memberships[index] >> Integer.SIZE);
            if (groupCount == 0 || allIds[groupCount - 1] != id) {
                allIds[groupCount++] = id;
            }
            int item = (int) memberships[index];
            items[index] = item;
            groupsByItem[item][groupCountByItem[item]++] = groupCount - 1;
            allOffsets[groupCount] = index + 1;
        }
        ids = Arrays.copyOf(allIds, groupCount);
        offsets = Arrays.copyOf(allOffsets, groupCount + 1);
    }

    public int getGroupCount() {
        return ids.length;
    }

    public int getId(int group) {
        return ids[group];
    }

    public int getSize(int group) {
        return offsets[group + 1] - offsets[group];
    }

    /** Returns a member of {@code group}. They ascend with {@code index}. */
    public int getItem(int group, int index) {
        return items[offsets[group] + index];
    }

    /** Returns the indexes of the groups of {@code item}. */
    int[] copyGroups(int item) {
        return groupsByItem[item].clone();
    }

    /** Returns the first of the groups with the most items. */
    public OptionalInt findLargestGroup() {
        int largest = 0;
        for (int group = 1; group < ids.length; group++) {
            largest = getSize(group) > getSize(largest) ? group : largest;
        }
        return ids.length == 0 ? OptionalInt.empty() : OptionalInt.of(largest);
    }

    /**
     * Returns for each type the types with which it shares a group, itself included if it has one. A row has at most
     * one bit per type, and none for a type without a group.
     *
     * @param typeByItem numbers the types from 0. The items of one type must have equal groups.
     */
    public BitSet[] computeTypeConflicts(int[] typeByItem, int typeCount) {
        long[] row = new long[(typeCount + Long.SIZE - 1) / Long.SIZE];
        long[][] bitsetByGroup = new long[ids.length][];
        BitSet[] conflicts = new BitSet[typeCount];
        for (int item = 0; item < typeByItem.length; item++) {
            if (conflicts[typeByItem[item]] != null) {
                continue;
            }
            for (int group : groupsByItem[item]) {
                if (getSize(group) < MIN_BITSET_GROUP_SIZE) {
                    addTypes(group, typeByItem, row);
                    continue;
                }
                if (bitsetByGroup[group] == null) {
                    bitsetByGroup[group] = new long[row.length];
                    addTypes(group, typeByItem, bitsetByGroup[group]);
                }
                long[] bitset = bitsetByGroup[group];
                for (int word = 0; word < row.length; word++) {
                    row[word] |= bitset[word];
                }
            }
            conflicts[typeByItem[item]] = groupsByItem[item].length == 0 ? new BitSet(0) : BitSet.valueOf(row);
            Arrays.fill(row, 0);
        }
        return conflicts;
    }

    private void addTypes(int group, int[] typeByItem, long[] words) {
        for (int index = offsets[group]; index < offsets[group + 1]; index++) {
            int type = typeByItem[items[index]];
            words[type / Long.SIZE] |= 1L << type;
        }
    }
}
