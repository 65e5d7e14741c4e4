package io.roundpack.model;

import com.google.common.base.Suppliers;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it that its rules allow, if there is one. If the
 *     workload {@linkplain Workload#placesStoppedVms places stopped VMs}, {@link Plan#listMigrations} takes the VM there.
 * @param precedesMoves whether the VM is relocated because its host, which stays on, has no storage left for it. If one is,
 *     all targets have storage before the first move. Only a run of a release up to 0.8.0 has such a VM.
 * @param lacksTarget whether the plan needs a target for this stopped VM and has none
 */
public record UnplannedAction(
        UnplannedVm vm, Kind kind, @Nullable String targetHost, boolean precedesMoves, boolean lacksTarget) {
    public enum Kind {
        STAY,
        /** An agent, or the record of a finished job, ends with its host. */
        STOP,
        /** Its host is powered off or in maintenance, or the moves take its storage or violate its groups there. */
        RELOCATE
    }

    UnplannedAction withTarget(@Nullable String host) {
        return new UnplannedAction(vm, kind, host, precedesMoves, host == null && precedesMoves);
    }

    UnplannedAction withMissingStorage() {
        return new UnplannedAction(vm, kind, targetHost, precedesMoves, /* lacksTarget= */ true);
    }

    static List<UnplannedAction> listActions(Plan plan) {
        Workload workload = plan.getWorkload();
        if (!workload.placesStoppedVms()) {
            return workload.getUnplannedVms().isEmpty() ? List.of() : RelocationPlanner.listActions(plan);
        }
        Map<UnplannedVm, String> hostByRow = new IdentityHashMap<>();
        for (int vmIndex = workload.getInputVms().size();
                vmIndex < workload.getVms().size();
                vmIndex++) {
            hostByRow.put(workload.getVms().get(vmIndex).stoppedRow(), plan.getHostOfVm(vmIndex));
        }
        Set<String> emptiedHosts = new HashSet<>(plan.listHostsToPowerOff());
        emptiedHosts.addAll(plan.listHosts(HostAction.Kind.MAINTENANCE));
        Supplier<GroupMembers> groups = Suppliers.memoize(() -> new GroupMembers(plan, List.of()));
        return workload.getUnplannedVms().stream()
                .map(vm -> hostByRow.containsKey(vm)
                        ? createPlacedAction(vm, hostByRow.get(vm))
                        : createUnplacedAction(vm, emptiedHosts.contains(vm.host()), groups))
                .toList();
    }

    private static UnplannedAction createPlacedAction(UnplannedVm vm, String host) {
        boolean stays = host.equals(vm.host());
        return new UnplannedAction(vm, stays ? Kind.STAY : Kind.RELOCATE, stays ? null : host, false, false);
    }

    private static UnplannedAction createUnplacedAction(
            UnplannedVm vm, boolean isEmptied, Supplier<GroupMembers> groups) {
        Kind kind = switch (vm.kind()) {
            case AGENT, FINISHED -> isEmptied ? Kind.STOP : Kind.STAY;
            case IMMOVABLE -> isEmptied ? Kind.RELOCATE : Kind.STAY;
            case STOPPED -> !vm.pinned() && (isEmptied || groups.get().isDisplaced(vm)) ? Kind.RELOCATE : Kind.STAY;
        };
        return new UnplannedAction(
                vm, kind, null, false, kind == Kind.RELOCATE && vm.kind() == UnplannedVm.Kind.STOPPED);
    }
}
