package io.roundpack.formats.hosts;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.roundpack.formats.binding.HostFields;
import io.roundpack.formats.table.Cell;
import io.roundpack.formats.vsphere.VSphereVms;
import io.roundpack.formats.vsphere.VSphereVms.Needs;
import io.roundpack.model.Host;
import io.roundpack.model.Unit;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the system VMs that the VM table lacks. In a vHost sheet, it is the part of a host's total that its rows do not explain.
 * {@link NextHostsCsv} states it, because a plan outdates the totals.
 */
final class SystemVms {
    private SystemVms() {}

    /** Returns the MiB of each host's system VM, or 0. */
    static List<Integer> readSizes(HostRows hosts, List<Host.State> states, List<HostVmCount> counts, VSphereVms vms) {
        ImmutableListMultimap<String, Needs> needsByHost = Multimaps.index(vms.listNeeds(), needs -> needs.host);
        List<List<Cell>> totals = hosts.readCells(HostFields.USED_MEMORY);
        List<List<Cell>> statedSizes = hosts.readCells(HostFields.SYSTEM_VM_MEMORY);
        List<Integer> sizes = new ArrayList<>();
        for (String name : hosts.listNames()) {
            int index = sizes.size();
            List<Needs> runningVms = needsByHost.get(name).stream()
                    .filter(needs -> needs.isRunning)
                    .toList();
            // The VMs of a host that is disconnected, or that no row names, are no system VMs.
            boolean hasUnlistedVm = !totals.get(index).isEmpty()
                    && states.get(index) != Host.State.UNAVAILABLE
                    && needsByHost.containsKey(name)
                    && counts.get(index).count() > runningVms.size();
            BigDecimal size = hosts
                    .getTable()
                    .errors()
                    .parseCells(
                            (hasUnlistedVm ? totals : statedSizes).get(index),
                            VSphereVms::parseWholeNumber,
                            BigDecimal.ZERO)
                    .stream()
                    .findFirst()
                    .orElse(BigDecimal.ZERO);
            for (Needs needs : hasUnlistedVm ? runningVms : List.<Needs>of()) {
                size = size.subtract(needs.mebibytes);
            }
            sizes.add(Math.max(0, Ints.saturatedCast(size.longValue())));
        }
        return sizes;
    }

    /** Leaves each host room for its system VM. One that shows none, because it is off or was added, gets the largest of its cluster. */
    static HostCapacities reserveMemory(
            HostCapacities memory, List<Integer> sizes, List<Optional<String>> clusters, @Nullable Integer kilobyte) {
        Unit unit = memory.parseLargest().unit().orElse(Unit.MEBIBYTES);
        if (unit.kind() != Unit.Kind.SIZE) {
            return memory;
        }
        BigDecimal factor = Unit.MEBIBYTES
                .computeFactorTo(unit, requireNonNullElse(kilobyte, 1024))
                .orElseThrow();
        Map<Optional<String>, Integer> maxSizes = new HashMap<>();
        for (int index = 0; index < sizes.size(); index++) {
            maxSizes.merge(clusters.get(index), sizes.get(index), Math::max);
        }
        List<BigDecimal> capacities = new ArrayList<>();
        for (BigDecimal capacity : memory.capacities()) {
            int index = capacities.size();
            int size = sizes.get(index) > 0 ? sizes.get(index) : maxSizes.getOrDefault(clusters.get(index), 0);
            capacities.add(memory.getPhysicalCapacity(index)
                    .subtract(factor.multiply(BigDecimal.valueOf(size)))
                    .max(BigDecimal.ZERO)
                    .min(capacity));
        }
        return memory.withCapacities(capacities);
    }
}
