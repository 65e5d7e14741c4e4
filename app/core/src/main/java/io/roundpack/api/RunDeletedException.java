package io.roundpack.api;

import io.grpc.Status;
import java.io.IOException;

/** A run cannot be resumed on its cluster, which once had it. No result file has changed. */
public final class RunDeletedException extends IOException {
    private static final long serialVersionUID = 1;

    RunDeletedException(String runId, Throwable cause) {
        super(
                "Run " + runId + " has been deleted from its cluster. To continue it on this machine, resume it with"
                        + " --backend local.",
                cause);
    }

    RunDeletedException(RunDeletedException cause, String message) {
        super(message, cause);
    }

    /** Returns whether a call to a cluster failed because the cluster does not have the run. */
    public static boolean isRunMissing(IOException failure) {
        return Status.fromThrowable(failure).getCode() == Status.Code.NOT_FOUND;
    }
}
