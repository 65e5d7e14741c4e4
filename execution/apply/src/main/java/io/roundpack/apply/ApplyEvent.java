package io.roundpack.apply;

import com.google.common.base.Ascii;
import io.roundpack.drivers.Action;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One line of the journal. The state of {@code apply} is a function of these events.
 *
 * @param cluster empty if the input names no cluster
 * @param index the move's index in the cluster's current plan, the number of a new plan, or {@link #NO_INDEX}
 * @param action present from {@link Kind#STARTED} to {@link Kind#LEFT_DISABLED}
 */
public record ApplyEvent(
        Instant time,
        String cluster,
        Kind kind,
        int index,
        @Nullable Action action,
        String detail) {
    public static final int NO_INDEX = -1;
    /** Begins the detail of a {@link Kind#COMPLETED} move whose VM is on its target although the driver has reported a failure. */
    static final String FAULT_PREFIX = "The driver reports a failure: ";

    public enum Kind {
        /** The detail is the id of the result to which the journal is bound. */
        BOUND,
        /** The detail is the time at which the window ends. */
        WINDOW_SET,
        /** The detail says how the first inventory differs from the input of the run. */
        COMPARED,
        /** The detail is the reason. */
        REPLANNING,
        /** The detail is the id of the result that replaces the current plan. */
        PLANNED,
        /** Durable before the driver is called. */
        STARTED,
        COMPLETED,
        /** The action has ended without effect. */
        FAILED,
        /** The action may still take effect. */
        UNKNOWN,
        /** The action may start again: it was not sent, the platform has lost it, or someone has undone it. */
        RESET,
        /** The move is not needed, because its VM has left the platform or is on its target. */
        OBSOLETE,
        SKIPPED,
        /** Nothing shows the failure any more of a move whose VM had reached its target. */
        CLEARED,
        /** The host is disabled and empty, and the driver cannot power it off. */
        LEFT_DISABLED,
        /** Nothing more can be done. The detail is the status. */
        ENDED;

        public String formatName() {
            return Ascii.toLowerCase(name());
        }
    }
}
