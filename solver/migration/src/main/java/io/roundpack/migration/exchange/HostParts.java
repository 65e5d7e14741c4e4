package io.roundpack.migration.exchange;

import static io.roundpack.migration.instance.MigrationInstance.NO_HOST;

import com.google.common.primitives.Ints;
import io.roundpack.migration.instance.HostClusters;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.packing.node.SeededRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Partitions the hosts of a placement so that many items that have moved are in the part of their origin, and can return. */
public final class HostParts {
    /** A cluster has at most the inverse of this share of a part's items. */
    private static final int CLUSTERS_PER_PART = 2;

    private HostParts() {}

    /** Returns {@code partCount} disjoint sets of hosts with about equally many items. They have the active hosts and the emptied origins. */
    public static int[][] partitionHosts(
            MigrationInstance migrationInstance, int[] hostByItem, int partCount, SeededRandom random) {
        int hostLimit =
                Indexes.findHostLimit(hostByItem, migrationInstance.getHosts().getListedCount());
        BitSet activeHosts = new BitSet();
        Arrays.stream(hostByItem).forEach(activeHosts::set);
        migrationInstance.getHosts().streamKeepOnHosts().forEach(activeHosts::set);
        int[] items = IntStream.range(0, hostByItem.length)
                .filter(item -> migrationInstance.getOrigin(item) != NO_HOST
                        && migrationInstance.getOrigin(item) != hostByItem[item])
                .toArray();
        random.shuffle(items, items.length);
        int[] sizes = new int[hostLimit];
        Arrays.stream(hostByItem).forEach(host -> sizes[host]++);
        HostClusters clusters = new HostClusters(sizes);
        for (int item : items) {
            if (activeHosts.get(migrationInstance.getOrigin(item))) {
                clusters.joinClusters(
                        migrationInstance.getOrigin(item),
                        hostByItem[item],
                        hostByItem.length / partCount / CLUSTERS_PER_PART);
            }
        }
        int[] roots = activeHosts.stream()
                .filter(host -> clusters.findRoot(host) == host)
                .toArray();
        random.shuffle(roots, roots.length);
        int[] partByHost = new int[hostLimit];
        Arrays.fill(partByHost, -1);
        int[] partSizes = new int[partCount];
        for (int root : Arrays.stream(roots)
                .boxed()
                .sorted(Comparator.comparingInt(host -> -clusters.getSize(host)))
                .toList()) {
            partByHost[root] = Ints.indexOf(partSizes, Ints.min(partSizes));
            partSizes[partByHost[root]] += clusters.getSize(root);
        }
        activeHosts.stream().forEach(host -> partByHost[host] = partByHost[clusters.findRoot(host)]);
        for (int item : items) {
            if (!activeHosts.get(migrationInstance.getOrigin(item))) {
                partByHost[migrationInstance.getOrigin(item)] = partByHost[hostByItem[item]];
            }
        }
        return Indexes.groupIndexes(partByHost, partCount);
    }
}
