package io.roundpack.service.master;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.engine.CommittedRun;
import io.roundpack.engine.RunStop;
import io.roundpack.engine.SearchTaskFunction;
import io.roundpack.records.ledger.Manifest;
import io.roundpack.rpc.Caller;
import io.roundpack.service.proto.BlobList;
import io.roundpack.service.proto.ListRunsRequest;
import io.roundpack.service.proto.ReadBlobsRequest;
import io.roundpack.service.proto.RunDefinition;
import io.roundpack.service.proto.RunList;
import io.roundpack.service.proto.RunMetadata;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.service.proto.WatchRunRequest;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobUnavailableException;
import io.roundpack.store.Commit;
import io.roundpack.store.RunReader;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.catalog.RunCatalog;
import io.roundpack.store.replicated.catalog.RunInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** The linearizable reads of runs. */
final class RunQueries {
    private static final int MAX_COMMITS_PER_RESPONSE = 32;
    private static final int TARGET_RESPONSE_BYTES = 4 << 20;

    /** Covers an ordinary run. A client reads the blobs beyond it in further calls. */
    private static final int MAX_INLINE_BLOB_BYTES = 1 << 20;

    private final RunCatalog catalog;
    private final RunAccess access;
    private final SearchTaskFunction function;
    private final RunSupervisor supervisor;
    private final RunWatches watches;

    RunQueries(RunCatalog catalog, SearchTaskFunction function, RunSupervisor supervisor, RunWatches watches) {
        this.watches = watches;
        this.catalog = catalog;
        access = new RunAccess(catalog);
        this.function = function;
        this.supervisor = supervisor;
    }

    static RunDefinition readDefinition(RunInfo run, RunReader store) throws IOException {
        return RunDefinition.parseFrom(store.readBlob(run.attachmentIds().get(0)));
    }

    static String getTeam(RunMetadata metadata) {
        return metadata.getTeam().isEmpty() ? Caller.DEFAULT_TEAM : metadata.getTeam();
    }

    RunDefinition getDefinition(String runId, Caller caller) throws IOException {
        return readDefinition(access.getRun(runId, caller), catalog.openStore(runId));
    }

    /** Returns the size of the run's definition, which no other blob of an ordinary run exceeds, if it is recorded. */
    OptionalInt findDefinitionBytes(String runId) throws IOException {
        Optional<RunInfo> run = catalog.peekRun(runId);
        int byteCount =
                run.isPresent() ? RunMetadata.parseFrom(run.get().metadata()).getDefinitionBytes() : 0;
        return byteCount > 0 ? OptionalInt.of(byteCount) : OptionalInt.empty();
    }

    RunStatus getStatus(String runId, Caller caller) throws IOException {
        return describeRun(access.getRun(runId, caller), catalog.openStore(runId));
    }

    RunList listRuns(ListRunsRequest request, Caller caller) throws IOException {
        RunCatalog.RunPage page = catalog.listRuns(
                request.getPageToken(), request.getPageSize() > 0 ? request.getPageSize() : Integer.MAX_VALUE);
        RunList.Builder list = RunList.newBuilder().setNextPageToken(page.nextPageToken());
        for (RunInfo run : page.runs()) {
            try {
                if (RunAccess.isAccessible(run, caller)) {
                    list.addRuns(describeRun(run, catalog.openStore(run.runId())));
                }
            } catch (WriteRejectedException e) {
                // The run has been deleted since. Under retention, a repeated call would meet the next such run.
            }
        }
        return list.build();
    }

    /** Returns a future that completes when the run has committed {@code round} or has stopped, or after the timeout. */
    CompletableFuture<?> watchRound(String runId, Caller caller, int round, long timeoutMillis, long lingerMillis)
            throws IOException {
        RunWatches.Watch watch = watches.addWatch(runId, timeoutMillis, lingerMillis);
        // A stale view only delays the response, which has a linearizable read of its own.
        RunInfo run = access.peekRun(runId, caller).orElse(null);
        if (run == null || !run.isOpen() || run.commitCount() > round + 1) {
            watch.signalStatusChange();
        } else if (run.commitCount() > round) {
            watch.signalCommit();
        }
        return watch.end();
    }

    RunUpdate readUpdate(WatchRunRequest request, Caller caller) throws IOException {
        RunInfo run = access.getRun(request.getRunId(), caller);
        RunReader store = catalog.openStore(run.runId());
        RunUpdate.Builder update = RunUpdate.newBuilder().setStatus(describeRun(run, store));
        int endRound = Math.min(run.commitCount(), request.getFirstRound() + MAX_COMMITS_PER_RESPONSE);
        List<BlobId> blobIds = new ArrayList<>();
        try {
            for (int round = request.getFirstRound(); round < endRound; round++) {
                Commit commit = store.readCommit(round);
                update.addCommits(commit.toRecord());
                blobIds.addAll(commit.blobIds());
            }
            update.addAllBlobContents(readFirstBlobs(store, blobIds, MAX_INLINE_BLOB_BYTES));
        } catch (BlobUnavailableException e) {
            // The client then reads the blobs round by round, so it receives the rounds before the damaged one.
            if (update.getCommitsCount() == 0) {
                throw e;
            }
        }
        return update.build();
    }

    BlobList readBlobs(ReadBlobsRequest request, Caller caller) throws IOException {
        RunReader store =
                catalog.openStore(access.getRun(request.getRunId(), caller).runId());
        return BlobList.newBuilder()
                .addAllContents(readFirstBlobs(
                        store, Lists.transform(request.getBlobIdsList(), BlobId::new), TARGET_RESPONSE_BYTES))
                .build();
    }

    /** Ends with the blob that reaches {@code targetBytes}. */
    private static List<ByteString> readFirstBlobs(RunReader store, List<BlobId> ids, int targetBytes)
            throws IOException {
        List<ByteString> contents = new ArrayList<>();
        long byteCount = 0;
        for (int index = 0; index < ids.size() && byteCount < targetBytes; index++) {
            ByteString content = store.readBlob(ids.get(index));
            contents.add(content);
            byteCount += content.size();
        }
        return contents;
    }

    private RunStatus describeRun(RunInfo run, RunReader store) throws IOException {
        RunMetadata metadata = RunMetadata.parseFrom(run.metadata());
        RunStatus.Builder status = RunStatus.newBuilder()
                .setRunId(run.runId())
                .setMillisSinceStop(run.timeSinceClose().toMillis())
                .setRemainingMillis(run.remainingTime().toMillis())
                .setHostsDiffer(metadata.getHostsDiffer())
                .setCostUnit(metadata.getCostUnit())
                .setTeam(getTeam(metadata))
                .setTags(metadata.getTags())
                .setMovesLimited(metadata.getMovesLimited())
                .setMaxRound(metadata.getMaxRound())
                .setMaxWorkerSeconds(metadata.getMaxWorkerSeconds())
                .setReopenCount(metadata.getReopenCount())
                .addAllResumeIds(metadata.getResumeIdsList())
                .setCommitCount(run.commitCount());
        if (metadata.hasSharesLimits()) {
            status.setSharesLimits(metadata.getSharesLimits());
        }

        if (metadata.hasBoundLimit()) {
            status.setBoundLimit(metadata.getBoundLimit());
        }
        if (run.isOpen()) {
            DriverPool drivers = supervisor.getDrivers();
            if (drivers.isQueued(run.runId())) {
                status.setCause("The run is queued. The leader admits its %d queued runs by their deadlines and sizes."
                        .formatted(Math.max(1, drivers.countQueuedRuns())));
            } else if (drivers.findDriver(run.runId())
                    .filter(HostedDriver::isInTrial)
                    .isPresent()) {
                status.setCause("The run waits for the leader's check that it fits the heap. Large runs are checked"
                        + " one at a time.");
            }
            drivers.findLastError(run.runId())
                    .ifPresent(error -> status.setCause(String.valueOf(error.getMessage()))
                            .setDiskFull(error instanceof DiskFullException));
        }
        run.closeReason()
                .map(CloseReason::parseText)
                .ifPresent(stop -> status.setStop(RunStop.newBuilder().setReason(stop.reason()))
                        .setCause(stop.cause()));
        try {
            if (run.commitCount() > 0) {
                Manifest manifest = new CommittedRun(store).readManifest(run.commitCount() - 1);
                function.findRootDefect(manifest, store)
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
