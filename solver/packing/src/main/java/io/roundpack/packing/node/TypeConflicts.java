package io.roundpack.packing.node;

import io.roundpack.model.ConflictGroups;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The symmetric relation of the types that must not share a host. Immutable. It is a bit matrix while that is small. Otherwise
 * the matrix holds only the conflicts from branching, and the others are looked up in the groups, in linear memory.
 */
final class TypeConflicts {
    /** About 64 MB, which covers 22,000 types that all have a group. */
    private static final long MAX_MATRIX_BIT_COUNT = 500_000_000;

    private static final BitSet EMPTY_ROW = new BitSet(0);

    /** Rows are shared between relations and never modified. */
    private final BitSet[] rows;

    /** By type, ascending group ids. */
    private final int[][] groups;

    /** Each group id with each of its types, as ascending pairs. Null if {@link #rows} holds the groups' conflicts too. */
    private final long @Nullable [] memberships;

    private TypeConflicts(BitSet[] rows, int[][] groups, long @Nullable [] memberships) {
        this.rows = rows;
        this.groups = groups;
        this.memberships = memberships;
    }

    /** @param groups by type, the ascending group ids that all its items have in {@code itemGroups} */
    static TypeConflicts create(ConflictGroups itemGroups, int[] typeByItem, int[][] groups) {
        long rowCount = Arrays.stream(groups).filter(ids -> ids.length > 0).count();
        return rowCount * groups.length <= MAX_MATRIX_BIT_COUNT
                ? new TypeConflicts(itemGroups.computeTypeConflicts(typeByItem, groups.length), groups, null)
                : createSparse(groups);
    }

    /** Returns the relation of {@code groups} without a matrix. */
    static TypeConflicts createSparse(int[][] groups) {
        BitSet[] rows = new BitSet[groups.length];
        Arrays.fill(rows, EMPTY_ROW);
        return new TypeConflicts(rows, groups, listMemberships(groups));
    }

    private static long[] listMemberships(int[][] groups) {
        long[] memberships =
                new long[Arrays.stream(groups).mapToInt(ids -> ids.length).sum()];
        for (int type = 0, index = 0; type < groups.length; type++) {
            for (int id : groups[type]) {
                memberships[index++] = encodeMembership(id, type);
            }
        }
        Arrays.sort(memberships);
        return memberships;
    }

    private static long encodeMembership(int groupId, int type) {
        return ((long) groupId << Integer.SIZE) | type;
    }

    int[] getGroups(int type) {
        return groups[type];
    }

    long countMemberships() {
        return Arrays.stream(groups).mapToLong(ids -> ids.length).sum();
    }

    boolean hasConflict(int firstType, int secondType) {
        return rows[firstType].get(secondType)
                || (memberships != null && hasCommonId(groups[firstType], groups[secondType]));
    }

    private static boolean hasCommonId(int[] firstIds, int[] secondIds) {
        for (int first = 0, second = 0; first < firstIds.length && second < secondIds.length; ) {
            if (firstIds[first] == secondIds[second]) {
                return true;
            } else if (firstIds[first] < secondIds[second]) {
                first++;
            } else {
                second++;
            }
        }
        return false;
    }

    boolean hasAnyConflict(int type) {
        return !rows[type].isEmpty() || (memberships != null && groups[type].length > 0);
    }

    /** Returns the lowest type from {@code fromType} on that conflicts with {@code type}, or -1. */
    int findNextConflict(int type, int fromType) {
        int next = rows[type].nextSetBit(fromType);
        if (memberships == null) {
            return next;
        }
        for (int id : groups[type]) {
            int index = Arrays.binarySearch(memberships, encodeMembership(id, fromType));
            index = index < 0 ? -index - 1 : index;
            if (index < memberships.length && memberships[index] >> Integer.SIZE == id) {
                int member = (int) memberships[index];
                next = next < 0 ? member : Math.min(next, member);
            }
        }
        return next;
    }

    /** Appends a type that conflicts with each earlier type that either argument conflicts with. */
    TypeConflicts addComposite(int firstType, int secondType) {
        int composite = rows.length;
        BitSet inherited = copyConflicts(firstType);
        inherited.or(copyConflicts(secondType));
        BitSet[] childRows = Arrays.copyOf(rows, composite + 1);
        childRows[composite] = inherited;
        inherited.stream().forEach(type -> setBit(childRows, type, composite));
        int[][] childGroups = Arrays.copyOf(groups, composite + 1);
        childGroups[composite] = groups[firstType];
        return new TypeConflicts(childRows, childGroups, memberships);
    }

    private BitSet copyConflicts(int type) {
        BitSet row = (BitSet) rows[type].clone();
        if (memberships != null) {
            for (int other = findNextConflict(type, 0); other >= 0; other = findNextConflict(type, other + 1)) {
                row.set(other);
            }
        }
        return row;
    }

    TypeConflicts addConflict(int firstType, int secondType) {
        BitSet[] childRows = rows.clone();
        setBit(childRows, firstType, secondType);
        setBit(childRows, secondType, firstType);
        return new TypeConflicts(childRows, groups, memberships);
    }

    private static void setBit(BitSet[] rows, int type, int otherType) {
        rows[type] = (BitSet) rows[type].clone();
        rows[type].set(otherType);
    }

    /** Returns the relation whose type {@code i} is {@code types[i]}. */
    TypeConflicts selectTypes(int[] types) {
        int[] selectedIds = new int[rows.length];
        Arrays.fill(selectedIds, -1);
        for (int index = 0; index < types.length; index++) {
            selectedIds[types[index]] = index;
        }
        BitSet[] selectedRows = new BitSet[types.length];
        int[][] selectedGroups = new int[types.length][];
        for (int index = 0; index < types.length; index++) {
            selectedGroups[index] = groups[types[index]];
            BitSet row = rows[types[index]];
            selectedRows[index] = row.isEmpty() ? row : new BitSet();
            for (int other = row.nextSetBit(0); other >= 0; other = row.nextSetBit(other + 1)) {
                if (selectedIds[other] >= 0) {
                    selectedRows[index].set(selectedIds[other]);
                }
            }
        }
        return new TypeConflicts(
                selectedRows, selectedGroups, memberships == null ? null : listMemberships(selectedGroups));
    }
}
