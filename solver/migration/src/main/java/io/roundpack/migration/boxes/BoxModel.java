package io.roundpack.migration.boxes;

import io.roundpack.migration.columns.Restrictions;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.model.Instance;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/** An instance in its fullest dimensions, which are those that boxes use. Callers must not modify its arrays. */
final class BoxModel {
    private static final int MAX_DIMENSION_COUNT = 8;

    final MigrationInstance migrationInstance;
    final Restrictions restrictions;
    /** The instance's index of each dimension. */
    final int[] dimensions;
    /** Those of the largest host. */
    final long[] maxCapacities;
    /** By item. */
    final long[][] demands;
    /** This and the next two are by listed host. */
    final long[][] capacities;
    /** Ascending: the items that have a VM on the host, and that it accepts. */
    final int[][] ownItems;
    /** The VMs of each of those. */
    final int[][] stayCounts;

    BoxModel(MigrationInstance migrationInstance) {
        this.migrationInstance = migrationInstance;
        restrictions = Restrictions.createRoot(migrationInstance);
        Instance instance = migrationInstance.getInstance();
        HostTable table = migrationInstance.getHosts();
        double[] loads = table.computeMeanCapacities(table.streamAvailableHosts()
                .limit(1L + table.countExistingHosts())
                .toArray());
        Arrays.setAll(
                loads,
                dimension -> IntStream.range(0, migrationInstance.getItemCount())
                                .mapToDouble(item -> (double) instance.getDemand(item, dimension))
                                .reduce(0, Double::sum)
                        / loads[dimension]);
        dimensions = IntStream.range(0, loads.length)
                .boxed()
                .sorted(Comparator.comparingDouble(dimension -> -loads[dimension]))
                .limit(MAX_DIMENSION_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        maxCapacities = selectDimensions(instance.copyCapacities());
        demands = new long[migrationInstance.getItemCount()][];
        Arrays.setAll(demands, item -> selectDimensions(instance.copyDemands(item)));
        capacities = new long[table.getListedCount()][];
        Arrays.setAll(capacities, host -> selectDimensions(table.getCapacities(host)));
        ownItems = new int[capacities.length][];
        stayCounts = new int[capacities.length][];
        int[][] vmsByHost = Indexes.groupIndexes(
                migrationInstance.getVms().stream()
                        .mapToInt(this::findStayingHost)
                        .toArray(),
                capacities.length);
        for (int host = 0; host < vmsByHost.length; host++) {
            int[] items = Arrays.stream(vmsByHost[host])
                    .map(vm -> migrationInstance.getVms().get(vm).item)
                    .toArray();
            ownItems[host] = Arrays.stream(items).sorted().distinct().toArray();
            stayCounts[host] = new int[ownItems[host].length];
            for (int item : items) {
                stayCounts[host][Arrays.binarySearch(ownItems[host], item)]++;
            }
        }
    }

    private int findStayingHost(RunningVm vm) {
        return !restrictions.isExcluded(vm.host) && restrictions.allowsItem(vm.item, vm.host)
                ? vm.host
                : MigrationInstance.NO_HOST;
    }

    private long[] selectDimensions(long[] quantities) {
        long[] selected = new long[dimensions.length];
        Arrays.setAll(selected, index -> quantities[dimensions[index]]);
        return selected;
    }
}
