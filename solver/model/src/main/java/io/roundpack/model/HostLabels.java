package io.roundpack.model;

import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.stream.IntStream;

/** Names the hosts that do not exist. */
final class HostLabels {
    private HostLabels() {}

    /**
     * Returns new-1, new-2 and so on, or 0, 1 and so on if no host exists, without the names that are in use. Where the
     * input has several clusters, each name starts with that of the cluster.
     */
    static Iterator<String> generateNewNames(Workload workload, Set<String> usedNames) {
        Set<String> existingNames = new HashSet<>(workload.getCurrentHostNames());
        InputSource source = workload.getSource();
        source.skippedClusters().forEach(cluster -> existingNames.addAll(cluster.hosts()));
        String prefix = source.clusterCount() > 1 ? source.cluster() + "-" : "";
        return IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> prefix + (existingNames.isEmpty() ? Integer.toString(index) : "new-" + (index + 1)))
                .filter(name -> !existingNames.contains(name) && !usedNames.contains(name))
                .iterator();
    }
}
