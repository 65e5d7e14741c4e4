package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it that its rules allow, if there is one
 * @param precedesMoves whether the VM is relocated from a host that stays on, for lack of storage or because of its groups
 */
public record UnplannedAction(
        UnplannedVm vm, Kind kind, @Nullable String targetHost, boolean precedesMoves) {
    public enum Kind {
        STAY,
        /** An agent, or the record of a finished job, ends with its host. */
        STOP,
        /** Its host is powered off or in maintenance, or the moves take its storage or violate its groups there. */
        RELOCATE
    }

    /** Returns whether a stopped VM must leave its host, and has no target. */
    public boolean lacksTarget() {
        return kind == Kind.RELOCATE && vm.kind() == UnplannedVm.Kind.STOPPED && targetHost == null;
    }

    static List<UnplannedAction> listActions(Plan plan) {
        return plan.getWorkload().getUnplannedVms().isEmpty() ? List.of() : new RelocationPlanner(plan).listActions();
    }
}
