package io.roundpack.output;

import com.google.common.base.Ascii;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.RunStatus;

/**
 * Why a command stopped waiting for rounds.
 *
 * @param cause the error behind the reason, or empty
 */
public record Stop(Reason reason, String cause) {
    /** Each {@link StopReason} of a driver, and the reasons that arise outside a driver. */
    public enum Reason {
        OPTIMAL,
        DEADLINE,
        DEADLINE_WITHOUT_SEARCH,
        MAX_ROUNDS,
        CANCELLED,
        TASKS_FAILED,
        /** The driver or the store failed. */
        FAILED,
        /** The cluster did not respond at the deadline, and may hold a better result. */
        CLUSTER_UNREACHABLE,
        /** The cluster is still running the search. */
        DETACHED;

        /** Returns the value of stop_reason in result.json. */
        public String getJsonName() {
            return Ascii.toLowerCase(name());
        }
    }

    public static Stop fromStatus(RunStatus status) {
        return status.getStopReason().isEmpty()
                ? new Stop(Reason.DETACHED)
                : new Stop(Reason.valueOf(status.getStopReason()), status.getCause());
    }

    public Stop(Reason reason) {
        this(reason, "");
    }
}
