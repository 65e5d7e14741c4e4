package io.roundpack.migration.exchange;

import static io.roundpack.migration.instance.MigrationInstance.NO_HOST;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import java.util.Arrays;

/**
 * The feasible placement of the items on some hosts. Both are numbered from 0, so that the arrays of a part fit the processor's cache.
 * It changes only by exchanges between two hosts, which it checks exactly. Callers must not modify its arrays.
 */
final class PartPlacement {
    final int dimensionCount;
    /** Indexed by {@code item * dimensionCount + dimension}, and likewise by host. */
    final long[] demands;

    final long[] residuals;
    /** By item. An origin outside the part is {@link MigrationInstance#NO_HOST}. */
    final int[] origins;

    final int[] hostByItem;
    final int[] moveCosts;
    final boolean[] isPinned;
    /** By host: its items, in the first {@link #memberCounts} elements. */
    final int[][] members;

    final int[] memberCounts;
    final int[][] itemsByOrigin;

    private final MigrationInstance migrationInstance;
    private final int[] instanceHosts;
    private final int[] instanceItems;
    /** By item: whether it has a conflict group or a restriction. */
    private final boolean[] hasRules;

    /** The items that the pending exchange takes from either host to the other. */
    private int[] exchangedItems = new int[16];

    private int exchangedCount;
    private int firstHost;
    private int secondHost;
    private int exchangeCost;
    private int savedMoveCount;
    private long work;

    /** @param hosts the instance's indexes of the part's hosts, which may be empty in the feasible {@code placement} */
    PartPlacement(MigrationInstance migrationInstance, int[] placement, int[] hosts) {
        this.migrationInstance = migrationInstance;
        Instance instance = migrationInstance.getInstance();
        HostTable table = migrationInstance.getHosts();
        instanceHosts = hosts;
        int[] indexByHost =
                new int[Indexes.findHostLimit(placement, Indexes.findHostLimit(hosts, table.getListedCount()))];
        Arrays.fill(indexByHost, NO_HOST);
        for (int index = 0; index < hosts.length; index++) {
            indexByHost[hosts[index]] = index;
        }
        instanceItems = Arrays.stream(Indexes.groupIndexes(
                        Arrays.stream(placement).map(host -> indexByHost[host]).toArray(), hosts.length))
                .flatMapToInt(Arrays::stream)
                .toArray();
        dimensionCount = instance.getDimensionCount();
        demands = new long[instanceItems.length * dimensionCount];
        residuals = new long[hosts.length * dimensionCount];
        Arrays.setAll(residuals, index -> table.getCapacities(hosts[index / dimensionCount])[index % dimensionCount]);
        origins = new int[instanceItems.length];
        hostByItem = new int[origins.length];
        moveCosts = new int[origins.length];
        isPinned = new boolean[origins.length];
        hasRules = new boolean[origins.length];
        for (int item = 0; item < origins.length; item++) {
            int instanceItem = instanceItems[item];
            int origin = migrationInstance.getOrigin(instanceItem);
            origins[item] = origin == NO_HOST ? NO_HOST : indexByHost[origin];
            hostByItem[item] = indexByHost[placement[instanceItem]];
            moveCosts[item] = migrationInstance.getMoveCost(instanceItem);
            isPinned[item] = migrationInstance.isPinned(instanceItem);
            hasRules[item] = migrationInstance.countConflictGroups(instanceItem) > 0
                    || instance.getHostSupply().getRestriction(instanceItem) != HostSupply.UNRESTRICTED;
            for (int dimension = 0; dimension < dimensionCount; dimension++) {
                demands[item * dimensionCount + dimension] = instance.getDemand(instanceItem, dimension);
                residuals[hostByItem[item] * dimensionCount + dimension] -= instance.getDemand(instanceItem, dimension);
            }
        }
        members = Indexes.groupIndexes(hostByItem, hosts.length);
        memberCounts = Arrays.stream(members).mapToInt(items -> items.length).toArray();
        itemsByOrigin = Indexes.groupIndexes(origins, hosts.length);
        work = 20L * placement.length + (100L + 10L * dimensionCount) * origins.length;
    }

    int countHosts() {
        return instanceHosts.length;
    }

    /** Returns that of a new host, which no other exceeds. */
    long getMaxCapacity(int dimension) {
        return migrationInstance.getInstance().getCapacity(dimension);
    }

    boolean isKeptOn(int host) {
        return migrationInstance.getHosts().isKeptOn(instanceHosts[host]);
    }

    int getHostCost(int host) {
        return migrationInstance.getHosts().getCost(instanceHosts[host]);
    }

    /** Returns how many fewer VMs move than at the start. */
    int getSavedMoveCount() {
        return savedMoveCount;
    }

    /** Returns the work since the last call. */
    long takeWork() {
        long taken = work;
        work = 0;
        return taken;
    }

    /** Sets the hosts of the part's items in the instance's {@code placement}. */
    void writeHosts(int[] placement) {
        for (int item = 0; item < hostByItem.length; item++) {
            placement[instanceItems[item]] = instanceHosts[hostByItem[item]];
        }
    }

    /** Starts an empty exchange between two different hosts. */
    void startExchange(int first, int second) {
        firstHost = first;
        secondHost = second;
        exchangedCount = 0;
        exchangeCost = 0;
    }

    /** Adds an item of either host to the exchange, once. */
    void addItem(int item) {
        if (exchangedCount == exchangedItems.length) {
            exchangedItems = Arrays.copyOf(exchangedItems, 2 * exchangedCount);
        }
        exchangedItems[exchangedCount++] = item;
        if (origins[item] == hostByItem[item]) {
            exchangeCost += moveCosts[item];
        } else if (origins[item] == getTarget(item)) {
            exchangeCost -= moveCosts[item];
        }
        work += 8;
    }

    /** Returns the moves that the exchange adds. */
    int getExchangeCost() {
        return exchangeCost;
    }

    private int getTarget(int item) {
        return firstHost + secondHost - hostByItem[item];
    }

    /** Applies the exchange if the placement stays feasible, and returns whether it has. */
    boolean tryExchange() {
        if (!meetsCapacities() || !meetsRules()) {
            return false;
        }
        for (int index = 0; index < exchangedCount; index++) {
            moveItem(exchangedItems[index]);
        }
        savedMoveCount -= exchangeCost;
        return true;
    }

    private boolean meetsCapacities() {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            // The demands of either side fit one host, so the difference cannot overflow.
            long gain = 0;
            for (int index = 0; index < exchangedCount; index++) {
                int item = exchangedItems[index];
                long demand = demands[item * dimensionCount + dimension];
                gain += hostByItem[item] == firstHost ? demand : -demand;
            }
            work += 6 + 2L * exchangedCount;
            if (-gain > residuals[firstHost * dimensionCount + dimension]
                    || gain > residuals[secondHost * dimensionCount + dimension]) {
                return false;
            }
        }
        return true;
    }

    /** Items that change hosts together have shared one, so only those that stay can conflict with them. */
    private boolean meetsRules() {
        for (int index = 0; index < exchangedCount; index++) {
            int item = exchangedItems[index];
            if (isPinned[item] || (hasRules[item] && !canJoin(item, getTarget(item)))) {
                return false;
            }
        }
        return true;
    }

    private boolean canJoin(int item, int host) {
        work += 20;
        if (!migrationInstance.getHosts().acceptsItem(instanceHosts[host], instanceItems[item])) {
            return false;
        }
        for (int position = 0; position < memberCounts[host]; position++) {
            int member = members[host][position];
            work += 2 + migrationInstance.estimateConflictWork(instanceItems[item], instanceItems[member]);
            if (migrationInstance.hasConflict(instanceItems[item], instanceItems[member]) && !isExchanged(member)) {
                return false;
            }
        }
        return true;
    }

    private boolean isExchanged(int item) {
        work += exchangedCount;
        for (int index = 0; index < exchangedCount; index++) {
            if (exchangedItems[index] == item) {
                return true;
            }
        }
        return false;
    }

    private void moveItem(int item) {
        int source = hostByItem[item];
        int target = getTarget(item);
        int position = 0;
        while (members[source][position] != item) {
            position++;
        }
        members[source][position] = members[source][--memberCounts[source]];
        if (memberCounts[target] == members[target].length) {
            members[target] = Arrays.copyOf(members[target], 2 * memberCounts[target] + 2);
        }
        members[target][memberCounts[target]++] = item;
        hostByItem[item] = target;
        // A residual may wrap around while the exchange is incomplete, and is exact again at its end.
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            residuals[source * dimensionCount + dimension] += demands[item * dimensionCount + dimension];
            residuals[target * dimensionCount + dimension] -= demands[item * dimensionCount + dimension];
        }
        work += 25 + position + 2L * dimensionCount;
    }
}
