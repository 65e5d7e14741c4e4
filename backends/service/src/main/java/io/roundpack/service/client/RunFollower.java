package io.roundpack.service.client;

import io.grpc.Deadline;
import io.roundpack.engine.CommittedRun;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.Commit;
import io.roundpack.store.RunMirror;
import io.roundpack.store.RunReader;
import io.roundpack.store.RunStore;
import io.roundpack.store.proto.CommitRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Mirrors a run from a cluster into a local store. */
public final class RunFollower {
    /** Lets the caller see in time that the leader lives, and act on a cancellation. */
    private static final Duration RETURN_INTERVAL = Duration.ofMillis(500);
    /** Long, because the leader may have thousands of watches. */
    private static final Duration WATCH_TIMEOUT = Duration.ofSeconds(10);

    /** Rounds are collected in memory until the cluster has no further one, or their blobs reach this size. */
    private static final long MAX_BATCH_BYTES = 16 << 20;

    private final ClusterClient client;
    private final String runId;
    private final RunStore target;
    private final RunMirror mirror;
    private final Runnable commitListener;
    private @Nullable Future<RunUpdate> watch;
    private @Nullable RunStatus lastStatus;
    private volatile boolean hasBacklog;

    // The rounds that have been received but not written, and their blobs.
    private final List<Commit> pendingCommits = new ArrayList<>();
    private final Map<BlobId, Blob> pendingBlobs = new HashMap<>();
    private long pendingByteCount;
    /** Whether the cluster continues from another round 0 than the target's, which a client of another build computed. */
    private boolean hasOtherInitialRound;

    /** Becomes the only writer of {@code target}. {@code commitListener} runs after each write of commits. */
    public RunFollower(ClusterClient client, String runId, RunStore target, Runnable commitListener)
            throws IOException {
        this.client = client;
        this.runId = runId;
        this.target = target;
        this.mirror = new RunMirror(target);
        this.commitListener = commitListener;
    }

    /** Copies round 0 from {@code source} instead of the cluster. It may be called beside {@link #copyNewCommits}. */
    public void copyInitialRound(RunReader source) throws IOException {
        mirror.copyCommit(source.readCommit(0), source);
        notifyListener();
    }

    /** Like {@link #copyNewCommits}, but waits for round 0 of a run that has only just started. */
    public RunStatus copyResult() throws IOException {
        RunStatus status;
        do {
            status = copyNewCommits();
        } while (!status.hasLastManifest()
                && !status.hasStop()
                && status.getCause().isEmpty());
        return status;
    }

    /**
     * Waits briefly for new commits and copies them. Returns a status whose last round the target holds: the previous
     * one, if a live leader has reported no change.
     */
    public RunStatus copyNewCommits() throws IOException {
        try {
            return receiveCommits();
        } catch (IOException e) {
            // An outage or a lost round must not cost the rounds before it.
            writePendingCommits();
            throw e;
        }
    }

    private RunStatus receiveCommits() throws IOException {
        LeaderConnection connection = client.getConnection();
        Deadline writeDeadline = Deadline.after(RETURN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        while (true) {
            if (writeDeadline.isExpired()) {
                // On a slow network, the caller may run out of time before the batch is complete.
                writePendingCommits();
                writeDeadline = Deadline.after(RETURN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            }
            if (watch == null) {
                watch = client.startWatch(
                        runId,
                        hasOtherInitialRound ? 0 : target.countCommits() + pendingCommits.size(),
                        lastStatus == null ? RETURN_INTERVAL : WATCH_TIMEOUT);
            }
            Future<RunUpdate> response = watch;
            if (connection.awaitCompletion(response, RETURN_INTERVAL)) {
                watch = null;
                lastStatus = null;
                RunUpdate update = connection.awaitResponse(response);
                checkHistory(update.getStatus(), target);
                hasBacklog = update.getCommitsCount() > 0;
                addCommits(update);
                if (update.getStatus().getCommitCount() <= target.countCommits() + pendingCommits.size()) {
                    writePendingCommits();
                    // An active run may have committed more during the write, which only the next watch shows.
                    hasBacklog =
                            update.getCommitsCount() > 0 && !update.getStatus().hasStop();
                    lastStatus = update.getStatus();
                    return lastStatus;
                }
            } else if (lastStatus != null && connection.monitor.isLeaderResponsive()) {
                hasBacklog = false;
                return lastStatus;
            }
        }
    }

    /** Returns whether a leader that still responds may have rounds that the target lacks. Callable from any thread. */
    public boolean isCopyingBacklog() {
        return hasBacklog && client.isLeaderReachable();
    }

    /** Throws if {@code status} shows that the cluster lacks a round of {@code mirror}. Round 0 may be the client's own. */
    public static void checkHistory(RunStatus status, RunReader mirror) throws IOException {
        int commitCount = mirror.countCommits();
        if (commitCount > 1
                && (status.getCommitCount() < commitCount
                        || (status.getCommitCount() == commitCount
                                && status.hasLastManifest()
                                && !status.getLastManifest()
                                        .equals(new CommittedRun(mirror).readManifest(commitCount - 1))))) {
            throw createDivergenceException(status.getRunId());
        }
    }

    private static IOException createDivergenceException(String runId) {
        return new IOException("The output directory holds rounds of run " + runId + " that its cluster lacks, as after"
                + " a restore of the masters. Continue the directory with resume --backend local, or fetch the"
                + " cluster's run into a new directory.");
    }

    private void addCommits(RunUpdate update) throws IOException {
        Map<BlobId, Blob> blobs = new HashMap<>();
        update.getBlobContentsList().stream().map(Blob::of).forEach(blob -> blobs.put(blob.id(), blob));
        for (CommitRecord record : update.getCommitsList()) {
            Commit commit = Commit.fromRecord(record);
            if (commit.round() > 0 && !readPreviousCommit(commit).manifestId().equals(commit.parentManifestId())) {
                if (commit.round() > 1) {
                    throw createDivergenceException(runId);
                }
                hasOtherInitialRound = true;
                return;
            }
            List<Blob> newBlobs = readNewBlobs(commit, blobs);
            if (commit.round() == 0) {
                // The listener may be reading the client's own round 0.
                synchronized (this) {
                    mirror.replaceInitialRound(commit, newBlobs);
                }
                hasOtherInitialRound = false;
                notifyListener();
            } else {
                pendingCommits.add(commit);
                for (Blob blob : newBlobs) {
                    pendingBlobs.put(blob.id(), blob);
                    pendingByteCount += blob.content().size();
                }
                if (pendingByteCount >= MAX_BATCH_BYTES) {
                    writePendingCommits();
                }
            }
        }
    }

    private Commit readPreviousCommit(Commit commit) throws IOException {
        return pendingCommits.isEmpty()
                ? target.readCommit(commit.round() - 1)
                : pendingCommits.get(pendingCommits.size() - 1);
    }

    /** Returns the blobs of {@code commit} that are neither written nor pending, from {@code inlineBlobs} or else the cluster. */
    private List<Blob> readNewBlobs(Commit commit, Map<BlobId, Blob> inlineBlobs) throws IOException {
        List<Blob> blobs = new ArrayList<>();
        List<BlobId> missingIds = new ArrayList<>();
        for (BlobId id : commit.blobIds()) {
            if (!pendingBlobs.containsKey(id) && !mirror.holdsBlob(id)) {
                Blob blob = inlineBlobs.get(id);
                if (blob == null) {
                    missingIds.add(id);
                } else {
                    blobs.add(blob);
                }
            }
        }
        blobs.addAll(client.createBlobReader(runId).readBlobs(missingIds));
        return blobs;
    }

    /** A batch costs the fsyncs of one round, so a slow disk is never more than two batches behind. */
    private void writePendingCommits() throws IOException {
        if (pendingCommits.isEmpty()) {
            return;
        }
        try {
            mirror.copyCommits(pendingCommits, pendingBlobs.values());
        } finally {
            pendingCommits.clear();
            pendingBlobs.clear();
            pendingByteCount = 0;
        }
        notifyListener();
    }

    private synchronized void notifyListener() {
        commitListener.run();
    }
}
