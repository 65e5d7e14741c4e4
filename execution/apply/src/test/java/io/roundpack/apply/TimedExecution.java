package io.roundpack.apply;

import static java.util.Objects.requireNonNull;

import io.roundpack.drivers.Action;
import io.roundpack.drivers.Action.Migration;
import io.roundpack.formats.output.ApplyResult;
import io.roundpack.model.MoveDurations;
import io.roundpack.model.MoveDurations.Copy;
import io.roundpack.result.VerifiedResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Executes one cluster's plan in simulated seconds. The running copies share each link equally, and each has the setup of the estimate. */
final class TimedExecution {
    private static final class RunningAction {
        final Action action;
        /** Null for the change of a host, which takes no time. */
        final @Nullable Copy<String> copy;

        double setupSeconds;
        double remainingShare = 1;

        RunningAction(Action action, @Nullable Copy<String> copy) {
            this.action = action;
            this.copy = copy;
            setupSeconds = copy == null ? 0 : MoveDurations.SETUP_SECONDS;
        }
    }

    private final List<RunningAction> runningActions = new ArrayList<>();
    private Instant time = Instant.EPOCH;

    ApplyResult.Cluster executePlan(
            VerifiedResult result,
            ApplyOptions options,
            Platform realPlatform,
            Function<Migration, Copy<String>> copies)
            throws IOException, InterruptedException {
        boolean usesIds = result.result().plan().getWorkload().hasVmIds();
        Platform platform = new DryRunPlatform(realPlatform, usesIds);
        HostClusterExecution cluster = new HostClusterExecution(
                result,
                List.of(),
                new Replanner(Path.of("unused"), options.setMaxReplans(0)),
                new HostClusterExecution.Context(options, usesIds, /* controlsPower= */ true, () -> time));
        cluster.advance(platform.readInventory(), time, /* isCancelled= */ false);
        while (cluster.getPhase() != HostClusterExecution.Phase.ENDED) {
            for (ApplyEvent event : cluster.takeEvents()) {
                if (event.kind() == ApplyEvent.Kind.STARTED) {
                    Action action = requireNonNull(event.action());
                    runningActions.add(
                            new RunningAction(action, action instanceof Migration move ? copies.apply(move) : null));
                }
            }
            Action action = awaitNextEnd();
            platform.performAction(action, Duration.ZERO);
            cluster.recordReturn(cluster.getAttempt(action), null);
            cluster.advance(platform.readInventory(), time, /* isCancelled= */ false);
        }
        return cluster.createResult();
    }

    Duration getElapsedTime() {
        return Duration.between(Instant.EPOCH, time);
    }

    private Action awaitNextEnd() {
        RunningAction first = runningActions.stream()
                .min(Comparator.comparingDouble(this::computeRemainingSeconds))
                .orElseThrow();
        double seconds = computeRemainingSeconds(first);
        for (RunningAction running : runningActions) {
            running.remainingShare -=
                    Math.max(0, seconds - running.setupSeconds) / Math.max(1, computeCopySeconds(running));
            running.setupSeconds = Math.max(0, running.setupSeconds - seconds);
        }
        time = time.plusNanos((long) (1e9 * seconds));
        runningActions.remove(first);
        return first.action;
    }

    private double computeRemainingSeconds(RunningAction running) {
        return running.setupSeconds + Math.max(0, running.remainingShare) * computeCopySeconds(running);
    }

    /** Returns the duration of the whole copy beside the running ones. */
    private long computeCopySeconds(RunningAction running) {
        if (running.copy == null) {
            return 0;
        }
        int departureCount = 0;
        int arrivalCount = 0;
        for (RunningAction other : runningActions) {
            if (other.copy != null) {
                departureCount += running.copy.source().equals(other.copy.source()) ? 1 : 0;
                arrivalCount += running.copy.target().equals(other.copy.target()) ? 1 : 0;
            }
        }
        return running.copy.computeSeconds(departureCount, arrivalCount) - MoveDurations.SETUP_SECONDS;
    }
}
