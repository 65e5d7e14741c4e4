package io.roundpack.service.master;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunStop;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.service.proto.BlobList;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunList;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.RunReader;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.RunInfo;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** The linearizable reads of runs. */
final class RunQueries {
    /** Well below the timeout by which a client detects a paused leader. */
    private static final long WATCH_TIMEOUT_MILLIS = 500;

    private static final int MAX_COMMITS_PER_RESPONSE = 32;
    private static final int TARGET_RESPONSE_BYTES = 4 << 20;

    private final DriverContext context;
    private final RunSupervisor supervisor;

    RunQueries(DriverContext context, RunSupervisor supervisor) {
        this.context = context;
        this.supervisor = supervisor;
    }

    static RunDefinition readDefinition(RunInfo run, RunReader store) throws IOException {
        return RunDefinition.parseFrom(store.readBlob(run.attachmentIds().get(0)));
    }

    RunDefinition getDefinition(String runId) throws IOException {
        return readDefinition(context.getRun(runId), context.catalog().openStore(runId));
    }

    RunStatus getStatus(String runId) throws IOException {
        return describeRun(context.getRun(runId), context.catalog().openStore(runId));
    }

    RunList listRuns() throws IOException {
        RunList.Builder list = RunList.newBuilder();
        for (RunInfo run : context.catalog().listRuns()) {
            list.addRuns(describeRun(run, context.catalog().openStore(run.runId())));
        }
        return list.build();
    }

    /** Waits briefly until the run has committed {@code round} or has stopped. */
    RunInfo awaitRound(String runId, int round) throws IOException, InterruptedException {
        Deadline deadline = Deadline.after(WATCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        ChangeSignal signal = context.changes().getSignal(runId);
        while (true) {
            long version = signal.getVersion();
            RunInfo run = context.getRun(runId);
            if (run.commitCount() > round || !run.isOpen() || deadline.isExpired()) {
                return run;
            }
            signal.awaitChange(version, deadline);
        }
    }

    RunUpdate watchRun(WatchRunRequest request) throws IOException, InterruptedException {
        RunInfo run = awaitRound(request.getRunId(), request.getFirstRound());
        RunReader store = context.catalog().openStore(run.runId());
        RunUpdate.Builder update = RunUpdate.newBuilder().setStatus(describeRun(run, store));
        int endRound = Math.min(run.commitCount(), request.getFirstRound() + MAX_COMMITS_PER_RESPONSE);
        for (int round = request.getFirstRound(); round < endRound; round++) {
            update.addCommits(store.readCommit(round).toRecord());
        }
        return update.build();
    }

    BlobList readBlobs(ReadBlobsRequest request) throws IOException {
        RunReader store =
                context.catalog().openStore(context.getRun(request.getRunId()).runId());
        BlobList.Builder blobs = BlobList.newBuilder();
        long byteCount = 0;
        for (int index = 0; index < request.getBlobIdsCount() && byteCount < TARGET_RESPONSE_BYTES; index++) {
            ByteString content = store.readBlob(new BlobId(request.getBlobIds(index)));
            blobs.addContents(content);
            byteCount += content.size();
        }
        return blobs.build();
    }

    private RunStatus describeRun(RunInfo run, RunReader store) throws IOException {
        RunMetadata metadata = RunMetadata.parseFrom(run.metadata());
        RunStatus.Builder status = RunStatus.newBuilder()
                .setRunId(run.runId())
                .setMillisSinceStop(run.timeSinceClose().toMillis())
                .setRemainingMillis(run.remainingTime().toMillis())
                .setMaxRound(metadata.getMaxRound())
                .setMaxWorkerSeconds(metadata.getMaxWorkerSeconds())
                .setCommitCount(run.commitCount());
        if (run.isOpen()) {
            supervisor
                    .findLastError(run.runId())
                    .ifPresent(error -> status.setCause(String.valueOf(error.getMessage()))
                            .setDiskFull(error instanceof DiskFullException));
        }
        run.closeReason()
                .map(CloseReason::parseText)
                .ifPresent(stop -> status.setStop(RunStop.newBuilder().setReason(stop.reason()))
                        .setStopReasonName(stop.reason().name())
                        .setCause(stop.cause()));
        try {
            if (run.commitCount() > 0) {
                Manifest manifest = new CommittedRun(store).readManifest(run.commitCount() - 1);
                context.function()
                        .findRootDefect(manifest, store)
                        .ifPresentOrElse(
                                defect ->
                                        status.setCause("The verifier rejects the stored lower bound: " + defect + "."),
                                () -> status.setLastManifest(manifest));
            }
        } catch (BlobUnavailableException e) {
            // One damaged run must not prevent listing the others, or its own deletion.
            status.setCause(String.valueOf(e.getMessage()));
        }
        return status.build();
    }
}
