package io.roundpack.packing.local;

import io.roundpack.packing.node.PackingNode;
import io.roundpack.packing.node.Pattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A mutable assignment of items to hosts, which may exceed capacities and violate conflicts. */
final class Assignment {
    static final int NO_HOST = -1;
    /** Leaves room in an {@code int} for the demands of an exchange. */
    private static final int MAX_EXCESS = 1 << 30;

    final ScaledItems items;
    private final PackingNode node;
    private final IntList[] itemsByHost;
    private final IntList unassignedItems = new IntList();
    private final int[] hostByItem;
    /** Scaled load minus capacity, by host and dimension. Positive if and only if the exact load is too high. */
    private final int[][] excesses;

    private final int[] hostTypes;

    /** By host: its conflicting pairs, and the items that its type does not admit. */
    private final int[] conflictCounts;

    private int hostCount;

    /** Gives each of {@code patterns} a host of its type. Copies beyond a type's count are skipped. */
    Assignment(ScaledItems items, List<Pattern> patterns) {
        this.items = items;
        hostCount = patterns.size();
        hostTypes = patterns.stream().mapToInt(Pattern::getHostType).toArray();
        node = items.node;
        itemsByHost = IntList.createLists(hostCount);
        hostByItem = new int[items.itemCount];
        excesses = new int[hostCount][items.dimensionCount];
        conflictCounts = new int[hostCount];

        int[] hosts = findHosts(items, patterns);
        for (int item = 0; item < hosts.length; item++) {
            addItem(item, hosts[item]);
        }
        for (int host = 0; host < hostCount; host++) {
            updateExcesses(host);
        }
    }

    private static int[] findHosts(ScaledItems items, List<Pattern> patterns) {
        int[] hosts = new int[items.itemCount];
        Arrays.fill(hosts, NO_HOST);
        int[] unplacedCounts = items.node.copyCounts();
        for (int host = 0; host < patterns.size(); host++) {
            for (int type : patterns.get(host).toArray()) {
                if (unplacedCounts[type] > 0) {
                    hosts[items.firstItemByType[type] + --unplacedCounts[type]] = host;
                }
            }
        }
        return hosts;
    }

    int getHostCount() {
        return hostCount;
    }

    /** Returns the live list, which callers may reorder but not otherwise modify. */
    IntList getItems(int host) {
        return host == NO_HOST ? unassignedItems : itemsByHost[host];
    }

    /** Returns the live array of excesses by dimension, which callers must not modify. */
    int[] getExcesses(int host) {
        return excesses[host];
    }

    int getHostType(int host) {
        return hostTypes[host];
    }

    /** Returns a copy of {@code type} without a host, which must exist. */
    int findUnassignedItem(int type) {
        return Arrays.stream(unassignedItems.toArray())
                .filter(item -> items.types[item] == type)
                .findFirst()
                .orElseThrow();
    }

    int getConflictCount(int host) {
        return conflictCounts[host];
    }

    /** Ignores the price dimension, since heuristic prices may exclude feasible patterns. */
    boolean isViolated(int host) {
        int maximum = conflictCounts[host];
        for (int dimension = 0; dimension < items.resourceCount; dimension++) {
            maximum = Math.max(maximum, excesses[host][dimension]);
        }
        return maximum > 0;
    }

    /** Moves {@code item} to {@code host} or {@link #NO_HOST}. Call {@link #updateExcesses} on both hosts afterwards. */
    void moveItem(int item, int host) {
        int oldHost = hostByItem[item];
        getItems(oldHost).removeValue(item);
        if (oldHost != NO_HOST) {
            conflictCounts[oldHost] -= countConflicts(item, oldHost);
        }
        addItem(item, host);
    }

    private void addItem(int item, int host) {
        hostByItem[item] = host;
        getItems(host).add(item);
        if (host != NO_HOST) {
            conflictCounts[host] += countConflicts(item, host);
        }
    }

    /** Returns the conflicts of {@code item} with {@code host} and its other items. */
    int countConflicts(int item, int host) {
        return items.countConflicts(item, itemsByHost[host]) + items.countBarred(item, hostTypes[host]);
    }

    /** Moves {@code outgoing} from {@code host} to {@code otherHost}, and {@code incoming} back. */
    void exchangeItems(int host, IntList outgoing, int otherHost, IntList incoming) {
        for (int index = 0; index < outgoing.size(); index++) {
            moveItem(outgoing.get(index), otherHost);
        }
        for (int index = 0; index < incoming.size(); index++) {
            moveItem(incoming.get(index), host);
        }
        updateExcesses(host);
        updateExcesses(otherHost);
    }

    /** Returns the number of conflicts on {@code host} once {@code incoming} has replaced {@code outgoing}. */
    int countConflictsAfter(int host, IntList outgoing, IntList incoming) {
        IntList hostItems = itemsByHost[host];
        int removedCount = conflictCounts[host] == 0
                ? 0
                : items.countConflicts(outgoing, hostItems) - items.countConflicts(outgoing, outgoing) / 2;
        int addedCount = items.countConflicts(incoming, hostItems)
                - items.countConflicts(incoming, outgoing)
                + items.countConflicts(incoming, incoming) / 2;
        return conflictCounts[host]
                - removedCount
                + addedCount
                - items.countBarred(outgoing, hostTypes[host])
                + items.countBarred(incoming, hostTypes[host]);
    }

    void updateExcesses(int host) {
        IntList hostItems = itemsByHost[host];
        if (items.dimensionCount > items.resourceCount) {
            long excess = -items.priceCapacities[hostTypes[host]];
            for (int index = 0; index < hostItems.size(); index++) {
                excess += items.demands[hostItems.get(index) * items.dimensionCount + items.resourceCount];
            }
            excesses[host][items.resourceCount] = (int) Math.min(MAX_EXCESS, excess);
        }
        for (int dimension = 0; dimension < items.resourceCount; dimension++) {
            // The exact excess is carryCount * 2^63 + remainder, with a non-negative remainder.
            long capacity = node.getHostCapacity(hostTypes[host], items.resources[dimension]);
            long remainder = -capacity & Long.MAX_VALUE;
            long carryCount = -Long.signum(capacity);
            for (int index = 0; index < hostItems.size(); index++) {
                remainder += node.getDemand(items.types[hostItems.get(index)], items.resources[dimension]);
                carryCount += remainder >>> 63;
                remainder &= Long.MAX_VALUE;
            }
            double excess = carryCount < 0 ? (double) (remainder | Long.MIN_VALUE) : carryCount * 0x1p63 + remainder;
            excesses[host][dimension] = (int) Math.min(MAX_EXCESS, Math.ceil(excess * items.scales[dimension]));
        }
    }

    /** Unassigns the items of the host with the lowest sum of squared norms, and gives its index to the last host. Needs identical hosts. */
    void removeSmallestHost() {
        int smallestHost = 0;
        double minSize = Double.POSITIVE_INFINITY;
        for (int host = 0; host < hostCount; host++) {
            double size = 0;
            for (int index = 0; index < itemsByHost[host].size(); index++) {
                size += items.squaredNorms[itemsByHost[host].get(index)];
            }
            if (size < minSize) {
                minSize = size;
                smallestHost = host;
            }
        }
        for (int item : itemsByHost[smallestHost].toArray()) {
            moveItem(item, NO_HOST);
        }
        hostCount--;
        for (int item : itemsByHost[hostCount].toArray()) {
            moveItem(item, smallestHost);
        }
        updateExcesses(smallestHost);
    }

    /** Returns the patterns of the non-empty hosts. */
    List<Pattern> toPatterns() {
        List<Pattern> patterns = new ArrayList<>();
        for (int host = 0; host < hostCount; host++) {
            int[] types = itemsByHost[host].toArray();
            for (int index = 0; index < types.length; index++) {
                types[index] = items.types[types[index]];
            }
            if (types.length > 0) {
                patterns.add(Pattern.of(types).withHostType(hostTypes[host]));
            }
        }
        return patterns;
    }
}
