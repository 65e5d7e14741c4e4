package io.roundpack.migration.columns;

import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.Instance;
import java.util.Comparator;

/** A feasible assignment of some items to the hosts that may be on. Callers must not modify its arrays. */
public final class Draft {
    /** Best first. A host is worth more than any moves, so placing an item is too. */
    public static final Comparator<Draft> ORDER =
            Comparator.<Draft>comparingDouble(draft -> draft.unplacedSize).thenComparingInt(draft -> draft.movedCount);

    /** Keeps an item without demands from counting as placed. */
    private static final double MIN_SIZE = 1e-3;

    /** {@link MigrationInstance#NO_HOST} for an item that is left out. */
    public final int[] hostByItem;
    /** Ascending. They include every host with an item, and those that are kept on. */
    public final int[] activeHosts;
    /** The sum of {@link #computeSize} over the items that are left out. */
    public final double unplacedSize;

    public final int movedCount;

    public Draft(MigrationInstance migrationInstance, int[] hostByItem, int[] activeHosts) {
        this.hostByItem = hostByItem;
        this.activeHosts = activeHosts;
        double size = 0;
        for (int item = 0; item < hostByItem.length; item++) {
            size += hostByItem[item] == MigrationInstance.NO_HOST
                    ? computeSize(migrationInstance.getInstance(), item)
                    : 0;
        }
        unplacedSize = size;
        movedCount = migrationInstance.countMovedVms(hostByItem);
    }

    public boolean isComplete() {
        return unplacedSize == 0;
    }

    /** Returns the greatest fraction of the largest host that {@code item} takes in a dimension. It is positive. */
    public static double computeSize(Instance instance, int item) {
        double size = MIN_SIZE;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            size = Math.max(size, (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension));
        }
        return size;
    }
}
