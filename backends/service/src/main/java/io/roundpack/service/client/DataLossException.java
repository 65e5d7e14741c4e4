package io.roundpack.service.client;

import java.io.IOException;

/** A cluster's leader responds, but has found no intact copy of a blob on any master within the call's timeout. */
public final class DataLossException extends IOException {
    private static final long serialVersionUID = 1;

    DataLossException(String message, Throwable cause) {
        super(message, cause);
    }
}
