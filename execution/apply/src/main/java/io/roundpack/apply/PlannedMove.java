package io.roundpack.apply;

import io.roundpack.drivers.Action.Migration;
import java.time.Duration;

/**
 * One move of a plan.
 *
 * @param index identifies it in the journal
 * @param isStopped whether it relocates a stopped VM
 * @param isRollback whether it returns a VM to the members of its affinity group that could not follow it
 */
record PlannedMove(int index, Migration action, Duration estimate, boolean isStopped, boolean isRollback) {
    PlannedMove createRollback(int rollbackIndex) {
        return new PlannedMove(
                rollbackIndex,
                new Migration(action.vmId(), action.toHost(), action.fromHost()),
                estimate,
                isStopped,
                /* isRollback= */ true);
    }
}
