package io.roundpack.migration.search;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.Indexes;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.model.HostSupply;
import io.roundpack.model.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Greedily maps the patterns of a placement onto the hosts of their host types with which they share the most VMs. Items
 * of one type, with equal demands, conflicts and restrictions, are interchangeable, so no pattern changes.
 */
public final class HostMatcher {
    /** Limits the work for a type with very many copies. */
    private static final int MAX_SCANNED_COPIES = 256;

    private final MigrationInstance migrationInstance;
    private final int[] types;
    private final int[][] itemsByOrigin;
    /** By type, the items whose origin has no pattern yet. */
    private final List<Set<Integer>> unmatchedItems = new ArrayList<>();

    private final HostTable table;
    /** The hosts that can get no pattern: they have one, or would be one too many beside those that must stay on. */
    private final BitSet closedHosts = new BitSet();
    /** The hosts that are kept on or hold a pin. */
    private final BitSet requiredHosts = new BitSet();
    /** By host type, how many further hosts that are not required may get a pattern. */
    private final int[] optionalCounts;
    /** By host type, its listed hosts. */
    private final int[][] hostsByType;

    /** By host type, how many of the first of those are known to be closed. */
    private final int[] closedCounts;

    private int nextNewHost;

    /** The best host for a pattern, which is a multiset of types. */
    private record Match(int index, Multiset<Integer> pattern, int hostType, int host, long overlap) {}

    private HostMatcher(MigrationInstance migrationInstance) {
        this.migrationInstance = migrationInstance;
        table = migrationInstance.getHosts();
        table.streamKeepOnHosts().forEach(requiredHosts::set);
        optionalCounts = new int[table.getTypeCount()];
        closedCounts = new int[optionalCounts.length];
        nextNewHost = table.getListedCount();
        hostsByType = Indexes.groupIndexes(
                IntStream.range(0, nextNewHost)
                        .map(host -> table.acceptsVms(host) ? table.getType(host) : -1)
                        .toArray(),
                optionalCounts.length);
        types = new int[migrationInstance.getItemCount()];
        int[] origins = new int[types.length];
        Map<List<?>, Integer> typeByKey = new HashMap<>();
        for (int item = 0; item < types.length; item++) {
            List<?> key = migrationInstance.isPinned(item)
                    ? List.of(item)
                    : List.of(
                            Longs.asList(migrationInstance.getInstance().copyDemands(item)),
                            Ints.asList(migrationInstance.getInstance().copyConflictGroups(item)),
                            migrationInstance.getInstance().getHostSupply().getRestriction(item));
            types[item] = typeByKey.computeIfAbsent(key, unused -> typeByKey.size());
            if (types[item] == unmatchedItems.size()) {
                unmatchedItems.add(new LinkedHashSet<>());
            }
            origins[item] = migrationInstance.getOrigin(item);
            if (origins[item] != MigrationInstance.NO_HOST) {
                unmatchedItems.get(types[item]).add(item);
            }
            if (migrationInstance.isPinned(item)) {
                requiredHosts.set(origins[item]);
            }
        }
        itemsByOrigin =
                Indexes.groupIndexes(origins, migrationInstance.getHosts().getListedCount());
    }

    /** Returns a host for each item that respects the pins and host states, with the host count of {@code placement}. No pinned item may be on a host of another type than its origin. */
    public static int[] matchHosts(MigrationInstance migrationInstance, Placement placement) {
        int[] labels = IntStream.range(0, placement.getItemCount())
                .map(placement::getHostOfItem)
                .toArray();
        return new HostMatcher(migrationInstance).assignItems(labels, placement::getTypeOfHost);
    }

    /** As {@link #matchHosts}, for a placement on the hosts of {@code migrationInstance}. */
    public static int[] rematchHosts(MigrationInstance migrationInstance, int[] hostByItem) {
        return new HostMatcher(migrationInstance).assignItems(hostByItem, migrationInstance.getHosts()::getType);
    }

    /**
     * Returns {@code placement} without a pinned item on a host that must be added, which accepts every item in the
     * instance. Each such item gets a host of its origin's type to itself, if necessary by adding one for another load.
     */
    public static Placement restorePins(MigrationInstance migrationInstance, Placement placement) {
        HostTable table = migrationInstance.getHosts();
        int[] hostByItem = IntStream.range(0, migrationInstance.getItemCount())
                .map(placement::getHostOfItem)
                .toArray();
        int[] hostTypes = new int[placement.getHostCount() + hostByItem.length];
        BitSet pinnedHosts = new BitSet();
        int hostCount = placement.getHostCount();
        IntStream.range(0, hostCount).forEach(host -> hostTypes[host] = placement.getTypeOfHost(host));
        for (int item : IntStream.range(0, hostByItem.length)
                .filter(migrationInstance::isPinned)
                .toArray()) {
            if (hostTypes[hostByItem[item]] != table.getType(migrationInstance.getOrigin(item))) {
                hostTypes[hostCount] = table.getType(migrationInstance.getOrigin(item));
                hostByItem[item] = hostCount++;
            }
            pinnedHosts.set(hostByItem[item]);
        }
        int[] counts = new int[table.getTypeCount()];
        for (int host : Iterables.concat(
                pinnedHosts.stream().boxed().toList(),
                IntStream.range(0, hostCount)
                        .filter(other -> !pinnedHosts.get(other))
                        .boxed()
                        .toList())) {
            int type = hostTypes[host];
            if (type != HostSupply.UNLIMITED_TYPE
                    && ++counts[type]
                            > migrationInstance
                                    .getInstance()
                                    .getHostSupply()
                                    .getExistingType(type)
                                    .maxCount()) {
                hostTypes[host] = HostSupply.UNLIMITED_TYPE;
            }
        }
        return new Placement(hostByItem, host -> hostTypes[host]);
    }

    /** Moves the load of each host that is not on to the first unused host that can hold it, so that a plan needs few of those. */
    public static int[] preferExistingHosts(MigrationInstance migrationInstance, int[] hostByItem) {
        HostTable table = migrationInstance.getHosts();
        int[][] patterns = Indexes.groupIndexes(hostByItem, Indexes.findHostLimit(hostByItem, table.getListedCount()));
        Set<Integer> freeHosts = new LinkedHashSet<>();
        table.streamKeepOnHosts().filter(host -> patterns[host].length == 0).forEach(freeHosts::add);
        int[] placement = hostByItem.clone();
        for (int host = 0; host < patterns.length; host++) {
            int[] pattern = patterns[host];
            if (pattern.length == 0) {
                freeHosts.add(host);
            } else if (!table.isPoweredOn(host) && !table.isKeptOn(host)) {
                freeHosts.add(host);
                int cost = table.getCost(host);
                int target = freeHosts.stream()
                        .filter(free ->
                                (table.isKeptOn(free) || table.getCost(free) <= cost) && table.canHold(free, pattern))
                        .findFirst()
                        .orElse(host);
                freeHosts.remove(target);
                Arrays.stream(pattern).forEach(item -> placement[item] = target);
            }
        }
        return placement;
    }

    private int[] assignItems(int[] labels, IntUnaryOperator typeByLabel) {
        int[][] patterns = Indexes.groupIndexes(labels, Indexes.findHostLimit(labels, 0));
        int[] usedLabels = Arrays.stream(labels).distinct().toArray();
        Arrays.stream(usedLabels).map(typeByLabel).forEach(type -> optionalCounts[type]++);
        requiredHosts.stream().forEach(host -> optionalCounts[table.getType(host)]--);
        IntStream.range(0, optionalCounts.length).forEach(this::closeOptionalHosts);
        Queue<Match> queue = new PriorityQueue<>(
                Comparator.<Match>comparingLong(match -> -match.overlap()).thenComparingInt(Match::index));
        for (int label : usedLabels) {
            Multiset<Integer> pattern = LinkedHashMultiset.create();
            Arrays.stream(patterns[label]).forEach(item -> pattern.add(types[item]));
            queue.add(findBestMatch(label, pattern, typeByLabel.applyAsInt(label)));
        }
        int[] hostByItem = new int[types.length];
        Arrays.fill(hostByItem, MigrationInstance.NO_HOST);
        Map<Integer, Deque<Integer>> vacanciesByType = new HashMap<>();

        while (!queue.isEmpty()) {
            Match match = queue.remove();
            if (match.overlap() > 0 && closedHosts.get(match.host())) {
                Match next = findBestMatch(match.index(), match.pattern(), match.hostType());
                if (next.overlap() < match.overlap()) {
                    queue.add(next);
                    continue;
                }
                match = next;
            }
            int host = match.overlap() > 0 ? match.host() : findOpenHost(match.hostType());
            closedHosts.set(host);
            if (!requiredHosts.get(host)) {
                optionalCounts[match.hostType()]--;
                closeOptionalHosts(match.hostType());
            }
            keepItems(match.pattern(), host, hostByItem);
            for (int type : match.pattern()) {
                vacanciesByType
                        .computeIfAbsent(type, unused -> new ArrayDeque<>())
                        .add(host);
            }
        }
        for (int item = 0; item < types.length; item++) {
            if (hostByItem[item] == MigrationInstance.NO_HOST) {
                hostByItem[item] = vacanciesByType
                        .getOrDefault(types[item], new ArrayDeque<>())
                        .remove();
            }
        }
        return hostByItem;
    }

    /** Closes the hosts of {@code hostType} that are not required, if the remaining patterns must fill the required ones. */
    private void closeOptionalHosts(int hostType) {
        if (optionalCounts[hostType] <= 0) {
            Arrays.stream(hostsByType[hostType])
                    .filter(host -> !requiredHosts.get(host))
                    .forEach(closedHosts::set);
        }
    }

    private int findOpenHost(int hostType) {
        int[] hosts = hostsByType[hostType];
        while (closedCounts[hostType] < hosts.length && closedHosts.get(hosts[closedCounts[hostType]])) {
            closedCounts[hostType]++;
        }
        return closedCounts[hostType] < hosts.length ? hosts[closedCounts[hostType]] : nextNewHost++;
    }

    /** Leaves the items of {@code host} there as far as {@code pattern} has their types, and removes those from it. */
    private void keepItems(Multiset<Integer> pattern, int host, int[] hostByItem) {

        for (int item : host < itemsByOrigin.length ? itemsByOrigin[host] : new int[0]) {
            unmatchedItems.get(types[item]).remove(item);
            if (pattern.remove(types[item])) {
                hostByItem[item] = host;
            }
        }
    }

    private Match findBestMatch(int index, Multiset<Integer> pattern, int hostType) {
        Map<Integer, Long> overlaps = new LinkedHashMap<>();
        for (int type : pattern.elementSet()) {
            Multiset<Integer> sharedCopies = HashMultiset.create();
            for (int item : Iterables.limit(unmatchedItems.get(type), MAX_SCANNED_COPIES)) {
                int origin = migrationInstance.getOrigin(item);
                if (table.getType(origin) == hostType
                        && !closedHosts.get(origin)
                        && sharedCopies.add(origin, 1) < pattern.count(type)) {
                    // A pin outweighs all moves, so its pattern gets its host before any other can.
                    long overlap =
                            migrationInstance.isPinned(item) ? Integer.MAX_VALUE : migrationInstance.getMoveCost(item);
                    overlaps.merge(origin, overlap, Long::sum);
                }
            }
        }
        return overlaps.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(best -> new Match(index, pattern, hostType, best.getKey(), best.getValue()))
                .orElse(new Match(index, pattern, hostType, MigrationInstance.NO_HOST, 0));
    }
}
