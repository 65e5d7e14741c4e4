package io.roundpack.packing.local;

import io.roundpack.packing.node.Pattern;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Greedily maps host loads onto the current hosts with which they share the most VMs. No load changes. */
final class HostMatcher {
    /** Limits the work for a type with very many copies. */
    private static final int MAX_SCANNED_COPIES = 512;

    private final ScaledItems items;
    private final int[] currentHosts;
    private final int[] vmCounts;
    private final IntList[] itemsByCurrentHost;
    /** By type, the items whose current host has no load yet. */
    private final IntList[] unmatchedItems;

    private final BitSet matchedHosts = new BitSet();
    private final int[] overlaps;
    private final int[] sharedCopyCounts;
    private final IntList overlappingHosts = new IntList();

    private record Match(int host, int overlap) {}

    private HostMatcher(ScaledItems items, int[] currentHosts, int[] vmCounts, int hostCount) {
        this.items = items;
        this.currentHosts = currentHosts;
        this.vmCounts = vmCounts;
        itemsByCurrentHost = IntList.groupIndexes(currentHosts, hostCount);
        int[] types = new int[items.itemCount];
        Arrays.setAll(types, item -> currentHosts[item] < 0 ? -1 : items.types[item]);
        unmatchedItems = IntList.groupIndexes(types, items.node.getTypeCount());
        overlaps = new int[hostCount];
        sharedCopyCounts = new int[hostCount];
    }

    /**
     * Returns the host of each item, below {@code hostCount}.
     *
     * @param hostCount at least the number of {@code loads}, and above every entry of {@code currentHosts}
     */
    static int[] matchLoads(ScaledItems items, List<Pattern> loads, int[] currentHosts, int[] vmCounts, int hostCount) {
        return new HostMatcher(items, currentHosts, vmCounts, hostCount).assignItems(loads);
    }

    private int[] assignItems(List<Pattern> loads) {
        int[] bestOverlaps =
                loads.stream().mapToInt(load -> findBestMatch(load).overlap()).toArray();
        List<Integer> order = IntStream.range(0, loads.size())
                .boxed()
                .sorted(Comparator.comparingInt(load -> -bestOverlaps[load]))
                .toList();
        int[] hosts = new int[items.itemCount];
        Arrays.fill(hosts, Assignment.NO_HOST);
        // By type, one entry for each copy that a host still lacks.
        IntList[] vacancies = IntList.createLists(unmatchedItems.length);
        int[] missingCounts = new int[unmatchedItems.length];
        for (int load : order) {
            int host = findBestMatch(loads.get(load)).host();
            matchedHosts.set(host);
            int[] types = loads.get(load).toArray();
            for (int type : types) {
                missingCounts[type]++;
            }
            for (int item : itemsByCurrentHost[host].toArray()) {
                unmatchedItems[items.types[item]].removeValue(item);
                if (missingCounts[items.types[item]] > 0) {
                    missingCounts[items.types[item]]--;
                    hosts[item] = host;
                }
            }
            for (int type : types) {
                for (; missingCounts[type] > 0; missingCounts[type]--) {
                    vacancies[type].add(host);
                }
            }
        }
        for (int item = 0; item < hosts.length; item++) {
            if (hosts[item] == Assignment.NO_HOST) {
                hosts[item] = vacancies[items.types[item]].removeLast();
            }
        }
        return hosts;
    }

    private Match findBestMatch(Pattern load) {
        for (int from = 0, to = 1; from < load.size(); to++) {
            if (to == load.size() || load.getType(to) != load.getType(from)) {
                addOverlaps(unmatchedItems[load.getType(from)], to - from);
                from = to;
            }
        }
        Match best = new Match(matchedHosts.nextClearBit(0), 0);
        while (!overlappingHosts.isEmpty()) {
            int host = overlappingHosts.removeLast();
            if (overlaps[host] > best.overlap()) {
                best = new Match(host, overlaps[host]);
            }
            overlaps[host] = 0;
        }
        return best;
    }

    /** Credits each current host with up to {@code copyLimit} of {@code copies}. */
    private void addOverlaps(IntList copies, int copyLimit) {
        int scannedCount = Math.min(copies.size(), MAX_SCANNED_COPIES);
        for (int index = 0; index < scannedCount; index++) {
            int host = currentHosts[copies.get(index)];
            if (sharedCopyCounts[host]++ < copyLimit) {
                overlappingHosts.add(host);
                overlaps[host] += vmCounts[copies.get(index)];
            }
        }
        for (int index = 0; index < scannedCount; index++) {
            sharedCopyCounts[currentHosts[copies.get(index)]] = 0;
        }
    }
}
