package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.InputOptions;
import io.roundpack.model.ReadOptions;
import io.roundpack.model.Resource;
import io.roundpack.model.Unit;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The memory of the system VMs that the VM table lacks. In the vHost sheet of RVTools, it is the part of a host's total that its rows do
 * not explain. {@link NextHostsCsv} states it, because a plan outdates the totals.
 */
final class ReportedLoads {
    static final String SYSTEM_VM_HEADER = "system_vm_memory_mib";

    private static final String HEADER = "vRAM";

    private final Map<String, BigDecimal> totalMebibytesByHost = new HashMap<>();
    private final Map<String, Integer> statedMebibytesByHost = new HashMap<>();

    /** Creates the loads of no hosts. */
    ReportedLoads() {}

    /** {@code names} has the name of each row of {@code table}. */
    ReportedLoads(Table table, List<Optional<String>> names, ReadOptions options, InputErrors errors) {
        for (List<Cell> cells : table.listUnusedColumns(HEADER::equals)) {
            Streams.forEachPair(cells.stream(), names.stream(), (cell, name) -> {
                String digits = HostVmCounts.removeMarks(cell.text());
                if (digits.matches("\\d{1,18}")) {
                    totalMebibytesByHost.put(name.orElse(""), new BigDecimal(digits));
                }
            });
        }
        if (table.hasColumn(SYSTEM_VM_HEADER) && !RuleColumns.isIgnored(SYSTEM_VM_HEADER, options)) {
            Streams.forEachPair(
                    table.readColumn(SYSTEM_VM_HEADER, SYSTEM_VM_HEADER).stream(), names.stream(), (cell, name) -> {
                        String digits = HostVmCounts.removeMarks(cell.text());
                        if (digits.matches("\\d{1,9}") && cell.text().matches(".*\\d")) {
                            statedMebibytesByHost.put(name.orElse(""), Integer.valueOf(digits));
                        } else if (!cell.text().isEmpty()) {
                            errors.addError(cell.createError("must be a whole number of MiB, or empty."));
                        }
                    });
        }
    }

    /** Returns {@code records} with the memory of each host's system VM. {@code clusters} has the VMs to place. */
    List<HostRecord> addSystemVms(
            List<HostRecord> records,
            List<ResourceColumn> columns,
            Collection<List<Vm>> clusters,
            List<UnplannedVm> unplannedVms,
            InputOptions options) {
        Map<String, Integer> mebibytesByHost = new HashMap<>(statedMebibytesByHost);
        List<Resource> resources = Lists.transform(columns, ResourceColumn::resource);
        int dimension = findMemoryDimension(resources);
        if (!totalMebibytesByHost.isEmpty()
                && dimension >= 0
                && new ColumnHeaders(options)
                        .usesRvToolsHeader(resources.get(dimension).name())) {
            Resource resource = resources.get(dimension);
            ListMultimap<Optional<String>, BigDecimal> demandsByHost =
                    indexDemands(Iterables.concat(clusters), unplannedVms, resource, dimension);
            // An immovable VM has no demands, so the total of its host cannot be compared.
            Set<String> immovableVmHosts = unplannedVms.stream()
                    .filter(vm -> vm.kind() == UnplannedVm.Kind.IMMOVABLE)
                    .map(UnplannedVm::host)
                    .collect(toSet());
            for (HostRecord host : records) {
                BigDecimal total = totalMebibytesByHost.get(host.name());
                List<BigDecimal> demands = demandsByHost.get(Optional.of(host.name()));
                long runningCount =
                        demands.stream().filter(demand -> demand.signum() > 0).count();
                // The VMs of a host that is disconnected, or that no row names, are no system VMs.
                if (total != null
                        && host.state() != Host.State.UNAVAILABLE
                        && !immovableVmHosts.contains(host.name())
                        && !demands.isEmpty()
                        && HostVmCounts.parseCount(host.vmCount()) > runningCount) {
                    BigDecimal listedMebibytes =
                            sumDemands(demands).divide(computeUnitFactor(options, resource), 0, RoundingMode.FLOOR);
                    mebibytesByHost.put(
                            host.name(),
                            Ints.saturatedCast(total.subtract(listedMebibytes)
                                    .max(BigDecimal.ZERO)
                                    .longValue()));
                }
            }
        }
        return records.stream()
                .map(host -> host.withSystemVmMebibytes(mebibytesByHost.getOrDefault(host.name(), 0)))
                .toList();
    }

    /**
     * Checks that each host has room for its system VM beside any load that a plan can give it. A host that shows none, because it is off
     * or was added, gets the largest of its cluster.
     *
     * @throws BadInputException with the --host that leaves this room
     */
    static void checkWorkload(Workload workload) {
        Map<String, HostRecord> records = Maps.uniqueIndex(workload.getSource().hostRecords(), HostRecord::name);
        int maxMebibytes = workload.getInventory().stream()
                .mapToInt(host -> requireNonNull(records.get(host.name())).systemVmMebibytes())
                .max()
                .orElse(0);
        int dimension = findMemoryDimension(workload.getResources());
        if (maxMebibytes == 0 || dimension < 0) {
            return;
        }
        Resource resource = workload.getResources().get(dimension);
        BigDecimal totalDemand =
                sumDemands(indexDemands(workload.getVms(), workload.getUnplannedVms(), resource, dimension)
                        .values());
        for (Host host : workload.getInventory()) {
            HostRecord record = requireNonNull(records.get(host.name()));
            if (!host.acceptsVms()
                    || record.capacities().isEmpty()
                    || record.capacities().get(dimension).isEmpty()) {
                continue;
            }
            BigDecimal unlistedDemand = BigDecimal.valueOf(
                            record.systemVmMebibytes() > 0 ? record.systemVmMebibytes() : maxMebibytes)
                    .multiply(computeUnitFactor(workload.getSource().options(), resource));
            BigDecimal maxLoad = totalDemand.min(workload.getHostResources(host.name())
                    .get(dimension)
                    .hostCapacity()
                    .multiply(resource.overcommit()));
            BigDecimal freeQuantity = new BigDecimal(record.capacities().get(dimension))
                    .multiply(resource.overcommit())
                    .subtract(unlistedDemand);
            if (maxLoad.compareTo(freeQuantity) > 0) {
                throw new BadInputException("host " + quoteText(host.name())
                        + (record.systemVmMebibytes() > 0 ? " runs" : " will run, like the others of its cluster,")
                        + " a VM with "
                        + resource.formatQuantity(unlistedDemand) + " of " + resource.name()
                        + " that the VM table lacks, so a plan could overload it. Export all VMs and hosts, or pass at most --host "
                        + resource.name() + "=" + freeQuantity.divide(resource.overcommit(), 0, RoundingMode.FLOOR)
                        + resource.unit() + ".");
            }
        }
    }

    /** Returns -1 if no memory is planned. */
    private static int findMemoryDimension(List<Resource> resources) {
        return Iterables.indexOf(
                resources,
                resource -> ResourceFamily.findByName(resource.name()).equals(Optional.of(ResourceFamily.MEMORY))
                        && requireNonNull(Unit.findUnit(resource.unit()))
                                        .orElse(Unit.MEBIBYTES)
                                        .kind()
                                == Unit.Kind.SIZE);
    }

    /** Returns the demands by current host. That of a stopped VM is 0. */
    private static ListMultimap<Optional<String>, BigDecimal> indexDemands(
            Iterable<Vm> vms, List<UnplannedVm> unplannedVms, Resource resource, int dimension) {
        ListMultimap<Optional<String>, BigDecimal> demands = ArrayListMultimap.create();
        for (Vm vm : vms) {
            demands.put(
                    Optional.ofNullable(vm.currentHost()),
                    resource.toQuantity(BigInteger.valueOf(vm.demands().get(dimension))));
        }
        for (UnplannedVm vm : unplannedVms) {
            demands.put(Optional.of(vm.host()), vm.demands().get(dimension));
        }
        return demands;
    }

    private static BigDecimal sumDemands(Collection<BigDecimal> demands) {
        return demands.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static BigDecimal computeUnitFactor(InputOptions options, Resource resource) {
        Unit unit = requireNonNull(Unit.findUnit(resource.unit()));
        return unit.isNone()
                ? BigDecimal.ONE
                : Unit.MEBIBYTES
                        .computeFactorTo(
                                unit, requireNonNullElse(options.reading().kilobyte(), 1024))
                        .orElseThrow();
    }
}
