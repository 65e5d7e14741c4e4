package io.roundpack.store.replicated;

import java.io.IOException;

/** This master is not the leader, or has stopped leading during the call. The outcome of a write is unknown. */
public final class NotLeaderException extends IOException {
    public NotLeaderException(String message) {
        super(message);
    }
}
