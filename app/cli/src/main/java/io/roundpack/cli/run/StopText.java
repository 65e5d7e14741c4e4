package io.roundpack.cli.run;

import io.roundpack.cli.Console;
import io.roundpack.engine.StopReason;
import io.roundpack.output.Stop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What the commands say about each stop reason. */
final class StopText {
    private StopText() {}

    static String explainStop(Stop stop) {
        if (stop.isLateOutput()) {
            return stop.cause();
        }
        return switch (stop.reason()) {
            case OPTIMAL -> "The placement is proven optimal.";
            case DEADLINE -> "The deadline was reached.";
            case DEADLINE_WITHOUT_SEARCH ->
                "No task completed before the deadline, so no search ran. This is only the initial placement.";
            case MAX_ROUNDS -> "The round limit was reached.";
            case MAX_WORKER_SECONDS -> "The limit on worker-seconds was reached.";
            case TARGET_DECIDED -> "It is known whether --max-hosts hosts suffice.";
            case STALLED ->
                "The search has ended with a gap, because it has long found neither a better placement that meets every"
                        + " rule nor a higher bound.";
            case MAX_MOVES ->
                "A placement on fewer hosts is known, but no executable plan for it was found within --max-moves or --window,"
                        + " or it has more moves than --power-off-price or --fewest-moves accept.";
            case EXISTING_HOSTS ->
                "A placement on fewer hosts is known, but every plan that was found for it needs a host that does not exist,"
                        + " or the storage of stopped VMs.";
            case ROUNDED_DEMANDS -> "The search has ended, but its bound is proven only for the rounded demands.";
            case UNCHECKED_BOUND -> "The search has ended, but the verifier has not checked its bound.";
            case REFUTED_BOUND -> stop.cause() + " Resume the run to repeat the search.";
            case CANCELLED ->
                (stop.isRemoteCancellation() ? stop.cause() : "The run was cancelled.")
                        + " This is the best result so far.";
            case TASKS_FAILED -> "Tasks failed in several consecutive rounds: " + stop.cause();
            case FAILED -> "The search failed: " + stop.cause();
            case CLUSTER_UNREACHABLE ->
                "The cluster is unreachable. This is the best result on this machine; the cluster may hold a better one.";
            case DETACHED ->
                stop.equals(Stop.INCOMPLETE_COPY)
                        ? stop.cause()
                        : "The run continues on the cluster. This is the best result so far.";
        };
    }

    /** Returns whether {@code stop} needs an operator's attention. */
    static boolean isAbnormal(Stop stop) {
        return stop.isLateOutput()
                || switch (stop.reason()) {
                    case DEADLINE_WITHOUT_SEARCH, TASKS_FAILED, FAILED, CLUSTER_UNREACHABLE, REFUTED_BOUND -> true;
                    case CANCELLED -> stop.isRemoteCancellation();
                    case DETACHED -> stop.equals(Stop.INCOMPLETE_COPY);
                    case OPTIMAL,
                            DEADLINE,
                            MAX_ROUNDS,
                            MAX_WORKER_SECONDS,
                            TARGET_DECIDED,
                            STALLED,
                            MAX_MOVES,
                            EXISTING_HOSTS,
                            ROUNDED_DEMANDS,
                            UNCHECKED_BOUND -> false;
                };
    }

    /** Returns whether a resumed run would stop at once for the same {@code reason}. */
    static boolean isFinal(StopReason reason) {
        return reason == StopReason.OPTIMAL
                || reason == StopReason.TARGET_DECIDED
                || reason == StopReason.STALLED
                || reason == StopReason.MAX_MOVES
                || reason == StopReason.EXISTING_HOSTS
                || reason == StopReason.ROUNDED_DEMANDS
                || reason == StopReason.UNCHECKED_BOUND;
    }

    static String suggestCommand(StopReason reason, boolean deadlinePassed, Path directory) {
        return formatCommand(selectCommand(reason, deadlinePassed), directory);
    }

    /** Returns the subcommand that follows a stop, and its options. */
    static List<String> selectCommand(StopReason reason, boolean deadlinePassed) {
        if (isFinal(reason)) {
            return List.of("verify");
        }
        return deadlinePassed || reason == StopReason.DEADLINE || reason == StopReason.DEADLINE_WITHOUT_SEARCH
                ? List.of("resume", "--deadline", "30m")
                : List.of("resume");
    }

    static String formatCommand(List<String> command, Path directory) {
        List<Object> words = new ArrayList<>(command);
        words.add(1, directory);
        return Console.formatCommand(words.toArray());
    }
}
