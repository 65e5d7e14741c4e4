package io.roundpack.model;

import io.roundpack.model.schema.ClusterPolicy;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where a workload came from. Reading the same bytes with the same options gives an equal workload.
 *
 * @param sha256 the hash of the input file, in lower-case hexadecimal
 * @param unusedColumns the headers of the ignored columns that have a value; up to 0.7.0, of all that were not read
 * @param unusedHostColumns the same for the hosts file
 * @param excludedRowCount the rows of the whole file that are not VMs of a workload, because of a filter or their state
 * @param pinnedExcludedRowCount the rows of the whole file that a filter pinned, because they run on a planned host
 * @param roundedResources the names of the resources whose demands were rounded up
 * @param cluster the cluster whose VMs the workload holds; null if the file names none
 * @param clusterCount the number of clusters that have VMs to plan, refused ones included
 * @param skippedClusters the clusters of the input that yield no workload
 * @param reservedHostNames the names, in lower case, of the input's hosts that an added host could otherwise get
 * @param unmatchedFilters the filter values that match no row, each with its option
 * @param relocatesToSpares whether there are spare hosts that may be targets of stopped VMs. Up to 0.3.0, none was.
 * @param searchesRelocations whether there are stopped VMs, and a search may choose their targets. Up to 0.5.0, none did.
 * @param hostRecords the hosts of this cluster and of the skipped ones, as they were read. Up to 0.3.0, there were none.
 */
public record InputSource(
        String sha256,
        InputOptions options,
        List<String> unusedColumns,
        List<String> unusedHostColumns,
        int excludedRowCount,
        int pinnedExcludedRowCount,
        List<String> roundedResources,
        @Nullable String cluster,
        int clusterCount,
        List<SkippedCluster> skippedClusters,
        List<String> reservedHostNames,
        List<String> unmatchedFilters,
        boolean relocatesToSpares,
        boolean searchesRelocations,
        List<HostRecord> hostRecords) {
    public InputSource {
        unusedColumns = List.copyOf(unusedColumns);
        unusedHostColumns = List.copyOf(unusedHostColumns);
        skippedClusters = List.copyOf(skippedClusters);
        roundedResources = List.copyOf(roundedResources);
        reservedHostNames = List.copyOf(reservedHostNames);
        hostRecords = List.copyOf(hostRecords);
        unmatchedFilters = List.copyOf(unmatchedFilters);
    }

    public InputSource(String sha256, InputOptions options, List<String> unusedColumns) {
        this(
                sha256,
                options,
                unusedColumns,
                List.of(),
                0,
                0,
                List.of(),
                null,
                1,
                List.of(),
                List.of(),
                List.of(),
                options.spareHosts() > 0,
                /* searchesRelocations= */ false,
                List.of());
    }

    public int getSpareHostCount() {
        return options.getSpareHostCount(cluster);
    }

    public int getMinHostCount() {
        return findPolicy().map(ClusterPolicy::minHosts).orElse(options.minHosts());
    }

    public int getToleratedFailureCount() {
        return findPolicy().map(ClusterPolicy::toleratedFailures).orElse(options.toleratedFailures());
    }

    public Objective getObjective() {
        return findPolicy().map(ClusterPolicy::objective).orElse(options.objective());
    }

    public Optional<ClusterPolicy> findPolicy() {
        return Optional.ofNullable(cluster).map(options.reading().schema().clusters()::get);
    }

    /** Returns which demands were rounded, if any. */
    public Optional<String> describeRounding() {
        return roundedResources.isEmpty()
                ? Optional.empty()
                : Optional.of("The demands for " + String.join(", ", roundedResources)
                        + " have too many digits and are rounded, by less than 1e-8 of a host. The placement also fits"
                        + " the exact demands.");
    }

    public InputSource withCluster(
            @Nullable String newCluster,
            int newClusterCount,
            List<String> newReservedHostNames,
            List<HostRecord> newHostRecords) {
        return new InputSource(
                sha256,
                options,
                unusedColumns,
                unusedHostColumns,
                excludedRowCount,
                pinnedExcludedRowCount,
                roundedResources,
                newCluster,
                newClusterCount,
                skippedClusters,
                newReservedHostNames,
                unmatchedFilters,
                relocatesToSpares,
                searchesRelocations,
                newHostRecords);
    }

    public List<SkippedCluster> listRefusedClusters() {
        return skippedClusters.stream().filter(SkippedCluster::isRefused).toList();
    }
}
