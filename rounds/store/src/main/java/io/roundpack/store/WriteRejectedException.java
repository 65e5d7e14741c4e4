package io.roundpack.store;

import java.io.IOException;

/** The store refused a write and changed nothing. Repeating the write cannot succeed. */
public final class WriteRejectedException extends IOException {
    /** The precondition that failed. */
    public enum Reason {
        /** Another driver has acquired a later epoch. */
        STALE_EPOCH,
        /** The run is finished, cancelled or deleted. */
        RUN_NOT_OPEN,
        /** The write contradicts what is stored, such as a commit that does not extend the last one. */
        CONFLICT,
        /** The commit names a blob that is not durable. */
        MISSING_BLOB
    }

    private final Reason reason;

    public WriteRejectedException(Reason reason, String message) {
        super(message);
        this.reason = reason;
    }

    public Reason getReason() {
        return reason;
    }
}
