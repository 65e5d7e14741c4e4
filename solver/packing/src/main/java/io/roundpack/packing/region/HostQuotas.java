package io.roundpack.packing.region;

import io.roundpack.model.HostSupply;
import io.roundpack.model.HostType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the existing hosts among the shards of a round: each has its own hosts and a share of the unused ones. So the results
 * of any of the shards fit together, and none that lowers its own objective raises that of the whole placement.
 */
final class HostQuotas {
    /** The range of a shard's count of one host type. */
    record Quota(int minCount, int maxCount) {
        Quota add(Quota other) {
            return new Quota(minCount + other.minCount, maxCount + other.maxCount);
        }
    }

    private HostQuotas() {}

    /**
     * Returns the quota of each shard by existing host type, without the types of which it has no host.
     *
     * @param hosts the whole placement
     * @param shards disjoint subsets of {@code hosts}
     */
    static List<SortedMap<Integer, Quota>> divideHosts(
            HostSupply supply, List<PricedHost> hosts, List<List<PricedHost>> shards) {
        int[] usedCounts = PricedHost.countByType(hosts, supply.getTypeCount());
        int[] shardedCounts =
                PricedHost.countByType(shards.stream().flatMap(List::stream).toList(), supply.getTypeCount());
        int[] dividedCounts = new int[usedCounts.length];
        List<SortedMap<Integer, Quota>> quotas = new ArrayList<>();
        for (List<PricedHost> shard : shards) {
            SortedMap<Integer, Quota> shardQuotas = new TreeMap<>();
            for (PricedHost host : shard) {
                int type = host.type();
                if (type != HostSupply.UNLIMITED_TYPE) {
                    // The hosts outside the shards count towards the minimum first, and the rest is spread evenly.
                    int surplusCount = Math.max(
                            0, usedCounts[type] - supply.getExistingType(type).minCount());
                    long requiredCount = Math.max(0, shardedCounts[type] - surplusCount);
                    boolean isRequired = dividedCounts[type]++ * requiredCount % shardedCounts[type] < requiredCount;
                    shardQuotas.merge(type, new Quota(isRequired ? 1 : 0, 1), Quota::add);
                }
            }
            quotas.add(shardQuotas);
        }
        int[] recipients = selectRecipients(shards);
        for (int type = 1, turn = 0; type < usedCounts.length; type++) {
            HostType hostType = supply.getExistingType(type);
            for (int count = usedCounts[type]; count < hostType.maxCount(); count++) {
                quotas.get(recipients[turn++ % recipients.length])
                        .merge(type, new Quota(count < hostType.minCount() ? 1 : 0, 1), Quota::add);
            }
        }
        return quotas;
    }

    /** Returns the indexes of the shards that get unused hosts: those that had to add hosts, or else all. */
    private static int[] selectRecipients(List<List<PricedHost>> shards) {
        int[] adding = IntStream.range(0, shards.size())
                .filter(index -> shards.get(index).stream().anyMatch(host -> host.type() == HostSupply.UNLIMITED_TYPE))
                .toArray();
        return adding.length > 0 ? adding : IntStream.range(0, shards.size()).toArray();
    }
}
