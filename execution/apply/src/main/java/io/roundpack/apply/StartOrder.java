package io.roundpack.apply;

import io.roundpack.apply.MoveQueue.Batch;
import io.roundpack.model.HostAction;
import io.roundpack.model.Plan;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ranks the moves of a plan with a window. To fit, such a plan may have the longest moves of all hosts first, so that it frees no
 * host if the moves are slower than estimated. This order applies whenever no {@link StepGate} does.
 */
final class StartOrder {
    private StartOrder() {}

    /** Returns first the moves from hosts that stay on or violate a rule, and then those of one host after another, the quickest first. */
    static List<Batch> sortBatches(List<Batch> batches, Plan plan, boolean usesIds) {
        HostClusterState state = new HostClusterState(plan.getWorkload(), usesIds);
        Map<String, Duration> durationsByHost = new HashMap<>();
        for (HostAction action : plan.listHostActions()) {
            if ((action.kind() == HostAction.Kind.POWER_OFF
                            || action.kind() == HostAction.Kind.POWER_OFF_AFTER_RELOCATION)
                    && !MoveCheck.violatesRule(state, action.hostName())) {
                durationsByHost.put(action.hostName(), Duration.ZERO);
            }
        }
        batches.stream()
                .flatMap(batch -> batch.moves.stream())
                .forEach(move -> durationsByHost.computeIfPresent(
                        move.action().fromHost(), (host, duration) -> duration.plus(move.estimate())));
        return batches.stream()
                .sorted(Comparator.comparing(
                        batch -> batch.moves.get(0).action().fromHost(),
                        Comparator.<String, Duration>comparing(
                                        host -> durationsByHost.getOrDefault(host, Duration.ZERO))
                                .thenComparing(host -> durationsByHost.containsKey(host) ? host : "")))
                .toList();
    }
}
