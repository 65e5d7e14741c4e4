package io.roundpack.apply;

import io.roundpack.drivers.Action.Migration;
import java.time.Duration;
import java.util.List;

/**
 * One move of a plan, of an {@link AffinityRepair} or of a {@link SpreadRepair}.
 *
 * @param index identifies it in the journal. That of a repair is {@link ApplyEvent#NO_INDEX}.
 * @param isStopped whether it relocates a stopped VM
 */
record PlannedMove(int index, Migration action, Duration estimate, boolean isStopped) {
    static PlannedMove createRepair(Migration action) {
        return new PlannedMove(ApplyEvent.NO_INDEX, action, Duration.ZERO, /* isStopped= */ false);
    }

    List<String> listHosts() {
        return List.of(action.fromHost(), action.toHost());
    }

    boolean isRepair() {
        return index == ApplyEvent.NO_INDEX;
    }
}
