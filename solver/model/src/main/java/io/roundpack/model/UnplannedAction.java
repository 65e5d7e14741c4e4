package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it that its rules allow, if there is one
 * @param precedesMoves whether the VM is relocated because its host, which stays on, has no storage left for it. If one is,
 *     all targets have storage before the first move.
 * @param lacksTarget whether the plan needs a target for this stopped VM and has none: it must leave first, or no host has storage.
 *     A VM that only its groups deny a target blocks no move, because they apply when it is started.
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

    static List<UnplannedAction> listActions(Plan plan) {
        return plan.getWorkload().getUnplannedVms().isEmpty() ? List.of() : RelocationPlanner.listActions(plan);
    }
}
