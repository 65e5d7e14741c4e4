package io.roundpack.apply;

import io.roundpack.model.UnplannedVm;
import io.roundpack.model.Vm;
import io.roundpack.model.Workload;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One row of a workload, whether it is placed or not. Rows are compared by identity. */
final class VmRow {
    /** What the driver calls the VM. */
    final String id;

    final String name;
    /** Null for a VM that has not been started yet. */
    final @Nullable String host;

    final @Nullable String affinityGroup;
    final List<String> antiAffinityGroups;
    final Set<String> spreadGroups;
    final Set<String> requiredLabels;
    final Set<String> allowedHosts;
    final Set<String> placementHosts;
    final boolean isPinned;

    private final Workload workload;
    /** In the VMs of {@link #workload}, or else in its unplanned ones. */
    private final int index;
    /** Null for a placed VM. */
    private final UnplannedVm.@Nullable Kind kind;

    private VmRow(Workload workload, int index, Vm vm, boolean usesIds) {
        this.workload = workload;
        this.index = index;
        kind = null;
        id = selectId(vm.id(), vm.name(), usesIds);
        name = vm.name();
        host = vm.currentHost();
        affinityGroup = vm.affinityGroup();
        antiAffinityGroups = vm.antiAffinityGroups();
        spreadGroups = vm.spreadGroups();
        requiredLabels = vm.requiredLabels();
        allowedHosts = vm.allowedHosts();
        placementHosts = vm.placementHosts();
        isPinned = vm.pinned();
    }

    private VmRow(Workload workload, int index, UnplannedVm vm, boolean usesIds) {
        this.workload = workload;
        this.index = index;
        kind = vm.kind();
        id = selectId(vm.id(), vm.name(), usesIds);
        name = vm.name();
        host = vm.host();
        affinityGroup = vm.affinityGroup();
        antiAffinityGroups = vm.antiAffinityGroups();
        spreadGroups = vm.spreadGroups();
        requiredLabels = vm.requiredLabels();
        allowedHosts = vm.allowedHosts();
        placementHosts = Set.of();
        isPinned = vm.pinned();
    }

    /** Returns the VMs of {@code workload}, and then its unplanned ones. {@code usesIds} is false for a run without ids. */
    static List<VmRow> listRows(Workload workload, boolean usesIds) {
        List<VmRow> rows = new ArrayList<>();
        workload.getInputVms().forEach(vm -> rows.add(new VmRow(workload, rows.size(), vm, usesIds)));
        int placedCount = rows.size();
        workload.getUnplannedVms().forEach(vm -> rows.add(new VmRow(workload, rows.size() - placedCount, vm, usesIds)));
        return rows;
    }

    static String selectId(String id, String name, boolean usesIds) {
        return usesIds && !id.isEmpty() ? id : name;
    }

    boolean isPlaced() {
        return kind == null;
    }

    boolean isStopped() {
        return kind == UnplannedVm.Kind.STOPPED;
    }

    /** Returns false for an agent or a finished job, which end with their host. */
    boolean occupiesHost() {
        return kind != UnplannedVm.Kind.AGENT && kind != UnplannedVm.Kind.FINISHED;
    }

    boolean isRunning() {
        return !isStopped() && kind != UnplannedVm.Kind.FINISHED;
    }

    /** Requires {@link #isPlaced}. */
    Vm getVm() {
        return workload.getVms().get(index);
    }

    /** Requires that it is not {@link #isPlaced}. */
    UnplannedVm getUnplannedVm() {
        return workload.getUnplannedVms().get(index);
    }

    /** Returns whether its labels, its allowed hosts and its size admit an existing host. */
    boolean mayRunOn(String hostName) {
        int hostIndex = workload.findHostIndex(hostName);
        return isPlaced()
                ? workload.acceptsVm(hostIndex, index)
                : workload.acceptsUnplannedVm(hostIndex, getUnplannedVm());
    }

    /** As {@link #mayRunOn}, for its final host. */
    boolean mayEndOn(String hostName) {
        return mayRunOn(hostName) && (placementHosts.isEmpty() || placementHosts.contains(hostName));
    }

    /** Returns its exact demand at the resource's scale. That of an agent is 0, because its host's capacity excludes it. */
    BigDecimal getScaledDemand(int dimension) {
        if (!occupiesHost()) {
            return BigDecimal.ZERO;
        }
        if (isPlaced() && getVm().exactDemands().isEmpty()) {
            return BigDecimal.valueOf(getVm().demands().get(dimension));
        }
        return (isPlaced() ? getVm().exactDemands() : getUnplannedVm().demands())
                .get(dimension)
                .multiply(new BigDecimal(workload.getResources().get(dimension).scale()));
    }
}
