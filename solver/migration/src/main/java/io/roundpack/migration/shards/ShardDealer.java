package io.roundpack.migration.shards;

import io.roundpack.migration.columns.Draft;
import io.roundpack.migration.instance.HostClusters;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Deals the hosts of a draft, with their items, into shards that are equally full: each has the same mix of hosts, and in
 * each resource the same demand less the capacity of its active hosts.
 */
final class ShardDealer {
    private static final int SWAPS_PER_CLUSTER = 30;
    /** A cluster has at most the inverse of this share of a shard's active hosts. */
    private static final int CLUSTERS_PER_SHARD = 8;
    /** A swap is between clusters that are at most this many deals apart in the order of their kinds. */
    private static final int SWAP_RANGE = 8;
    /** An item that is left out counts this many times, so that its shard gets the hosts that have room. */
    private static final double UNPLACED_WEIGHT = 3;

    private static final double SQUARED_SIZE_WEIGHT = 0.3;

    /** Hosts that are dealt together, so that the items which move between them can return. */
    private static final class Cluster {
        final int[] hosts;
        final boolean isActive;
        final double[] excess;

        Cluster(int[] hosts, boolean isActive, double[] excess) {
            this.hosts = hosts;
            this.isActive = isActive;
            this.excess = excess;
        }
    }

    private final MigrationInstance migrationInstance;
    private final Draft draft;
    private final boolean keepsOrigins;
    private final SeededRandom random;
    private final BitSet activeHosts = new BitSet();
    /** By item, the host with which it is dealt. */
    private final int[] carriers;

    private final int[][] itemsByCarrier;

    /**
     * @param hostLimit it deals the hosts below this, and the active ones
     * @param keepsOrigins whether every item that is left out goes with its origin, as it must to be able to stay there
     */
    ShardDealer(
            MigrationInstance migrationInstance,
            Draft draft,
            int hostLimit,
            boolean keepsOrigins,
            SeededRandom random) {
        this.migrationInstance = migrationInstance;
        this.draft = draft;
        this.keepsOrigins = keepsOrigins;
        this.random = random;
        Arrays.stream(draft.activeHosts).forEach(activeHosts::set);
        carriers = draft.hostByItem.clone();
        for (int item = 0; item < carriers.length; item++) {
            int origin = migrationInstance.getOrigin(item);
            if (carriers[item] == MigrationInstance.NO_HOST) {
                carriers[item] = origin != MigrationInstance.NO_HOST && (keepsOrigins || random.nextInt(2) == 0)
                        ? origin
                        : drawActiveHost(item);
            }
        }
        itemsByCarrier = Indexes.groupIndexes(carriers, Indexes.findHostLimit(draft.activeHosts, hostLimit));
    }

    /** Returns an active host, which can hold {@code item} if any can. */
    private int drawActiveHost(int item) {
        int start = random.nextInt(draft.activeHosts.length);
        for (int offset = 0; offset < draft.activeHosts.length; offset++) {
            int host = draft.activeHosts[(start + offset) % draft.activeHosts.length];
            if (migrationInstance.getHosts().canHold(host, item)) {
                return host;
            }
        }
        return draft.activeHosts[start];
    }

    /** Returns at most {@code shardCount} shards. Each has an active host and an item. */
    List<Shard> dealShards(int shardCount) {
        HostTable table = migrationInstance.getHosts();
        List<Cluster> clusters = listClusters(draft.activeHosts.length / shardCount / CLUSTERS_PER_SHARD);
        clusters.sort(Comparator.<Cluster, Boolean>comparing(cluster -> !cluster.isActive)
                .thenComparingInt(cluster -> -cluster.hosts.length)
                .thenComparingInt(cluster -> table.getType(cluster.hosts[0]))
                .thenComparingInt(cluster -> itemsByCarrier[cluster.hosts[0]].length));
        int count = (int) Math.min(
                shardCount,
                clusters.stream().filter(cluster -> cluster.isActive).count());
        balanceShards(clusters, count);
        int[] shardByHost = new int[itemsByCarrier.length];
        Arrays.fill(shardByHost, -1);
        for (int position = 0; position < clusters.size(); position++) {
            for (int host : clusters.get(position).hosts) {
                shardByHost[host] = position % count;
            }
        }
        return Arrays.stream(Indexes.groupIndexes(shardByHost, count))
                .map(hosts -> new Shard(
                        hosts,
                        Arrays.stream(hosts)
                                .flatMap(host -> Arrays.stream(itemsByCarrier[host]))
                                .sorted()
                                .toArray()))
                .filter(shard -> shard.items.length > 0)
                .toList();
    }

    /** Joins the active hosts along random moves between them, in clusters of at most {@code maxSize} hosts. */
    private List<Cluster> listClusters(int maxSize) {
        int[] sizes = new int[itemsByCarrier.length];
        Arrays.fill(sizes, 1);
        HostClusters joined = new HostClusters(sizes);
        int[] items = IntStream.range(0, carriers.length).toArray();
        random.shuffle(items, items.length);
        for (int item : items) {
            int origin = migrationInstance.getOrigin(item);
            if (origin != MigrationInstance.NO_HOST && activeHosts.get(origin) && activeHosts.get(carriers[item])) {
                joined.joinClusters(origin, carriers[item], maxSize);
            }
        }
        int[] roots = new int[sizes.length];
        Arrays.setAll(roots, host -> migrationInstance.getHosts().acceptsVms(host) ? joined.findRoot(host) : -1);
        int[][] hostsByRoot = Indexes.groupIndexes(roots, roots.length);
        int[] order = IntStream.range(0, roots.length)
                .filter(host -> roots[host] == host)
                .toArray();
        random.shuffle(order, order.length);
        List<Cluster> clusters = new ArrayList<>();
        for (int root : order) {
            clusters.add(new Cluster(hostsByRoot[root], activeHosts.get(root), computeExcess(hostsByRoot[root])));
        }
        return clusters;
    }

    /** Swaps {@code clusters}, whose position modulo {@code shardCount} is their shard, while that evens out the excesses. */
    private void balanceShards(List<Cluster> clusters, int shardCount) {
        double[][] totals = new double[shardCount][clusters.get(0).excess.length];
        for (int position = 0; position < clusters.size(); position++) {
            double[] excess = clusters.get(position).excess;
            double[] total = totals[position % shardCount];
            Arrays.setAll(total, dimension -> total[dimension] + excess[dimension]);
        }
        for (long swap = (long) SWAPS_PER_CLUSTER * clusters.size(); swap > 0 && shardCount > 1; swap--) {
            int first = random.nextInt(clusters.size());
            int second = first + 1 + random.nextInt(SWAP_RANGE * shardCount);
            if (second < clusters.size()
                    && first % shardCount != second % shardCount
                    && clusters.get(first).isActive == clusters.get(second).isActive
                    && trySwap(
                            clusters.get(first).excess,
                            totals[first % shardCount],
                            clusters.get(second).excess,
                            totals[second % shardCount])) {
                Collections.swap(clusters, first, second);
            }
        }
    }

    /** Swaps two excesses between their totals if that lowers the sum of the squared totals. */
    private static boolean trySwap(double[] first, double[] firstTotal, double[] second, double[] secondTotal) {
        double change = 0;
        for (int dimension = 0; dimension < first.length; dimension++) {
            double difference = second[dimension] - first[dimension];
            change += difference * (firstTotal[dimension] - secondTotal[dimension] + difference);
        }
        for (int dimension = 0; change < 0 && dimension < first.length; dimension++) {
            firstTotal[dimension] += second[dimension] - first[dimension];
            secondTotal[dimension] -= second[dimension] - first[dimension];
        }
        return change < 0;
    }

    /** Returns the demand less the capacity in each dimension, in hosts, and then the sum of the squared sizes of the items. */
    private double[] computeExcess(int[] hosts) {
        Instance instance = migrationInstance.getInstance();
        double[] excess = new double[instance.getDimensionCount() + 1];
        for (int host : hosts) {
            for (int item : itemsByCarrier[host]) {
                double weight =
                        draft.hostByItem[item] == MigrationInstance.NO_HOST && !keepsOrigins ? UNPLACED_WEIGHT : 1;
                for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
                    excess[dimension] += weight * instance.getDemand(item, dimension) / instance.getCapacity(dimension);
                }
                double size = Draft.computeSize(instance, item);
                excess[excess.length - 1] += SQUARED_SIZE_WEIGHT * size * size;
            }
            long[] capacities = migrationInstance.getHosts().getCapacities(host);
            for (int dimension = 0; activeHosts.get(host) && dimension < capacities.length; dimension++) {
                excess[dimension] -= (double) capacities[dimension] / instance.getCapacity(dimension);
            }
        }
        return excess;
    }
}
