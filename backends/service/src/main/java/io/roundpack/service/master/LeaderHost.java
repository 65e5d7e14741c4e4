package io.roundpack.service.master;

import io.roundpack.batch.Job;
import io.roundpack.batch.JobResult;
import io.roundpack.batch.cluster.master.BatchMaster;
import io.roundpack.engine.RoundReport;
import io.roundpack.records.ledger.RunSpec;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.RunStore;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves drivers from the leader's own catalog and scheduler. */
record LeaderHost(
        RunCatalog catalog,
        BatchMaster batchMaster,
        String codeVersion,
        MasterMetrics metrics,
        RunWatches watches,
        CrashPoints crashPoints)
        implements DriverHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHost.class);

    @Override
    public RunStore openStore(String runId) throws IOException {
        catalog.checkSpace();
        return catalog.openDriverStore(runId, crashPoints);
    }

    @Override
    public RunSpec readSpec(RunInfo run, RunStore store) throws IOException {
        return RunQueries.readDefinition(run, store).getSpec();
    }

    @Override
    public CompletableFuture<JobResult> submitJob(Job job) throws IOException {
        return batchMaster.submitJob(job);
    }

    @Override
    public void withdrawJob(String runId) {
        batchMaster.withdrawJobs(runId);
    }

    @Override
    public int getWorkerCount() {
        return batchMaster.getWorkerCount(codeVersion);
    }

    @Override
    public void recordDriverStart() {
        metrics.recordDriverStart();
    }

    @Override
    public void recordCommit(String runId, RoundReport round) {
        watches.signalCommit(runId);
        metrics.recordRound(round);
        LOGGER.atInfo()
                .addKeyValue("round", round.round())
                .addKeyValue("objective", round.incumbentObjective())
                .addKeyValue("lower_bound", round.lowerBound())
                .addKeyValue("cut_short", round.cutShort())
                .log("Committed a round");
    }

    @Override
    public void recordErrorChange(String runId) {
        watches.signalStatusChange(runId);
    }

    @Override
    public void closeRun(String runId, CloseReason reason) throws IOException {
        catalog.closeRun(runId, reason.formatText());
        metrics.recordRunStop(reason.reason());
        watches.signalStatusChange(runId);
        LOGGER.atInfo()
                .addKeyValue("run_id", runId)
                .addKeyValue("reason", reason.reason())
                .addKeyValue("cause", reason.cause())
                .log("Closed a run");
    }
}
