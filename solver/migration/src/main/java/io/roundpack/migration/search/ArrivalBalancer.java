package io.roundpack.migration.search;

import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.search.WorkBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Spreads the moving items without demands, such as stopped VMs whose storage is not planned. Every host is as good as any other for them,
 * so a search may send thousands to one, which then receives them one step after the other.
 */
public final class ArrivalBalancer {
    private static final long WORK_PER_TEST = 100;

    private ArrivalBalancer() {}

    /** Returns a feasible placement with the moved VMs of the feasible {@code hostByItem}, on no other hosts. */
    public static int[] balanceArrivals(MigrationInstance migrationInstance, int[] hostByItem, WorkBudget budget) {
        int[] vmCounts = new int[hostByItem.length];
        int[] arrivalCounts = new int[Arrays.stream(hostByItem).max().orElse(0) + 1];
        for (RunningVm vm : migrationInstance.getVms()) {
            if (vm.host != hostByItem[vm.item]) {
                if (isFree(migrationInstance, vm.item, hostByItem[vm.item])) {
                    vmCounts[vm.item]++;
                } else {
                    arrivalCounts[hostByItem[vm.item]]++;
                }
            }
        }
        if (Arrays.stream(vmCounts).allMatch(count -> count == 0)) {
            return hostByItem;
        }
        HostTable table = migrationInstance.getHosts();
        NavigableSet<Integer> hosts = new TreeSet<>(
                Comparator.<Integer>comparingInt(host -> arrivalCounts[host]).thenComparingInt(host -> host));
        Arrays.stream(hostByItem).forEach(hosts::add);
        int[] balanced = hostByItem.clone();
        for (int item = 0; item < balanced.length; item++) {
            if (vmCounts[item] == 0) {
                continue;
            }
            for (int host : hosts) {
                budget.charge(WORK_PER_TEST);
                // An added host may stand for one that lacks what the item needs.
                if (host == hostByItem[item] || (host < table.getListedCount() && table.acceptsItem(host, item))) {
                    balanced[item] = host;
                    break;
                }
            }
            hosts.remove(balanced[item]);
            arrivalCounts[balanced[item]] += vmCounts[item];
            hosts.add(balanced[item]);
        }
        return balanced;
    }

    private static boolean isFree(MigrationInstance migrationInstance, int item, int host) {
        if (host == migrationInstance.getOrigin(item) || migrationInstance.countConflictGroups(item) > 0) {
            return false;
        }
        for (int dimension = 0; dimension < migrationInstance.getInstance().getDimensionCount(); dimension++) {
            if (migrationInstance.getInstance().getDemand(item, dimension) > 0) {
                return false;
            }
        }
        return !migrationInstance.isPinned(item);
    }
}
