package io.roundpack.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a plan means for one unplanned VM: a row of unplanned.csv.
 *
 * @param targetHost for a stopped VM that is relocated, a host with storage for it that its rules allow, if there is one
 * @param precedesMoves whether the VM is relocated because its host, which stays on, has no storage left for it. If one is,
 *     all targets have storage before the first move.
 * @param lacksTarget whether the plan needs a target for this stopped VM and has none: it must leave first, or the
 *     other relocations leave it no storage. Groups alone block no move, because they apply when the VM is started.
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
        return plan.getWorkload().getUnplannedVms().isEmpty() ? List.of() : RelocationPlanner.listActions(plan);
    }
}
