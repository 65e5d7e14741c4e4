package io.roundpack.store.replicated.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.roundpack.rpc.Rpc;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.CrashPoints;
import io.roundpack.store.PackId;
import io.roundpack.store.RunStore;
import io.roundpack.store.WriteRejectedException;
import io.roundpack.store.WriteRejectedException.Reason;
import io.roundpack.store.replicated.DiskFullException;
import io.roundpack.store.replicated.NotLeaderException;
import io.roundpack.store.replicated.clock.ClusterClock;
import io.roundpack.store.replicated.pack.PackFetcher;
import io.roundpack.store.replicated.pack.PackReplicator;
import io.roundpack.store.replicated.pack.PackStore;
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import io.roundpack.store.replicated.raft.Leadership;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The runs of a cluster. Every method except {@link #peekRun}, {@link #openDriverStore} and those on tombstones is linearizable, and may be repeated after a failure.
 * Concurrent calls share their writes and round trips. Under overload a call waits; it throws {@link
 * NotLeaderException} only if this master does not lead, or stops leading. A method that needs an existing run rejects
 * an unknown id with {@link Reason#RUN_NOT_OPEN}.
 */
public final class RunCatalog {
    /** A pack holds one such blob and up to 4 MiB of others, and must fit in one message. */
    public static final int MAX_BLOB_BYTES = Rpc.MAX_MESSAGE_BYTES - (8 << 20);

    /** Every master keeps the metadata and the close reason in memory. Larger data belongs in attachments. */
    private static final int MAX_METADATA_BYTES = 64 << 10;

    private static final int MAX_TEXT_LENGTH = 4096;

    private final CatalogLog log;
    private final PackStore store;
    private final PackFetcher fetcher;
    private final PackReplicator replicator;
    private final ClusterClock clock;

    /**
     * One page of a listing of runs.
     *
     * @param nextPageToken zero after the last page
     */
    public record RunPage(List<RunInfo> runs, long nextPageToken) {}

    public RunCatalog(
            CatalogLog log, PackStore store, PackReplicator replicator, PackFetcher fetcher, ClusterClock clock) {
        this.log = log;
        this.store = store;
        this.fetcher = fetcher;
        this.replicator = replicator;
        this.clock = clock;
    }

    /**
     * Creates an open run whose deadline is {@code timeLimit} from now. If {@code runId} exists with the same
     * attachments, returns that run unchanged.
     *
     * @param attachments blobs that are kept until the run is deleted
     * @throws WriteRejectedException if {@code runId} exists with other attachments
     */
    public RunInfo createRun(String runId, ByteString metadata, List<Blob> attachments, Duration timeLimit)
            throws IOException {
        checkArgument(runId.length() <= MAX_TEXT_LENGTH, "runId exceeds %s characters", MAX_TEXT_LENGTH);
        checkMetadata(metadata);
        Leadership leader = log.getLeadership();
        List<ByteString> attachmentIds =
                attachments.stream().map(blob -> blob.id().bytes()).toList();
        RunHeader run = leader.getState().findHeader(runId).isEmpty()
                ? null
                : log.readCurrentState().findHeader(runId).orElse(null);
        if (run == null) {
            long nowMillis = readClockMillis();
            RunHeader.Builder header = RunHeader.newBuilder()
                    .setRunId(runId)
                    .setCreatedMillis(nowMillis)
                    .setDeadlineMillis(nowMillis + timeLimit.toMillis())
                    .setEpoch(CatalogState.SUBMISSION_EPOCH)
                    .setSubmission(Submission.newBuilder().setMetadata(metadata).addAllAttachmentIds(attachmentIds));
            run = storeRun(leader, header, attachments);
        }
        if (!run.getSubmission().getAttachmentIdsList().equals(attachmentIds)) {
            throw new WriteRejectedException(Reason.CONFLICT, "Run " + runId + " already exists with other input");
        }
        return describeRun(run, readClockMillis());
    }

    /** Fails if too many masters have a full disk for a round to be committed. */
    public void checkSpace() throws DiskFullException {
        replicator.checkSpace();
    }

    public Optional<RunInfo> findRun(String runId) throws IOException {
        return describeRuns(log.readCurrentState().findHeader(runId).stream()).stream()
                .findAny();
    }

    /** Like {@link #findRun} without a round trip. A leader that has been replaced may return an earlier state. */
    public Optional<RunInfo> peekRun(String runId) throws IOException {
        return describeRuns(log.getLeadership().getState().findHeader(runId).stream()).stream()
                .findAny();
    }

    /** Returns whether {@code runId} is among the 50,000 highest ids of deleted runs, in the state that {@link #peekRun} reads. */
    public boolean peekTombstone(String runId) throws IOException {
        return log.getLeadership().getState().hasTombstone(runId);
    }

    /** Returns whether {@code runId} is absent and too low for a tombstone. That holds for every deleted run without one. */
    public boolean precedesTombstones(String runId) throws IOException {
        return log.getLeadership().getState().precedesTombstones(runId);
    }

    /**
     * Returns up to {@code maxCount} runs, oldest first.
     *
     * @param pageToken zero, or the token of the previous page. It stays valid across deletions and failovers
     */
    public RunPage listRuns(long pageToken, int maxCount) throws IOException {
        List<RunHeader> runs = log.readCurrentState().listHeaders(pageToken, maxCount);
        return new RunPage(
                describeRuns(runs.stream()),
                runs.size() < maxCount ? 0 : runs.get(maxCount - 1).getRunNumber());
    }

    /** Returns the open runs, oldest first. */
    public List<RunInfo> listOpenRuns() throws IOException {
        return describeRuns(log.readCurrentState().listOpenRuns().stream());
    }

    /** Returns up to {@code maxCount} runs that were closed at least {@code minAge} ago, in the order of closing. */
    public List<RunInfo> listClosedRuns(Duration minAge, int maxCount) throws IOException {
        long maxClosedMillis = readClockMillis() - minAge.toMillis();
        return describeRuns(log.readCurrentState().listClosedRuns(maxClosedMillis, maxCount).stream());
    }

    /** Fences the run's driver and rejects further commits. A run that is already closed keeps its first reason. */
    public RunInfo closeRun(String runId, String reason) throws IOException {
        return updateRun(startCommand(getHeader(runId))
                .setCloseRun(Command.CloseRun.newBuilder()
                        .setReason(Ascii.truncate(reason, MAX_TEXT_LENGTH, "..."))
                        .setNowMillis(readClockMillis())));
    }

    /** Opens the run, replaces its metadata, and moves its deadline to {@code newTimeLimit} from now if present. */
    public RunInfo reopenRun(String runId, Optional<Duration> newTimeLimit, ByteString newMetadata) throws IOException {
        checkMetadata(newMetadata);
        long nowMillis = readClockMillis();
        Command.ReopenRun.Builder reopen = Command.ReopenRun.newBuilder().setMetadata(newMetadata);
        newTimeLimit.ifPresent(limit -> reopen.setDeadlineMillis(nowMillis + limit.toMillis()));
        return updateRun(startCommand(getHeader(runId)).setReopenRun(reopen));
    }

    /** Removes the run, open or not, and returns whether it existed. Each master then deletes its blobs. */
    public boolean deleteRun(String runId) throws IOException {
        Optional<RunHeader> run = findHeader(runId);
        if (run.isPresent()) {
            log.submitCommand(startCommand(run.get())
                    .setDeleteRun(Command.DeleteRun.getDefaultInstance())
                    .build());
        }
        return run.isPresent();
    }

    /** Returns a view of the run's store. Blobs from {@code putBlobs} must be committed through the same view. */
    public RunStore openStore(String runId) throws IOException {
        return openStore(runId, CrashPoints.NONE);
    }

    public RunStore openStore(String runId, CrashPoints crashPoints) throws IOException {
        return createStore(runId, crashPoints, /* confirmsLeadership= */ true);
    }

    /**
     * Like {@link #openStore}, but its reads take no round trip, so a leader that has been replaced may return an earlier state. That
     * suffices for a driver: it acts only through commands, which such a leader cannot commit.
     */
    public RunStore openDriverStore(String runId, CrashPoints crashPoints) throws IOException {
        return createStore(runId, crashPoints, /* confirmsLeadership= */ false);
    }

    private RunStore createStore(String runId, CrashPoints crashPoints, boolean confirmsLeadership) throws IOException {
        return new ReplicatedRunStore(
                getHeader(runId).getRunNumber(),
                log,
                store,
                replicator,
                fetcher,
                clock,
                crashPoints,
                confirmsLeadership);
    }

    /** Returns the run that has the id of {@code header} afterwards, which a concurrent call may have created. */
    private RunHeader storeRun(Leadership leader, RunHeader.Builder header, List<Blob> attachments) throws IOException {
        long runNumber = log.allocateRunNumber(leader);
        try (PackReplicator.PendingWrite unused = replicator.beginWrite()) {
            List<PackId> packIds =
                    replicator.replicateBlobs(leader, runNumber, CatalogState.SUBMISSION_EPOCH, attachments);
            header.setRunNumber(runNumber)
                    .getSubmissionBuilder()
                    .addAllPackNames(Lists.transform(packIds, PackId::toString));
            return log.submitCommand(Command.newBuilder().setCreateRun(header).build());
        } catch (WriteRejectedException e) {
            throw new NotLeaderException("Another master has led since the call began. " + e.getMessage());
        } finally {
            log.releaseRunNumber(runNumber);
        }
    }

    private RunInfo updateRun(Command.Builder command) throws IOException {
        CatalogState state = log.getLeadership().getState();
        return describeRun(log.submitCommand(command.build()), clock.readMillis(state.getClockHistory()));
    }

    /** Confirms only an absence. The caller uses a run by its number, in a command or a read that is confirmed itself. */
    private Optional<RunHeader> findHeader(String runId) throws IOException {
        Optional<RunHeader> run = log.getLeadership().getState().findHeader(runId);
        return run.isPresent() ? run : log.readCurrentState().findHeader(runId);
    }

    private RunHeader getHeader(String runId) throws IOException {
        return findHeader(runId)
                .orElseThrow(() -> new WriteRejectedException(Reason.RUN_NOT_OPEN, "Run " + runId + " does not exist"));
    }

    private List<RunInfo> describeRuns(Stream<RunHeader> runs) throws NotLeaderException {
        long nowMillis = readClockMillis();
        return runs.map(run -> describeRun(run, nowMillis)).toList();
    }

    private long readClockMillis() throws NotLeaderException {
        return clock.readMillis(log.getLeadership().getState().getClockHistory());
    }

    private static void checkMetadata(ByteString metadata) {
        checkArgument(
                metadata.size() <= MAX_METADATA_BYTES,
                "metadata has %s bytes, expected at most %s",
                metadata.size(),
                MAX_METADATA_BYTES);
    }

    private static Command.Builder startCommand(RunHeader run) {
        return Command.newBuilder().setRunNumber(run.getRunNumber());
    }

    private static RunInfo describeRun(RunHeader run, long nowMillis) {
        return new RunInfo(
                run.getRunId(),
                run.getSubmission().getMetadata(),
                run.getSubmission().getAttachmentIdsList().stream()
                        .map(BlobId::new)
                        .toList(),
                run.hasCloseReason() ? Optional.of(run.getCloseReason()) : Optional.empty(),
                Duration.ofMillis(run.getDeadlineMillis() - nowMillis),
                Duration.ofMillis(
                        run.hasCloseReason() ? Math.max(0, nowMillis - CatalogState.getClosedMillis(run)) : 0),
                run.getCommitCount());
    }
}
