package io.roundpack.model.input;

import static io.roundpack.model.BadInputException.quoteText;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import io.roundpack.model.BadInputException;
import io.roundpack.model.Host;
import io.roundpack.model.HostRecord;
import io.roundpack.model.Resource;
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

/** The total memory of each host's running VMs in the vHost sheet of RVTools. It shows the size of a system VM that vInfo lacks. */
final class ReportedLoads {
    private static final String HEADER = "vRAM";

    private record Load(HostRecord host, BigDecimal mebibytes) {}

    private final Map<String, Load> loadsByHost = new HashMap<>();

    /** Creates the loads of no hosts. */
    ReportedLoads() {}

    /** {@code records} has one host for each row of {@code table}. */
    ReportedLoads(Table table, List<HostRecord> records) {
        for (List<Cell> cells : table.listUnusedColumns(HEADER::equals)) {
            Streams.forEachPair(cells.stream(), records.stream(), (cell, record) -> {
                String digits = HostVmCounts.removeMarks(cell.text());
                if (digits.matches("\\d{1,18}")) {
                    loadsByHost.put(record.name(), new Load(record, new BigDecimal(digits)));
                }
            });
        }
    }

    /**
     * Checks that each host has room for its unlisted VM beside any load that a plan can give it.
     *
     * @throws BadInputException with the --host that leaves this room
     */
    void checkWorkload(Workload workload) {
        ColumnHeaders headers = new ColumnHeaders(workload.getSource().options());
        for (int dimension = 0; dimension < workload.getResources().size(); dimension++) {
            String name = workload.getResources().get(dimension).name();
            if (!loadsByHost.isEmpty()
                    && name.equalsIgnoreCase(ResourceFamily.MEMORY.getResourceName())
                    && headers.usesRvToolsHeader(name)) {
                checkResource(workload, dimension);
            }
        }
    }

    private void checkResource(Workload workload, int dimension) {
        Resource resource = workload.getResources().get(dimension);
        ListMultimap<Optional<String>, BigDecimal> demandsByHost = indexDemands(workload, dimension);
        BigDecimal totalDemand = sumDemands(demandsByHost.values());
        for (Host host : workload.getInventory()) {
            Load load = loadsByHost.get(host.name());
            List<BigDecimal> demands = demandsByHost.get(Optional.of(host.name()));
            if (load == null || !host.acceptsVms() || HostVmCounts.parseCount(load.host.vmCount()) <= demands.size()) {
                continue;
            }
            BigDecimal unlistedDemand = load.mebibytes
                    .multiply(computeUnitFactor(workload, resource))
                    .subtract(sumDemands(demands));
            BigDecimal maxLoad = totalDemand.min(workload.getHostResources(host.name())
                    .get(dimension)
                    .hostCapacity()
                    .multiply(resource.overcommit()));
            String capacity = load.host.capacities().get(dimension);
            if (capacity.isEmpty()) {
                continue;
            }
            BigDecimal freeQuantity =
                    new BigDecimal(capacity).multiply(resource.overcommit()).subtract(unlistedDemand);
            if (maxLoad.compareTo(freeQuantity) > 0) {
                throw new BadInputException("host " + quoteText(host.name()) + " runs a VM with "
                        + resource.formatQuantity(unlistedDemand) + " of " + resource.name()
                        + " that the VM table lacks, so a plan could overload it. Export all VMs, or pass at most --host "
                        + resource.name() + "=" + freeQuantity.divide(resource.overcommit(), 0, RoundingMode.FLOOR)
                        + resource.unit() + ".");
            }
        }
    }

    /** Returns the positive demands of the running VMs by current host. */
    private static ListMultimap<Optional<String>, BigDecimal> indexDemands(Workload workload, int dimension) {
        Resource resource = workload.getResources().get(dimension);
        ListMultimap<Optional<String>, BigDecimal> demands = ArrayListMultimap.create();
        for (Vm vm : workload.getVms()) {
            demands.put(
                    Optional.ofNullable(vm.currentHost()),
                    resource.toQuantity(BigInteger.valueOf(vm.demands().get(dimension))));
        }
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            demands.put(Optional.of(vm.host()), vm.demands().get(dimension));
        }
        demands.values().removeIf(demand -> demand.signum() == 0);
        return demands;
    }

    private static BigDecimal sumDemands(Collection<BigDecimal> demands) {
        return demands.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static BigDecimal computeUnitFactor(Workload workload, Resource resource) {
        Unit unit = requireNonNull(Unit.findUnit(resource.unit()));
        int kilobyte =
                requireNonNullElse(workload.getSource().options().reading().kilobyte(), 1024);
        return unit.isNone()
                ? BigDecimal.ONE
                : Unit.MEBIBYTES.computeFactorTo(unit, kilobyte).orElseThrow();
    }
}
