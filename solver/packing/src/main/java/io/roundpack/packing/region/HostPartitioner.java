package io.roundpack.packing.region;

import com.google.common.collect.Lists;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Instance;
import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Partitions the hosts of a placement into shards of about equally many items. journal/shards.md compares the alternatives. */
final class HostPartitioner {
    /** The share of the shards that consist of the hosts with the most waste. */
    private static final double WASTE_SHARD_SHARE = 0.07;

    /** Breaks ties between wastes, in hosts. */
    private static final double WASTE_NOISE = 0.003;

    /** A split prefers a dimension of high variance, which is multiplied by a random factor from this to 1 more. */
    private static final double MIN_VARIANCE_FACTOR = 0.3;

    /** The variances are estimated from about this many hosts. */
    private static final int VARIANCE_SAMPLE_SIZE = 256;

    /** The most that one group of linked hosts takes of a shard. */
    private static final double MAX_GROUP_SHARE = 0.8;

    private record KeyedHost(PricedHost host, double key) {}

    /** A host with the one item by which it is clustered. */
    private record AnchoredHost(PricedHost host, int anchor) {}

    private final Instance instance;
    private final SeededRandom random;

    HostPartitioner(Instance instance, SeededRandom random) {
        this.instance = instance;
        this.random = random;
    }

    /**
     * Gives every shard the same mix of host types and sizes. First fit puts equal items on neighboring hosts, and these have no
     * partners among themselves.
     */
    List<List<PricedHost>> stratifyHosts(List<PricedHost> hosts, int shardCount) {
        List<KeyedHost> sorted = hosts.stream()
                .map(host -> new KeyedHost(
                        host,
                        host.items().stream()
                                .mapToDouble(this::computeSize)
                                .max()
                                .orElseThrow()))
                .sorted(Comparator.<KeyedHost>comparingInt(keyed -> keyed.host.type())
                        .thenComparingDouble(KeyedHost::key))
                .toList();
        int count = Math.min(shardCount, hosts.size());
        List<List<PricedHost>> shards =
                Stream.<List<PricedHost>>generate(ArrayList::new).limit(count).toList();
        for (int index = 0; index < sorted.size(); index++) {
            int offset = index % count;
            shards.get(index / count % 2 == 0 ? offset : count - 1 - offset).add(sorted.get(index).host);
        }
        return shards;
    }

    private double computeSize(int item) {
        double size = 0;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            size += getRelativeDemand(item, dimension);
        }
        return size;
    }

    private double getRelativeDemand(int item, int dimension) {
        return (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
    }

    /**
     * The first shards hold the hosts with the most waste, whose free fractions add up to whole hosts. Each other shard holds hosts
     * that have one similar item, so that this item has as many close substitutes as in the whole instance.
     */
    List<List<PricedHost>> clusterHosts(List<PricedHost> hosts, int shardCount) {
        return clusterHosts(hosts, shardCount, Optional.empty());
    }

    /** As {@link #clusterHosts(List, int)}, but the hosts that {@link HostLinker} joins by {@code solution} have one such item. */
    List<List<PricedHost>> clusterHosts(List<PricedHost> hosts, int shardCount, Optional<WarmStart> solution) {
        List<PricedHost> sorted = sortByWaste(hosts);
        List<List<PricedHost>> shards = new ArrayList<>();
        int count = Math.min(shardCount, hosts.size());
        int wasteShardCount = (int) Math.ceil(WASTE_SHARD_SHARE * count);
        int start = 0;
        while (shards.size() < wasteShardCount) {
            List<PricedHost> rest = sorted.subList(start, sorted.size());
            int size = findSplit(rest, 1, count - shards.size());
            shards.add(rest.subList(0, size));
            start += size;
        }
        if (shards.size() < count) {
            List<List<PricedHost>> clusters = new ArrayList<>();
            int maxGroupItemCount = (int) (MAX_GROUP_SHARE * PricedHost.countItems(hosts) / count);
            splitHosts(
                    anchorHosts(sorted.subList(start, sorted.size()), solution, maxGroupItemCount),
                    count - shards.size(),
                    clusters);
            int[] order = IntStream.range(0, clusters.size()).toArray();
            random.shuffle(order, order.length);
            IntStream.of(order).mapToObj(clusters::get).forEachOrdered(shards::add);
        }
        return shards;
    }

    /** Returns {@code hosts} with the most wasteful one first. */
    List<PricedHost> sortByWaste(List<PricedHost> hosts) {
        return hosts.stream()
                .map(host -> new KeyedHost(host, computePriority(host)))
                .sorted(Comparator.comparingDouble(keyed -> -keyed.key))
                .map(KeyedHost::host)
                .toList();
    }

    /** A host that must be added to the existing ones is wasted whole. */
    private double computePriority(PricedHost host) {
        boolean isAdded = host.type() == HostSupply.UNLIMITED_TYPE
                && instance.getHostSupply().getTypeCount() > 1;
        return host.waste() * PricedHost.PRICE_UNIT + WASTE_NOISE * random.nextDouble() + (isAdded ? 1 : 0);
    }

    /** Returns the length of the prefix of {@code hosts} for {@code prefixCount} of {@code shardCount} shards. None is left empty. */
    private static int findSplit(List<PricedHost> hosts, int prefixCount, int shardCount) {
        long remainingCount = (long) PricedHost.countItems(hosts) * prefixCount / shardCount;
        int size = 0;
        while (size < prefixCount || (remainingCount > 0 && hosts.size() - size > shardCount - prefixCount)) {
            remainingCount -= hosts.get(size++).items().length();
        }
        return size;
    }

    /** The hosts of a group are adjacent, and stay so in every stable sort by their anchor. */
    private List<AnchoredHost> anchorHosts(
            List<PricedHost> hosts, Optional<WarmStart> solution, int maxGroupItemCount) {
        List<List<PricedHost>> groups = solution.isPresent()
                ? HostLinker.groupHosts(hosts, solution.get(), maxGroupItemCount, random)
                : Lists.partition(hosts, 1);
        List<AnchoredHost> anchored = new ArrayList<>();
        for (List<PricedHost> group : groups) {
            int anchor = selectAnchor(group.get(group.size() == 1 ? 0 : random.nextInt(group.size())));
            group.forEach(host -> anchored.add(new AnchoredHost(host, anchor)));
        }
        return anchored;
    }

    /** Draws an item, more likely one of a high price. */
    private int selectAnchor(PricedHost host) {
        int anchorIndex = 0;
        double highestScore = -1;
        for (int index = 0; index < host.items().length(); index++) {
            double score = (1 + host.prices().get(index)) * random.nextDouble();
            if (score > highestScore) {
                highestScore = score;
                anchorIndex = index;
            }
        }
        return host.items().get(anchorIndex);
    }

    /** Adds the leaves of a k-d tree over the demands of the anchors to {@code shards}. */
    private void splitHosts(List<AnchoredHost> hosts, int shardCount, List<List<PricedHost>> shards) {
        if (shardCount == 1) {
            shards.add(hosts.stream().map(AnchoredHost::host).toList());
            return;
        }
        int dimension = selectDimension(hosts);
        List<AnchoredHost> sorted = new ArrayList<>(hosts);
        sorted.sort(Comparator.comparingLong(host -> instance.getDemand(host.anchor, dimension)));
        int size = findSplit(sorted.stream().map(AnchoredHost::host).toList(), shardCount / 2, shardCount);
        splitHosts(sorted.subList(0, size), shardCount / 2, shards);
        splitHosts(sorted.subList(size, sorted.size()), shardCount - shardCount / 2, shards);
    }

    private int selectDimension(List<AnchoredHost> hosts) {
        int stride = 1 + hosts.size() / VARIANCE_SAMPLE_SIZE;
        int bestDimension = 0;
        double highestScore = -1;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            double sum = 0;
            double squareSum = 0;
            int count = 0;
            for (int index = 0; index < hosts.size(); index += stride, count++) {
                double demand = getRelativeDemand(hosts.get(index).anchor, dimension);
                sum += demand;
                squareSum += demand * demand;
            }
            double score = (squareSum - sum * sum / count) * (MIN_VARIANCE_FACTOR + random.nextDouble());
            if (score > highestScore) {
                highestScore = score;
                bestDimension = dimension;
            }
        }
        return bestDimension;
    }
}
