package io.roundpack.packing.local;

/** The origin of each item, which is the host where it needs no migration, and the cost of placing it elsewhere. */
final class MigrationCosts {
    private final int[] origins;
    private final int[] costs;
    private final IntList[] itemsByOrigin;

    /** An origin is below {@code hostCount}, or {@link Assignment#NO_HOST} for an item that migrates in any case. */
    MigrationCosts(int[] origins, int[] costs, int hostCount) {
        this.origins = origins;
        this.costs = costs.clone();
        itemsByOrigin = IntList.groupIndexes(origins, hostCount);
    }

    int getOrigin(int item) {
        return origins[item];
    }

    IntList getOriginalItems(int host) {
        return itemsByOrigin[host];
    }

    int getCost(int item) {
        return costs[item];
    }

    void addCost(int item, int change) {
        costs[item] += change;
    }

    /** Returns the cost of moving {@code items} away from {@code host}. */
    int computeDepartureCost(IntList items, int host) {
        int cost = 0;
        for (int index = 0; index < items.size(); index++) {
            cost += origins[items.get(index)] == host ? costs[items.get(index)] : 0;
        }
        return cost;
    }
}
