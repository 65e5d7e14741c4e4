package io.roundpack.packing.region;

import io.roundpack.packing.lp.WarmStart;
import io.roundpack.packing.node.Pattern;
import io.roundpack.packing.node.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins the hosts whose items share a column in an LP of the whole region. A shard that has all hosts of a column can form its
 * pattern, whose items a partition by similarity would rarely bring together. See journal/shards.md.
 */
final class HostLinker {
    /** Added to the waste of a host, in hosts, so that columns also join the hosts that would have to give up an item. */
    private static final double WASTE_OFFSET = 0.003;

    private static final int NO_HOST = -1;

    private record RankedColumn(Pattern items, double priority) {}

    private final List<PricedHost> hosts;
    private final double[] prices;
    private final int[] hostByItem;

    /** By host, under {@link #prices}. */
    private final double[] wastes;

    /** A forest of the hosts, with one tree for each group. */
    private final int[] parents;

    /** By root of {@link #parents}. */
    private final int[] itemCounts;

    private HostLinker(List<PricedHost> hosts, double[] prices) {
        this.hosts = hosts;
        this.prices = prices;
        hostByItem = new int[prices.length];
        Arrays.fill(hostByItem, NO_HOST);
        wastes = new double[hosts.size()];
        parents = new int[hosts.size()];
        itemCounts = new int[hosts.size()];
        for (int host = 0; host < parents.length; host++) {
            parents[host] = host;
            itemCounts[host] = hosts.get(host).items().length();
            wastes[host] = 1;
            for (int item : hosts.get(host).items().toArray()) {
                hostByItem[item] = host;
                wastes[host] -= prices[item];
            }
        }
    }

    /**
     * Divides {@code hosts} into groups, of which only single hosts exceed {@code maxItemCount}. The columns that promise the most
     * are applied first.
     *
     * @param solution over the items of the instance, each as a type of its own. It may have items that {@code hosts} lack
     */
    static List<List<PricedHost>> groupHosts(
            List<PricedHost> hosts, WarmStart solution, int maxItemCount, SeededRandom random) {
        HostLinker linker = new HostLinker(hosts, solution.copyPrices());
        solution.getColumns().stream()
                .map(column -> new RankedColumn(
                        column.pattern(),
                        column.value() * linker.estimateGain(column.pattern()) * (0.5 + random.nextDouble())))
                .sorted(Comparator.comparingDouble(column -> -column.priority))
                .forEachOrdered(column -> linker.joinHosts(column.items, maxItemCount));
        return linker.listGroups();
    }

    /** Returns the waste on the present host of the most valuable of {@code items}. */
    private double estimateGain(Pattern items) {
        int bestItem = items.getType(0);
        for (int item : items.toArray()) {
            bestItem = prices[item] > prices[bestItem] ? item : bestItem;
        }
        return WASTE_OFFSET + (hostByItem[bestItem] == NO_HOST ? 0 : Math.max(0, wastes[hostByItem[bestItem]]));
    }

    private void joinHosts(Pattern items, int maxItemCount) {
        int[] roots = Arrays.stream(items.toArray())
                .map(item -> hostByItem[item])
                .filter(host -> host != NO_HOST)
                .map(this::findRoot)
                .distinct()
                .toArray();
        int itemCount = Arrays.stream(roots).map(root -> itemCounts[root]).sum();
        if (roots.length > 1 && itemCount <= maxItemCount) {
            Arrays.stream(roots).forEach(root -> parents[root] = roots[0]);
            itemCounts[roots[0]] = itemCount;
        }
    }

    private int findRoot(int host) {
        int root = host;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }

    private List<List<PricedHost>> listGroups() {
        Map<Integer, List<PricedHost>> groups = new LinkedHashMap<>();
        for (int host = 0; host < parents.length; host++) {
            groups.computeIfAbsent(findRoot(host), root -> new ArrayList<>()).add(hosts.get(host));
        }
        return List.copyOf(groups.values());
    }
}
