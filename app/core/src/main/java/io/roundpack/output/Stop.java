package io.roundpack.output;

import com.google.common.base.Ascii;
import io.roundpack.engine.RoundReport;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.RunStatus;

/**
 * Why a command stopped waiting for rounds.
 *
 * @param cause the error behind the reason, or empty
 */
public record Stop(StopReason reason, String cause) {
    public static final Stop REMOTE_CANCELLATION =
            new Stop(StopReason.CANCELLED, "The run was cancelled on its cluster.");

    public static final Stop INCOMPLETE_COPY = new Stop(
            StopReason.DETACHED,
            "The deadline passed before all rounds were copied from the cluster. Fetch the run for its last result.");

    private static final String LATE_OUTPUT_CAUSE =
            "The deadline came before the last result was complete, so this one was prepared earlier.";
    private static final String LATER_ROUND_NOTE = " A later round has another plan or bound, which resume delivers.";

    public static Stop fromStatus(RunStatus status) {
        if (!status.hasStop()) {
            return new Stop(StopReason.DETACHED);
        }
        StopReason reason = status.getStop().getReason();
        return reason == StopReason.CANCELLED ? REMOTE_CANCELLATION : new Stop(reason, status.getCause());
    }

    public Stop(StopReason reason) {
        this(reason, "");
    }

    /** Returns whether the run was cancelled, but not by the command that reports it. */
    public boolean isRemoteCancellation() {
        return equals(REMOTE_CANCELLATION);
    }

    /** Returns whether a staged result has replaced a late one. */
    public boolean isLateOutput() {
        return cause.startsWith(LATE_OUTPUT_CAUSE);
    }

    /**
     * Returns the stop of a staged result that replaces a late one with this stop. An interruption of the search stays visible.
     *
     * @param stagedReason the reason that is true of the staged round at a deadline
     */
    public Stop markLateOutput(StopReason stagedReason, boolean hasBetterRound) {
        boolean isInterruption = reason == StopReason.CANCELLED
                || reason == StopReason.DETACHED
                || reason == StopReason.CLUSTER_UNREACHABLE;
        if (isInterruption && stagedReason != StopReason.OPTIMAL && !cause.isEmpty()) {
            // A remote cancellation is recognized by its cause, and its plan is not executable.
            return hasBetterRound && !isRemoteCancellation()
                    ? new Stop(reason, LATE_OUTPUT_CAUSE + LATER_ROUND_NOTE + " " + cause)
                    : this;
        }
        StopReason newReason = stagedReason;
        if (isInterruption && stagedReason != StopReason.OPTIMAL) {
            newReason = reason;
        } else if (hasBetterRound && stagedReason == StopReason.DEADLINE_WITHOUT_SEARCH) {
            newReason = StopReason.DEADLINE;
        }
        return new Stop(
                newReason,
                LATE_OUTPUT_CAUSE + (hasBetterRound ? LATER_ROUND_NOTE : " It has the same incumbent and bound."));
    }

    /** Returns the value of stop_reason in result.json. */
    public String formatReason() {
        return Ascii.toLowerCase(reason.name());
    }

    /**
     * Returns the stop of a result that may claim less than the driver's last {@code round}. A driver knows neither the
     * delivered plan nor the exact demands.
     *
     * @param movesLimited whether the run has a limit or a price of moves
     */
    public Stop limitClaim(RoundReport round, int hostCount, int lowerBound, boolean movesLimited) {
        if (reason != StopReason.OPTIMAL && reason != StopReason.TARGET_DECIDED) {
            return this;
        } else if (lowerBound < round.lowerBound()) {
            return new Stop(StopReason.ROUNDED_DEMANDS, cause);
        }
        return hostCount > round.incumbentObjective()
                ? new Stop(movesLimited ? StopReason.MAX_MOVES : StopReason.EXISTING_HOSTS, cause)
                : this;
    }
}
