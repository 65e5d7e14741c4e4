package io.roundpack.api;

import io.grpc.Status;
import java.io.IOException;

/** A run cannot be resumed on its cluster, which once had it, and has deleted it or was restored from an earlier backup. No result file has changed. */
public final class RunDeletedException extends IOException {
    private static final long serialVersionUID = 1;

    public RunDeletedException(IOException cause) {
        super(describeMissingRun(cause) + " To continue it on this machine, resume it with --backend local.", cause);
    }

    /** Returns the cluster's sentence on a missing run. Only the cluster knows whether it has deleted the run. */
    public static String describeMissingRun(IOException failure) {
        return String.valueOf(Status.fromThrowable(failure).getDescription());
    }

    public RunDeletedException(RunDeletedException cause, String message) {
        super(message, cause);
    }

    /** Returns whether a call to a cluster failed because the cluster does not have the run. */
    public static boolean isRunMissing(IOException failure) {
        return Status.fromThrowable(failure).getCode() == Status.Code.NOT_FOUND;
    }
}
