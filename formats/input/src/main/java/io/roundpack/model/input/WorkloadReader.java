package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.joinEntries;
import static io.roundpack.model.BadInputException.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.roundpack.model.BadInputException;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.InputSource;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The entry point for input files. A name that ends in .vbp or .xlsx selects that format; any other file is CSV. */
public final class WorkloadReader {
    private WorkloadReader() {}

    /**
     * Reads and validates a file, and returns one workload for each of its clusters in file order.
     *
     * @throws BadInputException if the file is unreadable or invalid, or does not match {@code options}
     */
    public static List<Workload> readWorkloads(Path path, InputOptions options) {
        List<Workload> workloads = readFleet(path, options);
        return InputFile.prefixErrors(path, () -> {
            FleetBuilder.checkNoRefusals(workloads.get(0).getSource());
            return workloads;
        });
    }

    /**
     * As {@link #readWorkloads}, but a cluster that has no placement or contradicts its hosts is left out, and {@link
     * InputSource#listRefusedClusters()} gives its error. At least one workload is returned.
     *
     * @throws BadInputException if an error is not confined to a cluster, or every cluster is refused
     */
    public static List<Workload> readFleet(Path path, InputOptions options) {
        if (options.spareHosts() > SizeLimits.MAX_VM_COUNT) {
            throw new BadInputException("--spare-hosts (" + options.spareHosts() + ") exceeds the limit of "
                    + SizeLimits.MAX_VM_COUNT + ".");
        }
        InputFile file = InputFile.readFile(path, options.reading().encoding());
        Optional<InputOptions> reducedOptions = VmLimits.removePodOptions(options, file);
        InputOptions firstOptions = reducedOptions.orElse(options);
        HostsFile hosts = HostsFile.readFile(firstOptions, file);
        List<Workload> workloads = parseFleet(path, file, hosts, firstOptions);
        return InputFile.prefixErrors(
                        path, () -> VmLimits.addPodResource(options, hosts, workloads, reducedOptions.isPresent()))
                .or(() -> reducedOptions.map(unused -> options))
                .map(extendedOptions -> parseFleet(path, file, HostsFile.readFile(extendedOptions, file), options))
                .orElse(workloads);
    }

    private static List<Workload> parseFleet(Path path, InputFile file, HostsFile hosts, InputOptions options) {
        return InputFile.prefixErrors(path, () -> {
            if (file.isVbp()) {
                return List.of(VbpParser.parseWorkload(file.decodeText(), file.computeSha256(), options));
            }
            List<Workload> workloads = TableWorkloadParser.parseWorkloads(file, hosts, options);
            hosts.checkPlainCapacities(workloads);
            hosts.platforms().checkWorkloads(workloads);
            workloads.forEach(ReportedLoads::checkWorkload);
            return workloads;
        });
    }

    /**
     * Reads and validates a file with one cluster.
     *
     * @throws BadInputException as {@link #readWorkloads} does, or if the file has several clusters
     */
    public static Workload readWorkload(Path path, InputOptions options) {
        List<Workload> workloads = readWorkloads(path, options);
        if (workloads.size() > 1) {
            List<String> names = workloads.stream()
                    .map(workload ->
                            quoteText(String.valueOf(workload.getSource().cluster())))
                    .toList();
            throw new BadInputException(path + ": the file has several clusters (" + joinEntries(names)
                    + "). Select one with a row filter, or use readWorkloads and FleetRun.");
        }
        return workloads.get(0);
    }

    /** Parses {@code rowCount} generated rows, so that a later read finds its code loaded and compiled. */
    public static Workload warmUp(int rowCount) {
        StringBuilder text = new StringBuilder("name,cpu,memory,current_host,anti_affinity_group,note\n");
        for (int row = 0; row < rowCount; row++) {
            text.append("vm" + row + "," + (1 + row % 7) + ".5," + (1 + row % 11) + ",h" + row / 4 + ","
                    + (row % 9 == 0 ? "g" + row / 18 : "") + ",\n");
        }
        byte[] table = text.toString().getBytes(UTF_8);
        InputFile file = new InputFile(Path.of("warm-up.csv"), table, null);
        InputOptions options = InputOptions.forHost(Map.of("cpu", "64", "memory", "64"));
        return TableWorkloadParser.parseWorkloads(file, HostsFile.readFile(options, file), options)
                .get(0);
    }

    /**
     * Returns whether the file and the options that {@code workload} records yield its resources, VMs and hosts.
     *
     * @throws BadInputException if they yield no workload
     */
    public static boolean yieldsWorkload(Path path, Workload workload) {
        InputSource source = workload.getSource();
        return readFleet(path, source.options()).stream()
                .anyMatch(other -> Objects.equals(other.getSource().cluster(), source.cluster())
                        && other.getSource().clusterCount() == source.clusterCount()
                        && other.getSource().roundedResources().equals(source.roundedResources())
                        && other.getResources().equals(workload.getResources())
                        && listComparableVms(other, workload).equals(workload.getVms())
                        && other.getInventory().equals(workload.getInventory())
                        && listRecordedVms(other, source).equals(workload.getUnplannedVms())
                        && other.getSource().skippedClusters().equals(source.skippedClusters())
                        && (source.hostRecords().isEmpty()
                                || listComparableRecords(other, source).equals(source.hostRecords())));
    }

    /** Returns the host records as a run of {@code source} has them. */
    private static List<HostRecord> listComparableRecords(Workload workload, InputSource source) {
        Set<String> storedHeaders = source.hostRecords().stream()
                .flatMap(host -> host.sites().keySet().stream())
                .collect(Collectors.toSet());
        // Up to 0.5.0, fewer headers were limits. One that a plan could exceed has been refused or planned.
        List<HostRecord> records = Lists.transform(
                workload.getSource().hostRecords(),
                host -> host.withSites(Maps.filterKeys(
                        host.sites(), header -> storedHeaders.contains(header) || !VmLimits.isLimitHeader(header))));
        if (source.hostRecords().stream().allMatch(host -> host.equals(host.toFirstFormat()))) {
            return Lists.transform(records, HostRecord::toFirstFormat);
        }
        return source.hostRecords().stream().allMatch(host -> host.equals(removeLocationCells(host)))
                ? Lists.transform(records, WorkloadReader::removeLocationCells)
                : records;
    }

    /** Returns the record as 0.5.0 stored it. */
    private static HostRecord removeLocationCells(HostRecord host) {
        return host.withPlatformCells(
                Maps.filterKeys(host.platformCells(), header -> !HostLocations.isLocationHeader(header)));
    }

    /** Returns the VMs of {@code workload} as {@code stored} would have them. Up to 0.3.0, none has exact demands. */
    private static List<Vm> listComparableVms(Workload workload, Workload stored) {
        boolean hasExactDemands =
                stored.getVms().stream().anyMatch(vm -> !vm.exactDemands().isEmpty());
        return workload.getVms().stream()
                .map(vm -> hasExactDemands ? vm : vm.withExactDemands(List.of()))
                .toList();
    }

    /** Returns the unplanned VMs as a run of {@code source} has them. Up to 0.3.0, it has no host records, and they have no rules. */
    private static List<UnplannedVm> listRecordedVms(Workload workload, InputSource source) {
        return workload.getUnplannedVms().stream()
                .map(vm -> source.hostRecords().isEmpty()
                        ? new UnplannedVm(vm.name(), vm.row(), vm.kind(), vm.host(), vm.demands())
                        : vm)
                .toList();
    }
}
