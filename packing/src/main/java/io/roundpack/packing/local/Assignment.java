package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A mutable assignment of items to hosts, which may exceed capacities and violate conflicts. */
final class Assignment {
    static final int NO_HOST = -1;

    final ScaledItems items;
    private final PackingNode node;
    private final IntList[] itemsByHost;
    private final int[] hostByItem;
    /** Scaled load minus capacity, by host and dimension. Positive if and only if the exact load is too high. */
    private final int[][] excesses;

    private final int[] conflictCounts;
    private int hostCount;

    /** Creates an assignment in which no item has a host. */
    Assignment(ScaledItems items, int hostCount) {
        this.items = items;
        this.hostCount = hostCount;
        node = items.node;
        itemsByHost = new IntList[hostCount];
        hostByItem = new int[items.itemCount];
        Arrays.fill(hostByItem, NO_HOST);
        excesses = new int[hostCount][items.dimensionCount];
        conflictCounts = new int[hostCount];
        for (int host = 0; host < hostCount; host++) {
            itemsByHost[host] = new IntList();
            updateExcesses(host);
        }
    }

    /** Assigns the first {@code hostCount} of {@code loads}. Copies beyond a type's count are skipped. */
    static Assignment fromPatterns(ScaledItems items, List<Pattern> loads, int hostCount) {
        Assignment assignment = new Assignment(items, hostCount);
        int[] unplacedCounts = items.node.copyCounts();
        for (int host = 0; host < Math.min(hostCount, loads.size()); host++) {
            for (int type : loads.get(host).toArray()) {
                if (unplacedCounts[type] > 0) {
                    assignment.moveItem(items.firstItemByType[type] + --unplacedCounts[type], host);
                }
            }
            assignment.updateExcesses(host);
        }
        return assignment;
    }

    int getHostCount() {
        return hostCount;
    }

    int getHost(int item) {
        return hostByItem[item];
    }

    /** Returns the live list, which callers may reorder but not otherwise modify. */
    IntList getItems(int host) {
        return itemsByHost[host];
    }

    /** Returns the live array of excesses by dimension, which callers must not modify. */
    int[] getExcesses(int host) {
        return excesses[host];
    }

    int getConflictCount(int host) {
        return conflictCounts[host];
    }

    boolean isViolated(int host) {
        int maximum = conflictCounts[host];
        for (int excess : excesses[host]) {
            maximum = Math.max(maximum, excess);
        }
        return maximum > 0;
    }

    /** Moves {@code item} to {@code host} or {@link #NO_HOST}. Call {@link #updateExcesses} on both hosts afterwards. */
    void moveItem(int item, int host) {
        int oldHost = hostByItem[item];
        if (oldHost != NO_HOST) {
            itemsByHost[oldHost].removeValue(item);
            conflictCounts[oldHost] -= countConflicts(item, oldHost);
        }
        hostByItem[item] = host;
        if (host != NO_HOST) {
            conflictCounts[host] += countConflicts(item, host);
            itemsByHost[host].add(item);
        }
    }

    /** Returns how many other items on {@code host} conflict with {@code item}. */
    int countConflicts(int item, int host) {
        int type = items.types[item];
        if (!node.hasAnyConflict(type)) {
            return 0;
        }
        IntList hostItems = itemsByHost[host];
        int count = 0;
        for (int index = 0; index < hostItems.size(); index++) {
            int otherItem = hostItems.get(index);
            count += otherItem != item && node.hasConflict(type, items.types[otherItem]) ? 1 : 0;
        }
        return count;
    }

    void updateExcesses(int host) {
        IntList hostItems = itemsByHost[host];
        for (int dimension = 0; dimension < items.dimensionCount; dimension++) {
            // The exact excess is carryCount * 2^63 + remainder, with a non-negative remainder.
            long remainder = -node.getCapacity(dimension) & Long.MAX_VALUE;
            long carryCount = -1;
            for (int index = 0; index < hostItems.size(); index++) {
                remainder += node.getDemand(items.types[hostItems.get(index)], dimension);
                carryCount += remainder >>> 63;
                remainder &= Long.MAX_VALUE;
            }
            double excess = carryCount < 0 ? (double) (remainder | Long.MIN_VALUE) : carryCount * 0x1p63 + remainder;
            excesses[host][dimension] = (int) Math.ceil(excess * items.scales[dimension]);
        }
    }

    /** Unassigns the items of {@code host} and gives its index to the last host. */
    void removeHost(int host) {
        for (int item : itemsByHost[host].toArray()) {
            moveItem(item, NO_HOST);
        }
        hostCount--;
        for (int item : itemsByHost[hostCount].toArray()) {
            moveItem(item, host);
        }
        updateExcesses(host);
    }

    /** Returns the loads of the non-empty hosts. */
    List<Pattern> toPatterns() {
        List<Pattern> loads = new ArrayList<>();
        for (int host = 0; host < hostCount; host++) {
            int[] types = itemsByHost[host].toArray();
            for (int index = 0; index < types.length; index++) {
                types[index] = items.types[types[index]];
            }
            if (types.length > 0) {
                loads.add(Pattern.of(types));
            }
        }
        return loads;
    }
}
