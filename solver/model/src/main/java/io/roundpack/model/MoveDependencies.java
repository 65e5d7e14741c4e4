package io.roundpack.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import com.google.common.primitives.ImmutableIntArray;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the moves that each move of a plan must await, so that moves may run across the boundaries of steps.
 *
 * <p>An arrival depends on departures that make room for it and for all arrivals before it at its target. Those sets only grow
 * from one arrival to the next. So at any time, a host's load is at most what it is at the last arrival that has started.
 */
final class MoveDependencies {
    private final Workload workload;
    private final List<Plan.Migration> migrations;
    private final List<Vm> movingVms;
    private final IndexSet[] dependencies;

    private MoveDependencies(Workload workload, List<Plan.Migration> migrations, List<Vm> movingVms) {
        this.workload = workload;
        this.migrations = migrations;
        this.movingVms = movingVms;
        dependencies = new IndexSet[migrations.size()];
    }

    /** Returns ascending indexes of {@code migrations} for each of them. {@code movingVms} has the VM of each. */
    static List<ImmutableIntArray> listDependencies(
            Workload workload, List<Plan.Migration> migrations, List<Vm> movingVms) {
        MoveDependencies finder = new MoveDependencies(workload, migrations, movingVms);
        finder.addEarlierMovesOfVms();
        finder.addDepartures();
        finder.joinAffinityGroups();
        return Arrays.stream(finder.dependencies)
                .map(moves -> ImmutableIntArray.copyOf(moves.toArray()))
                .toList();
    }

    private void addEarlierMovesOfVms() {
        IdentityHashMap<Vm, Integer> lastMoves = new IdentityHashMap<>(migrations.size());
        for (int index = 0; index < migrations.size(); index++) {
            Integer earlier = lastMoves.put(movingVms.get(index), index);
            dependencies[index] = earlier == null ? IndexSet.EMPTY : IndexSet.of(earlier);
        }
    }

    private void addDepartures() {
        ListMultimap<String, Integer> arrivals = ArrayListMultimap.create();
        ListMultimap<String, Integer> departures = ArrayListMultimap.create();
        for (int index = 0; index < migrations.size(); index++) {
            arrivals.put(migrations.get(index).toHost(), index);
            departures.put(migrations.get(index).fromHost(), index);
        }
        Map<String, long[]> residuals = new HashMap<>();
        for (String host : arrivals.keySet()) {
            if (departures.containsKey(host)) {
                residuals.put(
                        host,
                        workload.getHostResources(host).stream()
                                .mapToLong(HostSizes::computeUsableCapacity)
                                .toArray());
            }
        }
        subtractInitialLoads(residuals);
        residuals.forEach((host, residual) -> addDeparturesOfHost(arrivals.get(host), departures.get(host), residual));
    }

    private void subtractInitialLoads(Map<String, long[]> residuals) {
        for (Vm vm : workload.getVms()) {
            long[] residual = residuals.get(vm.currentHost());
            if (residual != null) {
                changeResidual(residual, vm, -1);
            }
        }
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            long[] residual = residuals.get(vm.host());
            if (residual != null && vm.kind() == UnplannedVm.Kind.STOPPED && !workload.placesStoppedVms()) {
                for (int dimension = 0; dimension < residual.length; dimension++) {
                    BigDecimal scale = new BigDecimal(
                            workload.getResources().get(dimension).scale());
                    // The cast saturates.
                    long demand = (long) Math.ceil(
                            vm.demands().get(dimension).multiply(scale).doubleValue());
                    changeResidual(residual, dimension, -demand);
                }
            }
        }
    }

    /** If the departures of the earlier steps do not suffice, as for a move into headroom, the arrival awaits all that help. */
    private void addDeparturesOfHost(List<Integer> arrivals, List<Integer> departures, long[] residual) {
        IndexSet awaited = IndexSet.EMPTY;
        List<Integer> candidates = new ArrayList<>();
        int earlierCount = 0;
        for (int arrival : arrivals) {
            Vm vm = movingVms.get(arrival);
            int step = migrations.get(arrival).step();
            while (earlierCount < departures.size()
                    && migrations.get(departures.get(earlierCount)).step() < step) {
                candidates.add(departures.get(earlierCount++));
            }
            changeResidual(residual, vm, -1);
            Set<String> groups = vm.antiAffinityGroups().isEmpty() ? Set.of() : new HashSet<>(vm.antiAffinityGroups());
            for (Iterator<Integer> iterator = candidates.iterator(); iterator.hasNext(); ) {
                int departure = iterator.next();
                Vm other = movingVms.get(departure);
                if (reducesOverload(other, residual)
                        || (!groups.isEmpty() && !Collections.disjoint(groups, other.antiAffinityGroups()))) {
                    changeResidual(residual, other, 1);
                    awaited = awaited.withIndex(departure);
                    iterator.remove();
                }
            }
            dependencies[arrival] = dependencies[arrival].unite(awaited);
        }
    }

    private static boolean reducesOverload(Vm vm, long[] residual) {
        for (int dimension = 0; dimension < residual.length; dimension++) {
            if (residual[dimension] < 0 && getUpperDemand(vm, dimension) > 0) {
                return true;
            }
        }
        return false;
    }

    private static void changeResidual(long[] residual, Vm vm, int sign) {
        for (int dimension = 0; dimension < residual.length; dimension++) {
            changeResidual(residual, dimension, sign * getUpperDemand(vm, dimension));
        }
    }

    /** A residual that has underflowed stays negative, which only adds dependencies. */
    private static void changeResidual(long[] residual, int dimension, long amount) {
        if (residual[dimension] != Long.MIN_VALUE) {
            residual[dimension] = LongMath.saturatedAdd(residual[dimension], amount);
        }
    }

    /** A rounded demand may be below the exact one. */
    private static long getUpperDemand(Vm vm, int dimension) {
        long demand = vm.demands().get(dimension);
        return vm.exactDemands().isEmpty() ? demand : LongMath.saturatedAdd(demand, 1);
    }

    /** The members that move in one step start together. */
    private void joinAffinityGroups() {
        record GroupMove(String group, int step) {}
        ListMultimap<GroupMove, Integer> movesByGroup = ArrayListMultimap.create();
        for (int index = 0; index < migrations.size(); index++) {
            String group = movingVms.get(index).affinityGroup();
            if (group != null) {
                movesByGroup.put(new GroupMove(group, migrations.get(index).step()), index);
            }
        }
        for (Collection<Integer> moves : movesByGroup.asMap().values()) {
            IndexSet union = moves.stream().map(index -> dependencies[index]).reduce(IndexSet.EMPTY, IndexSet::unite);
            moves.forEach(index -> dependencies[index] = union);
        }
    }
}
