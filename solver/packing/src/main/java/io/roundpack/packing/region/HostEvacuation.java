package io.roundpack.packing.region;

import com.google.common.primitives.ImmutableIntArray;
import io.roundpack.model.ConflictGroups;
import io.roundpack.model.HostSupply;
import io.roundpack.model.IndexSet;
import io.roundpack.model.Instance;
import io.roundpack.model.PackingRecords;
import io.roundpack.packing.local.IntList;
import io.roundpack.records.packing.PlacementRecord;
import io.roundpack.search.Solution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Empties hosts of a whole placement by direct moves, the emptiest first. It serves an instance whose items have short lists of hosts,
 * because a shard rarely has a second host of such a list. Its time grows with the lists. See journal/host-lists.md.
 */
public final class HostEvacuation {
    /** An item tests at most this many hosts, and a list of up to this many types is short. */
    private static final int MAX_CANDIDATE_COUNT = 64;

    /** With fewer types, a shard has several hosts of each list. */
    private static final int MIN_TYPE_COUNT = 4 * MAX_CANDIDATE_COUNT;

    private static final int NO_HOST = -1;

    private final Instance instance;
    private final HostSupply supply;
    private final List<PricedHost> start;
    private final int[] hostByItem;
    private final IntList[] itemsByHost;
    private final IntList[] hostsByType;
    /** By type, its hosts that have an item. */
    private final int[] usedCounts;

    private final long[][] residuals;
    private final double[] itemSizes;
    private final double[] loads;
    /** Whether the evacuation of a host has failed. */
    private final boolean[] isKept;

    /** Where an item with a long list continues to test the hosts. */
    private int nextHost;

    private HostEvacuation(Instance instance, List<PricedHost> start) {
        this.instance = instance;
        this.start = start;
        supply = instance.getHostSupply();
        hostByItem = new int[instance.getItemCount()];
        itemsByHost = IntList.createLists(start.size());
        hostsByType = IntList.createLists(supply.getTypeCount());
        usedCounts = PricedHost.countByType(start, supply.getTypeCount());
        residuals = new long[start.size()][];
        itemSizes = IntStream.range(0, hostByItem.length)
                .mapToDouble(this::computeSize)
                .toArray();
        loads = new double[start.size()];
        isKept = new boolean[start.size()];
        for (int host = 0; host < start.size(); host++) {
            hostsByType[start.get(host).type()].add(host);
            residuals[host] = instance.copyCapacities(start.get(host).type());
            for (int item : start.get(host).items().toArray()) {
                changeLoad(host, item, 1);
                itemsByHost[host].add(item);
            }
        }
    }

    /** As {@link #evacuateHosts}. */
    public static Solution improveSolution(Instance instance, Solution solution) {
        if (!hasShortLists(instance)) {
            return solution;
        }
        List<PricedHost> hosts = evacuateHosts(
                instance,
                PricedHost.fromPlacement(PackingRecords.parseMessage(PlacementRecord.parser(), solution.content())));
        int objective = PricedHost.computeObjective(hosts, instance.getHostSupply());
        return objective < solution.objective()
                ? new Solution(
                        objective,
                        PricedHost.toPlacement(hosts, instance.getItemCount(), /* hasHostTypes= */ true)
                                .toByteString())
                : solution;
    }

    private static boolean hasShortLists(Instance instance) {
        HostSupply supply = instance.getHostSupply();
        return supply.getTypeCount() >= MIN_TYPE_COUNT
                && 2
                                * IntStream.range(0, instance.getItemCount())
                                        .filter(item -> supply.getAllowedTypes(supply.getRestriction(item))
                                                        .size()
                                                <= MAX_CANDIDATE_COUNT)
                                        .count()
                        >= instance.getItemCount();
    }

    /** Returns a placement with no higher objective. It is {@code hosts}, which must be unpriced, unless most items have short lists. */
    static List<PricedHost> evacuateHosts(Instance instance, List<PricedHost> hosts) {
        if (!hasShortLists(instance)) {
            return hosts;
        }
        HostSupply supply = instance.getHostSupply();
        HostEvacuation evacuation = new HostEvacuation(instance, hosts);
        IntStream.range(0, hosts.size())
                .boxed()
                .sorted(Comparator.comparingDouble(host ->
                        evacuation.loads[host] / supply.getCost(hosts.get(host).type())))
                .toList()
                .forEach(host -> evacuation.isKept[host] = !evacuation.tryEvacuation(host));
        return evacuation.listHosts();
    }

    private double computeSize(int item) {
        double size = 0;
        for (int dimension = 0; dimension < instance.getDimensionCount(); dimension++) {
            size += (double) instance.getDemand(item, dimension) / instance.getCapacity(dimension);
        }
        return size;
    }

    /** Moves all items of {@code source} or none. */
    private boolean tryEvacuation(int source) {
        int type = start.get(source).type();
        if (type != HostSupply.UNLIMITED_TYPE
                && usedCounts[type] <= supply.getExistingType(type).minCount()) {
            return false;
        }
        int[] items = Arrays.stream(itemsByHost[source].toArray())
                .boxed()
                .sorted(Comparator.comparingDouble(item -> -itemSizes[item]))
                .mapToInt(Integer::intValue)
                .toArray();
        for (int count = 0; count < items.length; count++) {
            int target = findTarget(items[count], source);
            if (target == NO_HOST) {
                for (int index = 0; index < count; index++) {
                    moveItem(items[index], source);
                }
                return false;
            }
            moveItem(items[count], target);
        }
        usedCounts[type]--;
        return true;
    }

    /** Prefers a host that stays in any case, and then the emptiest, which leaves each host room for the items that need it. */
    private int findTarget(int item, int source) {
        int best = NO_HOST;
        for (int host : listCandidates(item)) {
            boolean isBetter =
                    best == NO_HOST || (isKept[host] == isKept[best] ? loads[host] < loads[best] : isKept[host]);
            best = host != source && isBetter && canReceive(host, item) ? host : best;
        }
        return best;
    }

    private int[] listCandidates(int item) {
        IndexSet types = supply.getAllowedTypes(supply.getRestriction(item));
        IntList hosts = new IntList();
        if (types.size() > MAX_CANDIDATE_COUNT) {
            for (int count = 0; count < MAX_CANDIDATE_COUNT; count++, nextHost = (nextHost + 1) % start.size()) {
                hosts.add(nextHost);
            }
            return hosts.toArray();
        }
        for (int type : types.toArray()) {
            for (int index = 0; index < hostsByType[type].size() && hosts.size() < MAX_CANDIDATE_COUNT; index++) {
                hosts.add(hostsByType[type].get(index));
            }
        }
        return hosts.toArray();
    }

    private boolean canReceive(int host, int item) {
        int type = start.get(host).type();
        if (itemsByHost[host].isEmpty() || type == HostSupply.UNLIMITED_TYPE || !supply.acceptsItem(type, item)) {
            return false;
        }
        for (int dimension = 0; dimension < residuals[host].length; dimension++) {
            if (instance.getDemand(item, dimension) > residuals[host][dimension]) {
                return false;
            }
        }
        ConflictGroups groups = instance.getConflictGroups();
        for (int group : groups.copyGroups(item)) {
            for (int index = 0; index < groups.getSize(group); index++) {
                if (hostByItem[groups.getItem(group, index)] == host) {
                    return false;
                }
            }
        }
        return true;
    }

    private void moveItem(int item, int target) {
        itemsByHost[hostByItem[item]].removeValue(item);
        changeLoad(hostByItem[item], item, -1);
        itemsByHost[target].add(item);
        changeLoad(target, item, 1);
    }

    private void changeLoad(int host, int item, int sign) {
        hostByItem[item] = host;
        loads[host] += sign * itemSizes[item];
        for (int dimension = 0; dimension < residuals[host].length; dimension++) {
            residuals[host][dimension] -= sign * instance.getDemand(item, dimension);
        }
    }

    private List<PricedHost> listHosts() {
        List<PricedHost> hosts = new ArrayList<>();
        for (int host = 0; host < start.size(); host++) {
            int[] items = itemsByHost[host].toArray();
            Arrays.sort(items);
            if (items.length > 0) {
                hosts.add(new PricedHost(
                        start.get(host).type(),
                        ImmutableIntArray.copyOf(items),
                        ImmutableIntArray.copyOf(new int[items.length]),
                        PricedHost.UNPRICED));
            }
        }
        return hosts;
    }
}
