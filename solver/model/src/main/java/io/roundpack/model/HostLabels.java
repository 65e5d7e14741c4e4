package io.roundpack.model;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Maps the host indexes of a solution to host names that respect the pins and the host states. */
final class HostLabels {
    private HostLabels() {}

    /**
     * Returns the name for each index in {@code hostByItem}. Hosts are identical, so renaming keeps a placement
     * feasible. A load with a pinned item gets that item's host. Another load keeps the host of its index if that is
     * available, and otherwise takes the first free host, or a new one.
     */
    static Map<Integer, String> assignNames(Workload workload, int[] hostByItem) {
        List<Host> hosts = workload.getHosts();
        Map<Integer, String> names = new HashMap<>();
        int[] pinnedHosts = workload.computePinnedItemHosts();
        for (int item = 0; item < pinnedHosts.length; item++) {
            if (pinnedHosts[item] != Workload.NO_HOST) {
                names.put(hostByItem[item], hosts.get(pinnedHosts[item]).name());
            }
        }
        Set<String> usedNames = new HashSet<>(names.values());
        int[] indexes = Arrays.stream(hostByItem).distinct().toArray();
        for (int index : indexes) {
            if (!names.containsKey(index)
                    && index < hosts.size()
                    && hosts.get(index).acceptsVms()
                    && usedNames.add(hosts.get(index).name())) {
                names.put(index, hosts.get(index).name());
            }
        }
        Set<String> occupiedNames = new HashSet<>();
        workload.getVms().stream().map(Vm::currentHost).forEach(occupiedNames::add);
        List<String> freeNames = hosts.stream()
                .filter(host -> host.acceptsVms() && !usedNames.contains(host.name()))
                .sorted(Comparator.comparing(Host::state))
                .map(Host::name)
                .toList();
        Iterator<String> newNames = generateNewNames(workload, Set.of());
        for (int index : indexes) {
            if (!names.containsKey(index)) {
                // An index beyond the existing hosts asks for a host that is empty from the start.
                String name = freeNames.stream()
                        .filter(free ->
                                !usedNames.contains(free) && (index < hosts.size() || !occupiedNames.contains(free)))
                        .findFirst()
                        .orElseGet(newNames::next);
                usedNames.add(name);
                names.put(index, name);
            }
        }
        return names;
    }

    /**
     * Returns new-1, new-2 and so on, or 0, 1 and so on if no host exists, without the names that are in use. Where the
     * input has several clusters, each name starts with that of the cluster.
     */
    static Iterator<String> generateNewNames(Workload workload, Set<String> usedNames) {
        Set<String> existingNames = Set.copyOf(workload.getCurrentHostNames());
        InputSource source = workload.getSource();
        String prefix = source.clusterCount() > 1 ? source.cluster() + "-" : "";
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + (existingNames.isEmpty() ? Integer.toString(index) : "new-" + (index + 1)))
                .filter(name -> !existingNames.contains(name) && !usedNames.contains(name))
                .iterator();
    }
}
