package io.roundpack.migration.instance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A proven lower bound on the VMs that must move. docs/design/move-bound.md gives the argument. */
public final class MoveBound {
    /** The hosts that run VMs, by descending VMs per cost. */
    private final List<Source> sources;
    /** By a number of the first sources, the most VMs that can stay on them, and their cost. */
    private final long[] stayingCounts;

    private final long[] totalCosts;

    private final int vmCount;
    private final int splitUnitMoveCount;

    private record Source(long stayingCount, long cost) {}

    public MoveBound(MigrationInstance migrationInstance) {
        vmCount = migrationInstance.getVms().size();
        HostTable hosts = migrationInstance.getHosts();
        sources = groupVms(
                        migrationInstance.getVms().stream()
                                .filter(vm -> hosts.acceptsVms(vm.host) && hosts.acceptsItem(vm.host, vm.item))
                                .toList(),
                        vm -> vm.host)
                .stream()
                .map(vms -> new Source(countStayingVms(migrationInstance, vms), hosts.getCost(vms.get(0).host)))
                .sorted((first, second) ->
                        Long.compare(second.stayingCount * first.cost, first.stayingCount * second.cost))
                .toList();
        stayingCounts = new long[sources.size() + 1];
        totalCosts = new long[sources.size() + 1];
        for (int index = 0; index < sources.size(); index++) {
            stayingCounts[index + 1] = stayingCounts[index] + sources.get(index).stayingCount;
            totalCosts[index + 1] = totalCosts[index] + sources.get(index).cost;
        }
        splitUnitMoveCount = groupVms(listVmsOfSharedUnits(migrationInstance.getVms()), vm -> vm.unit).stream()
                .mapToInt(unit -> unit.size()
                        - groupVms(unit, vm -> vm.host).stream()
                                .mapToInt(List::size)
                                .max()
                                .orElseThrow())
                .sum();
    }

    /** Returns a number of VMs that every placement on at most {@code hostCount} hosts moves. */
    public int computeBound(int hostCount) {
        int position = Arrays.binarySearch(totalCosts, hostCount);
        int wholeCount = position >= 0 ? position : -position - 2;
        long stayingCount = stayingCounts[wholeCount];
        if (wholeCount < sources.size()) {
            Source partial = sources.get(wholeCount);
            stayingCount += partial.stayingCount * (hostCount - totalCosts[wholeCount]) / partial.cost;
        }
        return (int) Math.max(splitUnitMoveCount, vmCount - stayingCount);
    }

    /** Most units have one VM, and a list for each would take more memory than the VMs. */
    private static List<RunningVm> listVmsOfSharedUnits(List<RunningVm> vms) {
        BitSet seenUnits = new BitSet();
        BitSet sharedUnits = new BitSet();
        for (RunningVm vm : vms) {
            (seenUnits.get(vm.unit) ? sharedUnits : seenUnits).set(vm.unit);
        }
        return vms.stream().filter(vm -> sharedUnits.get(vm.unit)).toList();
    }

    private static Collection<List<RunningVm>> groupVms(List<RunningVm> vms, Function<RunningVm, Integer> key) {
        return vms.stream().collect(Collectors.groupingBy(key)).values();
    }

    /** Returns an upper bound on the size of a feasible subset of one host's {@code vms}. */
    private static int countStayingVms(MigrationInstance migrationInstance, List<RunningVm> vms) {
        Multiset<Integer> groups = HashMultiset.create();
        int largestGroupSize = 1;
        for (RunningVm vm : vms) {
            for (int group : vm.groups) {
                largestGroupSize = Math.max(largestGroupSize, groups.add(group, 1) + 1);
            }
        }
        int count = vms.size() - (largestGroupSize - 1);
        for (int dimension = 0; dimension < migrationInstance.getInstance().getDimensionCount(); dimension++) {
            count = Math.min(
                    count,
                    countFittingVms(
                            vms, dimension, migrationInstance.getHosts().getCapacities(vms.get(0).host)[dimension]));
        }
        return count;
    }

    private static int countFittingVms(List<RunningVm> vms, int dimension, long capacity) {
        long totalDemand = 0;
        long[] demands = new long[vms.size()];
        for (int index = 0; index < demands.length; index++) {
            demands[index] = vms.get(index).demands[dimension];
            totalDemand = LongMath.saturatedAdd(totalDemand, demands[index]);
        }
        if (totalDemand < capacity) {
            return demands.length;
        }
        Arrays.sort(demands);
        int count = 0;
        for (long residual = capacity; count < demands.length && demands[count] <= residual; count++) {
            residual -= demands[count];
        }
        return count;
    }
}
