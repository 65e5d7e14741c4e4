package io.roundpack.store.replicated.backup;

import java.io.IOException;

/** A backup is damaged or incomplete, or is none. */
public final class InvalidBackupException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidBackupException(String message) {
        super(message);
    }

    InvalidBackupException(String message, Throwable cause) {
        super(message, cause);
    }
}
