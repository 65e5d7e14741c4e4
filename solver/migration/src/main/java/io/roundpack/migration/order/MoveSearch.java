package io.roundpack.migration.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import io.roundpack.migration.instance.HostTable;
import io.roundpack.migration.instance.MigrationInstance;
import io.roundpack.migration.instance.RunningVm;
import io.roundpack.migration.proto.PlanRecord;
import io.roundpack.model.Instance;
import io.roundpack.packing.node.SeededRandom;
import io.roundpack.search.WorkBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A best-first search over the sequences of valid moves between the existing hosts. The other searches select a placement and
 * then order its moves, which fails where few placements can be reached. Every state of this one can. See
 * journal/moves-on-host-types.md.
 */
public final class MoveSearch {
    /** The verifier's limit for one VM. */
    private static final int MAX_MOVES_PER_UNIT = 2;

    /** The moves that the priority of a state counts for each violation. */
    private static final double VIOLATION_WEIGHT = 3;

    private static final long WORK_PER_STATE = 300;
    private static final long WORK_PER_ITEM = 10;

    private final MigrationInstance migrationInstance;
    private final Instance instance;
    private final HostTable finalHosts;
    private final int maxHostCount;
    private final int[] targetHosts;
    private final List<Unit> units = new ArrayList<>();
    private final HostLoads loads;

    // The state that is being expanded.
    private final int[] hostByVm;
    /** {@link MigrationInstance#NO_HOST} for a new item that has no host yet, and for an unpinned one whose VMs are on several. */
    private final int[] hostByItem;

    private final int[] moveCountByUnit;

    /**
     * VMs that move together.
     *
     * @param vms empty for a new item, whose start is no move
     * @param hashByHost a random number for each host that it has moved to
     */
    private record Unit(int index, int item, List<RunningVm> vms, long[] hashByHost) {}

    /** The state after the moves of {@code parent}, if any, and that of {@code unit} to {@code host}. */
    private record State(@Nullable State parent, Unit unit, int host, int moveCount, double violation, long hash) {
        double computePriority() {
            return moveCount + VIOLATION_WEIGHT * violation;
        }
    }

    /**
     * Creates a search for a plan on at most {@code maxHostCount} hosts.
     *
     * @param migrationInstance limits the loads while VMs move
     */
    public MoveSearch(MigrationInstance migrationInstance, int maxHostCount, SeededRandom random) {
        this.migrationInstance = migrationInstance;
        finalHosts = migrationInstance.getHosts();
        this.maxHostCount = maxHostCount;
        instance = migrationInstance.getInstance();
        int listedCount = finalHosts.getListedCount();
        targetHosts =
                IntStream.range(0, listedCount).filter(finalHosts::acceptsVms).toArray();
        BitSet runningItems = new BitSet();
        migrationInstance.getVms().stream()
                .collect(groupingBy(vm -> vm.unit, LinkedHashMap::new, toList()))
                .values()
                .forEach(vms -> {
                    runningItems.set(vms.get(0).item);
                    addUnit(vms.get(0).item, vms, random);
                });
        IntStream.range(0, migrationInstance.getItemCount())
                .filter(item -> !runningItems.get(item))
                .forEach(item -> addUnit(item, List.of(), random));
        loads = HostLoads.createCurrentLoads(migrationInstance);
        hostByVm = migrationInstance.getVms().stream().mapToInt(vm -> vm.host).toArray();
        hostByItem = new int[migrationInstance.getItemCount()];
        moveCountByUnit = new int[units.size()];
    }

    private void addUnit(int item, List<RunningVm> vms, SeededRandom random) {
        long[] hashByHost = new long[finalHosts.getListedCount()];
        Arrays.setAll(hashByHost, host -> random.nextLong());
        units.add(new Unit(units.size(), item, vms, hashByHost));
    }

    /** Returns a plan that needs no missing host, if one is found within {@code budget}. Call it once. */
    public Optional<PlanRecord> findPlan(WorkBudget budget) {
        PriorityQueue<State> openStates = new PriorityQueue<>(
                Comparator.comparingDouble(State::computePriority).thenComparingLong(State::hash));
        Set<Long> visitedHashes = new HashSet<>(Set.of(0L));
        State state = null;
        do {
            WorkBudget.checkInterrupt();
            long previousWork = loads.getWorkUnits();
            List<Transfer> transfers = restoreState(state);
            if (state != null && state.violation() == 0 && migrationInstance.isFeasible(hostByItem)) {
                return Optional.of(MoveOrder.createPlan(migrationInstance, hostByItem, transfers, budget));
            }
            int previousCount = openStates.size();
            expandState(state, visitedHashes, openStates);
            budget.charge(loads.getWorkUnits()
                    - previousWork
                    + (openStates.size() - previousCount + 1L + transfers.size())
                            * (WORK_PER_STATE + WORK_PER_ITEM * hostByItem.length * instance.getDimensionCount()));
            state = openStates.poll();
        } while (state != null && !budget.isExhausted());
        return Optional.empty();
    }

    /** Replays the moves of {@code state} from the current hosts, and returns them. */
    private List<Transfer> restoreState(@Nullable State state) {
        migrationInstance.getVms().forEach(vm -> moveVm(vm, vm.host));
        Arrays.fill(moveCountByUnit, 0);
        for (Unit unit : units) {
            hostByItem[unit.item] = migrationInstance.isPinned(unit.item)
                    ? migrationInstance.getOrigin(unit.item)
                    : findCommonHost(unit);
        }
        List<State> path = new ArrayList<>();
        for (State ancestor = state; ancestor != null; ancestor = ancestor.parent()) {
            path.add(ancestor);
        }
        List<Transfer> transfers = new ArrayList<>();
        for (State move : Lists.reverse(path)) {
            List<RunningVm> vms = listMovingVms(move.unit(), move.host());
            if (!vms.isEmpty()) {
                transfers.add(new Transfer(vms, move.host(), !loads.canReceive(move.host(), vms, false)));
            }
            // Members of a group stay only on its final host.
            moveCountByUnit[move.unit().index] += vms.size() < move.unit().vms.size() ? MAX_MOVES_PER_UNIT : 1;
            vms.forEach(vm -> moveVm(vm, move.host()));
            hostByItem[move.unit().item] = move.host();
        }
        return transfers;
    }

    private void moveVm(RunningVm vm, int host) {
        if (hostByVm[vm.index] != host) {
            loads.removeVm(vm, hostByVm[vm.index]);
            loads.addVm(vm, host);
            hostByVm[vm.index] = host;
        }
    }

    private int findCommonHost(Unit unit) {
        int host = unit.vms.isEmpty() ? MigrationInstance.NO_HOST : hostByVm[unit.vms.get(0).index];
        return listMovingVms(unit, host).isEmpty() ? host : MigrationInstance.NO_HOST;
    }

    private List<RunningVm> listMovingVms(Unit unit, int host) {
        return unit.vms.stream().filter(vm -> hostByVm[vm.index] != host).toList();
    }

    /** Returns the host of all VMs of {@code unit}, or that selected for a new item, or {@link MigrationInstance#NO_HOST}. */
    private int findUnitHost(Unit unit) {
        return unit.vms.isEmpty() ? hostByItem[unit.item] : findCommonHost(unit);
    }

    private void expandState(@Nullable State state, Set<Long> visitedHashes, PriorityQueue<State> openStates) {
        int strayCount = (int) units.stream().filter(this::isStray).count();
        for (Unit unit : units) {
            if (moveCountByUnit[unit.index] >= MAX_MOVES_PER_UNIT) {
                continue;
            }
            int sourceHost = findUnitHost(unit);
            int itemHost = hostByItem[unit.item];
            int otherStrayCount = strayCount - (isStray(unit) ? 1 : 0);
            long otherHash = (state == null ? 0 : state.hash())
                    ^ (sourceHost == MigrationInstance.NO_HOST ? 0 : unit.hashByHost[sourceHost]);
            for (int host : migrationInstance.isPinned(unit.item) ? new int[] {itemHost} : targetHosts) {
                List<RunningVm> vms = listMovingVms(unit, host);
                long hash = otherHash ^ unit.hashByHost[host];
                if (host != sourceHost
                        && (vms.isEmpty() ? finalHosts.canHold(host, unit.item) : loads.canReceive(host, vms, true))
                        && visitedHashes.add(hash)) {
                    hostByItem[unit.item] = host;
                    int moveCount = (state == null ? 0 : state.moveCount()) + vms.size();
                    openStates.add(new State(state, unit, host, moveCount, otherStrayCount + sumViolations(), hash));
                    hostByItem[unit.item] = itemHost;
                }
            }
        }
    }

    /** Returns whether the item of {@code unit} has no host, or VMs of the unit are elsewhere. */
    private boolean isStray(Unit unit) {
        return hostByItem[unit.item] == MigrationInstance.NO_HOST || findUnitHost(unit) != hostByItem[unit.item];
    }

    /** Estimates the moves that the items with a host still need. It is 0 only if they are feasible on few enough hosts. */
    private double sumViolations() {
        int dimensionCount = instance.getDimensionCount();
        int[] itemCounts = new int[finalHosts.getListedCount()];
        double[] hostLoads = new double[itemCounts.length * dimensionCount];
        double violation = 0;
        for (int item = 0; item < hostByItem.length; item++) {
            int host = hostByItem[item];
            if (host != MigrationInstance.NO_HOST) {
                itemCounts[host]++;
                violation += !finalHosts.acceptsVms(host) || !finalHosts.acceptsItem(host, item) || hasConflict(item)
                        ? 1
                        : 0;
                for (int dimension = 0; dimension < dimensionCount; dimension++) {
                    hostLoads[host * dimensionCount + dimension] += (double) instance.getDemand(item, dimension);
                }
            }
        }
        int optionalCount = 0;
        int freeCount = maxHostCount;
        // Each has the item count in its upper half, and the cost in its lower one.
        long[] optionalHosts = new long[targetHosts.length];
        for (int host : targetHosts) {
            double excess = 0;
            for (int dimension = 0; dimension < dimensionCount && itemCounts[host] > 0; dimension++) {
                double overload = hostLoads[host * dimensionCount + dimension]
                        - (double) finalHosts.getCapacities(host)[dimension];
                excess = Math.max(excess, overload / (double) instance.getCapacity(dimension));
            }
            violation += excess > 0 ? 0.5 + excess * itemCounts[host] : 0;
            if (finalHosts.isKeptOn(host)) {
                freeCount -= finalHosts.getCost(host);
            } else if (itemCounts[host] > 0) {
                optionalHosts[optionalCount++] = ((long) itemCounts[host] << Integer.SIZE) | finalHosts.getCost(host);
                freeCount -= finalHosts.getCost(host);
            }
        }
        // The hosts with the fewest items are the ones to empty.
        Arrays.sort(optionalHosts, 0, optionalCount);
        int evictedCount = 0;
        for (int index = 0; index < optionalCount && freeCount < 0; index++) {
            evictedCount += (int) (optionalHosts[index] >> Integer.SIZE);
            freeCount += (int) optionalHosts[index];
        }
        return violation + evictedCount;
    }

    /** Returns whether {@code item} shares its host and a conflict group with an earlier item. */
    private boolean hasConflict(int item) {
        for (int other = 0; other < item && migrationInstance.countConflictGroups(item) > 0; other++) {
            if (hostByItem[other] == hostByItem[item] && migrationInstance.hasConflict(item, other)) {
                return true;
            }
        }
        return false;
    }
}
