package io.roundpack.service.client;

import java.io.IOException;

/** No leader responded before a call's deadline. The call may have taken effect. */
public final class ClusterUnreachableException extends IOException {
    private static final long serialVersionUID = 1;

    ClusterUnreachableException(String message, Throwable cause) {
        super(message, cause);
    }
}
