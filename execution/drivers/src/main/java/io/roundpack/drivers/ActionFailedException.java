package io.roundpack.drivers;

import java.io.IOException;

/** An action has ended without success, and the platform no longer works on it. The message holds no credential. */
public final class ActionFailedException extends IOException {
    private static final long serialVersionUID = 1;

    public ActionFailedException(String message) {
        super(message);
    }
}
