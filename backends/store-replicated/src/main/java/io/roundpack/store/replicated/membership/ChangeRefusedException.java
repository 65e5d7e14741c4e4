package io.roundpack.store.replicated.membership;

import java.io.IOException;

/** The leader has not begun a change of the masters, for the reason in the message. */
public final class ChangeRefusedException extends IOException {
    private static final long serialVersionUID = 1;

    public ChangeRefusedException(String message) {
        super(message);
    }
}
