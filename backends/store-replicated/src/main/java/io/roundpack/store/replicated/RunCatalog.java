package io.roundpack.store.replicated;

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
import io.roundpack.store.replicated.proto.Command;
import io.roundpack.store.replicated.proto.RunHeader;
import io.roundpack.store.replicated.proto.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The runs of a cluster. Every method is linearizable, may be repeated after a failure, and throws {@link
 * NotLeaderException} unless this master leads. A method that needs an existing run rejects an unknown id with {@link
 * Reason#RUN_NOT_OPEN}.
 */
public final class RunCatalog {
    /** A pack holds one such blob and up to 4 MiB of others, and must fit in one message. */
    public static final int MAX_BLOB_BYTES = Rpc.MAX_MESSAGE_BYTES - (8 << 20);

    /** Every master keeps the metadata and the close reason in memory. Larger data belongs in attachments. */
    private static final int MAX_METADATA_BYTES = 64 << 10;

    private static final int MAX_TEXT_LENGTH = 4096;

    private final RaftSupervisor supervisor;
    private final PackReplicator replicator;
    private final ClusterClock clock;

    RunCatalog(RaftSupervisor supervisor, PackReplicator replicator, ClusterClock clock) {
        this.supervisor = supervisor;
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
        RaftNode leader = supervisor.getLeaderNode();
        long nowMillis = readClockMillis(leader.getState());
        List<ByteString> attachmentIds =
                attachments.stream().map(blob -> blob.id().bytes()).toList();
        RunHeader run = leader.submitCommand(Command.newBuilder()
                .setReserveRun(Command.ReserveRun.newBuilder().setRunId(runId).setNowMillis(nowMillis))
                .build());
        if (!run.hasSubmission()) {
            List<PackId> packIds =
                    replicator.replicateBlobs(leader, run.getRunNumber(), CatalogState.SUBMISSION_EPOCH, attachments);
            Submission.Builder submission = Submission.newBuilder()
                    .setMetadata(metadata)
                    .addAllAttachmentIds(attachmentIds)
                    .addAllPackNames(Lists.transform(packIds, PackId::toString));
            run = leader.submitCommand(startCommand(run)
                    .setSubmitRun(Command.SubmitRun.newBuilder()
                            .setSubmission(submission)
                            .setDeadlineMillis(nowMillis + timeLimit.toMillis()))
                    .build());
        }
        if (!run.getSubmission().getAttachmentIdsList().equals(attachmentIds)) {
            throw new WriteRejectedException(Reason.CONFLICT, "Run " + runId + " already exists with other input");
        }
        return describeRun(run, readClockMillis(leader.getState()));
    }

    /** Fails if too many masters have a full disk for a round to be committed. */
    public void checkSpace() throws DiskFullException {
        replicator.checkSpace();
    }

    public Optional<RunInfo> findRun(String runId) throws IOException {
        long nowMillis = readClockMillis(supervisor.getLeaderNode().getState());
        return findHeader(runId).map(run -> describeRun(run, nowMillis));
    }

    /** Returns all runs, oldest first. */
    public List<RunInfo> listRuns() throws IOException {
        CatalogState state = supervisor.readCurrentState();
        long nowMillis = readClockMillis(state);
        return state.listRuns().stream()
                .filter(RunHeader::hasSubmission)
                .map(run -> describeRun(run, nowMillis))
                .toList();
    }

    /** Fences the run's driver and rejects further commits. A run that is already closed keeps its first reason. */
    public RunInfo closeRun(String runId, String reason) throws IOException {
        return updateRun(startCommand(getHeader(runId))
                .setCloseRun(Command.CloseRun.newBuilder()
                        .setReason(Ascii.truncate(reason, MAX_TEXT_LENGTH, "..."))
                        .setNowMillis(readClockMillis(supervisor.getLeaderNode().getState()))));
    }

    /** Opens the run, replaces its metadata, and moves its deadline to {@code newTimeLimit} from now if present. */
    public RunInfo reopenRun(String runId, Optional<Duration> newTimeLimit, ByteString newMetadata) throws IOException {
        checkMetadata(newMetadata);
        long nowMillis = readClockMillis(supervisor.getLeaderNode().getState());
        Command.ReopenRun.Builder reopen = Command.ReopenRun.newBuilder().setMetadata(newMetadata);
        newTimeLimit.ifPresent(limit -> reopen.setDeadlineMillis(nowMillis + limit.toMillis()));
        return updateRun(startCommand(getHeader(runId)).setReopenRun(reopen));
    }

    /** Removes the run, open or not, and returns whether it existed. Each master then deletes its blobs. */
    public boolean deleteRun(String runId) throws IOException {
        Optional<RunHeader> run = findHeader(runId);
        if (run.isPresent()) {
            supervisor
                    .getLeaderNode()
                    .submitCommand(startCommand(run.get())
                            .setDeleteRun(Command.DeleteRun.getDefaultInstance())
                            .build());
        }
        return run.isPresent();
    }

    /** Returns a view of the run's store. A driver must put blobs and commit them through the same view. */
    public RunStore openStore(String runId) throws IOException {
        return openStore(runId, CrashPoints.NONE);
    }

    public RunStore openStore(String runId, CrashPoints crashPoints) throws IOException {
        return new ReplicatedRunStore(getHeader(runId).getRunNumber(), supervisor, replicator, crashPoints);
    }

    private RunInfo updateRun(Command.Builder command) throws IOException {
        RaftNode leader = supervisor.getLeaderNode();
        return describeRun(leader.submitCommand(command.build()), readClockMillis(leader.getState()));
    }

    private Optional<RunHeader> findHeader(String runId) throws IOException {
        return supervisor.readCurrentState().findRun(runId).filter(RunHeader::hasSubmission);
    }

    private RunHeader getHeader(String runId) throws IOException {
        return findHeader(runId)
                .orElseThrow(() -> new WriteRejectedException(Reason.RUN_NOT_OPEN, "Run " + runId + " does not exist"));
    }

    private long readClockMillis(CatalogState leaderState) {
        return clock.readMillis(leaderState.getClockSkewMillis());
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
        // Release 0.1.0 recorded no time of closing. A run closes by its deadline at the latest.
        long closedMillis = run.getClosedMillis() == 0 ? run.getDeadlineMillis() : run.getClosedMillis();
        return new RunInfo(
                run.getRunId(),
                run.getSubmission().getMetadata(),
                run.getSubmission().getAttachmentIdsList().stream()
                        .map(BlobId::new)
                        .toList(),
                run.hasCloseReason() ? Optional.of(run.getCloseReason()) : Optional.empty(),
                Duration.ofMillis(run.getDeadlineMillis() - nowMillis),
                Duration.ofMillis(run.hasCloseReason() ? Math.max(0, nowMillis - closedMillis) : 0),
                run.getCommitCount());
    }
}
