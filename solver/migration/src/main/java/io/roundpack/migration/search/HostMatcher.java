package io.roundpack.migration.search;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.Indexes;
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
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/**
 * Greedily maps the patterns of a placement onto the hosts with which they share the most VMs. Items of one type, with
 * equal demands and conflicts, are interchangeable, so no pattern changes.
 */
public final class HostMatcher {
    /** Limits the work for a type with very many copies. */
    private static final int MAX_SCANNED_COPIES = 256;

    private final Fleet fleet;
    private final int[] types;
    private final int[][] itemsByOrigin;
    /** By type, the items whose origin has no pattern yet. */
    private final List<Set<Integer>> unmatchedItems = new ArrayList<>();

    private final BitSet matchedHosts = new BitSet();

    /** The best host for a pattern, which is a multiset of types. */
    private record Match(int index, Multiset<Integer> pattern, int host, long overlap) {}

    private HostMatcher(Fleet fleet) {
        this.fleet = fleet;
        types = new int[fleet.getItemCount()];
        int[] origins = new int[types.length];
        Map<List<?>, Integer> typeByKey = new HashMap<>();
        for (int item = 0; item < types.length; item++) {
            List<?> key = fleet.isPinned(item)
                    ? List.of(item)
                    : List.of(
                            Longs.asList(fleet.getInstance().copyDemands(item)),
                            Ints.asList(fleet.getInstance().copyConflictGroups(item)));
            types[item] = typeByKey.computeIfAbsent(key, unused -> typeByKey.size());
            if (types[item] == unmatchedItems.size()) {
                unmatchedItems.add(new LinkedHashSet<>());
            }
            origins[item] = fleet.getOrigin(item);
            if (origins[item] != Fleet.NO_HOST) {
                unmatchedItems.get(types[item]).add(item);
            }
        }
        itemsByOrigin = Indexes.groupIndexes(origins, fleet.getHostCount());
    }

    /** Returns a host for each item that respects the pins and host states. {@code placement} has any indexes from 0. */
    public static int[] matchHosts(Fleet fleet, int[] placement) {
        return new HostMatcher(fleet).assignItems(placement);
    }

    /** Moves the load of each host that is not on to the first unused host, so that a plan needs the fewest of those. */
    public static int[] preferExistingHosts(Fleet fleet, int[] hostByItem) {
        BitSet keptHosts = new BitSet();
        Arrays.stream(hostByItem).filter(fleet::isPoweredOn).forEach(keptHosts::set);
        PrimitiveIterator.OfInt freeHosts = fleet.streamAvailableHosts()
                .filter(host -> !keptHosts.get(host))
                .iterator();
        Map<Integer, Integer> replacements = new HashMap<>();
        return Arrays.stream(hostByItem)
                .map(host ->
                        keptHosts.get(host) ? host : replacements.computeIfAbsent(host, unused -> freeHosts.nextInt()))
                .toArray();
    }

    private int[] assignItems(int[] placement) {
        Queue<Match> queue = new PriorityQueue<>(
                Comparator.<Match>comparingLong(match -> -match.overlap()).thenComparingInt(Match::index));
        for (int[] items : Indexes.groupIndexes(placement, Indexes.findHostLimit(placement, 0))) {
            if (items.length > 0) {
                Multiset<Integer> pattern = LinkedHashMultiset.create();
                Arrays.stream(items).forEach(item -> pattern.add(types[item]));
                queue.add(findBestMatch(queue.size(), pattern));
            }
        }
        int[] hostByItem = new int[types.length];
        Arrays.fill(hostByItem, Fleet.NO_HOST);
        Map<Integer, Deque<Integer>> vacanciesByType = new HashMap<>();
        PrimitiveIterator.OfInt availableHosts = fleet.streamAvailableHosts().iterator();
        while (!queue.isEmpty()) {
            Match match = queue.remove();
            if (match.overlap() > 0 && matchedHosts.get(match.host())) {
                Match next = findBestMatch(match.index(), match.pattern());
                if (next.overlap() < match.overlap()) {
                    queue.add(next);
                    continue;
                }
                match = next;
            }
            int host = match.host();
            while (host == Fleet.NO_HOST || matchedHosts.get(host)) {
                host = availableHosts.nextInt();
            }
            keepItems(match.pattern(), host, hostByItem);
            for (int type : match.pattern()) {
                vacanciesByType
                        .computeIfAbsent(type, unused -> new ArrayDeque<>())
                        .add(host);
            }
        }
        for (int item = 0; item < types.length; item++) {
            if (hostByItem[item] == Fleet.NO_HOST) {
                hostByItem[item] = vacanciesByType
                        .getOrDefault(types[item], new ArrayDeque<>())
                        .remove();
            }
        }
        return hostByItem;
    }

    /** Leaves the items of {@code host} there as far as {@code pattern} has their types, and removes those from it. */
    private void keepItems(Multiset<Integer> pattern, int host, int[] hostByItem) {
        matchedHosts.set(host);
        for (int item : host < itemsByOrigin.length ? itemsByOrigin[host] : new int[0]) {
            unmatchedItems.get(types[item]).remove(item);
            if (pattern.remove(types[item])) {
                hostByItem[item] = host;
            }
        }
    }

    private Match findBestMatch(int index, Multiset<Integer> pattern) {
        Map<Integer, Long> overlaps = new LinkedHashMap<>();
        for (int type : pattern.elementSet()) {
            Multiset<Integer> sharedCopies = HashMultiset.create();
            for (int item : Iterables.limit(unmatchedItems.get(type), MAX_SCANNED_COPIES)) {
                if (sharedCopies.add(fleet.getOrigin(item), 1) < pattern.count(type)) {
                    // A pin outweighs all moves, so its pattern gets its host before any other can.
                    long overlap = fleet.isPinned(item) ? Integer.MAX_VALUE : fleet.getMoveCost(item);
                    overlaps.merge(fleet.getOrigin(item), overlap, Long::sum);
                }
            }
        }
        return overlaps.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(best -> new Match(index, pattern, best.getKey(), best.getValue()))
                .orElse(new Match(index, pattern, Fleet.NO_HOST, 0));
    }
}
