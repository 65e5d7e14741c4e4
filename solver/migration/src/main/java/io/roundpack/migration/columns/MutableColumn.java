package io.roundpack.migration.columns;

import io.roundpack.packing.node.PackingNode;
import java.util.Arrays;

/** A pattern under construction. It checks capacities and conflicts, and leaves the restrictions to its caller. */
final class MutableColumn {
    /** The mispredicted branches of a candidate that fits but has a conflict. */
    private static final long REJECTION_WORK = 16;

    final long[] residuals;
    /** The first {@link #size} are the pattern. */
    int[] members = new int[16];

    int size;
    private long conflictWork;
    private final HostModel model;
    private final int dimensionCount;
    private final boolean[] isMember;

    MutableColumn(HostModel model) {
        this.model = model;
        dimensionCount = model.dimensionCount;
        residuals = new long[dimensionCount];
        isMember = new boolean[model.migrationInstance.getItemCount()];
    }

    boolean contains(int item) {
        return isMember[item];
    }

    /** Starts an empty pattern for {@code host}. */
    void clear(int host) {
        while (size > 0) {
            isMember[members[--size]] = false;
        }
        System.arraycopy(model.migrationInstance.getHosts().getCapacities(host), 0, residuals, 0, dimensionCount);
    }

    boolean canAdd(int item) {
        return !isMember[item] && findShortDimension(item) < 0 && findConflict(item) < 0;
    }

    /** Returns a dimension in which {@code item} does not fit, or -1. */
    private int findShortDimension(int item) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            if (residuals[dimension] < model.demands[item * dimensionCount + dimension]) {
                return dimension;
            }
        }
        return -1;
    }

    /** Returns the index of a member that conflicts with {@code item}, or -1. */
    private int findConflict(int item) {
        for (int index = model.node.hasAnyConflict(item) ? 0 : size; index < size; index++) {
            conflictWork += PackingNode.CONFLICT_TEST_WORK;
            // The rows of the members stay in the cache, unlike those of the candidates.
            if (model.node.hasConflict(members[index], item)) {
                conflictWork += REJECTION_WORK;
                return index;
            }
        }
        return -1;
    }

    /** Returns the work of {@link #findConflict} since the last call. */
    long takeConflictWork() {
        long work = conflictWork;
        conflictWork = 0;
        return work;
    }

    /** {@code item} must fit. */
    void addItem(int item) {
        if (size == members.length) {
            members = Arrays.copyOf(members, 2 * size);
        }
        members[size++] = item;
        isMember[item] = true;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[dimension] -= model.demands[item * dimensionCount + dimension];
        }
    }

    /** Removes the member at {@code index}, whose position the last one takes. */
    void removeMember(int index) {
        int item = members[index];
        members[index] = members[--size];
        isMember[item] = false;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[dimension] += model.demands[item * dimensionCount + dimension];
        }
    }

    int[] copySortedItems() {
        int[] items = Arrays.copyOf(members, size);
        Arrays.sort(items);
        return items;
    }
}
