package io.roundpack.output;

import java.io.IOException;

/** Another command uses the directory, or has just changed it. */
public final class DirectoryBusyException extends IOException {
    private static final long serialVersionUID = 1;

    public DirectoryBusyException(String message) {
        super(message);
    }
}
