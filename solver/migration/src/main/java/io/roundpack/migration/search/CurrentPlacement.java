package io.roundpack.migration.search;

import static io.roundpack.migration.instance.MigrationInstance.NO_HOST;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** Completes the current placement: each item stays on its origin, and one without an origin takes an existing host with room. */
public final class CurrentPlacement {
    private final MigrationInstance migrationInstance;
    private final Instance instance;
    private final HostTable table;
    private final WorkBudget budget;
    private final int[] hostByItem;
    /** By listed host and dimension, the free capacity. */
    private final long[][] residuals;
    /** By host, its items that are in a conflict group. */
    private final ListMultimap<Integer, Integer> groupedItems = ArrayListMultimap.create();

    /** The existing hosts. The first {@link #activeCount} hold an item or are kept on. */
    private final int[] hosts;

    private int activeCount;
    /** The index in {@link #hosts} at which the next search starts, so that the items spread over the hosts. */
    private int nextIndex;

    private CurrentPlacement(MigrationInstance migrationInstance, WorkBudget budget) {
        this.migrationInstance = migrationInstance;
        this.budget = budget;
        instance = migrationInstance.getInstance();
        table = migrationInstance.getHosts();
        hostByItem = migrationInstance.copyOrigins();
        residuals = new long[table.getListedCount()][];
        Arrays.setAll(residuals, host -> table.getCapacities(host).clone());
        int[] activeHosts = table.listActiveHosts(hostByItem);
        activeCount = activeHosts.length;
        hosts = IntStream.concat(Arrays.stream(activeHosts), IntStream.range(0, table.getListedCount()))
                .filter(table::acceptsVms)
                .distinct()
                .toArray();
    }

    /** Returns the host of each item, or nothing if the origins violate a rule or an item has found no host. */
    public static Optional<int[]> completePlacement(MigrationInstance migrationInstance, WorkBudget budget) {
        return new CurrentPlacement(migrationInstance, budget).assignItems();
    }

    private Optional<int[]> assignItems() {
        for (int item = 0; item < hostByItem.length; item++) {
            if (hostByItem[item] != NO_HOST && !tryAssignment(item, hostByItem[item])) {
                return Optional.empty();
            }
        }
        for (int item : listUnassignedItems()) {
            WorkBudget.checkInterrupt();
            if (!assignToActiveHost(item) && !assignToEmptyHost(item)) {
                return Optional.empty();
            }
        }
        return Optional.of(hostByItem);
    }

    /** Returns the items with a restriction first, and otherwise by descending size. */
    private int[] listUnassignedItems() {
        return Ints.toArray(IntStream.range(0, hostByItem.length)
                .filter(item -> hostByItem[item] == NO_HOST)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(
                                item -> instance.getHostSupply().getRestriction(item) == HostSupply.UNRESTRICTED)
                        .thenComparingDouble(item -> -computeSize(item)))
                .toList());
    }

    private double computeSize(int item) {
        double size = 0;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            size += (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
        }
        return size;
    }

    private boolean assignToActiveHost(int item) {
        for (int attempt = 0; attempt < activeCount; attempt++) {
            nextIndex = (nextIndex + 1) % activeCount;
            if (tryAssignment(item, hosts[nextIndex])) {
                return true;
            }
        }
        return false;
    }

    private boolean assignToEmptyHost(int item) {
        for (int index = activeCount; index < hosts.length; index++) {
            if (tryAssignment(item, hosts[index])) {
                Ints.rotate(hosts, 1, activeCount++, index + 1);
                return true;
            }
        }
        return false;
    }

    private boolean tryAssignment(int item, int host) {
        long[] residual = residuals[host];
        budget.charge(10L + residual.length);
        for (int dimension = 0; dimension < residual.length; dimension++) {
            if (instance.getDemand(item, dimension) > residual[dimension]) {
                return false;
            }
        }
        boolean isGrouped = migrationInstance.countConflictGroups(item) > 0;
        if (!table.acceptsItem(host, item)
                || (isGrouped
                        && groupedItems.get(host).stream()
                                .anyMatch(other -> migrationInstance.hasConflict(item, other)))) {
            return false;
        }
        hostByItem[item] = host;
        Arrays.setAll(residual, dimension -> residual[dimension] - instance.getDemand(item, dimension));
        if (isGrouped) {
            groupedItems.put(host, item);
        }
        return true;
    }
}
