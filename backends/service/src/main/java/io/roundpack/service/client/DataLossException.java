package io.roundpack.service.client;

import java.io.IOException;

/** A cluster's leader responds, but no master has an intact copy of a blob. */
public final class DataLossException extends IOException {
    private static final long serialVersionUID = 1;

    DataLossException(String message, Throwable cause) {
        super(message, cause);
    }
}
