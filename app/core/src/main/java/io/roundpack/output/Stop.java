package io.roundpack.output;

import com.google.common.base.Ascii;
import io.roundpack.engine.StopReason;
import io.roundpack.service.proto.RunStatus;

/**
 * Why a command stopped waiting for rounds.
 *
 * @param cause the error behind the reason, or empty
 */
public record Stop(StopReason reason, String cause) {
    public static Stop fromStatus(RunStatus status) {
        return status.hasStop()
                ? new Stop(status.getStop().getReason(), status.getCause())
                : new Stop(StopReason.DETACHED);
    }

    public Stop(StopReason reason) {
        this(reason, "");
    }

    /** Returns the value of stop_reason in result.json. */
    public String formatReason() {
        return Ascii.toLowerCase(reason.name());
    }
}
