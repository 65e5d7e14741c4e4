package io.roundpack.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** Copies a run into another store, round by round. After any failure the target holds a prefix of the run. */
public final class RunMirror {
    private final RunStore target;
    private final long epoch;
    /** The blobs of the last copied commit. The next one often names them again, and they are not fetched twice. */
    private volatile Set<BlobId> previousBlobIds = Set.of();

    /** Becomes the only writer of {@code target}. */
    public RunMirror(RunStore target) throws IOException {
        this.target = target;
        this.epoch = target.acquireEpoch();
    }

    /** Copies the commits of {@code source} that the target lacks, and returns them. */
    public synchronized List<Commit> copyNewCommits(RunReader source) throws IOException {
        List<Commit> commits = source.listCommits(target.countCommits());
        for (Commit commit : commits) {
            copyCommit(commit, source);
        }
        return commits;
    }

    /** Returns whether the last copied commit names the blob {@code id}, so that the next ones need no copy of it. */
    public boolean holdsBlob(BlobId id) {
        return previousBlobIds.contains(id);
    }

    /** Copies the consecutive {@code commits} with the writes of one. {@code blobs} are all that they name and the target lacks. */
    public void copyCommits(List<Commit> commits, Collection<Blob> blobs) throws IOException {
        target.putBlobs(epoch, blobs);
        target.commitRounds(epoch, commits);
        previousBlobIds = Set.copyOf(commits.get(commits.size() - 1).blobIds());
    }

    /** Copies round 0, {@code commit}, as {@link #copyCommits} does, also if the target holds only another round 0. */
    public void replaceInitialRound(Commit commit, Collection<Blob> blobs) throws IOException {
        target.putBlobs(epoch, blobs);
        target.replaceInitialRound(epoch, commit);
        previousBlobIds = Set.copyOf(commit.blobIds());
    }

    /** Copies {@code commit}, with its blobs. It must be the target's next round or one that it holds. A slow {@code source} blocks no other call. */
    public void copyCommit(Commit commit, BlobReader source) throws IOException {
        List<BlobId> newBlobIds = new ArrayList<>(commit.blobIds());
        newBlobIds.removeAll(previousBlobIds);

        target.commitRound(epoch, commit, source.readBlobs(newBlobIds));
        previousBlobIds = Set.copyOf(commit.blobIds());
    }
}
