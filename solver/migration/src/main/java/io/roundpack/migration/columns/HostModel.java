package io.roundpack.migration.columns;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.ItemNode;
import io.roundpack.packing.node.PackingNode;
import java.util.List;
import java.util.stream.Stream;

/** The data of the hosts' knapsacks. Immutable; callers must not modify its arrays. */
public final class HostModel {
    private static final int[] NO_ITEMS = {};

    public final MigrationInstance migrationInstance;
    /** Has the capacities of a new host, which no other exceeds. */
    public final PackingNode node;

    final PackedDemands packed;
    final int dimensionCount;

    /** Indexed by {@code item * dimensionCount + dimension}. */
    final long[] demands;
    /** The same as fractions of the mean host. Against the largest one, the price of a host would rise too fast for those of its items. */
    final double[] shares;

    /**
     * By item, the lowest price that can help: minus its second highest stay count. It is 0 unless the item is spread over
     * several hosts.
     */
    final double[] minPrices;

    final ItemClasses classes;

    private final int[][] ownItems;
    private final int[][] stayCounts;

    public HostModel(MigrationInstance migrationInstance) {
        this.migrationInstance = migrationInstance;
        node = ItemNode.createNode(migrationInstance.getInstance());
        packed = new PackedDemands(migrationInstance.getInstance());
        dimensionCount = node.getDimensionCount();

        demands = new long[migrationInstance.getItemCount() * dimensionCount];
        shares = new double[demands.length];
        HostTable hosts = migrationInstance.getHosts();
        double[] meanCapacities = hosts.computeMeanCapacities(hosts.streamAvailableHosts()
                .limit(Math.max(1, hosts.countExistingHosts()))
                .toArray());
        for (int index = 0; index < demands.length; index++) {
            demands[index] = node.getDemand(index / dimensionCount, index % dimensionCount);
            shares[index] = (double) demands[index] / meanCapacities[index % dimensionCount];
        }
        classes = new ItemClasses(shares, dimensionCount);
        List<Multiset<Integer>> itemsByHost = Stream.<Multiset<Integer>>generate(LinkedHashMultiset::create)
                .limit(migrationInstance.getHosts().getListedCount())
                .toList();
        migrationInstance.getVms().stream()
                .filter(vm -> hosts.canHold(vm.host, vm.item))
                .forEach(vm -> itemsByHost.get(vm.host).add(vm.item));
        ownItems = itemsByHost.stream()
                .map(items -> Ints.toArray(items.elementSet()))
                .toArray(int[][]::new);
        stayCounts = itemsByHost.stream()
                .map(items -> items.elementSet().stream().mapToInt(items::count).toArray())
                .toArray(int[][]::new);
        minPrices = new double[migrationInstance.getItemCount()];
        int[] maxCounts = new int[minPrices.length];
        for (int host = 0; host < ownItems.length; host++) {
            for (int index = 0; index < ownItems[host].length; index++) {
                int item = ownItems[host][index];
                minPrices[item] = Math.min(minPrices[item], -Math.min(maxCounts[item], stayCounts[host][index]));
                maxCounts[item] = Math.max(maxCounts[item], stayCounts[host][index]);
            }
        }
    }

    /** Returns the items that have a VM on {@code host} and can stay there. */
    public int[] getOwnItems(int host) {
        return host < ownItems.length ? ownItems[host] : NO_ITEMS;
    }

    /** Returns the number of VMs on {@code host} for each of {@link #getOwnItems}. */
    public int[] getStayCounts(int host) {
        return host < stayCounts.length ? stayCounts[host] : NO_ITEMS;
    }

    /** Returns the number of VMs of {@code item} whose current host is {@code host}. */
    int countStayingVms(int item, int host) {
        int index = Ints.indexOf(getOwnItems(host), item);
        return index < 0 ? 0 : stayCounts[host][index];
    }

    /** Returns the greatest fraction of a host that {@code item} takes in a dimension. */
    double computeSize(int item) {
        double size = 0;
        for (int index = item * dimensionCount; index < (item + 1) * dimensionCount; index++) {
            size = Math.max(size, shares[index]);
        }
        return size;
    }
}
