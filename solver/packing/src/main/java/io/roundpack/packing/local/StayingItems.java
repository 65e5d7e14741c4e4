package io.roundpack.packing.local;

import static io.roundpack.packing.local.ItemOrigins.NO_ORIGIN;

/** Finds the items of a host that need no move: those of the origin of its host type from which it has the most. */
final class StayingItems {
    /** In the units of {@link ExchangeBlock#computePenalty}. */
    static final float MOVE_COST = ScaledItems.CAPACITY * 0.02f;

    private final ItemOrigins origins;
    private final int[] types;

    /** By origin. All are 0 between calls. */
    private final int[] itemCounts;

    StayingItems(ItemOrigins origins, ScaledItems items) {
        this.origins = origins;
        types = items.types;
        itemCounts = new int[origins.hostTypeByOrigin().length];
    }

    /** Moves the staying items to the end of {@code hostItems}, and returns the index of the first one. */
    int partitionItems(IntList hostItems, int hostType) {
        int origin = findOrigin(hostItems, hostType);
        int movingCount = 0;
        for (int index = 0; index < hostItems.size(); index++) {
            if (origin == NO_ORIGIN || getOrigin(hostItems.get(index)) != origin) {
                hostItems.swap(index, movingCount++);
            }
        }
        return movingCount;
    }

    private int findOrigin(IntList hostItems, int hostType) {
        int bestOrigin = NO_ORIGIN;
        for (int index = 0; index < hostItems.size(); index++) {
            int origin = getOrigin(hostItems.get(index));
            if (origin != NO_ORIGIN
                    && origins.hostTypeByOrigin()[origin] == hostType
                    && ++itemCounts[origin] > itemCounts[bestOrigin]) {
                bestOrigin = origin;
            }
        }
        for (int index = 0; index < hostItems.size(); index++) {
            itemCounts[getOrigin(hostItems.get(index))] = 0;
        }
        return bestOrigin;
    }

    private int getOrigin(int item) {
        return origins.originByType()[types[item]];
    }
}
