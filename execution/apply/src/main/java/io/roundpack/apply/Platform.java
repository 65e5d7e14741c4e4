package io.roundpack.apply;

import io.roundpack.drivers.Action;
import io.roundpack.model.Workload;
import io.roundpack.model.input.Observation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A driver whose inventory is read with the options of a run. */
interface Platform {
    /**
     * The state of all clusters. {@code runningActions} may end before the state is read.
     *
     * @param maxOvercommit as {@link io.roundpack.drivers.PlatformDriver#getMaxOvercommit}
     * @param failures gives the failure of a move that is not running and whose VM is on its target, whichever process has started it
     * @param recordedVerdicts gives how the last attempt of an action that is not running has ended, if the {@link FailureFiles} show that
     */
    record Inventory(
            Observation observation,
            Map<String, Map<String, Double>> maxOvercommit,
            Set<Action> runningActions,
            boolean listsAllMigrations,
            boolean derivesLabelsFromHost,
            Function<Action.Migration, Optional<String>> failures,
            Function<Action, Optional<Attempt.Verdict>> recordedVerdicts) {
        List<Workload> workloads() {
            return observation.workloads();
        }

        boolean isRunning(Action action) {
            return runningActions.contains(action)
                    || (action instanceof Action.Migration move
                            && runningActions.contains(new Action.Migration(move.vmId(), move.fromHost(), "")));
        }
    }

    /** Throws a BadInputException if the reader refuses the tables. */
    Inventory readInventory() throws IOException, InterruptedException;

    /** Precedes the action's start in the journal. */
    default void prepareAction(Action action) throws IOException {}

    /** As {@link io.roundpack.drivers.PlatformDriver#performAction}. */
    void performAction(Action action, Duration timeout) throws IOException, InterruptedException;
}
