package io.roundpack.service.client;

import static java.util.Objects.requireNonNull;

import io.roundpack.engine.CommittedRun;
import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.store.Blob;
import io.roundpack.store.BlobId;
import io.roundpack.store.BlobReader;
import io.roundpack.store.Commit;
import io.roundpack.store.RunMirror;
import io.roundpack.store.RunReader;
import io.roundpack.store.RunStore;
import io.roundpack.store.proto.CommitRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Mirrors a run from a cluster into a local store. */
public final class RunFollower {
    /** Lets the caller see in time that the leader lives, and act on a cancellation. */
    private static final Duration RETURN_INTERVAL = Duration.ofMillis(500);
    /** Long, because the leader may have thousands of watches. */
    private static final Duration WATCH_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterClient client;
    private final String runId;
    private final RunStore target;
    private final RunMirror mirror;
    private final Runnable commitListener;
    private @Nullable Future<RunUpdate> watch;
    private @Nullable RunStatus lastStatus;
    private volatile boolean hasBacklog;
    /** Whether the cluster continues from another round 0 than the target's, which a client of another build computed. */
    private boolean hasOtherInitialRound;

    /** Becomes the only writer of {@code target}. {@code commitListener} runs after each copied commit. */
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
        LeaderConnection connection = client.getConnection();
        while (true) {
            if (watch == null) {
                watch = client.startWatch(
                        runId,
                        hasOtherInitialRound ? 0 : target.countCommits(),
                        lastStatus == null ? RETURN_INTERVAL : WATCH_TIMEOUT);
            }
            Future<RunUpdate> response = watch;
            if (connection.awaitCompletion(response, RETURN_INTERVAL)) {
                watch = null;
                lastStatus = null;
                RunUpdate update = connection.awaitResponse(response);
                checkHistory(update.getStatus(), target);
                hasBacklog = update.getCommitsCount() > 0;
                copyCommits(update);
                if (update.getStatus().getCommitCount() <= target.countCommits()) {
                    hasBacklog = false;
                    lastStatus = update.getStatus();
                    return lastStatus;
                }
            } else if (lastStatus != null && connection.monitor.isLeaderResponsive()) {
                return lastStatus;
            }
        }
    }

    /** Returns whether a leader that still responds has reported rounds that the target lacks. Callable from any thread. */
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

    private void copyCommits(RunUpdate update) throws IOException {
        Map<BlobId, Blob> blobs = new HashMap<>();
        update.getBlobContentsList().stream().map(Blob::of).forEach(blob -> blobs.put(blob.id(), blob));
        boolean hasStagedBlobs = false;
        for (CommitRecord record : update.getCommitsList()) {
            Commit commit = Commit.fromRecord(record);
            if (commit.round() > 0
                    && !target.readCommit(commit.round() - 1).manifestId().equals(commit.parentManifestId())) {
                if (commit.round() > 1) {
                    throw createDivergenceException(runId);
                }
                hasOtherInitialRound = true;
                return;
            }
            List<BlobId> missingIds = commit.blobIds().stream()
                    .filter(id -> !blobs.containsKey(id))
                    .toList();
            client.createBlobReader(runId).readBlobs(missingIds).forEach(blob -> blobs.put(blob.id(), blob));
            BlobReader source = id -> requireNonNull(blobs.get(id)).content();
            if (commit.round() == 0) {
                // The listener may be reading the client's own round 0.
                synchronized (this) {
                    mirror.replaceInitialRound(commit, source);
                }
                hasOtherInitialRound = false;
            } else {
                // A slow disk would otherwise fall ever further behind short rounds.
                if (!hasStagedBlobs && update.getCommitsCount() > 1) {
                    mirror.stageBlobs(blobs.values());
                    hasStagedBlobs = true;
                }
                mirror.copyCommit(commit, source);
            }
            missingIds.forEach(blobs::remove);
            notifyListener();
        }
    }

    private synchronized void notifyListener() {
        commitListener.run();
    }
}
