package io.roundpack.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.stream.IntStream;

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

    /** Indexes {@code idsByItem}, whose ids must be non-negative and strictly ascend within an item. It must not change. */
    ConflictGroups(int[][] idsByItem) {
        ids = listDistinctIds(idsByItem);
        boolean areIdsIndexes = ids.length == 0 || ids[ids.length - 1] == ids.length - 1;
        groupsByItem = new int[idsByItem.length][];
        offsets = new int[ids.length + 1];
        for (int item = 0; item < idsByItem.length; item++) {
            groupsByItem[item] = areIdsIndexes
                    ? idsByItem[item]
                    : Arrays.stream(idsByItem[item])
                            .map(id -> Arrays.binarySearch(ids, id))
                            .toArray();
            for (int group : groupsByItem[item]) {
                offsets[group + 1]++;
            }
        }
        for (int group = 0; group < ids.length; group++) {
            offsets[group + 1] += offsets[group];
        }
        items = new int[offsets[ids.length]];
        int[] nextIndexes = offsets.clone();
        for (int item = 0; item < idsByItem.length; item++) {
            for (int group : groupsByItem[item]) {
                items[nextIndexes[group]++] = item;
            }
        }
    }

    /** Returns the ids in ascending order. Only those that exceed the number of memberships need a sort. */
    private static int[] listDistinctIds(int[][] idsByItem) {
        int membershipCount =
                Arrays.stream(idsByItem).mapToInt(itemIds -> itemIds.length).sum();
        BitSet lowIds = new BitSet();
        IntStream.Builder highIds = IntStream.builder();
        for (int[] itemIds : idsByItem) {
            for (int id : itemIds) {
                if (id < membershipCount) {
                    lowIds.set(id);
                } else {
                    highIds.add(id);
                }
            }
        }
        return IntStream.concat(lowIds.stream(), highIds.build().sorted().distinct())
                .toArray();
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
    public int[] copyGroups(int item) {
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
