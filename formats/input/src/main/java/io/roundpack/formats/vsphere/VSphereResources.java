package io.roundpack.formats.vsphere;

import static java.util.Objects.requireNonNull;

import io.roundpack.formats.binding.Declarations;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.hosts.HostCapacities;
import io.roundpack.formats.hosts.HostRows;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.vms.CapacityPolicy;
import io.roundpack.formats.vsphere.VSphereVms.Needs;
import io.roundpack.model.InputOptions;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** States vSphere's admission control as further resources, which are not overcommitted. Each exists only if it can bind. */
public final class VSphereResources {
    /** {@code demandUnit} is that of {@code demands}, or empty if the hosts' capacities are plain numbers. */
    public record Derived(HostCapacities capacities, String demandUnit, Function<Needs, BigDecimal> demands) {}

    static final String RESERVED_CPU = "reserved_cpu";
    static final String RESERVED_MEMORY = "reserved_memory";
    private static final String WEIGHTED_VCPUS = "weighted_vcpus";

    private final VSphereVms vms;
    private final InputOptions options;
    private final List<Derived> resources = new ArrayList<>();

    private VSphereResources(VSphereVms vms, InputOptions options) {
        this.vms = vms;
        this.options = options;
    }

    /** Pins the VMs with a CPU reservation instead if the frequency of a host is unknown. */
    public static List<Derived> deriveResources(
            VSphereVms vms,
            Optional<HostRows> hosts,
            Optional<HostCapacities> cpu,
            Optional<HostCapacities> memory,
            InputOptions options) {
        VSphereResources builder = new VSphereResources(vms, options);
        Optional<HostCapacities> cores = cpu.filter(capacities ->
                capacities.parseLargest().unit().orElse(Unit.CORES).equals(Unit.CORES));
        memory.ifPresent(builder::addReservedMemory);
        cores.ifPresent(builder::addWeightedVcpus);
        if (builder.isNeeded(RESERVED_CPU, needs -> needs.reservedMegahertz)
                && !(hosts.isPresent() && cores.isPresent() && builder.addReservedCpu(hosts.get(), cores.get()))) {
            vms.listNeeds().forEach(needs -> needs.isPinned |= needs.isRunning && needs.reservedMegahertz.signum() > 0);
        }
        return builder.resources;
    }

    /** An observation has each resource of its run, also after the last VM that needs it has gone. */
    private boolean isNeeded(String resource, Function<Needs, BigDecimal> demands) {
        return (options.reading().rvtools()
                        && options.reading().runFacts().findUnit(resource).isPresent())
                || vms.listNeeds().stream()
                        .anyMatch(
                                needs -> needs.isRunning && demands.apply(needs).signum() > 0);
    }

    /** A reservation is at most the VM's memory, so it can bind only under overcommit, or if another column is planned as memory. */
    private void addReservedMemory(HostCapacities memory) {
        boolean isMapped = !Declarations.resolveSchema(options)
                .vms()
                .listHeaders(memory.name())
                .isEmpty();
        if ((isMapped || findMaxOvercommit(memory.name()).compareTo(BigDecimal.ONE) > 0)
                && isNeeded(RESERVED_MEMORY, needs -> needs.reservedMebibytes)) {
            CapacityPolicy.Capacity largest = memory.parseLargest();
            resources.add(new Derived(
                    HostCapacities.deriveResource(
                            RESERVED_MEMORY, largest.unit(), memory.capacities(), largest.amount()),
                    largest.unit().isNone() ? "" : Unit.MEBIBYTES.symbol(),
                    needs -> needs.reservedMebibytes));
        }
    }

    /** A vCPU with a core of its own takes the place of all vCPUs that could share that core. */
    private void addWeightedVcpus(HostCapacities cores) {
        BigDecimal overcommit = findMaxOvercommit(cores.name());
        if (overcommit.compareTo(BigDecimal.ONE) > 0
                && isNeeded(WEIGHTED_VCPUS, needs -> needs.hasDedicatedCores ? needs.vcpuCount : BigDecimal.ZERO)) {
            resources.add(new Derived(
                    HostCapacities.deriveResource(
                            WEIGHTED_VCPUS,
                            Unit.NONE,
                            cores.capacities().stream()
                                    .map(overcommit::multiply)
                                    .toList(),
                            cores.parseLargest().amount().multiply(overcommit)),
                    "",
                    needs -> needs.hasDedicatedCores ? needs.vcpuCount.multiply(overcommit) : needs.vcpuCount));
        }
    }

    /** Returns false if the frequency of a host is unknown. */
    private boolean addReservedCpu(HostRows hosts, HostCapacities cores) {
        List<BigDecimal> capacities = new ArrayList<>();
        for (List<Cell> speeds : hosts.readCells(HostFields.CPU_SPEED)) {
            if (speeds.isEmpty() || !speeds.get(0).text().matches("[1-9][\\d.,]{2,8}")) {
                return false;
            }
            capacities.add(
                    VSphereVms.parseWholeNumber(speeds.get(0)).multiply(cores.getPhysicalCapacity(capacities.size())));
        }
        Unit megahertz = requireNonNull(Unit.findUnit("MHz"));
        resources.add(new Derived(
                HostCapacities.deriveResource(RESERVED_CPU, megahertz, capacities, Collections.max(capacities)),
                megahertz.symbol(),
                needs -> needs.reservedMegahertz));
        return true;
    }

    /** A higher factor than a cluster's own only makes the derived resource bind later than that cluster's capacity. */
    private BigDecimal findMaxOvercommit(String resource) {
        return Stream.concat(
                        Stream.of(options),
                        options.reading().schema().clusters().values().stream()
                                .map(policy -> options.withOvercommit(policy.overcommit())))
                .map(clusterOptions -> new CapacityPolicy(clusterOptions).parseOvercommit(resource))
                .reduce(BigDecimal.ZERO, BigDecimal::max);
    }
}
