package io.roundpack.service.master;

import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.engine.RoundReport;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What drivers need from their cluster. Thread-safe. */
interface DriverHost {
    /** Fails if no round could be committed, so that none is searched in vain. */
    RunStore openStore(String runId) throws IOException;

    RunSpec readSpec(RunInfo run, RunStore store) throws IOException;

    /** Starts {@code job}. Cancelling the future cancels it. */
    CompletableFuture<JobResult> submitJob(Job job) throws IOException;

    /** Ends the run's job as {@link JobResult.Status#CANCELLED} unless it has started. Does not block. */
    void withdrawJob(String runId);

    int getWorkerCount();

    void recordDriverStart();

    void recordCommit(String runId, RoundReport round);

    /** Reports that the run's driver has begun or ceased to fail. */
    void recordErrorChange(String runId);

    void closeRun(String runId, CloseReason reason) throws IOException;
}
