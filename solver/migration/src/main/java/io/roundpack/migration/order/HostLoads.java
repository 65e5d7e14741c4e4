package io.roundpack.migration.order;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.roundpack.migration.fleet.Fleet;
import io.roundpack.migration.fleet.RunningVm;
import java.util.Arrays;
import java.util.List;

/**
 * The VMs on each host. A VM may be on two at once. Quantities so large that a load could overflow are divided by a
 * power of two and rounded against the move, so that a move that is accepted here is always valid.
 */
final class HostLoads {
    private final int dimensionCount;
    private final int shift;
    private final long[] usableCapacities;
    private final long[] loadLimits;
    private final SetMultimap<Integer, RunningVm> groupedVms = LinkedHashMultimap.create();
    /** Indexed by {@code host * dimensionCount + dimension}. */
    private long[] loads = new long[0];

    private long checkCount;

    HostLoads(Fleet fleet) {
        dimensionCount = fleet.getInstance().getDimensionCount();
        long[] capacities = fleet.getInstance().copyCapacities();
        int sumBitCount = 2 * Long.SIZE
                - Long.numberOfLeadingZeros(Arrays.stream(capacities).max().orElseThrow())
                - Long.numberOfLeadingZeros(fleet.getVms().size());
        shift = Math.max(0, sumBitCount - (Long.SIZE - 2));
        usableCapacities =
                Arrays.stream(capacities).map(value -> value >> shift).toArray();
        loadLimits = fleet.getRecord().getLoadLimitsList().stream()
                .mapToLong(value -> value >> shift)
                .toArray();
    }

    static HostLoads createCurrentLoads(Fleet fleet) {
        HostLoads loads = new HostLoads(fleet);
        fleet.getVms().forEach(vm -> loads.addVm(vm, vm.host));
        return loads;
    }

    void addVm(RunningVm vm, int host) {
        addLoad(vm, host, 1);
        if (vm.groups.length > 0) {
            groupedVms.put(host, vm);
        }
    }

    void removeVm(RunningVm vm, int host) {
        addLoad(vm, host, -1);
        if (vm.groups.length > 0) {
            groupedVms.remove(host, vm);
        }
    }

    private void addLoad(RunningVm vm, int host, int sign) {
        includeHost(host);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            loads[host * dimensionCount + dimension] += sign * getDemand(vm, dimension);
        }
    }

    private void includeHost(int host) {
        if (host * dimensionCount >= loads.length) {
            loads = Arrays.copyOf(loads, 2 * (host + 1) * dimensionCount);
        }
    }

    private long getDemand(RunningVm vm, int dimension) {
        return -(-vm.demands[dimension] >> shift);
    }

    boolean hasHeadroom() {
        return !Arrays.equals(usableCapacities, loadLimits);
    }

    /** Returns whether {@code host} can take {@code vms} in addition to its VMs. */
    boolean canReceive(int host, List<RunningVm> vms, boolean usesHeadroom) {
        checkCount++;
        includeHost(host);
        long[] limits = usesHeadroom ? loadLimits : usableCapacities;
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long load = loads[host * dimensionCount + dimension];
            for (int index = 0; index < vms.size(); index++) {
                load += getDemand(vms.get(index), dimension);
            }
            if (load > limits[dimension]) {
                return false;
            }
        }
        for (RunningVm vm : vms) {
            if (vm.groups.length > 0 && hasConflict(vm, host)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasConflict(RunningVm vm, int host) {
        for (RunningVm other : groupedVms.get(host)) {
            checkCount += 1 + vm.groups.length / 8;
            if (Fleet.haveCommonGroup(vm.groups, other.groups)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the work of all checks so far. */
    long getWorkUnits() {
        return 40 * checkCount;
    }
}
