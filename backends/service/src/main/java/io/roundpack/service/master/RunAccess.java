package io.roundpack.service.master;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Status;
import io.roundpack.rpc.Caller;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.util.Optional;

/**
 * The lookups of runs for the handlers of calls. Each checks the team of the record that it returns, and fails the call
 * with PERMISSION_DENIED. A separate check would miss a run that is created between the check and the lookup.
 */
record RunAccess(RunCatalog catalog) {
    /** Fails the call with NOT_FOUND if there is no such run. Only a tombstone shows that it was deleted. */
    RunInfo getRun(String runId, Caller caller) throws IOException {
        Optional<RunInfo> run = findRun(runId, caller);
        if (run.isEmpty()) {
            throw Status.NOT_FOUND
                    .withDescription(
                            catalog.peekTombstone(runId)
                                    ? "Run " + runId + " has been deleted from its cluster."
                                    : "The cluster has no run " + runId + " and no record of its deletion. It may have"
                                            + " been restored from a backup that is older than the run, or be another"
                                            + " cluster.")
                    .asRuntimeException();
        }
        return run.get();
    }

    Optional<RunInfo> findRun(String runId, Caller caller) throws IOException {
        return checkTeam(catalog.findRun(runId), caller);
    }

    /** As {@link #findRun}, from the state that {@link RunCatalog#peekRun} reads. */
    Optional<RunInfo> peekRun(String runId, Caller caller) throws IOException {
        return checkTeam(catalog.peekRun(runId), caller);
    }

    @CanIgnoreReturnValue
    static RunInfo checkTeam(RunInfo run, Caller caller) throws IOException {
        if (!isAccessible(run, caller)) {
            throw Status.PERMISSION_DENIED
                    .withDescription("Run " + run.runId() + " does not belong to the team " + caller.team() + ".")
                    .asRuntimeException();
        }
        return run;
    }

    static boolean isAccessible(RunInfo run, Caller caller) throws IOException {
        return caller.canAccessTeam(RunQueries.getTeam(RunMetadata.parseFrom(run.metadata())));
    }

    private static Optional<RunInfo> checkTeam(Optional<RunInfo> run, Caller caller) throws IOException {
        return run.isPresent() ? Optional.of(checkTeam(run.get(), caller)) : run;
    }
}
