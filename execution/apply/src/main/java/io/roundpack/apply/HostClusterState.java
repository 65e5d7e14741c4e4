package io.roundpack.apply;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.HostChange;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.model.Host;
import io.roundpack.model.Plan;
import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One inventory of a cluster, with the actions that may still change it. A moving VM occupies both its hosts. */
final class HostClusterState {
    final Workload workload;
    final List<VmRow> rows;
    final boolean usesIds;

    private final ListMultimap<String, VmRow> rowsById = ArrayListMultimap.create();
    private final SetMultimap<String, VmRow> occupants = LinkedHashMultimap.create();
    private final ListMultimap<String, VmRow> spreadGroups = ArrayListMultimap.create();
    private final ListMultimap<String, VmRow> affinityGroups = ArrayListMultimap.create();

    private final Map<String, Migration> movesByVm = new HashMap<>();
    private final Set<String> migratingVms = new HashSet<>();
    private final Multiset<String> runningMoveCounts = HashMultiset.create();
    private final Set<Action> runningActions = new HashSet<>();
    private final Set<String> changingHosts = new HashSet<>();
    /** The hosts of a running move whose VM the inventory lacks, so that their load is unknown. */
    private final Set<String> uncertainHosts = new HashSet<>();

    private int runningMoveCount;
    private boolean hasMoveWithoutTarget;

    HostClusterState(Workload workload, boolean usesIds) {
        this.workload = workload;
        this.usesIds = usesIds;
        rows = VmRow.listRows(workload, usesIds);
        for (VmRow row : rows) {
            if (row.host != null) {
                rowsById.put(row.id, row);
                occupants.put(row.host, row);
                row.spreadGroups.forEach(group -> spreadGroups.put(group, row));
                if (row.affinityGroup != null && row.isPlaced()) {
                    affinityGroups.put(row.affinityGroup, row);
                }
            }
        }
    }

    /** Adds an action that is running. One on another cluster has no effect. */
    void addRunningAction(Action action) {
        if (!runningActions.add(action)) {
            return;
        }
        if (action instanceof HostChange change) {
            changingHosts.add(change.host());
        } else if (action instanceof Migration move
                && (findHost(move.fromHost()).isPresent()
                        || findHost(move.toHost()).isPresent())) {
            reserveHosts(move);
            migratingVms.add(move.vmId());
            runningMoveCount++;
            runningMoveCounts.addAll(List.of(move.fromHost(), move.toHost()));
            hasMoveWithoutTarget |= move.toHost().isEmpty();
            if (!rowsById.containsKey(move.vmId())) {
                uncertainHosts.addAll(List.of(move.fromHost(), move.toHost()));
            }
        }
    }

    /** Ends a running move's use of the links. Its VM occupies both hosts until another inventory. */
    void releaseSlots(Migration move) {
        if (runningActions.remove(move)) {
            runningMoveCount--;
            runningMoveCounts.remove(move.fromHost());
            runningMoveCounts.remove(move.toHost());
        }
    }

    /** Makes the VM of {@code move} occupy both its hosts. */
    void reserveHosts(Migration move) {
        if (!move.toHost().isEmpty()) {
            movesByVm.put(move.vmId(), move);
        } else {
            movesByVm.putIfAbsent(move.vmId(), move);
        }
        for (VmRow row : rowsById.get(move.vmId())) {
            occupants.put(move.fromHost(), row);
            occupants.put(move.toHost(), row);
        }
    }

    /** Returns the rows that have a host and this id. There are several if the id is ambiguous. */
    List<VmRow> listRows(String vmId) {
        return rowsById.get(vmId);
    }

    boolean isOnHost(String vmId, String host) {
        return rowsById.get(vmId).stream().anyMatch(row -> host.equals(row.host));
    }

    /** Returns whether the VM of {@code move} is gone. An inventory may omit the VMs of an unavailable host. */
    boolean hasLeftCluster(Migration move) {
        return !rowsById.containsKey(move.vmId())
                && getHostState(move.fromHost()) != Host.State.UNAVAILABLE
                && getHostState(move.toHost()) != Host.State.UNAVAILABLE;
    }

    Optional<Host> findHost(String name) {
        int index = workload.findHostIndex(name);
        return index == Workload.NO_HOST
                ? Optional.empty()
                : Optional.of(workload.getHosts().get(index));
    }

    /** A host that the inventory lacks is unavailable. */
    Host.State getHostState(String name) {
        return findHost(name).map(Host::state).orElse(Host.State.UNAVAILABLE);
    }

    Set<VmRow> getOccupants(String host) {
        return occupants.get(host);
    }

    /** Returns whether {@code host} runs no VM but its agents. */
    boolean isIdle(String host) {
        return occupants.get(host).stream().noneMatch(row -> row.occupiesHost() && row.isRunning());
    }

    /**
     * Returns whether {@code host} is as empty as a spare of {@code plan}. That holds no stopped VM, unless the plan places none there:
     * the host was off, or the plan is of a release up to 0.8.0.
     */
    boolean isSpare(String host, Plan plan) {
        Workload planned = plan.getWorkload();
        int index = planned.findHostIndex(host);
        return isIdle(host)
                && (occupants.get(host).stream().noneMatch(VmRow::isStopped)
                        || (index != Workload.NO_HOST
                                && planned.getHosts().get(index).state() == Host.State.OFF)
                        || (!planned.placesStoppedVms()
                                && planned.getUnplannedVms().stream()
                                        .anyMatch(vm -> vm.kind() == UnplannedVm.Kind.STOPPED)));
    }

    /** Returns the hosts on which {@code row} is or may arrive. */
    List<String> listHosts(VmRow row) {
        List<String> hosts = new ArrayList<>();
        Optional.ofNullable(row.host).ifPresent(hosts::add);
        findMove(row.id).map(Migration::toHost).filter(host -> !host.isEmpty()).ifPresent(hosts::add);
        return hosts;
    }

    List<VmRow> getSpreadGroup(String group) {
        return spreadGroups.get(group);
    }

    Collection<List<VmRow>> listSpreadGroups() {
        return Multimaps.asMap(spreadGroups).values();
    }

    Collection<List<VmRow>> listAffinityGroups() {
        return Multimaps.asMap(affinityGroups).values();
    }

    /** Returns the placed members. */
    List<VmRow> getAffinityGroup(String group) {
        return affinityGroups.get(group);
    }

    /** Returns whether a part of the VM's affinity group has left its host and cannot return, so that only its own move joins them. */
    boolean isStranded(VmRow row) {
        return row.host != null && getHostState(row.host) != Host.State.ON && isSplit(row);
    }

    /** Returns whether a member of the VM's affinity group is on another host. */
    boolean isSplit(VmRow row) {
        return row.affinityGroup != null
                && row.host != null
                && getAffinityGroup(row.affinityGroup).stream().anyMatch(other -> !row.host.equals(other.host));
    }

    /** Returns the move of a VM that is running, or whose outcome is unknown. */
    Optional<Migration> findMove(String vmId) {
        return Optional.ofNullable(movesByVm.get(vmId));
    }

    /** Returns whether a move of the VM was running at the inventory, or has started since. */
    boolean isMigrating(String vmId) {
        return migratingVms.contains(vmId);
    }

    int countRunningMoves() {
        return runningMoveCount;
    }

    int countRunningMoves(String host) {
        return runningMoveCounts.count(host);
    }

    boolean isChanging(String host) {
        return changingHosts.contains(host);
    }

    boolean hasUncertainLoad(String host) {
        return uncertainHosts.contains(host);
    }

    /** Returns whether a running move may still arrive on any host. */
    boolean hasMoveWithoutTarget() {
        return hasMoveWithoutTarget;
    }
}
