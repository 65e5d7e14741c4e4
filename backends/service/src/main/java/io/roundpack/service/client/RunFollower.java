package io.roundpack.service.client;

import io.roundpack.service.proto.RunStatus;
import io.roundpack.service.proto.RunUpdate;
import io.roundpack.store.Commit;
import io.roundpack.store.RunMirror;
import io.roundpack.store.RunReader;
import io.roundpack.store.RunStore;
import io.roundpack.store.proto.CommitRecord;
import java.io.IOException;

/** Mirrors a run from a cluster into a local store. */
public final class RunFollower {
    private final ClusterClient client;
    private final String runId;
    private final RunStore target;
    private final RunMirror mirror;
    private final Runnable commitListener;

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

    /** Waits briefly for new commits and copies them. Returns a status whose last round the target holds. */
    public RunStatus copyNewCommits() throws IOException {
        while (true) {
            RunUpdate update = client.watchRun(runId, target.countCommits());
            for (CommitRecord commit : update.getCommitsList()) {
                mirror.copyCommit(Commit.fromRecord(commit), client.createBlobReader(runId));
                notifyListener();
            }
            RunStatus status = update.getStatus();
            if (status.getCommitCount() <= target.countCommits()) {
                return status;
            }
        }
    }

    private synchronized void notifyListener() {
        commitListener.run();
    }
}
