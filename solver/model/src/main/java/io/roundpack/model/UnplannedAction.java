package io.roundpack.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it, if any has
 * @param precedesMoves whether the VM is relocated because its host, which stays on, has no storage left for it
 */
public record UnplannedAction(
        UnplannedVm vm, Kind kind, @Nullable String targetHost, boolean precedesMoves) {
    public enum Kind {
        STAY,
        /** An agent, or the record of a finished job, ends with its host. */
        STOP,
        /** Its host is powered off or in maintenance, or has no storage left for it during or after the moves. */
        RELOCATE
    }

    /** Returns whether a stopped VM must leave its host, and has no target. */
    public boolean lacksTarget() {
        return kind == Kind.RELOCATE && vm.kind() == UnplannedVm.Kind.STOPPED && targetHost == null;
    }

    static List<UnplannedAction> listActions(Plan plan) {
        Workload workload = plan.getWorkload();
        if (workload.getUnplannedVms().isEmpty()) {
            return List.of();
        }
        Map<String, HostAction.Kind> hostActions = new HashMap<>();
        plan.listHostActions().forEach(action -> hostActions.put(action.hostName(), action.kind()));
        FreeStorage storage = new FreeStorage(plan);
        List<UnplannedAction> actions = new ArrayList<>();
        for (UnplannedVm vm : workload.getUnplannedVms()) {
            Kind kind = Kind.STAY;
            boolean isEvacuated = isEvacuated(hostActions.get(vm.host()));
            if (isEvacuated) {
                kind = vm.kind() == UnplannedVm.Kind.AGENT || vm.kind() == UnplannedVm.Kind.FINISHED
                        ? Kind.STOP
                        : Kind.RELOCATE;
            } else if (vm.kind() == UnplannedVm.Kind.STOPPED && !storage.reserveStorage(vm, vm.host(), false)) {
                kind = Kind.RELOCATE;
            }
            actions.add(new UnplannedAction(vm, kind, null, kind == Kind.RELOCATE && !isEvacuated));
        }
        Deque<String> targets = new ArrayDeque<>(plan.getHostNames());
        actions.replaceAll(action -> action.kind == Kind.RELOCATE && action.vm.kind() == UnplannedVm.Kind.STOPPED
                ? new UnplannedAction(
                        action.vm,
                        action.kind,
                        assignTarget(action.vm, action.precedesMoves, targets, storage),
                        action.precedesMoves)
                : action);
        return actions;
    }

    private static boolean isEvacuated(HostAction.@Nullable Kind hostAction) {
        return hostAction != null && (hostAction.powersOff() || hostAction == HostAction.Kind.MAINTENANCE);
    }

    /** Tries {@code targets} round-robin, so that the VMs do not all have to start on one host. */
    private static @Nullable String assignTarget(
            UnplannedVm vm, boolean movesFirst, Deque<String> targets, FreeStorage storage) {
        for (int attempt = 0; attempt < targets.size(); attempt++) {
            String host = targets.remove();
            targets.add(host);
            if (storage.reserveStorage(vm, host, movesFirst)) {
                return host;
            }
        }
        return null;
    }
}
