package io.roundpack.migration.fleet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A proven lower bound on the VMs that must move. docs/move-bound.md gives the argument. */
public final class MoveBound {
    /** By host count, the most VMs that can stay on that many hosts. */
    private final int[] stayingCounts;

    private final int vmCount;
    private final int splitUnitMoveCount;

    public MoveBound(Fleet fleet) {
        vmCount = fleet.getVms().size();
        HostTable hosts = fleet.getHosts();
        int[] counts = groupVms(
                        fleet.getVms().stream()
                                .filter(vm -> hosts.acceptsVms(vm.host) && hosts.acceptsItem(vm.host, vm.item))
                                .toList(),
                        vm -> vm.host)
                .stream()
                .mapToInt(vms -> countStayingVms(fleet, vms))
                .sorted()
                .toArray();
        stayingCounts = new int[counts.length + 1];
        for (int hostCount = 1; hostCount <= counts.length; hostCount++) {
            stayingCounts[hostCount] = stayingCounts[hostCount - 1] + counts[counts.length - hostCount];
        }
        splitUnitMoveCount = groupVms(fleet.getVms(), vm -> vm.unit).stream()
                .mapToInt(unit -> unit.size()
                        - groupVms(unit, vm -> vm.host).stream()
                                .mapToInt(List::size)
                                .max()
                                .orElseThrow())
                .sum();
    }

    /** Returns a number of VMs that every placement on at most {@code hostCount} hosts moves. */
    public int computeBound(int hostCount) {
        return Math.max(splitUnitMoveCount, vmCount - stayingCounts[Math.min(hostCount, stayingCounts.length - 1)]);
    }

    private static Collection<List<RunningVm>> groupVms(List<RunningVm> vms, Function<RunningVm, Integer> key) {
        return vms.stream().collect(Collectors.groupingBy(key)).values();
    }

    /** Returns an upper bound on the size of a feasible subset of one host's {@code vms}. */
    private static int countStayingVms(Fleet fleet, List<RunningVm> vms) {
        Multiset<Integer> groups = HashMultiset.create();
        vms.forEach(vm -> Arrays.stream(vm.groups).forEach(groups::add));
        int largestGroupSize =
                groups.entrySet().stream().mapToInt(Multiset.Entry::getCount).reduce(1, Math::max);
        int count = vms.size() - (largestGroupSize - 1);
        for (int dimension = 0; dimension < fleet.getInstance().getDimensionCount(); dimension++) {
            count = Math.min(
                    count, countFittingVms(vms, dimension, fleet.getHosts().getCapacities(vms.get(0).host)[dimension]));
        }
        return count;
    }

    private static int countFittingVms(List<RunningVm> vms, int dimension, long capacity) {
        long[] demands =
                vms.stream().mapToLong(vm -> vm.demands[dimension]).sorted().toArray();
        int count = 0;
        for (long residual = capacity; count < demands.length && demands[count] <= residual; count++) {
            residual -= demands[count];
        }
        return count;
    }
}
