package io.roundpack.formats.site;

import static io.roundpack.model.BadInputException.quoteText;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.roundpack.formats.hosts.HostLabelKeys;
import io.roundpack.formats.hosts.HostRecords;
import io.roundpack.formats.table.SizeLimits;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.formats.vms.OutsideVms;
import io.roundpack.formats.vms.ResourceColumn;
import io.roundpack.formats.vms.RowRoles;
import io.roundpack.formats.vms.StartDemands;
import io.roundpack.formats.vsphere.SourceRules;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostLabels;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.SkippedCluster;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the workload of each cluster of a table. An error that is confined to one cluster skips only that one. */
public record SiteBuilder(
        InputOptions options,
        List<ResourceColumn> columns,
        HostClusters clusters,
        RowRoles roles,
        List<UnplannedVm> unplannedVms,
        OutsideVms outsideVms,
        StartDemands startDemands,
        SourceRules sourceRules,
        Set<String> undeclaredLabelKeys) {

    /**
     * Returns the valid workloads in file order.
     *
     * @param source describes the file. Its clusters and the counts of excluded rows are completed here.
     * @param allHostNames every host that either file names, which no added host may be called
     * @param listedRecords the hosts of the hosts file
     * @throws BadInputException if there is none
     */
    List<Workload> buildWorkloads(
            InputSource source,
            Map<Optional<String>, List<Vm>> vmsByCluster,
            Stream<String> allHostNames,
            List<HostRecord> listedRecords) {
        SizeLimits.checkClusterCount(vmsByCluster.size());
        boolean hasInventory = source.options().reading().hostsFile() != null;
        boolean hasHosts = hasInventory
                || vmsByCluster.values().stream().flatMap(List::stream).anyMatch(vm -> vm.currentHost() != null);
        Set<Optional<String>> names = new LinkedHashSet<>(vmsByCluster.keySet());
        names.addAll(clusters.listHostClusters());
        Map<Optional<String>, Workload> workloads = new LinkedHashMap<>();
        List<SkippedCluster> skippedClusters = new ArrayList<>();
        HostRecords records = new HostRecords(listedRecords, clusters, unplannedVms);
        Map<Optional<String>, List<HostRecord>> recordsByCluster = new LinkedHashMap<>();
        SharedSpreadGroups spreadGroups = new SharedSpreadGroups(vmsByCluster, clusters);
        FixedMembers fixedMembers =
                new FixedMembers(outsideVms, unplannedVms, options.reading().isObservation());
        ListMultimap<String, Integer> unplannedIndexesByHost = Multimaps.index(
                IntStream.range(0, unplannedVms.size()).iterator(),
                index -> unplannedVms.get(index).host());
        for (Optional<String> cluster : names) {
            List<Vm> vms = vmsByCluster.getOrDefault(cluster, List.of());
            List<Host> hosts = clusters.listHosts(cluster);
            List<Host> listedHosts = hasInventory ? hosts : List.of();
            Set<String> hostNames = new LinkedHashSet<>();
            hosts.forEach(host -> hostNames.add(host.name()));
            vms.stream().map(Vm::currentHost).filter(Objects::nonNull).forEach(hostNames::add);
            recordsByCluster.put(cluster, records.listRecords(cluster, hostNames, hosts));
            if (vms.stream().allMatch(vm -> roles.isExcluded(vm.row()) || !roles.isRunning(vm.row()))) {
                skippedClusters.add(new SkippedCluster(cluster.orElse(""), List.copyOf(hostNames), listedHosts, null));
                continue;
            }
            List<ResourceColumn> clusterColumns = cluster.map(
                            options.reading().schema().clusters()::get)
                    .map(policy -> CapacityPolicy.applyPolicy(columns, options, policy))
                    .orElse(columns);
            try {
                if (hasInventory ? hosts.isEmpty() : hasHosts && hostNames.isEmpty()) {
                    throw BadInputException.forRow(
                            vms.get(0).row(),
                            "cluster " + quoteText(cluster.orElse(""))
                                    + " has no host. Check its name, and list its hosts with --hosts.");
                }
                if (names.size() > 1) {
                    checkRestartHost(source.withCluster(cluster.orElse(null), 1, List.of(), List.of()), hostNames, vms);
                }
                spreadGroups.checkCluster(cluster);
                HostLabelKeys.checkCluster(listedHosts, undeclaredLabelKeys);
                List<UnplannedVm> hostVms = hostNames.stream()
                        .flatMap(host -> unplannedIndexesByHost.get(host).stream())
                        .sorted()
                        .map(unplannedVms::get)
                        .map(vm -> vm.withHostRules(
                                vm.requiredLabels(), sourceRules.restrictHosts(vm.row(), vm.allowedHosts(), hostNames)))
                        .toList();
                List<Vm> restrictedVms = vms.stream()
                        .map(vm -> vm.withHostRules(
                                vm.requiredLabels(), sourceRules.restrictHosts(vm.row(), vm.allowedHosts(), hostNames)))
                        .toList();
                sourceRules.checkEvacuations(vms, listedHosts);
                InputSource clusterSource = source.withCluster(cluster.orElse(null), 1, List.of(), List.of());
                sourceRules.checkFailoverCapacity(
                        vms,
                        clusters.formatLocation(cluster).stream()
                                .findFirst()
                                .or(() -> cluster)
                                .orElse(""),
                        clusterSource);
                workloads.put(
                        cluster,
                        new HostClusterBuilder(
                                        clusterColumns,
                                        restrictedVms,
                                        listedHosts,
                                        startDemands.restrictHosts(hostVms, listedHosts))
                                .buildWorkload(clusterSource, roles, fixedMembers));
            } catch (BadInputException e) {
                skippedClusters.add(new SkippedCluster(
                        cluster.orElse(""), List.copyOf(hostNames), listedHosts, String.valueOf(e.getMessage())));
            }
        }
        InputSource fleetSource =
                completeSource(source, vmsByCluster, List.copyOf(workloads.values()), skippedClusters);
        if (workloads.isEmpty()) {
            checkNoRefusals(fleetSource);
            throw new BadInputException(
                    fleetSource.excludedRowCount() > 0
                            ? "the file has no VMs after the filters and states, which exclude "
                                    + fleetSource.excludedRowCount() + " rows."
                            : "the file has no VMs. Check that the export is complete.");
        }
        int clusterCount = workloads.size() + fleetSource.listRefusedClusters().size();
        SetMultimap<String, String> reservedNames = HostLabels.indexReservedNames(allHostNames);
        List<HostRecord> skippedRecords = Sets.difference(names, workloads.keySet()).stream()
                .flatMap(cluster -> recordsByCluster.getOrDefault(cluster, List.of()).stream())
                .toList();
        List<Workload> result = new ArrayList<>();
        workloads.forEach((name, workload) -> {
            String cluster = name.orElse(null);
            String prefix = HostLabels.getPrefix(cluster, clusterCount).toLowerCase(Locale.ROOT);
            result.add(workload.withSource(fleetSource.withCluster(
                    cluster,
                    clusterCount,
                    List.copyOf(reservedNames.get(prefix)),
                    Stream.concat(recordsByCluster.getOrDefault(name, List.of()).stream(), skippedRecords.stream())
                            .toList())));
        });
        return List.copyOf(result);
    }

    /** A standalone host cannot gain a second one, so its need for one must not withhold the plans of the other clusters. */
    private void checkRestartHost(InputSource source, Set<String> hostNames, List<Vm> vms) {
        String cluster = String.valueOf(source.cluster());
        if (source.getToleratedFailureCount() == 0 || !hostNames.equals(Set.of(cluster))) {
            return;
        }
        Predicate<Vm> isPinned = vm -> vm.pinned() || roles.isPinned(vm.row());
        Set<String> pinnedGroups = vms.stream()
                .filter(isPinned)
                .map(Vm::affinityGroup)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        if (!vms.stream().allMatch(isPinned.or(vm -> pinnedGroups.contains(vm.affinityGroup())))) {
            throw new BadInputException("--tolerate-failures 1 needs a second host, but " + quoteText(cluster)
                    + " is a standalone host. Pin its VMs, or omit it with " + quoteText("--exclude cluster=" + cluster)
                    + ".");
        }
    }

    private InputSource completeSource(
            InputSource source,
            Map<Optional<String>, List<Vm>> vmsByCluster,
            List<Workload> workloads,
            List<SkippedCluster> skippedClusters) {
        int pinnedCount =
                countExcludedRows(workloads.stream().map(Workload::getInputVms).toList());
        return new InputSource(
                source.sha256(),
                source.options(),
                source.unusedColumns(),
                source.unusedHostColumns(),
                source.excludedRowCount() + countExcludedRows(List.copyOf(vmsByCluster.values())) - pinnedCount,
                pinnedCount,
                source.roundedResources(),
                null,
                1,
                skippedClusters,
                source.reservedHostNames(),
                source.unmatchedFilters(),
                source.relocatesToSpares(),
                source.searchesRelocations(),
                List.of());
    }

    private int countExcludedRows(List<List<Vm>> vms) {
        return (int) vms.stream()
                .flatMap(List::stream)
                .mapToInt(Vm::row)
                .filter(roles::isExcluded)
                .distinct()
                .count();
    }

    public static void checkNoRefusals(InputSource source) {
        BadInputException.checkNoProblems(source.listRefusedClusters().stream()
                .map(cluster -> String.valueOf(cluster.error()))
                .toList());
    }
}
