package io.roundpack.migration.order;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.proto.HostSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The VMs on each host, with exact loads. A VM may be on two hosts at once. */
final class HostLoads {
    private static final int GROUPS_PER_CHECK = 32;

    private static final int CHECK_WORK = 40;
    /** In a larger instance, most checks miss the processor's caches. */
    private static final int MAX_CACHED_VM_COUNT = 10_000;

    private static final int UNCACHED_CHECK_WORK = 300;

    private final long checkWork;
    private final HostTable hosts;
    private final int dimensionCount;
    /** By host. The last entry is for all hosts that do not exist. */
    private final long[][] usableCapacities;

    private final long[][] loadLimits;
    /** By host, its VMs that are in a conflict group. Most tests of a large instance end here, so it is no multimap. */
    private final List<List<RunningVm>> groupedVms = new ArrayList<>();

    private final SetMultimap<Integer, RunningVm> loweredVms = LinkedHashMultimap.create();
    /** The low 63 bits of each load, indexed by {@code host * dimensionCount + dimension}. */
    private long[] loads = new long[0];
    /** The higher bits, which only a host that is overloaded to begin with can have. */
    private int[] carries = new int[0];

    /** The groups of the VM that was tested last. One VM is tested on many hosts in a row. */
    private final BitSet markedGroups = new BitSet();

    private int markedVmIndex = -1;
    private long checkCount;

    HostLoads(MigrationInstance migrationInstance) {
        checkWork = migrationInstance.getVms().size() > MAX_CACHED_VM_COUNT ? UNCACHED_CHECK_WORK : CHECK_WORK;
        hosts = migrationInstance.getHosts();
        dimensionCount = migrationInstance.getInstance().getDimensionCount();
        usableCapacities = new long[migrationInstance.getHosts().getListedCount() + 1][];
        loadLimits = new long[usableCapacities.length][];
        Arrays.setAll(usableCapacities, hosts::getCapacities);
        Arrays.fill(loadLimits, Longs.toArray(migrationInstance.getRecord().getLoadLimitsList()));
        for (HostSize size : migrationInstance.getRecord().getHostSizesList()) {
            usableCapacities[size.getHost()] = Longs.toArray(size.getUsableCapacitiesList());
            loadLimits[size.getHost()] = Longs.toArray(size.getLoadLimitsList());
        }
    }

    static HostLoads createCurrentLoads(MigrationInstance migrationInstance) {
        HostLoads loads = new HostLoads(migrationInstance);
        migrationInstance.getVms().forEach(vm -> loads.addVm(vm, vm.host));
        return loads;
    }

    void addVm(RunningVm vm, int host) {
        addLoad(vm, host, 1);
        if (vm.groups.length > 0) {
            groupedVms.get(host).add(vm);
        }
        if (vm.deficits.length > 0) {
            loweredVms.put(host, vm);
        }
    }

    void removeVm(RunningVm vm, int host) {
        addLoad(vm, host, -1);
        if (vm.groups.length > 0) {
            groupedVms.get(host).remove(vm);
        }
        if (vm.deficits.length > 0) {
            loweredVms.remove(host, vm);
        }
    }

    private void addLoad(RunningVm vm, int host, int sign) {
        includeHost(host);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            int index = host * dimensionCount + dimension;
            long load = loads[index] + sign * vm.demands[dimension];
            carries[index] += load < 0 ? sign : 0;
            loads[index] = load & Long.MAX_VALUE;
        }
    }

    private void includeHost(int host) {
        if (host * dimensionCount >= loads.length) {
            loads = Arrays.copyOf(loads, 2 * (host + 1) * dimensionCount);
            carries = Arrays.copyOf(carries, loads.length);
            while (groupedVms.size() < 2 * (host + 1)) {
                groupedVms.add(new ArrayList<>(0));
            }
        }
    }

    boolean hasHeadroom(int host) {
        return !Arrays.equals(getLimits(host, false), getLimits(host, true));
    }

    /** Returns whether {@code host} has a VM whose demands were rounded down. */
    boolean hasDeficit(int host) {
        return !loweredVms.isEmpty() && loweredVms.containsKey(host);
    }

    /** Requires a host that can receive a VM, whose loads therefore have no carry. */
    long[] copyLoads(int host) {
        return Arrays.copyOfRange(loads, host * dimensionCount, (host + 1) * dimensionCount);
    }

    /** Callers must not modify the array. */
    long[] getLimits(int host, boolean usesHeadroom) {
        return (usesHeadroom ? loadLimits : usableCapacities)[Math.min(host, loadLimits.length - 1)];
    }

    /** Returns whether {@code host} accepts {@code vms} and can take them in addition to its VMs. */
    boolean canReceive(int host, List<RunningVm> vms, boolean usesHeadroom) {
        checkCount++;
        includeHost(host);
        long[] limits = getLimits(host, usesHeadroom);
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            int loadIndex = host * dimensionCount + dimension;
            long residual = limits[dimension] - loads[loadIndex];
            for (int index = 0; index < vms.size() && residual >= 0; index++) {
                residual -= vms.get(index).demands[dimension];
            }
            if (residual < 0 || carries[loadIndex] > 0) {
                return false;
            }
        }
        boolean hasDeficit = hasDeficit(host);
        for (RunningVm vm : vms) {
            if (!hosts.acceptsItem(host, vm.item) || (vm.groups.length > 0 && hasConflict(vm, groupedVms.get(host)))) {
                return false;
            }
            hasDeficit |= vm.deficits.length > 0;
        }
        return !hasDeficit || fitsDeficits(host, vms, getLimits(host, true));
    }

    /** An item whose demands were rounded down fits a host alone. Beside any other load, its deficits must fit too. */
    private boolean fitsDeficits(int host, List<RunningVm> vms, long[] limits) {
        for (int dimension = 0; dimension < dimensionCount; dimension++) {
            long load = loads[host * dimensionCount + dimension];
            for (RunningVm vm : vms) {
                load += vm.demands[dimension];
            }
            long deficit = 0;
            Map<Integer, Long> loadsByItem = new HashMap<>();
            for (RunningVm vm : Iterables.concat(loweredVms.get(host), vms)) {
                if (vm.deficits.length > 0) {
                    deficit += vm.deficits[dimension];
                    loadsByItem.merge(vm.item, vm.demands[dimension], Long::sum);
                }
            }
            if (deficit > limits[dimension] - load && !loadsByItem.containsValue(load)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code vm} shares a conflict group with one of {@code others}. */
    boolean hasConflict(RunningVm vm, List<RunningVm> others) {
        if (others.isEmpty()) {
            return false;
        }
        if (vm.index != markedVmIndex) {
            markedVmIndex = vm.index;
            markedGroups.clear();
            for (int group : vm.groups) {
                markedGroups.set(group);
            }
            checkCount += vm.groups.length / GROUPS_PER_CHECK;
        }
        for (RunningVm other : others) {
            checkCount += 1 + other.groups.length / GROUPS_PER_CHECK;
            for (int group : other.groups) {
                if (markedGroups.get(group)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Counts work as large as that of {@link #canReceive}. */
    void chargeCheck() {
        checkCount++;
    }

    /** Returns the work of all checks so far. */
    long getWorkUnits() {
        return checkWork * checkCount;
    }
}
