package io.roundpack.service.master;

import io.grpc.Status;
import io.roundpack.batch.BatchBackend;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.replicated.RunCatalog;
import io.roundpack.store.replicated.RunInfo;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the drivers of one master share. */
record DriverContext(
        RunCatalog catalog,
        BatchBackend backend,
        SearchTaskFunction function,
        MasterMetrics metrics,
        ChangeSignal.Registry changes,
        TrialProcess trial,
        HeapAccounts heapAccounts,
        CrashPoints crashPoints) {
    private static final Logger LOGGER = LoggerFactory.getLogger(DriverContext.class);

    /** Fails the calling RPC with NOT_FOUND if there is no such run. */
    RunInfo getRun(String runId) throws IOException {
        return catalog.findRun(runId)
                .orElseThrow(() -> Status.NOT_FOUND
                        .withDescription("The cluster has no run " + runId + ".")
                        .asRuntimeException());
    }

    void closeRun(String runId, CloseReason reason) throws IOException {
        catalog.closeRun(runId, reason.formatText());
        heapAccounts.clearRun(runId);
        metrics.recordRunStop(reason.reason());
        changes.signalChange(runId);
        LOGGER.atInfo()
                .addKeyValue("run_id", runId)
                .addKeyValue("reason", reason.reason())
                .addKeyValue("cause", reason.cause())
                .log("Closed a run");
    }
}
